package core

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// lookahead is about how many loads a processor can wait for at once.
const lookahead = 16

// packetHeaderBytes is what Ethernet, IP and TCP add to a payload. That is much beside one small write.
const packetHeaderBytes = 66

// IsForLanes reports whether a payload starts with a write or an acknowledgement. Those go to a Sorter, and any other message to the Core.
func IsForLanes(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == tagWrite || payload[0] == tagAck || payload[0] == tagReceipt)
}

// A Sorter decodes writes and acknowledgements, and sorts them by lane. That
// needs no lock, so each goroutine that receives has one of its own.
type Sorter struct {
	// Parcels has one for each lane.
	Parcels []Parcel
	self    quorum.NodeID
}

// A Parcel is what one payload has for one lane. Its keys and values point into the payload.
type Parcel struct {
	writes []ensemble.WriteMessage
	// writeBytes is their size on the wire.
	writeBytes int
	acks       []ack
	// peers is scratch space for those of the writes.
	peers []*hosted
}

// An ack is a Receipt if that has any tickets, and otherwise a message.
type ack struct {
	receipt Receipt
	message ensemble.AckMessage
}

func readAck(r *codec.Reader) (a ack) {
	if r.Byte() == tagReceipt {
		a.receipt.read(r)
	} else {
		a.message.Read(r)
	}
	return a
}

func (a *ack) lane(lanes int) int {
	if a.receipt.Tickets != 0 {
		return int(a.receipt.Book % uint64(lanes))
	}
	return LaneIndex(a.message.Ensemble, lanes)
}

// Empty reports whether there is nothing to deliver.
func (p *Parcel) Empty() bool { return len(p.writes)+len(p.acks) == 0 }

// NewSorter returns an empty Sorter. Any goroutine may call it.
func NewSorter(c *Core) *Sorter {
	return &Sorter{Parcels: make([]Parcel, len(c.lanes)), self: c.cfg.Self}
}

// Sort fills the parcels with one turn's worth of a payload, and returns the rest. It stops at the first
// message that is malformed, or is not for the lanes. The parcels must be delivered in any case, and then cleared.
func (s *Sorter) Sort(from quorum.NodeID, payload []byte) (rest []byte, err error) {
	r, headers := codec.NewReader(payload), packetHeaderBytes
	for r.Require(from != s.self); len(payload)-r.Len() < turnBytes; {
		if r.Skip(tagWrite) {
			s.readWrite(&r, headers)
			headers = 0
		} else if !IsForLanes(payload[len(payload)-r.Len():]) {
			break
		} else if a := readAck(&r); r.Err() == nil {
			p := &s.Parcels[a.lane(len(s.Parcels))]
			p.acks = append(p.acks, a)
		}
	}
	return restOf(from, &r)
}

// readWrite decodes in place, since copying a message that has just been decoded takes as long again.
func (s *Sorter) readWrite(r *codec.Reader, headers int) {
	ahead, before := *r, headers+r.Len()
	p := &s.Parcels[LaneIndex(meta.ReadEnsembleID(&ahead), len(s.Parcels))]
	writes := append(p.writes, ensemble.WriteMessage{})
	m := &writes[len(p.writes)]
	if m.Read(r); r.Err() == nil {
		p.writes, p.writeBytes = writes, p.writeBytes+before-r.Len()
	}
}

// Clear empties the parcels, and lets go of the payload.
func (s *Sorter) Clear() {
	for i := range s.Parcels {
		p := &s.Parcels[i]
		clear(p.writes)
		p.writes, p.writeBytes, p.acks = p.writes[:0], 0, p.acks[:0]
	}
}

// Deliver hands a parcel from another node to the lane's peers. Acknowledgements go first, since clients are waiting for them.
func (l *Lane) Deliver(from quorum.NodeID, p *Parcel) {
	if l.core.Meta().Excludes(from) {
		return
	}
	if l.begin(); p.writeBytes > 0 {
		l.writeBytesFrom[from] += p.writeBytes
	}
	l.deliverAcks(from, p.acks)
	p.peers = p.peers[:0]
	for i := range p.writes {
		p.peers = append(p.peers, l.core.peer(p.writes[i].Ensemble))
	}
	for i := -writesAhead; i < 0; i++ {
		p.prefetch(i)
	}
	for i, h := range p.peers {
		if p.prefetch(i); h != nil && !l.backlogged() {
			h.mu.Lock()
			l.release(h, h.ReceiveWrite(from, &p.writes[i]))
		}
	}
	l.end()
}

func (l *Lane) deliverAcks(from quorum.NodeID, acks []ack) {
	for i := range acks {
		if a := &acks[i]; a.receipt.Tickets != 0 {
			l.tally.count(from, &a.receipt)
		} else {
			l.tally.passAll()
			l.deliverAck([]ensemble.Signer{a.message.Signer(from)}, &a.message)
		}
	}
}

func (l *Lane) deliverAck(signers []ensemble.Signer, m *ensemble.AckMessage) {
	h := l.core.peer(m.Ensemble)
	if h == nil {
		return
	}
	if l.alone() && h.NeedsCommonsForAck() {
		signers, ack := append([]ensemble.Signer(nil), signers...), *m
		l.leftovers = append(l.leftovers, func() { l.deliverAck(signers, &ack) })
		return
	}
	h.mu.Lock()
	before := h.Mark
	tickBy := h.ReceiveAck(signers, m)
	// A leader's keys change only with its mark, and measuring them would fetch the table from memory.
	if h.Mark != before {
		l.step.account(h)
	}
	l.unlock(h, tickBy)
}

func (l *Lane) deliverOwnAcks() {
	// Handling one may add others.
	for done := 0; done < len(l.ownAcks); {
		acks := l.ownAcks[done:]
		l.deliverAcks(l.env.Self, acks)
		done += len(acks)
	}
	l.ownAcks = recycle(l.ownAcks)
}
