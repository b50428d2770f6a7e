package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A probe finds out whether a peer could commit a write, without its leading. It is a Write of
// no epoch, which changes nothing, and each member answers it with an Ack of no epoch, or declines
// it with a Gap. Its Seq is that of the asker's mark, or zero if that is not told. It is not a message of its own
// kind because it must take a write's path and share a write's fate: the same connection, the same size, the same queue for the disk.

// MinProbeBytes is more than a jumbo frame, since small writes travel together in large packets.
const MinProbeBytes = 16 << 10

// padding fills probes. It is never written to.
var padding [table.MaxValueBytes]byte

// probe is one attempt to reach a quorum. The zero value is an attempt that has not begun.
type probe struct {
	// began is when it was first sent. Answers echo it, so those of an earlier attempt do not count.
	began, sentAt mono.Time
	// without is a member that is not asked, or zero.
	without quorum.NodeID
	// asksUnproven is set if the question is who could commit after an election that proves every member.
	asksUnproven bool
	answered     quorum.List
	// declined lists the members that were being repaired when they were asked, the last of them at
	// declinedAt. timedFrom is began or, if one of those has answered since, that later time.
	declined              quorum.List
	declinedAt, timedFrom mono.Time
	// passedAt is when a quorum had answered, and zero before.
	passedAt mono.Time
}

// sendProbe asks the members that have not answered yet, twice in each lease at most.
func (w *Watchdog) sendProbe(pr *probe, bytes int) {
	p, env := w.peer, w.peer.env
	askedLately := pr.sentAt != 0 && env.Now < pr.sentAt.Add(env.Leases.Period()/2)
	if pr.passedAt != 0 || askedLately || env.Now < env.probesPausedUntil {
		return
	}
	bytes = max(bytes, MinProbeBytes)
	if !env.Probes.take(env.Now, bytes*(len(p.members)-len(pr.answered))) {
		return
	}
	if pr.began == 0 {
		pr.began = env.Now
		pr.timedFrom = env.Now
	}
	pr.sentAt, env.probedAt = env.Now, env.Now
	m := newProbe(uint64(pr.began), bytes)
	m.Seq = p.Mark.Seq
	for _, id := range p.members {
		if id != pr.without && !pr.answered.Has(id) && env.neighbour(id).Up {
			p.send(id, m)
		}
	}
}

// NoteCongestion pauses the node's probes if they may be the cause. On thin links they would otherwise hold up
// the very answers that a leader is waiting for, and so keep it stuck, and themselves going, for ever.
// Every round trip seems slow to a node that wakes, and probes from before its pause are not why.
func (e *Env) NoteCongestion() {
	if pause := 8 * e.Leases.Period(); e.probedAt > e.WokeUntil && e.Now < e.probedAt.Add(pause) {
		e.probesPausedUntil = e.Now.Add(pause)
	}
}

func newProbe(round uint64, bytes int) *Message {
	m := &Message{Kind: Write, Round: round}
	for left := bytes; left > 0; left -= len(padding) {
		m.Changes = append(m.Changes, table.Entry{Key: padding[:1], Version: 1, Value: padding[:min(left, len(padding))]})
	}
	return m
}

// Padding returns a probe that only takes up a link. Any answer to it is ignored.
func Padding(bytes int) *Message {
	m := newProbe(0, bytes)
	m.Ensemble = quorum.Root
	return m
}

// isProbe reports whether m is a probe or its answer.
func (m *Message) isProbe() bool {
	return m.Epoch.IsZero() && (m.Kind == Write || m.Kind == Ack || m.Kind == Gap)
}

func (w *Watchdog) onProbe(from quorum.NodeID, m *Message) {
	p := w.peer
	switch {
	case m.Round == reachRound:
		p.onReachProbe(from)
	case m.Round == returnRound && m.Kind == Write:
		p.passOn(from, probed)
	case m.Round == returnRound:
		p.passOn(from, spare)
	case m.Kind != Write:
		w.countAnswer(&w.checking().challenge.probe, from, m)
		w.countAnswer(&w.checking().selfTest, from, m)
	case p.retired():
	case p.copying() && (m.Seq == 0 || p.Mark.Seq < m.Seq):
		// The asker would have to finish this peer's repair too, before it could commit. That is not
		// so if all that is being copied is writes that the asker lacks as well.
		p.reply(from, m, &Message{Kind: Gap, Round: m.Round})
	default:
		p.reply(from, m, &Message{Kind: Ack, Round: m.Round})
	}
}

func (w *Watchdog) countAnswer(pr *probe, from quorum.NodeID, m *Message) {
	p := w.peer
	awaited := pr.began != 0 && pr.passedAt == 0 && m.Round == uint64(pr.began)
	if !awaited || from == pr.without || pr.answered.Has(from) {
		return
	}
	if m.Kind == Gap {
		pr.declined = append(pr.declined.Without(from), from)
		pr.declinedAt = p.env.Now
		return
	}
	if !m.Proven && !pr.asksUnproven {
		return
	}
	// The wait for a member that declined says nothing of how slow its disk or its link is.
	if pr.declined.Has(from) {
		pr.timedFrom = pr.declinedAt
	}
	pr.answered = append(pr.answered, from)
	if p.rule.Met(p.membersWhere(func(_ int, id quorum.NodeID) bool { return pr.answered.Has(id) })) {
		pr.passedAt = p.env.Now
	}
}

// TestSelf finds out whether this peer could commit a write of the given size. The caller
// repeats the call until done is set, and may then start the next test.
func (w *Watchdog) TestSelf(bytes int) (passed, done bool) {
	p := w.peer
	env, pr := p.env, &w.checking().selfTest
	// The allowance is for a link of 8 Mbit/s.
	limit := env.Leases.Period() + time.Duration(bytes*len(p.members))*time.Microsecond
	if abandoned := env.Now.Sub(pr.began) > 2*limit; pr.began == 0 || abandoned {
		*pr = probe{}
		w.sendProbe(pr, bytes)
	}
	passed = pr.passedAt != 0 && pr.passedAt.Sub(pr.began) <= limit
	expired := pr.began != 0 && env.Now.Sub(pr.began) > limit
	if !passed && !expired {
		return false, false
	}
	*pr = probe{}
	return passed && !p.cutOffFromRoom(), true
}
