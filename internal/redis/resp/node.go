package resp

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// local is the executor of a node. Its methods are beside the commands that they serve.
type local struct {
	// likelyReply is what the reply of a request that is about to be submitted held in its trial run,
	// apart from its own loan.
	likelyReply int
	// arrived is a time by which the input in hand had reached this node.
	arrived     mono.Time
	grouped     bool // by TUTTI.GROUP
	scriptShare scriptShare
	streak      streak
	warming     warming
	reader
	submitter
}

func newLocal(c *conn, id uint64) *local {
	l := &local{reader: reader{server: c.server}, submitter: submitter{conn: c}}
	l.tx.Pass = kv.Pass{Connection: uint32(id), Waits: true}
	return l
}

func (l *local) noteInput() { l.arrived = l.conn.server.Backend.Now() }

func (l *local) slim() {
	const usualChanges = 32
	l.warming.release()
	l.tx.Begin(kv.Basis{})
	if cap(l.tx.Changes()) > usualChanges {
		l.tx = kv.Txn{Pass: l.tx.Pass}
	}
}

func (l *local) prepareLogin(user, password string) func() (*auth.Grant, *wire.Error) {
	l.tx.Pass.Early = false
	s := l.conn.server
	return func() (*auth.Grant, *wire.Error) {
		refusal := refusalOf(s.Backend, user) // first, so that it claims no newer list than the one that judges
		return s.Authenticate(user, password), refusal
	}
}

// logout leaves the connection held to its cluster's name.
func (l *local) logout() { l.tx.Pass.Early = false }

// A node keeps nothing else for a connection.
func (*local) cutOff() {}

func (*local) close() {}

// try runs a body on the spot, which works for all that neither changes nor awaits anything. Whether or
// not it does, the body has then been paid for, unless the connection is one that must not wait.
func (l *local) try(slot int, body command.Body, writes bool) (done bool, err *wire.Error) {
	c := l.conn
	if slot == command.NoSlot {
		return true, c.runKeyless(body, writes)
	}
	if writes && (c.server.plenty.hintFor(body).ExpectsSuccess() || l.streak.sparesTrial(body)) {
		return false, nil
	}
	if call, isCall := body.(*command.Call); isCall && call.Spec.NeedsItsLeader() {
		return false, nil
	}
	c.setOperation(body, writes)
	c.op.toll = tollFor(body, &c.call)
	// It must not overtake a request for the same keys, so then it is run only to learn its cost.
	behind := slices.ContainsFunc(l.unsent, func(s *submitted) bool { return s.Slot == slot })
	if call, isCall := body.(*command.Call); writes && isCall && call.Spec.IsStep() {
		if isSmall(call) && !(*command.Estimate)(call).IsNeeded() {
			return false, nil
		}
		behind, c.op.body = true, (*command.Estimate)(call) // Nearly every step has something to write.
	}
	if behind {
		if c.terms.shared || isPlainWrite(body) {
			return false, nil
		}
		c.op.terms = terms{}
	}
	l.tx.MayPass = c.frames != nil && !c.terms.Follows() || c.outstanding.near(slot).Load() == 0
	done = l.read(slot)
	if c.op.toll.short() && !c.terms.shared {
		done, err = l.tryPaying(slot)
		if err != nil {
			return true, err
		}
	}
	if !done || behind {
		l.streak.note(writes && !done)
		copied, shared := c.out.Since(c.op.start)
		l.likelyReply = max(copied+shared-int(c.replyLoan), 0)
		c.out.Rewind(c.op.start)
		c.budget.Cover(&c.replyLoan, 0)
		return false, nil
	}
	c.kind = c.op.kind()
	return true, c.op.err
}

// read runs the operation in hand, and reports whether that settled it.
func (l *local) read(slot int) bool {
	c := l.conn
	l.tx.Hints, l.tx.Pass.OnlyReads = c.parsed.hints, c.role < auth.Write
	done := c.server.Backend.Read(slot, &l.tx, &c.op)
	l.tx.Hints = nil // Their keys lie in the input buffer.
	return done
}

func (l *local) submit(j job) {
	_, room := l.lineUp(j)
	if !room {
		l.conn.breakBatch()
	} else if fillsBatch(len(l.unsent), l.unsentCost) {
		l.submitUnsent()
	}
}

// lineUp is the part of submit that never waits. It reports whether there is room for more requests.
func (l *local) lineUp(j job) (s *submitted, room bool) {
	c := l.conn
	s = l.warming.take(len(l.unsent) > 0)
	s.fill(c, j)
	s.Pass = l.tx.Pass
	s.Pass.Waits, s.Pass.OnlyReads = c.terms.waits, c.role < auth.Write
	identify(&s.Pass, c.chargedAs)
	s.op.plenty = c.server.plenty.hintFor(j.body)
	s.cost += l.likelyReply
	l.likelyReply = 0
	call, isCall := j.body.(*command.Call)
	if isCall {
		// The arguments lie in the input buffer, which is about to be used again.
		s.arguments = s.call.CopyFrom(call, s.arguments)
		s.op.body = &s.call
		s.Hints = table.AppendMovedHints(s.Hints, c.parsed.hints, call.Args, s.call.Args)
	}
	if c.terms.shared {
		s.op.toll = tollFor(j.body, &c.call)
	}
	s.enterValve()
	l.unsentCost += s.cost
	l.unsent = append(l.unsent, s)
	return s, c.keepPlace(s)
}

func (s *Server) redirect(state *meta.State, slot int, leader quorum.NodeID) *wire.Error {
	node := state.Node(leader)
	if node == nil || leader == s.Backend.Self() {
		return failures[kv.Electing]
	}
	host, port := address.Split(node.ClientAddr)
	return wire.Errorf(wire.Moved, "%d %s:%d", slot, host, port)
}

// clock serves TUTTI.CLOCK. A connection ends with its node's process, so all its readings are of one clock.
func (l *local) clock(command.Args) *wire.Error {
	l.conn.out.Int(int64(l.conn.server.Backend.Now()))
	return nil
}
