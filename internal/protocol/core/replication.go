package core

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// lookahead is about how many loads a processor can wait for at once.
const lookahead = 16

// inbox hands writes and acknowledgements to their peers. It decodes several before it handles any, so
// that the waits for their peers' memory overlap.
type inbox struct {
	core   *Core
	writes [lookahead]ensemble.WriteMessage
	acks   [lookahead]ensemble.AckMessage
	hints  []kv.Hint
	// message is room for any other kind.
	message ensemble.Message
}

// receiveWrites handles the write whose tag has just been read, and some that follow it.
func (in *inbox) receiveWrites(from quorum.NodeID, r *codec.Reader) {
	c := in.core
	writes := in.readWrites(r)
	in.prefetchWrites()
	for i := range writes {
		m := &writes[i]
		if h := c.peer(m.Ensemble); h != nil && !c.backlogged() {
			h.mu.Lock()
			c.release(h, h.ReceiveWrite(from, m))
		}
		m.Changes = forget(m.Changes)
	}
}

// readWrites also sets the hints.
func (in *inbox) readWrites(r *codec.Reader) []ensemble.WriteMessage {
	in.hints = in.hints[:0]
	for n, available := 0, r.Len(); ; {
		m := &in.writes[n]
		if m.Read(r); r.Err() != nil {
			m.Changes = nil
			return in.writes[:n]
		}
		for i := range min(len(m.Changes), kv.HintsPerRequest) {
			in.hints = append(in.hints, in.core.hasher.HintOf(m.Ensemble, &m.Changes[i]))
		}
		if n++; n == lookahead || available-r.Len() >= turnBytes || !r.Skip(tagWrite) {
			return in.writes[:n]
		}
	}
}

// forget lets go of the payload that changes point into, and of the room that a large write took.
func forget(changes []kv.Entry) []kv.Entry {
	if clear(changes); cap(changes) > lookahead {
		return nil
	}
	return changes
}

// receiveAcks handles the acknowledgement whose tag has just been read, and some that follow it.
func (in *inbox) receiveAcks(from quorum.NodeID, r *codec.Reader) {
	n := 0
	for more := true; more; more = n < lookahead && r.Skip(tagAck) {
		if in.acks[n].Read(r); r.Err() == nil {
			n++
		}
	}
	in.deliverAcks(from, in.acks[:n])
}

func (in *inbox) deliverAcks(from quorum.NodeID, acks []ensemble.AckMessage) {
	c := in.core
	in.prefetchAcks(acks)
	for i := range acks {
		h := c.peer(acks[i].Ensemble)
		if h == nil {
			continue
		}
		h.mu.Lock()
		before := h.Mark
		tickBy := h.ReceiveAck(from, &acks[i])
		// A leader's keys change only with its mark, and measuring them would fetch the table from memory.
		if h.Mark != before {
			c.account(h)
		}
		c.unlock(h, tickBy)
	}
}

// receiveMessage handles the message whose tag has just been read, and reports whether it was a step of a repair.
func (in *inbox) receiveMessage(from quorum.NodeID, r *codec.Reader) (repaired bool) {
	m := &in.message
	if m.Read(r); r.Err() == nil {
		in.deliver(from, m)
		repaired = m.IsRepairStep()
	}
	*m = ensemble.Message{}
	return repaired
}

func (in *inbox) deliver(from quorum.NodeID, m *ensemble.Message) {
	c := in.core
	// A probe is a Write, and must share the fate of one.
	bringsKeys := m.Kind == ensemble.Write || m.Kind == ensemble.Seal || m.Kind == ensemble.State
	if bringsKeys && from != c.cfg.Self && c.backlogged() {
		return
	}
	h := c.peer(m.Ensemble)
	if h == nil {
		if !m.HasLists() || int(m.Ensemble)+1 >= len(c.peers) {
			return
		}
		h = c.hostEmpty(m.Ensemble)
	}
	h.mu.Lock()
	c.release(h, h.Receive(from, m))
}
