package ensemble

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// keptSteps holds the coordinators' steps that wait for their turn. Each change of a sold-out pool concerns a whole crowd of
// them. So only the first of a crowd is run again, and the next once that has got further.
type keptSteps struct {
	crowds []*crowd
	// No step's time is up before nextEnd.
	nextEnd mono.Time
}

// A crowd is the steps that wait for the same thing, in the order of their turns. It is dropped once it is empty.
type crowd struct {
	wait  kv.Wait
	steps []*keptStep
	woken bool
}

type keptStep struct {
	waiter
	place kv.Place
}

func (s *keptStep) end() mono.Time { return min(s.keptUntil, s.deadline()) }

func (k *keptSteps) due() mono.Time {
	if len(k.crowds) == 0 {
		return mono.Never
	}
	return k.nextEnd
}

func (k *keptSteps) keep(s *keptStep, wait kv.Wait) {
	k.nextEnd = min(k.due(), s.end())
	i := slices.IndexFunc(k.crowds, func(c *crowd) bool { return c.wait == wait })
	if i < 0 {
		i, k.crowds = len(k.crowds), append(k.crowds, &crowd{wait: wait})
	}
	c := k.crowds[i]
	at, _ := slices.BinarySearchFunc(c.steps, s.place, func(other *keptStep, p kv.Place) int { return other.place.Compare(p) })
	c.steps = slices.Insert(c.steps, at, s)
}

func (k *keptSteps) noteChanges(changes []table.Entry) {
	for _, c := range k.crowds {
		c.woken = c.woken || mayFree(changes, []byte(c.wait.Key))
	}
}

func (k *keptSteps) wakeAll() {
	for _, c := range k.crowds {
		c.woken = true
	}
}

// resume runs the steps that may get further, and those whose time is up. A run that must still wait comes back through keep.
func (k *keptSteps) resume(p *Peer) {
	run := func(s *keptStep, c *crowd) {
		if p.env.Now >= s.deadline() {
			p.finish(s.waiter, kv.Undecided, 0)
		} else if !p.start(s.waiter) {
			k.keep(s, c.wait)
		}
	}
	isTime := p.env.Now >= k.due()
	for _, c := range k.crowds {
		for c.woken && len(c.steps) > 0 {
			first, others := c.steps[0], len(c.steps)-1
			c.steps = c.steps[1:]
			run(first, c)
			c.woken = len(c.steps) == others
		}
		if c.woken = false; isTime {
			for _, s := range c.takeEnded(p.env.Now) {
				run(s, c)
			}
		}
	}
	k.crowds = slices.DeleteFunc(k.crowds, func(c *crowd) bool { return len(c.steps) == 0 })
	if isTime {
		k.nextEnd = mono.Never
		for s := range k.all {
			k.nextEnd = min(k.nextEnd, s.end())
		}
	}
}

func (c *crowd) takeEnded(now mono.Time) (ended []*keptStep) {
	c.steps = slices.DeleteFunc(c.steps, func(s *keptStep) bool {
		if now >= s.end() {
			ended = append(ended, s)
		}
		return now >= s.end()
	})
	return ended
}

func (k *keptSteps) all(yield func(*keptStep) bool) {
	for _, c := range k.crowds {
		for _, s := range c.steps {
			if !yield(s) {
				return
			}
		}
	}
}
