package core

import (
	"fmt"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// A payload is any number of messages, each a tag and a body that delimits itself. The
// transport's handshake carries the version of all this.
const (
	tagBeat byte = iota + 1 // a lease.Beat, the version of the sender's wallclock.Roster, its elapsed.Mileage, and a health.Note
	tagEnsemble
	tagGossip
	tagReport    // a meta.Report, and the sender's boot if it wants its metadata confirmed
	tagConfirm   // that boot, and the revision that it must reach
	tagStalls    // the size of a probe, and some of the sender's stuck leaders
	tagObjection // one of the receiver's stalls, in which the sender would do better
	tagCheckRoot // asks the root's leader to check its links
	tagTimeQuestion
	tagTimeAnswer
	tagRelayedReport // the part of a report that a peer of the root passes on to its leader, or hearsay
	tagPing          // a health.Stamp
	tagListen        // the nodes that the root's leader watches, and does not hear
	tagHeard         // those of them that a member of the root hears
	tagWrite
	tagAck
	tagReceipt
	tagUrgent      // other messages, with their length, among heartbeats
	tagSettle      // a participant.Message
	tagHail        // from the root's leader
	tagPresent     // the answer to that
	tagUseQuestion // a quota.Question
	tagUseAnswer   // quota.Figures
	tagTrim        // a recorder.Trim, from a follower
)

// Receive handles a payload from another node, and returns the rest of it. It stops at the first message that
// is malformed or is for the lanes, or else after a few milliseconds' work, so that the driver can let other
// events in. One payload may join the steps of many repairs.
func (c *Core) Receive(from quorum.NodeID, payload []byte) (rest []byte, err error) {
	if from == c.cfg.Self {
		return nil, fmt.Errorf("a message claims to be from this node, %v", from)
	}
	c.begin()
	if len(payload) > 0 && c.Meta().Excludes(from) {
		rest, err = c.receiveFromStranger(from, payload)
	} else {
		rest, err = c.dispatch(from, payload)
	}
	// Not deferred: after a panic it would wait for ever for the lock of the peer that panicked.
	c.end()
	return rest, err
}

// receiveFromStranger takes nothing but gossip, which tells either that the sender has just joined, or the sender that it must stop.
func (c *Core) receiveFromStranger(from quorum.NodeID, payload []byte) (rest []byte, err error) {
	r := codec.NewReader(payload)
	if !r.Skip(tagGossip) {
		c.gossip.Ask(from)
		return nil, nil
	}
	c.receiveGossip(from, &r)
	return restOf(from, &r)
}

func (c *Core) receiveGossip(from quorum.NodeID, r *codec.Reader) {
	if m := gossip.ReadMessage(r); r.Err() == nil {
		c.gossip.Receive(from, m)
	}
}

// turnBytes is how much of a payload is handled in one turn, give or take a few messages.
const turnBytes = 64 << 10

// dispatch handles one turn's worth of a payload, and returns the rest.
func (c *Core) dispatch(from quorum.NodeID, payload []byte) (rest []byte, err error) {
	r := codec.NewReader(payload)
	repaired := false
	for r.More() && !repaired && len(payload)-r.Len() < turnBytes {
		if done := len(payload) - r.Len(); done > 0 && IsForLanes(payload[done:]) {
			break
		}
		switch tag := r.Byte(); tag {
		case tagEnsemble:
			repaired = c.receiveMessage(from, &r)
		case tagTimeQuestion:
			if q := wallclock.ReadQuestion(&r); r.Err() == nil {
				c.answerTime(from, q)
			}
		case tagTimeAnswer:
			if a := wallclock.ReadAnswer(&r); r.Err() == nil {
				c.wall.Receive(c.cfg.Clock.Read(), a)
			}
		case tagGossip:
			c.receiveGossip(from, &r)
		case tagReport:
			if report, boot := meta.ReadReport(&r), quorum.Boot(r.Fixed()); r.Err() == nil {
				c.onReport(from, report, boot)
			}
		case tagConfirm:
			if boot, revision := quorum.Boot(r.Fixed()), meta.Revision(r.Uint()); r.Err() == nil {
				c.onConfirm(from, boot, revision)
			}
		case tagStalls:
			c.monitor.onStalls(from, &r)
		case tagObjection:
			if stall := readStall(&r); r.Err() == nil {
				c.monitor.onObjection(from, stall)
			}
		case tagRelayedReport:
			if report := meta.ReadReport(&r); r.Err() == nil {
				c.onRelayedReport(from, report)
			}
		case tagPing:
			if stamp := health.ReadStamp(&r); r.Err() == nil {
				if trip := c.monitor.judge.ReceivePing(c.env.Now, from, stamp); trip > 0 && c.cfg.RoundTrip != nil {
					c.cfg.RoundTrip(trip)
				}
			}
		case tagListen:
			if nodes := quorum.ReadList(&r, meta.MaxNodes); r.Err() == nil {
				c.onListen(from, nodes)
			}
		case tagHeard:
			if nodes := quorum.ReadList(&r, meta.MaxNodes); r.Err() == nil {
				c.onHeard(from, nodes)
			}
		case tagSettle:
			if m := participant.ReadMessage(&r); r.Err() == nil {
				settler{c}.receive(m)
			}
		case tagHail:
			c.answerHail(from)
		case tagPresent:
			if c.term != nil {
				c.term.patrol.Answered(from)
			}
		case tagUseQuestion:
			c.books.onQuestion(c, from, &r)
		case tagUseAnswer:
			c.books.onAnswer(from, &r)
		case tagTrim:
			c.feeding.onTrim(&r)
		case tagCheckRoot:
			c.onCheckRoot()
		default:
			r.Require(false)
		}
	}
	return restOf(from, &r)
}

func restOf(from quorum.NodeID, r *codec.Reader) ([]byte, error) {
	if err := r.Err(); err != nil {
		return nil, fmt.Errorf("message from node %v: %w", from, err)
	}
	return r.Rest(), nil
}

// receiveMessage handles the message whose tag has just been read, and reports whether it was a step of a repair.
func (c *Core) receiveMessage(from quorum.NodeID, r *codec.Reader) (repaired bool) {
	m := &c.message
	if m.Read(r); r.Err() == nil {
		c.deliver(from, m)
		repaired = m.IsRepairStep()
	}
	*m = ensemble.Message{}
	return repaired
}

func (c *Core) deliver(from quorum.NodeID, m *ensemble.Message) {
	// A probe is a Write, and must share the fate of one.
	bringsKeys := m.Kind == ensemble.Write || m.Kind == ensemble.Seal || m.Kind == ensemble.State
	if bringsKeys && from != c.cfg.Self && c.LaneOf(m.Ensemble).backlogged() {
		return
	}
	h := c.peer(m.Ensemble)
	if h == nil {
		if !m.HasLists() || int(m.Ensemble)+1 >= len(c.peers) {
			return
		}
		h = c.hostEmpty(m.Ensemble)
	}
	c.LaneOf(m.Ensemble).tally.passAll()
	h.mu.Lock()
	c.release(h, h.Receive(from, m))
}

// scratch is space for encoding and decoding in steps of the whole node.
type scratch struct {
	buf     []byte
	message ensemble.Message
}

// start begins a payload in the scratch buffer.
func (c *Core) start(tag byte) []byte { return append(recycle(c.buf), tag) }

// Peek decodes the ensemble's message that a payload starts with, if it does, for checkers and
// traces to look at.
func Peek(payload []byte, m *ensemble.Message) bool {
	r := codec.NewReader(payload)
	switch r.Byte() {
	case tagWrite:
		var write ensemble.WriteMessage
		write.Read(&r)
		*m = write.Message()
	case tagAck:
		var ack ensemble.AckMessage
		ack.Read(&r)
		*m = ack.Message()
	case tagReceipt:
		*m = ensemble.Message{Kind: ensemble.Ack} // Only its receiver knows more.
	case tagEnsemble:
		m.Read(&r)
	default:
		return false
	}
	return r.Err() == nil
}

// PeekWrite is Peek for a checker that keeps track of tickets.
func PeekWrite(payload []byte) (m ensemble.WriteMessage, ok bool) {
	r := codec.NewReader(payload)
	if ok = r.Skip(tagWrite); ok {
		m.Read(&r)
	}
	return m, ok
}

// PeekReceipt goes with PeekWrite.
func PeekReceipt(payload []byte) (receipt Receipt, ok bool) {
	r := codec.NewReader(payload)
	if ok = r.Skip(tagReceipt); ok {
		receipt.read(&r)
	}
	return receipt, ok
}
