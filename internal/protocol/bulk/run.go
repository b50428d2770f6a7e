// Package bulk imports or deletes all the keys of a prefix, which is closed to clients meanwhile. A command sends Orders to the
// ensembles' leaders, and may stop at any point. docs/protocol.md has the argument, and journal/one-show.md the reasons.
package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

const (
	// Home is the ensemble that is closed first and opened last. It says whose a job is, and how far that has got.
	Home = 0
	// MaxJobs is how many prefixes may be closed at once.
	MaxJobs = 16
)

// Cluster is how a command reaches the ensembles.
type Cluster interface {
	Ensembles() int
	// Do sends an order until it is answered, or gives up.
	Do(o Order) (Answer, error)
	// Each does a task for every ensemble, perhaps side by side, and returns the first error.
	Each(task Task, do func(ensemble int) error) error
}

// A Task names one round of a job, for a display of progress.
type Task string

var (
	// ErrTakenOver and ErrLoss end a run that is out of date. Whatever it meant to do may be wrong by now.
	ErrTakenOver = errors.New("another command has worked on the prefix since this one started")
	ErrLoss      = errors.New("lost data has been given up since this command started")
	// ErrRepeat refuses a job that is over, since it would undo what clients have done meanwhile.
	ErrRepeat = errors.New("the same job has been done before, and clients have been let in since")
	// ErrUnfinished and ErrNotClosed are for Command.Open.
	ErrUnfinished = errors.New("the job has not finished")
	ErrNotClosed  = errors.New("no import or delete has closed the prefix")
)

// A Refusal says why a job cannot be done. This run has changed no key, and has left nothing closed that was open.
type Refusal struct{ error }

func (r Refusal) Unwrap() error { return r.error }

// An Outcome is how a job stands once a command has succeeded.
type Outcome uint8

const (
	// Done and DoneBefore leave the prefix open. After DoneBefore, this run has changed no key.
	Done Outcome = iota
	DoneBefore
	// AwaitsReplay leaves it closed until Command.Open.
	AwaitsReplay
	// AwaitedReplayBefore is the same, but an earlier run had written all the keys, so the replay may have begun.
	AwaitedReplayBefore
)

// A Command is one run of a job. Start makes it, and the caller then says what the job is.
type Command struct {
	Cluster
	kv.Job
	// Items is nil for a delete. Merge lets an import leave other keys under its prefix.
	Items  File
	Merge  bool
	Others OtherClaims
	// FromHere is set if this cluster has exported the Items.
	FromHere bool
	// Again insists on a job that has been done before.
	Again bool
	// Fits, unless nil, says why the cluster has no room for the Items, of which so many are there already.
	Fits func(same int) error

	by uint64
	// first is the home as the command found it at its start. Generation is the cluster's, once looked is set.
	first      Answer
	generation uint32
	looked     bool
	// past has the runs that are over, or wait for a replay, in order.
	past []kv.Closure
	run  uint64
	// untouched is set while this run has the prefix, and neither it nor an earlier one can have changed a key.
	untouched bool
	began     bool
	// inTheWay is what any answer has given as that.
	inTheWay atomic.Pointer[kv.Job]
}

// Start notes how the jobs stand, and must come before anything that can take long. By is a random number other than zero.
func Start(cluster Cluster, by uint64) (*Command, error) {
	first, err := cluster.Do(Order{Verb: Look, Ensemble: Home})
	return &Command{Cluster: cluster, by: by, first: first}, err
}

// Survey counts what a delete would meet, and returns the latest closure of the prefix that any ensemble has, or nil.
func (c *Command) Survey() (all Tally, closed *kv.Closure, err error) {
	found, closures := make([]Tally, c.Ensembles()), make([]kv.Closures, c.Ensembles())
	err = c.Each("counted", func(ensemble int) error {
		return c.pages(Count, ensemble, func(a Answer) {
			found[ensemble].add(a.Found)
			closures[ensemble] = a.Closures
		})
	})
	for i := range found {
		all.add(found[i])
	}
	return all, latestOf(closures, c.Prefix), err
}

// Delete removes the keys, and returns how many there were.
func (c *Command) Delete() (deleted int, _ Outcome, _ error) {
	done := make([]int, c.Ensembles())
	outcome, err := c.carryOut(func() error { return nil }, func([]int) error {
		return c.Each("emptied", func(ensemble int) error {
			return c.pages(Delete, ensemble, func(a Answer) { done[ensemble] = closureOf(a.Closures, c.Prefix).Done })
		})
	})
	for _, n := range done {
		deleted += n
	}
	return deleted, outcome, err
}

// Dismiss takes the place of a delete that has nothing to do. It closes nothing, but is remembered as any other.
func (c *Command) Dismiss() error {
	if _, all, err := c.takeStock(); err != nil {
		return err
	} else if latestOf(all, c.Prefix) != nil {
		return ErrTakenOver
	}
	err := c.begin(kv.Finished)
	if err == nil {
		_, err = c.open(kv.Closure{Job: c.Job, Run: c.run, Stage: kv.Finished})
	}
	return err
}

// carryOut takes a job through its stages. CheckKeys may refuse a job that has changed nothing yet. It runs before the prefix is closed
// too, so that a mistaken command does not stop a sale.
func (c *Command) carryOut(checkKeys func() error, work func(done []int) error) (Outcome, error) {
	check := func() error {
		if other := c.inTheWay.Load(); other != nil {
			return Refusal{fmt.Errorf("the prefix %q has a pool that is closed for the import of %q, which must be opened first", c.Prefix, other.Prefix)}
		}
		return checkKeys()
	}
	held, all, err := c.takeStock()
	switch isSame := held != nil && held.Is(c.Job); {
	case err != nil:
	case isSame && held.Stage == kv.Finished:
		return DoneBefore, nil
	case isSame && isWhole(held, c.generation):
		return AwaitedReplayBefore, nil
	case isSame && held.Stage != kv.ClosingPrefix && c.Others == SkipOthers && !c.wasHere() && writesOthers(all, c.Job):
		err = Refusal{errBegunWithWrite}
	case held != nil && !isOver(held) && (isSame || held.Stage != kv.ClosingPrefix):
		err = obstacle(all[Home], c.Job)
	default:
		if err = obstacle(all[Home], c.Job); err == nil && !c.Again && c.repeats() {
			return DoneBefore, Refusal{ErrRepeat}
		} else if err == nil {
			err = check()
		}
	}
	if err != nil {
		return Done, err
	}
	done, err := c.close(kv.ClosingPrefix)
	if err == nil && c.untouched {
		err = check()
		if _, refused := errors.AsType[Refusal](err); refused {
			if _, failure := c.Abandon(); failure != nil {
				return Done, fmt.Errorf("%v, and then: %w", err, failure)
			}
		}
	}
	if err == nil {
		err = c.advance(Home, kv.ChangingKeys)
	}
	if err == nil {
		c.untouched = false
		err = work(done)
	}
	// An ensemble that has lost data since its last write turns this order down.
	stage := kv.ChangingKeys
	if c.IsExport {
		stage = kv.Replaying
	}
	if err == nil {
		err = c.homeLast("checked", func(ensemble int) error { return c.advance(ensemble, stage) })
	}
	if err != nil || stage == kv.Replaying {
		return AwaitsReplay, err
	}
	return Done, c.end(kv.Finished)
}

// writesOthers reports whether any run of a job was told to write other shows' claims.
func writesOthers(all []kv.Closures, job kv.Job) bool {
	return slices.ContainsFunc(all, func(cs kv.Closures) bool {
		held := closureOf(cs, job.Prefix)
		return held != nil && held.Is(job) && held.WritesOthers
	})
}

// isWhole reports whether a job only waits to be opened, and no data has been lost since it wrote its keys.
func isWhole(held *kv.Closure, generation uint32) bool {
	return held != nil && held.Stage == kv.Replaying && held.Generation >= generation
}

// repeats reports whether the same job has been done, and no other has called for it again since. An import calls for a delete,
// and a delete of all its keys for an import.
func (c *Command) repeats() bool {
	for _, past := range slices.Backward(c.past) {
		switch covers := bytes.HasPrefix(c.Prefix, past.Prefix); {
		case !past.Overlaps(string(c.Prefix)):
		case c.File == 0 && past.File != 0, c.File != 0 && past.File == 0 && covers && past.Stage == kv.Finished:
			return false
		case past.File == c.File && (c.File != 0 || past.Is(c.Job)):
			return true
		}
	}
	return false
}

// Abandon follows an error. It opens the prefix if no key has been changed yet, and reports whether it has.
func (c *Command) Abandon() (opened bool, err error) {
	if !c.untouched {
		return false, nil
	}
	err = c.end(kv.Withdrawn)
	return err == nil, err
}

// Began reports whether this run may have closed the prefix.
func (c *Command) Began() bool { return c.began }

// Open lets clients use a prefix whose job has finished, and reports that. With giveUp it ends any other job too, and leaves the keys as they are.
func (c *Command) Open(giveUp bool) (hasFinished bool, _ error) {
	held, all, err := c.takeStock()
	if err != nil || isOver(held) {
		return err == nil && held.Stage != kv.Abandoned, err
	}
	latest := cmp.Or(held, latestOf(all, c.Prefix))
	if latest == nil {
		isOpen := all[Home].Find(func(j kv.Job) bool { return j.Overlaps(string(c.Prefix)) }) == nil
		for _, past := range slices.Backward(c.past) {
			if isOpen && bytes.Equal(past.Prefix, c.Prefix) {
				return past.Stage == kv.Finished, nil
			}
		}
		return false, ErrNotClosed
	}
	switch c.Job = latest.Job; {
	case isWhole(held, c.generation):
		c.run = held.Run
		return true, c.end(kv.Finished)
	case !giveUp:
		return false, ErrUnfinished
	}
	// Taking the job over keeps its last run from changing keys once clients are in.
	if _, err := c.close(kv.ClosingPrefix); err != nil {
		return false, err
	} else if held != nil && c.untouched {
		return true, c.end(kv.Withdrawn)
	}
	return false, c.end(kv.Abandoned)
}

// takeStock mends what a loss has left of the prefix's jobs, and returns the home's closure of it, or nil. If that job is over, it
// opens the prefix. It also returns every ensemble's closures, of which the home's are as it has left them.
func (c *Command) takeStock() (held *kv.Closure, all []kv.Closures, _ error) {
	all, restarted, err := c.lookEverywhere()
	if err == nil && slices.Contains(restarted, true) {
		if _, _, err = c.mend(all); err == nil {
			all, _, err = c.lookEverywhere()
		}
	}
	if err != nil {
		return nil, nil, err
	}
	if held = closureOf(all[Home], c.Prefix); isOver(held) {
		all[Home], err = c.open(*held)
	}
	c.past = pastOf(all)
	return held, all, err
}

// obstacle returns why a job may not begin, given the home's closures. A delete takes over any job of its own prefix.
func obstacle(home kv.Closures, job kv.Job) error {
	at := slices.IndexFunc(home.List, func(c kv.Closure) bool { return c.Overlaps(string(job.Prefix)) })
	switch held := closureOf(home, job.Prefix); {
	case held != nil && (job.File == 0 || held.Is(job)):
	case at >= 0:
		other := home.List[at]
		return Refusal{fmt.Errorf("the prefix %q is closed for another %s, which must finish first; see `tutti status`", other.Prefix, other.Name())}
	case len(home.List) >= MaxJobs:
		return Refusal{fmt.Errorf("%d prefixes are closed, which is the most; see `tutti status`", MaxJobs)}
	}
	return nil
}

// close returns how far the job has got in each ensemble, once all are closed for this run. The stage is as for Begin.
func (c *Command) close(stage kv.Stage) (done []int, err error) {
	done = make([]int, c.Ensembles())
	// An ensemble turns a run down if a later one, perhaps of another prefix, has ended there. It then needs a new number.
	for err = ErrTakenOver; errors.Is(err, ErrTakenOver); {
		if err = c.begin(stage); err != nil {
			return nil, err
		}
		err = c.Each("closed", func(ensemble int) error {
			a, err := c.order(Order{Verb: Close, Ensemble: ensemble})
			if err == nil {
				done[ensemble] = closureOf(a.Closures, c.Prefix).Done
			}
			return err
		})
	}
	return done, err
}

// begin gives the run a new number. The order applies only to the home as it was last seen.
func (c *Command) begin(stage kv.Stage) error {
	home, err := c.order(Order{Verb: Look, Ensemble: Home})
	for err == nil {
		held := closureOf(home.Closures, c.Prefix)
		if needsNoRun(held, c.Job, c.generation) {
			return ErrTakenOver
		} else if err := obstacle(home.Closures, c.Job); err != nil && stage != kv.ChangingKeys {
			return err
		}
		c.began = c.began || stage != kv.Finished
		if home, err = c.do(Order{Verb: Begin, Ensemble: Home, Job: c.Job, Run: runOf(held), Ended: home.Ended, Stage: stage}); err == nil && !home.Outdated {
			if held = closureOf(home.Closures, c.Prefix); stage == kv.Finished {
				c.run = home.Ended
			} else if held != nil {
				c.run, c.untouched = held.Run, held.Stage == kv.ClosingPrefix
			}
			return nil
		}
	}
	return err
}

func (c *Command) advance(ensemble int, stage kv.Stage) error {
	_, err := c.order(Order{Verb: Advance, Ensemble: ensemble, Stage: stage})
	return err
}

// end records that the keys are whole before it opens any. So no later run writes where clients have been let in.
func (c *Command) end(stage kv.Stage) (err error) {
	if err = c.advance(Home, stage); err == nil {
		_, err = c.open(kv.Closure{Job: c.Job, Run: c.run, Stage: stage})
	}
	return err
}

// open ends a run in every ensemble, and returns the home's closures.
func (c *Command) open(over kv.Closure) (home kv.Closures, _ error) {
	err := c.homeLast("opened", func(ensemble int) error {
		a, err := c.do(Order{Verb: Open, Ensemble: ensemble, Job: over.Job, Run: over.Run, Stage: over.Stage})
		if ensemble == Home {
			home = a.Closures
		}
		return err
	})
	return home, err
}

func (c *Command) homeLast(task Task, do func(ensemble int) error) error {
	if err := c.Each(task, func(ensemble int) error {
		if ensemble == Home {
			return nil
		}
		return do(ensemble)
	}); err != nil {
		return err
	}
	return do(Home)
}

// pages gives an order for each page of an ensemble.
func (c *Command) pages(verb Verb, ensemble int, visit func(Answer)) error {
	for from := 0; ; {
		a, err := c.order(Order{Verb: verb, Ensemble: ensemble, From: from})
		if err != nil {
			return err
		}
		if visit(a); a.Next == 0 {
			return nil
		}
		from = a.Next
	}
}

// order gives one in this run's name.
func (c *Command) order(o Order) (Answer, error) {
	o.Job, o.Run, o.Others = c.Job, c.run, c.Others
	a, err := c.do(o)
	if err == nil && a.Outdated {
		err = ErrTakenOver
	}
	return a, err
}

// do gives every order of a command, and ends that as soon as an answer shows it to be out of date.
func (c *Command) do(o Order) (Answer, error) {
	o.By, o.Generation = c.by, c.generation
	a, err := c.Do(o)
	c.inTheWay.CompareAndSwap(nil, a.InTheWay)
	switch atHome := o.Ensemble == Home; {
	case err != nil:
	case c.looked && a.Generation > c.generation, atHome && a.Generation != c.first.Generation:
		err = ErrLoss
	case atHome && (c.hasNews(a.List, c.first.List) || c.hasNews(a.Past, c.first.Past)):
		err = ErrTakenOver
	}
	return a, err
}

// hasNews reports whether a list has gained another command's run on any of the prefix's keys, or one has finished its import.
func (c *Command) hasNews(now, then []kv.Closure) bool {
	return slices.ContainsFunc(now, func(n kv.Closure) bool {
		isKnown := func(t kv.Closure) bool { return t.Run == n.Run && (t.Stage == kv.Replaying || n.Stage != kv.Replaying) }
		return n.By != c.by && n.Overlaps(string(c.Prefix)) && !slices.ContainsFunc(then, isKnown)
	})
}
