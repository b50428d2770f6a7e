package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// isStuck reports whether a write must be refused if it is in another's way. Otherwise a caller that takes no replies,
// or an ensemble that is down, would stop the commands of sound callers in sound slots.
func (c *caller) isStuck(f *resp.Forwarded) (stuck bool, answered mono.Time) {
	if f.Deaf() {
		return true, c.gateway.pauses.instant(time.Now()) // It has just been sent replies.
	}
	stuck, since := c.spans.block(f.Uses)
	return stuck, c.gateway.pauses.instant(since)
}

// stuckSpans knows in which slots a caller's spans are held up by trouble in other slots. No lock is taken under its own.
type stuckSpans struct {
	mu     sync.Mutex
	bySlot map[int]spansOfSlot
}

type spansOfSlot struct {
	// suspects counts those that have not started, and came when one of their ensembles was silent.
	suspects int
	// started is nil, or the call of the one that is under way, whose time has run since then.
	started *client.Call
	since   time.Time
}

func (all *stuckSpans) suspect(s *span) { all.update(s, true, nil) }
func (all *stuckSpans) start(s *span)   { all.update(s, false, &s.call) }
func (all *stuckSpans) end(s *span)     { all.update(s, false, nil) }

func (all *stuckSpans) update(s *span, suspected bool, started *client.Call) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.bySlot == nil {
		all.bySlot = map[int]spansOfSlot{}
	}
	for i := range s.turns {
		at := s.turns[i].Slot
		here := all.bySlot[at]
		if s.suspected {
			here.suspects--
		}
		if suspected {
			here.suspects++
		} else {
			here.started, here.since = started, s.answered
		}
		if all.bySlot[at] = here; here.suspects == 0 && here.started == nil {
			delete(all.bySlot, at)
		}
	}
	if s.suspected = suspected; len(all.bySlot) == 0 {
		all.bySlot = nil
	}
}

// block reports whether a command shares a slot with a span that is suspected, has been told that one of its slots is down,
// or has had so much of its time that those who wait for it would soon have none.
func (all *stuckSpans) block(uses admission.Footprint) (stuck bool, since time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, u := range uses {
		here := all.bySlot[u.Slot()]
		if here.suspects > 0 || here.started != nil && (here.started.MetOutage() || time.Since(here.since) > admission.Patience) {
			return true, here.since
		}
	}
	return false, time.Time{}
}

// timedOutAt returns the gateway's record for a slot's ensemble. The caller must have a command under way, and a client.
func (c *caller) timedOutAt(at int) *atomic.Int64 {
	return &c.gateway.timedOutAt[slot.Ensemble(at, c.account.client.Load().Ensembles())]
}

func (c *caller) noteTimeout(at int, now time.Time) {
	if c.account.client.Load() != nil {
		c.timedOutAt(at).Store(int64(c.gateway.pauses.instant(now)))
	}
}

func (c *caller) noteLife(at int) {
	if last := c.timedOutAt(at); last.Load() != 0 {
		last.Store(0)
	}
}

// isSilent reports whether a slot's ensemble has lately left a command unanswered, and has answered none since.
func (c *caller) isSilent(at int) bool {
	if c.account.client.Load() == nil {
		return false
	}
	last := mono.Time(c.timedOutAt(at).Load())
	return last != 0 && time.Since(c.gateway.pauses.timeOf(last)) < 2*answerWithin
}
