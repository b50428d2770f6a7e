package bulk

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// An ensemble that restarts after a loss of data has an old copy of its closures, or none. So it may be open while a job is half done,
// or closed for one that is long over. If it is the home, its stage cannot be believed either. Mend goes by the other ensembles.

// Mend makes all the ensembles agree again, and must succeed before the restarted ones let clients in. It stops any run from before the loss.
// It returns the jobs whose prefixes are then closed everywhere, and the others, whose prefixes are open. It may be repeated.
func (c *Command) Mend() (closed []kv.Closure, over []kv.Job, _ error) {
	all, restarted, err := c.lookEverywhere()
	if err != nil || !slices.Contains(restarted, true) {
		return nil, nil, err
	}
	return c.mend(all)
}

// mend leaves alone the jobs that do not overlap the command's prefix, and those that have closed every ensemble since the loss.
func (c *Command) mend(all []kv.Closures) (closed []kv.Closure, over []kv.Job, _ error) {
	for _, job := range jobsOf(all) {
		if !job.Overlaps(string(c.Prefix)) {
			continue
		} else if held := closureOf(all[Home], job.Prefix); held != nil && !isOver(held) && held.Generation >= c.generation || isAtRest(all, held) {
			closed = append(closed, *held)
			continue
		}
		m := &Command{Cluster: c.Cluster, Job: job, by: c.by, first: c.first, generation: c.generation, looked: true}
		opened, err := m.openUnlessHalfDone(all)
		if err == nil && opened {
			over = append(over, m.Job)
			continue
		} else if err == nil {
			_, err = m.close(kv.ChangingKeys)
		}
		if err == nil {
			err = m.advance(Home, kv.ChangingKeys)
		}
		if err != nil {
			return nil, nil, err
		}
		closed = append(closed, kv.Closure{Job: m.Job, Stage: kv.ChangingKeys})
	}
	return closed, over, nil
}

// isAtRest reports whether a half-done job has closed every ensemble, and has no command that could go on. It needs no
// mending, which a cluster below Version would refuse.
func isAtRest(all []kv.Closures, held *kv.Closure) bool {
	return held != nil && held.By == 0 && held.Stage == kv.ChangingKeys &&
		!slices.ContainsFunc(all, func(cs kv.Closures) bool { return runOf(closureOf(cs, held.Prefix)) != held.Run })
}

// Saved returns what a restore needs of every ensemble's closures at one instant: the jobs that Mend would find unfinished, with
// all their pools, and the runs that are over. Wherever an import has let a replay in, it stays written, or its next run would undo that.
func Saved(all []kv.Closures, restarted []bool, generation uint32) (saved kv.Closures) {
	for _, found := range jobsOf(all) {
		if job := halfDone(all, found.Prefix, restarted); job != nil {
			c := kv.Closure{Job: *job, Run: latestOf(all, job.Prefix).Run, Stage: kv.ChangingKeys, WritesOthers: writesOthers(all, *job)}
			for _, closures := range all {
				held := cmp.Or(closureOf(closures, job.Prefix), new(kv.Closure))
				if c.Pools = append(c.Pools, held.Pools...); held.Run == c.Run && isWhole(held, generation) {
					c.Stage = kv.Replaying
				}
				for _, run := range held.Written {
					if held.Is(*job) {
						c.Written = c.Written.With(run[0], run[1])
					}
				}
			}
			if c.Stage == kv.Replaying {
				c.Written = slot.Runs{{0, slot.Count - 1}}
			}
			slices.SortFunc(c.Pools, bytes.Compare)
			saved.List = append(saved.List, c)
		}
	}
	saved.Past = slices.DeleteFunc(pastOf(all), func(c kv.Closure) bool { return !c.Stage.IsOver() })
	return saved
}

// ShareOf returns what one of so many ensembles is to keep of closures that have been Saved.
func ShareOf(saved kv.Closures, ensemble, ensembles int) kv.Closures {
	share := kv.Closures{List: slices.Clone(saved.List), Past: newest(saved.Past, ensemble)}
	for i := range share.List {
		c := &share.List[i]
		c.Written = c.Written.Within(slot.Range(ensemble, ensembles))
		c.Pools = slices.DeleteFunc(slices.Clone(c.Pools), func(pool []byte) bool { return slot.Ensemble(slot.Of(pool), ensembles) != ensemble })
	}
	return share
}

// pastOf returns in order all the runs that have changed keys, and have ended or only wait for a replay.
func pastOf(all []kv.Closures) []kv.Closure {
	runs := map[uint64]kv.Closure{}
	for _, closures := range all {
		for _, c := range slices.Concat(closures.List, closures.Past) {
			if c.Stage > kv.ChangingKeys && c.Stage != kv.Withdrawn && !runs[c.Run].Stage.IsOver() {
				runs[c.Run] = kv.Closure{Job: c.Job, Run: c.Run, Stage: c.Stage, Done: min(c.Done, 1)}
			}
		}
	}
	return slices.SortedFunc(maps.Values(runs), func(a, b kv.Closure) int { return cmp.Compare(a.Run, b.Run) })
}

// jobsOf returns one for each prefix that is closed anywhere.
func jobsOf(all []kv.Closures) (jobs []kv.Job) {
	for _, closures := range all {
		for _, found := range closures.List {
			if !slices.ContainsFunc(jobs, func(j kv.Job) bool { return bytes.Equal(j.Prefix, found.Prefix) }) {
				jobs = append(jobs, found.Job)
			}
		}
	}
	return jobs
}

// lookEverywhere looks at the home last. So any job that it finds is one that the home has too, or that is over or lost.
func (c *Command) lookEverywhere() (all []kv.Closures, restarted []bool, _ error) {
	all, restarted = make([]kv.Closures, c.Ensembles()), make([]bool, c.Ensembles())
	generations := make([]uint32, c.Ensembles())
	err := c.homeLast("looked at", func(ensemble int) error {
		a, err := c.order(Order{Verb: Look, Ensemble: ensemble})
		all[ensemble], restarted[ensemble], generations[ensemble] = a.Closures, a.Restarted, a.Generation
		return err
	})
	if err == nil {
		c.generation, c.looked = slices.Max(generations), true
	}
	return all, restarted, err
}

// latestOf returns the closure of a prefix that has the highest run, or nil.
func latestOf(all []kv.Closures, prefix []byte) (latest *kv.Closure) {
	for _, closures := range all {
		if held := closureOf(closures, prefix); held != nil && (latest == nil || held.Run > latest.Run) {
			latest = held
		}
	}
	return latest
}

// openUnlessHalfDone otherwise gives the command that job, and leaves the home with no other.
func (c *Command) openUnlessHalfDone(all []kv.Closures) (opened bool, _ error) {
	if held := closureOf(all[Home], c.Prefix); held != nil && !hasEnded(all, held) {
		c.Job = held.Job
		if err := c.begin(kv.ChangingKeys); err != nil { // Its last run can then begin no change of keys.
			return false, err
		}
	}
	all, restarted, err := c.lookEverywhere()
	if err != nil {
		return false, err
	}
	held, latest, job := closureOf(all[Home], c.Prefix), latestOf(all, c.Prefix), halfDone(all, c.Prefix, restarted)
	switch {
	case latest == nil:
	case job == nil && c.run != 0:
		err = c.end(kv.Withdrawn) // If the job had changed keys, the ensembles that it has opened remember that.
	case job == nil && isOver(held) && held.Run == latest.Run:
		_, err = c.open(*held)
	case job == nil:
		_, err = c.open(kv.Closure{Job: latest.Job, Run: latest.Run, Stage: kv.Withdrawn})
	case held != nil && (isOver(held) || !held.Is(*job)):
		_, err = c.do(Order{Verb: Open, Ensemble: Home, Job: held.Job, Run: held.Run, Stage: kv.Withdrawn})
		fallthrough
	default:
		c.Job = *job
	}
	return job == nil, err
}

// halfDone returns the job that may have changed only some of a prefix's keys, or whose keys still wait for a replay, or else nil.
func halfDone(all []kv.Closures, prefix []byte, restarted []bool) *kv.Job {
	var sound []kv.Closures
	for ensemble := range all {
		if !restarted[ensemble] {
			sound = append(sound, all[ensemble])
		}
	}
	held, latest := closureOf(all[Home], prefix), latestOf(all, prefix)
	switch {
	case latest == nil:
		return nil
	case !restarted[Home]:
		if held != nil && held.Stage != kv.ClosingPrefix && !isOver(held) {
			return &held.Job
		}
		return nil
	case slices.ContainsFunc(sound, func(cs kv.Closures) bool { return closureOf(cs, prefix) == nil }):
		return nil // Keys change only while every ensemble is closed.
	case len(sound) > 0:
		latest = latestOf(sound, prefix)
	}
	if hasEnded(all, latest) {
		return nil
	}
	return &latest.Job
}

// hasEnded reports whether any ensemble has heard that a run is over, or that a later one has changed its keys and is.
func hasEnded(all []kv.Closures, run *kv.Closure) bool {
	isIt := func(c kv.Closure) bool {
		return c.Stage.IsOver() && bytes.Equal(c.Prefix, run.Prefix) && (c.Run == run.Run || c.Run > run.Run && c.Stage != kv.Withdrawn)
	}
	return slices.ContainsFunc(all, func(cs kv.Closures) bool {
		return slices.ContainsFunc(cs.List, isIt) || slices.ContainsFunc(cs.Past, isIt)
	})
}
