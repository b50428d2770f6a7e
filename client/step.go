package client

import (
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// stepCall is one step of a conductor on its way.
type stepCall struct {
	conductor *conductor
	// whole is the call whose cancellation ends it, or nil.
	whole     *Call
	startedAt instant
	// Step has no Args, which are in the Call.
	basket.Step
	Call
}

var spareSteps sync.Pool

const (
	// tidyFor is how long a step that only tidies is tried. The cluster then does the same without it.
	tidyFor = time.Second
	// A step with more than ordinaryBytes of keys and values may be made to wait, and so is sent as a costly one.
	ordinaryBytes = 4 << 10
)

func (d *conductor) callFor(step *basket.Step, whole *Call, sender Sender, now instant) *stepCall {
	s, reused := spareSteps.Get().(*stepCall)
	if !reused {
		s = new(stepCall)
		s.step, s.Done = s, func(*Call) { s.failed() }
	}
	s.conductor, s.startedAt, s.Step = d, now, *step
	s.Args = nil
	s.describe(kindStep, step.Writes, step.Command)
	for _, arg := range step.Args[1:] {
		addArg(&s.Call, arg)
	}
	s.slot, s.relay.Group, s.relay.Payer, s.relay.Costly = step.Slot, d.group, d.payer, step.Bytes > ordinaryBytes
	if step.Decides {
		s.relay.Sender = sender
		if reviewer := whole.named.reviewer; reviewer != nil {
			reviewer.Deciding()
		}
	}
	if step.Tidies {
		s.begin(now + tidyFor)
	} else {
		s.whole = whole
		s.begin(d.deadline)
	}
	if step.Waits {
		s.takePlace()
	}
	return s
}

func (s *stepCall) free() {
	if s.conductor, s.whole, s.relay.Sender = nil, nil, nil; cap(s.request) <= ordinaryBytes {
		spareSteps.Put(s)
	}
}

func (s *stepCall) isCalledOff() bool {
	return s.whole != nil && (s.whole.cancelled.Load() || s.conductor.recalled.Load() && !s.Decides)
}

func (s *stepCall) start(b *batch) {
	switch {
	case s.isCancelled():
		s.finish(timeout(ErrNotApplied, nil))
	case s.After > 0:
		b.client.dispatchAfter(s.After, &s.Call)
	default:
		b.dispatch(&s.Call)
	}
}

// answered takes a reply that is no error. The steps that follow share their packets with those of the reader's other replies.
func (s *stepCall) answered(b *batch, reply []byte) {
	r := parser{rest: reply}
	if body := r.bulk(); r.bad {
		s.finish(s.malformed())
	} else {
		s.conductor.ended(b, s, body, nil)
	}
}

func (s *stepCall) failed() {
	b := batch{client: s.conductor.client, now: s.conductor.client.now()}
	s.conductor.ended(&b, s, nil, s.Err)
	b.flush()
}

// dispatchAfter is for pauses that are far shorter than the sweeper's tick.
func (c *Client) dispatchAfter(pause time.Duration, call *Call) {
	time.AfterFunc(pause, func() {
		b := batch{client: c, now: c.now()}
		b.dispatch(call)
		b.flush()
	})
}
