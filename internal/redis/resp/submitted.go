package resp

import (
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// submitted is a request that the backend has been given.
type submitted struct {
	kv.Request
	conn      *conn
	id        mux.ID // if the connection speaks in frames
	arrived   time.Time
	op        operation
	call      command.Call
	arguments []byte
	reply     wire.Output
	replyLoan fair.Loan
	// spec is the command. call has a Spec only if it is all that runs, and runs here.
	spec      *command.Spec
	trace     monitor.Trace
	forwarded *Forwarded // in a gateway, where it contains this
	// others counts the further reads of a readBatch whose replies are in reply.
	others int
	// underWay is zero unless it is a write, and has not finished.
	underWay fair.Writes
	audience audience
	// inValve is set while the valve counts it as under way.
	inValve bool

	outcome kv.Outcome
	leader  quorum.NodeID

	// These belong to the connection's replies.
	next      *submitted
	following wire.Output
	cost      int
	done      bool
}

// submittedBytes is about what a submitted request holds, apart from its arguments.
const submittedBytes = 1 << 10

var spareSubmitted = sync.Pool{New: func() any {
	s := new(submitted)
	s.init()
	return s
}}

func (s *submitted) init() {
	s.Op, s.op.out = &s.op, &s.reply
	s.Prefetch = func(*kv.Request) {
		prefetch.ToWrite(&s.conn, &s.op)
		prefetch.ToWrite(&s.forwarded, &s.done)
	}
	s.Finish = func(outcome kv.Outcome, leader quorum.NodeID) {
		s.outcome, s.leader = outcome, leader
		if outcome == kv.Moved || failures[outcome].Verdict() == wire.Passing {
			s.op.terms.Break()
		}
		if a, isScripted := s.op.body.(*attempt); isScripted {
			a.decide(answered)
		}
		if s.isOverQuota() {
			s.underWay.Refused()
		} else if outcome == kv.Late {
			s.underWay.Lapsed()
		}
		s.underWay.End()
		s.underWay = fair.Writes{}
		s.leaveValve()
		s.op.body = nil // A script's draft has values that may since have been replaced.
		s.conn.outstanding.near(s.Slot).Add(-1)
		s.conn.replies.finished(s)
	}
}

// isOverQuota reports whether a limit of its user's has refused the request. A gateway has only the node's error to go by.
func (s *submitted) isOverQuota() bool {
	err := s.op.err
	return s.outcome == kv.OverQuota || err != nil && err.Code == wire.OutOfMemory && quota.IsRefusal(err.Text)
}

// fill makes s stand for the connection's request in hand.
func (s *submitted) fill(c *conn, j job) {
	s.conn = c
	s.arrived = c.arrived
	s.spec = c.call.Spec
	if p := c.parsed; p != nil && p.weight > 0 {
		s.trace = monitor.Trace{Weight: int(p.weight)}
		s.Trace = &s.trace.Trace
	}
	s.Slot = j.slot
	s.Waited = max(c.waited()-freeWait, 0)
	if s.StartBy = c.startBy; c.frames != nil {
		s.id, s.Incarnation = c.frames.id, c.server.Backend.Incarnation()
	}
	s.op.body, s.op.writes = j.body, j.writes
	s.op.budget, s.op.loan = &c.budget, &s.replyLoan
	s.op.terms = c.terms
	s.reply.RESP3 = c.resp3
	s.audience = c.audienceFor(&c.call)
	s.cost = j.cost + submittedBytes
}

// deliver writes the reply to a finished request and those that follow it, and recycles s.
func (s *submitted) deliver(out *wire.Output, now time.Time) {
	kind, err := s.op.kind(), s.op.err
	switch s.outcome {
	case kv.Done:
	case kv.Moved:
		kind, err = monitor.Other, s.conn.server.redirect(s.conn.server.Backend.Meta(), s.Slot, s.leader)
	case kv.OverQuota:
		kind, err = monitor.Other, &wire.Error{Code: wire.OutOfMemory, Text: s.Reason}
	case kv.PrefixClosed:
		kind, err = monitor.Other, &wire.Error{Code: wire.PrefixClosed, Text: s.Reason}
	case kv.Unknown:
		kind, err = monitor.Write, failures[s.outcome]
	default:
		kind, err = monitor.Other, failures[s.outcome]
	}
	status := mux.Answered
	if err != nil {
		status = statusOf(err)
		s.reply.Rewind(wire.Mark{})
		s.conn.writeError(&s.reply, s.audience, err)
	} else if kind == monitor.Write {
		status = mux.Changed
	}
	answered := s.reply.Len() > 0 // A script that runs again has no reply yet.
	if answered && s.conn.replies.anyOrder {
		s.conn.replies.writeHeader(out, s.id, status, s.reply.Len())
	}
	out.Append(&s.reply)
	out.Append(&s.following)
	if answered {
		took := now.Sub(s.arrived)
		s.conn.counters.Observe(kind, 1+s.others, took)
		if kind == monitor.Write {
			s.conn.budget.Brake.Committed(took)
		}
		s.conn.server.delivered(s, now, took)
	}
	s.recycle()
}

func (s *submitted) recycle() {
	const keepBytes, keepArgs = 2 << 10, 32
	if cap(s.arguments) > keepBytes || cap(s.call.Args) > keepArgs {
		s.arguments, s.call.Args = nil, nil
	}
	s.reply.Reset(keepBytes)
	s.following.Reset(keepBytes)
	s.op = operation{out: &s.reply}
	s.Trace, s.call.Spec, s.Hints = nil, nil, slices.Delete(s.Hints, 0, len(s.Hints))
	s.Waited = 0
	s.More = false
	s.replyLoan, s.others = 0, 0
	s.conn, s.next, s.cost, s.done = nil, nil, 0, false
	if s.forwarded != nil {
		s.forwarded.recycle()
		return
	}
	spareSubmitted.Put(s)
}
