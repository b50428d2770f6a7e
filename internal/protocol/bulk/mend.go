package bulk

import (
	"bytes"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// An ensemble that restarts after a loss of data has an old copy of its closures, or none. So it may be open while a job is half done,
// or closed for one that is long over. If it is the home, its stage cannot be believed either. Mend goes by the other ensembles.

// Mend makes all the ensembles agree again, and must succeed before the restarted ones let clients in. It stops any run that is under way.
// It returns the jobs that may be half done, whose prefixes are then closed everywhere, and the others, whose prefixes are open. It may be repeated.
// It leaves alone the jobs that do not overlap a prefix, which may be empty.
func Mend(cluster Cluster, prefix []byte) (unfinished, over []kv.Job, _ error) {
	all, restarted, err := lookEverywhere(cluster)
	if err != nil || !slices.Contains(restarted, true) {
		return nil, nil, err
	}
	var toClose []*Command
	for _, job := range jobsOf(all) {
		if !job.Overlaps(string(prefix)) {
			continue
		}
		c := &Command{Cluster: cluster, Job: job}
		if opened, err := c.openUnlessHalfDone(); err != nil {
			return nil, nil, err
		} else if opened {
			over = append(over, c.Job)
		} else {
			toClose = append(toClose, c)
		}
	}
	// These come last, since a prefix that was closed for no reason may have overlapped theirs.
	for _, c := range toClose {
		if _, err := c.close(); err != nil {
			return nil, nil, err
		}
		if _, err := c.order(Order{Verb: Advance, Ensemble: Home, Stage: kv.ChangingKeys}); err != nil {
			return nil, nil, err
		}
		unfinished = append(unfinished, c.Job)
	}
	return unfinished, over, nil
}

// HalfDone returns the jobs that Mend would find unfinished, given every ensemble's closures at one instant.
func HalfDone(all []kv.Closures, restarted []bool) (unfinished []kv.Job) {
	for _, found := range jobsOf(all) {
		if job := halfDone(all, found.Prefix, restarted); job != nil {
			unfinished = append(unfinished, *job)
		}
	}
	return unfinished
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
func lookEverywhere(cluster Cluster) (all []kv.Closures, restarted []bool, _ error) {
	all, restarted = make([]kv.Closures, cluster.Ensembles()), make([]bool, cluster.Ensembles())
	look := func(ensemble int) error {
		a, err := cluster.Do(Order{Verb: Look, Ensemble: ensemble})
		all[ensemble], restarted[ensemble] = a.Closures, a.Restarted
		return err
	}
	if err := cluster.Each("looked at", look); err != nil {
		return nil, nil, err
	}
	return all, restarted, look(Home)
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
func (c *Command) openUnlessHalfDone() (opened bool, _ error) {
	home, err := c.order(Order{Verb: Look, Ensemble: Home})
	if held := closureOf(home.Closures, c.Prefix); err == nil && held != nil && !isOver(held) {
		c.Job = held.Job
		err = c.begin() // Its last run can now begin no change of keys.
	}
	if err != nil {
		return false, err
	}
	all, restarted, err := lookEverywhere(c.Cluster)
	if err != nil {
		return false, err
	}
	held, job := closureOf(all[Home], c.Prefix), halfDone(all, c.Prefix, restarted)
	switch {
	case c.run != runOf(held) && (c.run != 0 || !isOver(held)):
		return false, ErrTakenOver
	case job == nil && c.run != 0:
		return true, c.end(kv.Abandoned)
	case job == nil:
		return true, c.open(runOf(latestOf(all, c.Prefix)))
	case held != nil && (isOver(held) || !held.Is(*job)):
		_, err = c.Do(Order{Verb: Open, Ensemble: Home, Job: c.Job, Run: held.Run})
		c.run = 0
	}
	c.Job = *job
	return false, err
}

// halfDone returns the job that may have changed only some of a prefix's keys, or nil.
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
		if held != nil && held.Stage == kv.ChangingKeys {
			return &held.Job
		}
		return nil
	case isOver(held) && held.Run == latest.Run:
		return nil // A stage never falls.
	case slices.ContainsFunc(sound, func(cs kv.Closures) bool { return closureOf(cs, prefix) == nil }):
		return nil // Keys change only while every ensemble is closed.
	case len(sound) > 0:
		return &latestOf(sound, prefix).Job
	}
	return &latest.Job
}
