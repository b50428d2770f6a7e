// Package bulk imports or deletes all the keys of a prefix, which is closed to clients meanwhile. A command sends Orders to the
// ensembles' leaders, and may stop at any point. docs/protocol.md has the argument, and journal/one-show.md the reasons.
package bulk

import (
	"errors"
	"fmt"
	"iter"
	"slices"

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

// File is what an import writes.
type File interface {
	// Batches yields an ensemble's early items, or else its late ones, in the same order in every run. The late ones are those
	// with durations, which so lose the least time, and then the pools outside the prefix.
	Batches(ensemble int, late bool) iter.Seq2[Batch, error]
}

// A Batch is the items of one write.
type Batch struct {
	// From counts the ensemble's earlier items.
	From, Count int
	Items       []byte
	// Strays is set if any of them, or its pool, lies outside the prefix.
	Strays bool
}

// ErrTakenOver ends a run for which another has stepped in.
var ErrTakenOver = errors.New("another command has taken the job over")

// A Refusal says why a job cannot be done. This run has changed no key, and has left nothing closed that was open.
type Refusal struct{ error }

// A Command is one run of a job.
type Command struct {
	Cluster
	kv.Job
	// Items is nil for a delete. Merge lets an import leave other keys under its prefix, and Returns is as in Order.
	Items          File
	Merge, Returns bool
	// Fits, unless nil, says why the cluster has no room for the Items, of which so many are there already.
	Fits func(same int) error

	run uint64
	// untouched is set while this run has the prefix, and neither it nor an earlier one can have changed a key.
	untouched bool
	began     bool
}

// Survey counts what a delete would meet, and reports whether the prefix is closed anywhere.
func (c *Command) Survey() (all Tally, closed bool, err error) {
	found, closures := make([]Tally, c.Ensembles()), make([]kv.Closures, c.Ensembles())
	err = c.Each("counted", func(ensemble int) error {
		return c.pages(Count, ensemble, func(a Answer) {
			found[ensemble].add(a.Found)
			closures[ensemble] = a.Closures
		})
	})
	for i := range found {
		all.add(found[i])
		closed = closed || closureOf(closures[i], c.Prefix) != nil
	}
	return all, closed, err
}

// Import writes the Items, and returns how many of those with the prefix were there before this run.
func (c *Command) Import() (same int, err error) {
	_, err = c.carryOut(func() (err error) {
		same, err = c.check()
		return err
	}, func(done []int) error {
		for _, task := range []Task{"written", "given their holds"} {
			if err := c.Each(task, func(ensemble int) error { return c.write(ensemble, task != "written", done[ensemble]) }); err != nil {
				return err
			}
		}
		return nil
	})
	return same, err
}

// Delete removes the keys, and returns how many there were. That is less than zero if an earlier run had removed the last.
func (c *Command) Delete() (deleted int, err error) {
	done := make([]int, c.Ensembles())
	worked, err := c.carryOut(nil, func([]int) error {
		return c.Each("emptied", func(ensemble int) error {
			return c.pages(Delete, ensemble, func(a Answer) { done[ensemble] = closureOf(a.Closures, c.Prefix).Done })
		})
	})
	if !worked {
		return -1, err
	}
	for _, n := range done {
		deleted += n
	}
	return deleted, err
}

// carryOut takes a job through its stages, and reports whether it had to work. Check, unless nil, may refuse a job that has changed
// nothing yet. It runs before the prefix is closed too, so that a mistaken command does not stop a sale.
func (c *Command) carryOut(check func() error, work func(done []int) error) (worked bool, err error) {
	held, finished, err := c.takeStock()
	if err == nil && !finished && held == nil && check != nil {
		err = check()
	}
	if err != nil || finished {
		return false, err
	}
	done, err := c.close()
	if err == nil && c.untouched && check != nil {
		err = check()
		if _, refused := errors.AsType[Refusal](err); refused {
			if _, failure := c.Abandon(); failure != nil {
				return false, fmt.Errorf("%v, and then: %w", err, failure)
			}
		}
	}
	if err == nil {
		_, err = c.order(Order{Verb: Advance, Ensemble: Home, Stage: kv.ChangingKeys})
	}
	if err == nil {
		c.untouched = false
		err = work(done)
	}
	if err == nil {
		err = c.end(kv.Finished)
	}
	return true, err
}

// Abandon follows an error. It opens the prefix if no key has been changed yet, and reports whether it has.
func (c *Command) Abandon() (opened bool, err error) {
	if !c.untouched {
		return false, nil
	}
	err = c.end(kv.Abandoned)
	return err == nil, err
}

// Began reports whether this run may have closed the prefix.
func (c *Command) Began() bool { return c.began }

// GiveUp opens the prefix with its keys as they are, whatever job has it. It reports false if none has.
func (c *Command) GiveUp() (wasClosed bool, err error) {
	all, _, err := lookEverywhere(c.Cluster)
	latest := latestOf(all, c.Prefix)
	if err != nil || latest == nil {
		return false, err
	}
	held := closureOf(all[Home], c.Prefix)
	if held == nil || isOver(held) {
		return true, c.open(latest.Run)
	}
	// Taking the job over keeps its last run from changing keys once clients are in.
	c.Job = held.Job
	if _, err := c.close(); err != nil {
		return true, err
	}
	return true, c.end(kv.Abandoned)
}

// takeStock returns the home's closure of the prefix, or nil. If the job that has it is over, it opens the prefix first,
// and reports whether that was all that this job lacked.
func (c *Command) takeStock() (held *kv.Closure, finished bool, err error) {
	home, err := c.order(Order{Verb: Look, Ensemble: Home})
	if err == nil && home.Restarted {
		// Nobody may have mended it yet.
		if _, _, err = Mend(c.Cluster, c.Prefix); err == nil {
			home, err = c.order(Order{Verb: Look, Ensemble: Home})
		}
	}
	if err != nil {
		return nil, false, err
	}
	if held = closureOf(home.Closures, c.Prefix); isOver(held) {
		return nil, held.Is(c.Job) && held.Stage == kv.Finished, c.open(held.Run)
	}
	return held, false, obstacle(home.Closures, c.Job)
}

// obstacle returns why a job may not begin, given the home's closures. A delete takes over any job of its own prefix.
func obstacle(home kv.Closures, job kv.Job) error {
	other := home.Find(func(j kv.Job) bool {
		return j.Overlaps(string(job.Prefix)) && !j.Is(job) && (job.File != 0 || len(j.Prefix) != len(job.Prefix))
	})
	switch {
	case other != nil:
		return Refusal{fmt.Errorf("the prefix %q is closed for another %s, which must finish first; see `tutti status`", other.Prefix, other.Name())}
	case len(home.List) >= MaxJobs && closureOf(home, job.Prefix) == nil:
		return Refusal{fmt.Errorf("%d prefixes are closed, which is the most; see `tutti status`", MaxJobs)}
	}
	return nil
}

// close returns how far the job has got in each ensemble, once all are closed for this run.
func (c *Command) close() (done []int, err error) {
	done = make([]int, c.Ensembles())
	// An ensemble turns a run down if a later one, perhaps of another prefix, has ended there. It then needs a new number.
	for err = ErrTakenOver; errors.Is(err, ErrTakenOver); {
		if err = c.begin(); err != nil {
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

// begin gives the run a new number. One that had a number gets none if it has been taken over.
func (c *Command) begin() error {
	home, err := c.order(Order{Verb: Look, Ensemble: Home})
	if err == nil && c.run != 0 && runOf(closureOf(home.Closures, c.Prefix)) != c.run {
		return ErrTakenOver
	}
	for err == nil {
		held := closureOf(home.Closures, c.Prefix)
		if isOver(held) {
			return ErrTakenOver
		} else if err := obstacle(home.Closures, c.Job); err != nil {
			return err
		}
		c.began = true
		if home, err = c.Do(Order{Verb: Begin, Ensemble: Home, Job: c.Job, Run: runOf(held), Ended: home.Ended}); err == nil && !home.Outdated {
			held = closureOf(home.Closures, c.Prefix)
			c.run, c.untouched = held.Run, held.Stage == kv.ClosingPrefix
			return nil
		}
	}
	return err
}

// end records that the keys are whole before it opens any. So no later run writes where clients have been let in.
func (c *Command) end(stage kv.Stage) error {
	if _, err := c.order(Order{Verb: Advance, Ensemble: Home, Stage: stage}); err != nil {
		return err
	}
	return c.open(c.run)
}

func (c *Command) open(run uint64) error {
	open := func(ensemble int) error {
		_, err := c.Do(Order{Verb: Open, Ensemble: ensemble, Job: c.Job, Run: run})
		return err
	}
	if err := c.Each("opened", func(ensemble int) error {
		if ensemble == Home {
			return nil
		}
		return open(ensemble)
	}); err != nil {
		return err
	}
	return open(Home)
}

// check refuses an import whose keys hold something else, or whose prefix has other keys.
func (c *Command) check() (same int, err error) {
	found, _, err := c.Survey()
	if err != nil {
		return 0, err
	}
	each := make([]int, c.Ensembles())
	err = c.Each("compared", func(ensemble int) (err error) {
		each[ensemble], err = c.compare(ensemble, found.Keys()+found.Replies == 0)
		return err
	})
	for _, n := range each {
		same += n
	}
	if others := found.Keys() - found.ClaimsOutside - found.MadePools - same; err == nil && others > 0 && !c.Merge {
		err = Refusal{fmt.Errorf("the prefix %q has other keys than the file's, %d in all; delete those, or give --merge, "+
			"which keeps them, but closes them to clients during the import", c.Prefix, others)}
	}
	if err == nil && c.run == 0 && c.Fits != nil {
		if err = c.Fits(same); err != nil {
			err = Refusal{err}
		}
	}
	return same, err
}

// compare rehearses an ensemble's batches or, if the prefix is empty, those that stray from it.
func (c *Command) compare(ensemble int, isEmpty bool) (same int, err error) {
	taken := map[string]int64{}
	for _, late := range []bool{false, true} {
		for batch, err := range c.Items.Batches(ensemble, late) {
			var a Answer
			if err == nil && (batch.Strays || !isEmpty) {
				a, err = c.order(Order{Verb: Compare, Ensemble: ensemble, Items: batch.Items})
			}
			if err != nil {
				return 0, err
			} else if at := slices.IndexFunc(a.Takes, func(t Take) bool { return taken[string(t.Pool)] > t.Left }); at >= 0 {
				a.Conflict = conflict(a.Takes[at].Line, a.Takes[at].Key, kv.ErrPoolIsShort)
			}
			if same += a.Same; a.Conflict != "" {
				return 0, Refusal{errors.New(a.Conflict)}
			}
			for _, t := range a.Takes {
				taken[string(t.Pool)] += t.Amount
			}
		}
	}
	return same, nil
}

func (c *Command) write(ensemble int, late bool, done int) error {
	for batch, err := range c.Items.Batches(ensemble, late) {
		var a Answer
		if err == nil && batch.From+batch.Count > done {
			a, err = c.order(Order{Verb: Write, Ensemble: ensemble, From: batch.From, Items: batch.Items})
		}
		if err != nil {
			return err
		} else if a.Conflict != "" {
			return errors.New(a.Conflict)
		}
	}
	return nil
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
	o.Job, o.Run, o.Returns = c.Job, c.run, c.Returns
	a, err := c.Do(o)
	if err == nil && a.Outdated {
		err = ErrTakenOver
	}
	return a, err
}
