package core

import (
	"errors"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// The reasons for which a node takes no part in a cut. Each may pass.
var (
	ErrCutTooSoon    = errors.New("it is taking part in another backup, or has only just done so")
	ErrCutUnreserved = errors.New("it has restarted, or has given way to another backup")
	ErrCutLate       = errors.New("the order came too late")
	ErrCutTooLong    = errors.New("it answers so slowly that its clock cannot be read closely enough")
)

const (
	// reservationLife is how long a node waits for its window, beyond one lease. It allows for a few calls to a node that is frozen.
	reservationLife = 5 * time.Second
	// After a cut, a node rests for as long as it was reserved, and for restPerPause times its pause. So however
	// often backups are asked for, half of the time is left to handovers, and 95% to writes.
	restPerPause = 20
	// A distant node must yet be ready for a follower's next cut. So the rest for a pause ends a cycle after the
	// reservation began, provided that this is cyclePerPause times the pause, which leaves 90% to writes.
	cycle, cyclePerPause = 1800 * time.Millisecond, 10
	// longestWindow, in leases, is over twice what a round trip of a whole lease needs.
	longestWindow = 3
	// longestReservation is the most of one that counts towards the rest. A longer one means that some node was
	// frozen, and resting for as long again would keep a backup that follows waiting after the fault had passed.
	longestReservation = time.Second
)

// Pinned has the keys, at the instant of a cut, of the ensembles that one node led.
type Pinned map[quorum.EnsembleID]table.Snapshot

// Cuts is a node's part in cuts, one at a time: see package cut. Calls must not overlap with those of its Core.
type Cuts struct {
	core *Core
	// current is nil unless the node is reserved. Its next step is at due.
	current *reservation
	due     mono.Time
	// Urgent cuts have a rest of their own, so that no others can keep them waiting.
	restsUntil map[bool]mono.Time
	generation uint32
}

type reservation struct {
	id     uint64
	urgent bool
	since  mono.Time

	// done is nil until the order has come, and pinned until the window has opened.
	done        func(Pinned)
	window      cut.Window
	pause       time.Duration
	pinned      Pinned
	unconfirmed []pin
	// exposed is set while writes go on although the window is open.
	exposed bool
}

type pin struct {
	ensemble.Pin
	peer *hosted
}

func (p pin) overtaken() bool {
	p.peer.mu.Lock()
	defer p.peer.mu.Unlock()
	return p.Overtaken()
}

func newCuts(c *Core) Cuts { return Cuts{core: c, due: mono.Never, restsUntil: map[bool]mono.Time{}} }

// Reserve sets the node aside for one cut, and keeps its leaders where they are. An urgent cut ends any that is not.
func (s *Cuts) Reserve(id uint64, urgent bool) error {
	s.core.begin()
	defer s.core.end()
	env := &s.core.env
	if other := s.current; env.Now < s.restsUntil[urgent] || other != nil && (other.urgent || !urgent) {
		return ErrCutTooSoon
	} else if other != nil {
		s.finish()
	}
	s.current, s.due = &reservation{id: id, urgent: urgent, since: env.Now}, env.Now.Add(reservationLife+env.Leases.Period())
	env.Still.KeepsLeaders = true
	return nil
}

// Order has the node's leaders hold still during a window of its clock, but for half a lease at most. Soon after the window,
// done gets the keys of those that were sure to lead throughout, and to show no later write.
// It is called once unless there is an error, and must not block.
func (s *Cuts) Order(id uint64, boot quorum.Boot, w cut.Window, done func(Pinned)) error {
	s.core.begin()
	defer s.core.end()
	env, r := &s.core.env, s.current
	switch {
	case r == nil || r.id != id || r.done != nil || boot != env.Boot:
		return ErrCutUnreserved
	case env.Now >= w.From:
		return ErrCutLate
	case w.Length() <= 0 || w.Length() > longestWindow*env.Leases.Period() || w.From > s.due:
		return ErrCutTooLong
	}
	r.done, r.window, r.pause = done, w, min(w.Length(), env.Leases.Period()/2)
	env.Still.From, s.due = w.From, w.From
	return nil
}

// Cancel ends the node's part in a cut, if it has any.
func (s *Cuts) Cancel(id uint64) {
	s.core.begin()
	defer s.core.end()
	if s.current != nil && s.current.id == id {
		s.finish()
	}
}

// Generation returns the latest in which any keys have been pinned. A view can arrive before the metadata that has it.
func (s *Cuts) Generation() uint32 { return s.generation }

// advance runs at the start of the first step of the whole node at or after due.
func (s *Cuts) advance() {
	env, r := &s.core.env, s.current
	window := r.window
	if r.done == nil {
		r.since = s.due // Its coordinator has failed, which is no reason to keep the next one waiting.
		s.finish()
		return
	}
	if r.pinned == nil {
		s.pinLeaders()
	}
	if resume := window.From.Add(r.pause); env.Now < resume {
		s.due = resume
		return
	}
	if env.Still.From != 0 {
		env.Still.From = 0
		s.wakeLeaders()
	}
	if env.Now < window.Until {
		s.due, r.exposed = window.Until, true
		return
	}
	if r.exposed {
		r.exposed, r.unconfirmed = false, slices.DeleteFunc(r.unconfirmed, pin.overtaken)
	}
	r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(p pin) bool {
		p.peer.mu.Lock()
		defer p.peer.mu.Unlock()
		confirmed := p.Confirmed(env.Now)
		if confirmed {
			r.pinned[p.peer.id] = p.Keys
		}
		return confirmed
	})
	// A leader that cannot commit for so long is about to be replaced.
	if len(r.unconfirmed) == 0 || env.Now >= window.Until.Add(2*env.Leases.Period()) {
		s.finish()
	} else {
		s.due = env.Now.Add(tickGap)
	}
}

func (s *Cuts) pinLeaders() {
	r := s.current
	r.pinned = Pinned{}
	for _, h := range s.core.hosted {
		h.mu.Lock()
		if p, leads := ensemble.NewPin(&h.Peer); leads {
			r.unconfirmed = append(r.unconfirmed, pin{p, h})
			s.generation = max(s.generation, h.View.Generation)
		}
		h.mu.Unlock()
	}
}

// wakeLeaders lets the writes and handovers go on that have been put off.
func (s *Cuts) wakeLeaders() {
	c := s.core
	for _, h := range c.hosted {
		if !h.Committed().IsZero() {
			c.LaneOf(h.id).tickSoon(h)
		}
	}
}

func (s *Cuts) finish() {
	env, r := &s.core.env, s.current
	// A node that has slept past its step has rested since then.
	ended := min(env.Now, s.due)
	forHandovers := ended.Add(min(ended.Sub(r.since), longestReservation))
	forWrites := min(forHandovers.Add(restPerPause*r.pause), r.since.Add(max(cycle, cyclePerPause*r.pause)))
	s.restsUntil[r.urgent] = max(forHandovers, forWrites)
	if r.pinned != nil {
		s.core.cfg.Log.Debug("held writes still for a backup", "for", r.pause.Round(10*time.Microsecond), "ensembles", len(r.pinned))
	}
	s.current, s.due, env.Still = nil, mono.Never, ensemble.Stillness{}
	s.wakeLeaders()
	if r.done != nil {
		r.done(r.pinned)
	}
}
