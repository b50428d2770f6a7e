package core

import (
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// peerEffects is a Lane as its peers see it: ensemble.Effects.
type peerEffects Lane

func (e *peerEffects) lane() *Lane { return (*Lane)(e) }

func (e *peerEffects) Send(to quorum.NodeID, m *ensemble.Message) {
	e.buf = m.Append(e.start(tagEnsemble))
	e.lane().send(to, e.buf)
}

func (e *peerEffects) Answer(to quorum.NodeID, m *ensemble.Message) {
	e.buf = m.Append(e.start(tagEnsemble))
	e.lane().answer(to, e.buf)
}

func (e *peerEffects) Replicate(inStep, pulling quorum.List, m *ensemble.WriteMessage, needed int) {
	m.Ticket = e.tally.issue(m, len(inStep)+len(pulling)+1, needed)
	for _, to := range [...]quorum.List{inStep, pulling} {
		if len(to) > 0 {
			e.buf = m.Append(e.start(tagWrite))
		}
		for _, id := range to {
			e.lane().send(id, e.buf)
		}
		m.Write.DropPacked()
	}
}

func (e *peerEffects) Acknowledge(m *ensemble.AckMessage) {
	e.buf = m.Append(e.start(tagAck))
	e.lane().answer(m.Epoch.Node, e.buf)
}

func (e *peerEffects) SignFor(m *ensemble.WriteMessage, generation lease.Generation) {
	r := Receipt{Leader: m.Epoch.Boot, Book: m.Ticket / bookTickets, Tickets: 1 << (m.Ticket % bookTickets), Generation: generation}
	if b := e.unsynced(); b != nil {
		b.answers.addReceipt(m.Epoch.Node, &r)
	} else {
		e.lane().sendReceipt(m.Epoch.Node, &r)
	}
}

func (e *peerEffects) SaveStanding(id quorum.EnsembleID, d *ensemble.Durable) {
	e.open.saved += e.records.standing(id, d)
}

// SaveMark puts the mark off until the batch is cut, since it may change many times before.
func (e *peerEffects) SaveMark(id quorum.EnsembleID) {
	if h := e.core.peer(id); !h.markDirty {
		h.markDirty, e.dirtyMarks = true, append(e.dirtyMarks, h)
		e.open.saved++
	}
}

func (e *peerEffects) SaveKey(id quorum.EnsembleID, change table.Entry) {
	e.open.saved += e.records.key(id, change)
}

func (e *peerEffects) SaveWrite(id quorum.EnsembleID, w *table.Write, after *ensemble.Durable) {
	e.open.saved += e.records.write(id, w, after)
}

func (e *peerEffects) DropKeys(id quorum.EnsembleID) {
	e.open.saved += e.records.absence(id, noKeysTag, nil)
}

func (e *peerEffects) SaveOriginal(id quorum.EnsembleID, marked table.Entry) {
	e.open.saved += e.records.entry(id, originalTag, marked)
}

func (e *peerEffects) DropOriginal(id quorum.EnsembleID, key []byte) {
	e.open.saved += e.records.absence(id, noOriginalTag, key)
}

func (e *peerEffects) DropOriginals(id quorum.EnsembleID) {
	e.open.saved += e.records.absence(id, noOriginalsTag, nil)
}

func (e *peerEffects) Done(req *kv.Request) { e.done = append(e.done, req) }

func (e *peerEffects) Notify(id quorum.EnsembleID, event ensemble.Event) {
	c := e.core
	if e.lane().alone() && event != ensemble.RouteChanged {
		e.leftovers = append(e.leftovers, func() { e.Notify(id, event) })
		return
	}
	switch event {
	case ensemble.ViewAdopted:
		c.pulse.regroup = true
		if h := c.peer(id); !h.Committed().IsZero() {
			c.reportSoon(h) // The change of view may stand still.
		}
	case ensemble.RouteChanged:
		c.routes.Store(nil)
	case ensemble.Elected, ensemble.Inherited:
		c.countElection(c.peer(id), event == ensemble.Inherited)
		c.reportSoon(c.peer(id))
	case ensemble.ProofChanged:
		c.noteProof(c.peer(id))
	case ensemble.Withdrawn:
		c.cfg.Log.Warn("withdrew writes that it could not commit, so that another peer can lead; check whether the nodes are short of CPU, and if not, this node's network and MTU", "ensemble", id)
	case ensemble.Overdue:
		settler{c}.chase(c.peer(id))
	case ensemble.Stuck:
		c.monitor.noteStuck(c.peer(id))
	case ensemble.Installed, ensemble.FounderMissing:
		c.reportSoon(c.peer(id))
	}
}
