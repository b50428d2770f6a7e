package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// maxNodes bounds how many nodes there may ever be in one run.
const maxNodes = 24

type packet struct {
	from, to *node
	class    core.Traffic
	payload  []byte
	// version is its frame's, and formats is the newest version whose formats it may really have.
	version, formats compat.Version
}

func (p packet) with(payload []byte) *packet {
	p.payload = payload
	return &p
}

// cut stops the packets that match as they arrive. It drops them or, like a TCP connection that
// outlasts an outage, holds them to be delivered when it ends.
type cut struct {
	// matches is also given the packet's message, or nil if it is not an ensemble's.
	matches func(p *packet, m *ensemble.Message) bool
	holds   bool
	held    []*packet
}

type network struct {
	cuts []*cut
	// lastArrival is when each lane's latest packet is due.
	lastArrival [maxNodes][maxNodes][2]time.Duration
	// busyAt is when a member last received anything but heartbeats and gossip.
	busyAt time.Duration
	spare  []*packet
	// unplugged discards whatever is sent, unchecked.
	unplugged bool
	tickets   tickets
	packing   table.Packing
}

// Send implements core.Net.
func (n *node) Send(to quorum.NodeID, class core.Traffic, payload []byte) {
	w := n.w
	if w.unplugged {
		return
	}
	if n.onSend != nil {
		n.onSend()
	}
	w.result.Fingerprint = w.result.Fingerprint*31 + xxh3.Hash(payload) + uint64(w.now) + uint64(to)
	if to == 0 || int(to) > len(w.nodes) {
		w.fail("%v sends to node %d, which does not exist", n, to)
	}
	w.noteTicket(payload)
	for single := range singly(payload) {
		if m := w.peek(single); m != nil {
			w.checkMessage(n, w.node(to), m)
			w.ambush(n, w.node(to), m.Kind)
		}
		if !bytes.Equal(single, payload) {
			w.reach("receipt for several writes")
		}
	}
	if w.stormy && w.chance(w.loss) {
		return
	}
	w.post(n, w.node(to), class, payload)
	if w.stormy && w.chance(w.duplication) {
		w.post(n, w.node(to), class, payload)
	}
}

func (w *world) post(from, to *node, class core.Traffic, payload []byte) {
	late, queued := from.holdUp(to, class, len(payload))
	if !queued {
		return
	}
	if len(w.spare) == 0 {
		w.spare = append(w.spare, new(packet))
	}
	p := w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	*p = packet{from, to, class, append(p.payload[:0], payload...), from.gate.InUse(), from.formats()}

	at := w.now + late + w.latency/4 + w.upTo(w.latency*3/4)
	if w.stormy && w.chance(w.straggling) {
		at += w.upTo(w.leases(pick(w.rand, 0.5, 2, 8)))
	} else if w.inOrder || !w.stormy {
		last := &w.lastArrival[from.id-1][to.id-1][min(class, core.DataTraffic)]
		at = max(at, *last)
		*last = at
	}
	w.agenda.add(event{at: at, packet: p})
}

// passCuts takes out of a packet what the cuts stop, and reports whether anything is left.
func (w *world) passCuts(p *packet) bool {
	var passed []byte
	whole := true
	for single := range singly(p.payload) {
		part, m := p, w.peek(single)
		if !bytes.Equal(single, p.payload) {
			part = p.with(single)
		}
		i := slices.IndexFunc(w.cuts, func(c *cut) bool { return c.matches(part, m) })
		if whole = whole && i < 0; i < 0 {
			passed = append(passed, single...)
		} else if c := w.cuts[i]; c.holds {
			c.held = append(c.held, part)
		}
	}
	if !whole && len(passed) > 0 {
		p.payload = passed
	}
	return whole || len(passed) > 0
}

func (w *world) deliver(p *packet) {
	if len(w.cuts) > 0 && !w.passCuts(p) {
		return
	}
	switch n := p.to; {
	case !n.up() || !connectable(p.from, n) || n.sense(p):
	case p.class == core.LeaseTraffic && n.paused:
		n.stepHeart(func() { w.receive(p) })
	case p.class != core.LeaseTraffic && !n.awake():
		n.step(func() { w.receive(p) })
	default:
		w.receive(p)
		n.stepped()
	}
}

// connectable is the transport's rule: one side must know the other's address, and neither may
// know that the other has been removed.
func connectable(a, b *node) bool {
	known := false
	for _, side := range [...][2]*node{{a, b}, {b, a}} {
		state := side[0].meta
		if state == nil {
			state = side[0].shown
		}
		if rec := state.Node(side[1].id); rec != nil && rec.State == meta.Removed {
			return false
		} else if rec != nil {
			known = true
		}
	}
	return known
}

func (w *world) receive(p *packet) {
	if !p.to.mayRead(p) {
		return
	}
	if p.class == core.DataTraffic && !w.removed(p.to) {
		w.busyAt = w.now
	}
	if w.trace != nil && w.peek(p.payload) != nil {
		w.say(p.to, "<- %v %v", p.from, &w.message)
	}
	w.checkPacked(p)
	if err := p.to.receive(p.from.id, p.payload); err != nil {
		w.fail("%v cannot read what %v sent: %v", p.to, p.from, err)
	}
	// The payload was only lent: anything that still points into it is now wrong.
	clear(p.payload)
	w.spare = append(w.spare, p)
}

// checkPacked finds the mistakes that would only cost a repair, since a follower takes a write that it cannot unpack for a lost one.
func (w *world) checkPacked(p *packet) {
	m, isWrite := core.PeekWrite(p.payload)
	if !isWrite || !m.Write.IsPacked() {
		return
	}
	w.require(p.version >= compat.V4, "%v packs a write at cluster version %d", p.from, p.version)
	if peer := p.to.peer(m.Ensemble); peer != nil && peer.Mark == (ensemble.Mark{Epoch: m.Epoch, Seq: m.Seq - 1}) {
		w.reach("write unpacked")
		w.require(w.packing.Unpack(&peer.Keys, &m.Write, m.Seq), "%v is in step, and cannot unpack write %d", p.to, m.Seq)
	}
}

func (w *world) drop(matches func(*packet, *ensemble.Message) bool) *cut {
	c := &cut{matches: matches}
	w.cuts = append(w.cuts, c)
	return c
}

func (w *world) hold(matches func(*packet, *ensemble.Message) bool) *cut {
	c := w.drop(matches)
	c.holds = true
	return c
}

// mend ends a cut.
func (w *world) mend(c *cut) {
	w.cuts = slices.DeleteFunc(w.cuts, func(o *cut) bool { return o == c })
	w.replay(c.held)
	c.held = nil
}

// replay delivers copies of packets at once.
func (w *world) replay(packets []*packet) {
	for _, p := range packets {
		w.agenda.add(event{at: w.now, packet: p.with(bytes.Clone(p.payload))})
	}
}
