package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Nearly all messages are writes and their acknowledgements, so those two have small types and entry
// points of their own. Their fields mean what they do in a Message, but View is only a version.

// WriteMessage is a leader's write on its way to a follower.
type WriteMessage struct {
	Ensemble quorum.EnsembleID
	View     quorum.Version
	Epoch    quorum.Epoch
	Round    uint64
	Seq      table.Seq
	Elapsed  elapsed.Time
	// Ticket is the name by which the nodes know the write. Peers only pass it on.
	Ticket uint64
	Write  table.Write
}

// AckMessage says that its sender holds all that the leader had written up to Seq. It is bound to
// that leader for as long as the generation of support that Boot and Count name lasts.
type AckMessage struct {
	Ensemble quorum.EnsembleID
	Proven   bool
	View     quorum.Version
	Epoch    quorum.Epoch
	Round    uint64
	Seq      table.Seq
	Boot     quorum.Boot
	Count    uint64
}

// Append encodes m.
func (m *WriteMessage) Append(b []byte) []byte {
	b = m.Epoch.Append(codec.AppendUint(codec.AppendInt(b, m.Ensemble), m.View))
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Round), m.Seq), m.Ticket)
	return m.Write.Append(codec.AppendUint(b, uint64(m.Elapsed)))
}

// Read decodes into m what Append wrote. Its Write points into the input.
func (m *WriteMessage) Read(r *codec.Reader) {
	m.Ensemble, m.View, m.Epoch = meta.ReadEnsembleID(r), quorum.Version(r.Uint()), quorum.ReadEpoch(r)
	m.Round, m.Seq, m.Ticket, m.Elapsed = r.Uint(), table.Seq(r.Uint()), r.Uint(), elapsed.Time(r.Uint())
	r.Require(m.Elapsed >= 0)
	m.Write.Read(r)
}

// Append encodes m.
func (m *AckMessage) Append(b []byte) []byte {
	b = m.Epoch.Append(codec.AppendUint(codec.AppendInt(b, m.Ensemble), m.View))
	b = codec.AppendUint(codec.AppendUint(b, m.Round), m.Seq)
	return codec.AppendUint(codec.AppendBool(codec.AppendFixed(b, m.Boot), m.Proven), m.Count)
}

// Read decodes into m what Append wrote.
func (m *AckMessage) Read(r *codec.Reader) {
	m.Ensemble, m.View, m.Epoch = meta.ReadEnsembleID(r), quorum.Version(r.Uint()), quorum.ReadEpoch(r)
	m.Round, m.Seq = r.Uint(), table.Seq(r.Uint())
	m.Boot, m.Proven, m.Count = quorum.Boot(r.Fixed()), r.Bool(), r.Uint()
}

// Message returns m in the general form.
func (m *WriteMessage) Message() Message {
	return Message{Kind: Write, Ensemble: m.Ensemble, View: quorum.View{Version: m.View}, Epoch: m.Epoch,
		Round: m.Round, Seq: m.Seq, Timing: Timing{Elapsed: m.Elapsed}, Changes: m.Write.Changes()}
}

// Message returns m in the general form.
func (m *AckMessage) Message() Message {
	return Message{Kind: Ack, Ensemble: m.Ensemble, View: quorum.View{Version: m.View}, Epoch: m.Epoch,
		Round: m.Round, Seq: m.Seq, Boot: m.Boot, Proven: m.Proven, Count: m.Count}
}

// A Signer is who has given an acknowledgement, and the generation of support that bound it.
type Signer struct {
	Node quorum.NodeID
	lease.Generation
}

// Signer returns that of m, given its sender.
func (m *AckMessage) Signer(from quorum.NodeID) Signer {
	return Signer{from, lease.Generation{Boot: m.Boot, Count: m.Count}}
}

// ack returns the fields that a follower's answers share with an acknowledgement.
func (m *Message) ack() *AckMessage {
	return &AckMessage{Ensemble: m.Ensemble, View: m.View.Version, Epoch: m.Epoch,
		Round: m.Round, Seq: m.Seq, Boot: m.Boot, Proven: m.Proven, Count: m.Count}
}

// A lap is a few writes of one leader. Packing costs processor time, and only a hot ensemble can fill its leader's link.
// So writes are packed only if the last lap was quick.
type lap struct {
	began mono.Time
	quick bool
}

const lapWrites, quickLap = 8, 40 * time.Millisecond

// isHotAt must be told of each write.
func (l *lap) isHotAt(seq table.Seq, now mono.Time) bool {
	if seq%lapWrites == 0 {
		l.quick, l.began = now.Sub(l.began) < quickLap, now
	}
	return l.quick
}

// ReceiveWrite is Receive for a write.
func (p *Peer) ReceiveWrite(from quorum.NodeID, m *WriteMessage) mono.Time {
	if m.View > p.View.Version {
		// Acting on it before adopting its view would be F4. A Gap makes the leader seal.
		m.reply(p, &Message{Kind: Gap, Seq: m.Seq})
		return mono.Never
	}
	followed := m.Epoch == p.leader
	if p.heeds(from, m.Epoch, m.View) && !p.sealer.isFromThePast(p, m) {
		p.onWrite(m)
	}
	// The steady flow of writes changes nothing that Tick acts on at once.
	if followed && p.Draft == nil && (p.leaderlessSince == 0 || !p.proven) {
		return mono.Never
	}
	p.reroute()
	return p.env.Now
}

func (m *WriteMessage) reply(p *Peer, answer *Message) {
	p.replyUnder(m.Epoch.Node, m.Epoch, m.View, answer)
}

func (p *Peer) onWrite(m *WriteMessage) {
	next, packed := p.Mark == Mark{m.Epoch, m.Seq - 1}, m.Write.IsPacked()
	// A damaged write counts as lost. Applied, it would give this peer the leader's mark without its keys.
	damaged := next && packed && !p.env.packing.Unpack(&p.Keys, &m.Write, m.Seq)
	sitsOut := p.sitsOutWrite(m)
	if sitsOut {
		p.suspendRepair(m.Epoch)
	}
	damaged = damaged || !sitsOut && next && !packed && !p.Keys.Agrees(&m.Write)
	if sitsOut || damaged || p.Mark.Epoch != m.Epoch || p.sealer.epoch != m.Epoch || m.Seq > p.Mark.Seq+1 {
		if p.repairsFrom(m.Epoch) {
			p.draftWrite(m)
		} else {
			m.reply(p, &Message{Kind: Gap, Seq: m.Seq})
		}
		return
	}
	p.follow(m.Epoch)
	if m.Seq == p.Mark.Seq+1 {
		p.sealer.sent = max(p.sealer.sent, m.Elapsed)
		m.applyTo(p, p.sealer.freshened(p, elapsed.Copy(m.Elapsed, p.env.Mileage)))
	}
	if p.repair != nil {
		// The write came after the seal that described it, and no other seal may follow.
		p.endLeftoverRepair()
	}
	m.acknowledge(p)
}

// acknowledge is Peer.acknowledge, in the short form if that will do.
func (m *WriteMessage) acknowledge(p *Peer) {
	if p.proven && m.View == p.View.Version {
		p.env.SignFor(m, p.bind(p.env, m.Epoch.Node))
	} else {
		p.acknowledge(m.Epoch, m.View, progress{m.Round, m.Seq})
	}
}

// bind returns the generation that an acknowledgement names. It is the one of this moment, however long
// the answer waits for the disk (F5).
func (b *binding) bind(env *Env, leader quorum.NodeID) lease.Generation {
	b.boundBy = env.Leases.Count(leader)
	return lease.Generation{Boot: env.Boot, Count: b.boundBy}
}

// applyTo makes m the last write of a follower that has all those before it.
func (m *WriteMessage) applyTo(p *Peer, clock elapsed.Clock) {
	if p.Draft != nil {
		p.draftAlong(m.Write.Changes()...)
	}
	// Only a leader lends its keys to anybody beyond the call in hand.
	p.Keys.ApplyWrite(&m.Write)
	m.save(p, clock)
}

// save follows the change of a peer's keys by m.
func (m *WriteMessage) save(p *Peer, clock elapsed.Clock) {
	if p.Mark.Epoch != m.Epoch {
		p.setMark(Mark{m.Epoch, m.Seq}, clock)
	}
	p.Mark.Seq, p.Clock = m.Seq, clock
	p.env.SaveWrite(p.id, &m.Write, &p.Durable)
}

// acknowledge answers a write or a seal that a leader sent under the given view.
func (p *Peer) acknowledge(leader quorum.Epoch, view quorum.Version, upTo progress) {
	generation := p.bind(p.env, leader.Node)
	ack := &AckMessage{Ensemble: p.id, View: p.View.Version, Epoch: leader, Round: upTo.round, Seq: upTo.seq,
		Boot: generation.Boot, Proven: p.proven, Count: generation.Count}
	if view < p.View.Version {
		// The leader needs this peer's whole view (F4), for which only the general form has room.
		general := ack.Message()
		p.replyUnder(leader.Node, leader, view, &general)
		return
	}
	p.env.Acknowledge(ack)
}

// ReceiveAck is Receive for an acknowledgement that each of some signers has given. It changes m's Boot and Count.
func (p *Peer) ReceiveAck(signers []Signer, m *AckMessage) mono.Time {
	if p.View.Version < m.View {
		return mono.Never
	}
	l := p.lead
	steady := m.Epoch == p.leader && l != nil && l.established
	var news ackNews
	for i := range signers {
		s := &signers[i]
		m.Boot, m.Count = s.Boot, s.Count
		if f := l.answering(s.Node, m); f != nil {
			if s.Node == p.env.Self {
				l.traceSynced(m.Seq)
			}
			news = max(news, l.noteAck(f, m))
		}
	}
	l.conclude(news)
	// Nor does the steady flow of acknowledgements.
	if steady && p.lead != nil && p.lead.calm() && !p.backlogged {
		return min(p.env.Now.Add(p.env.retry()), p.nextWatchedSweep())
	}
	p.reroute()
	return p.env.Now
}
