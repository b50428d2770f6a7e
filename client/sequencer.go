package client

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// Sequencer keeps a Span in order with the others of its caller.
type Sequencer interface {
	// Admit is asked before each round of steps that write. It calls answer once, at any time and on any goroutine, and reports
	// whether that may take long. If the answer is no, the call ends with ErrNotApplied.
	Admit(o basket.Outlook, answer func(yes bool)) (parks bool)
	// HeldUp is told that the request has had to wait for another.
	HeldUp()
	// Reopens is told when an Outlook says so.
	Reopens()
	// Review is told from time to time that the request is slow. If it says so, the call ends as soon as its outcome is final,
	// and must not be used for another.
	Review() (callsOff bool)
}

// reviewSpansEvery is how often a Sequencer is asked that.
const reviewSpansEvery = 20 * time.Millisecond

// inform comes before the steps of an Outlook start, since their replies may bring the next.
func inform(u Sequencer, o *basket.Outlook) {
	if o.HeldUp {
		u.HeldUp()
	}
	if o.Reopens {
		u.Reopens()
	}
}

// admitted starts or ends a step that was held, and those behind it.
func (s *stepCall) admitted(yes bool) {
	b := batch{client: s.conductor.client, now: s.conductor.client.now()}
	for s != nil {
		next := s.nextHeld
		if s.nextHeld = nil; yes {
			s.start(&b)
		} else {
			s.finish(timeout(ErrNotApplied, nil))
		}
		s = next
	}
	b.flush()
}
