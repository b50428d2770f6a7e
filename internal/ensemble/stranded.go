package ensemble

import (
	"github.com/brightgate/tutti/internal/base/room"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// A leader may commit well enough and yet be unable to repair some member, as when it loses large
// packets or one of its links is bad. It is then not stuck (stuck.go). But a member that has rebooted
// stays unproven, so the ensemble has one failure fewer to spare, and a change of view that adds the
// member never ends. Such a member is stranded.
//
// The leader cannot tell which of the two is at fault. So it asks its followers, one at a time, to
// probe that member (Reach), and hands over to one that gets through (Reached). If the fault is the
// member's, none does, and nothing moves. A member that the leader cannot even hear is probably dead,
// so nobody is asked about it. But if it lives it polls the others, and they pass that on.
//
// None of this bears on safety: it only decides when a leader hands over.

// stranding is what a leader knows of a member that it needs an answer from, and gets nowhere with.
type stranding struct {
	// since is when that began, or zero. All along, the member has had this boot, and has been up or not.
	since mono.Time
	boot  quorum.Boot
	up    bool
	// asks counts the followers that have been asked to reach it, and askAt is when to ask the next.
	// booked is set if the node's pace has allowed for that already.
	asks   int
	askAt  mono.Time
	booked bool
	// While it is not up, followers have been passing on its polls from firstPoll to lastPoll.
	firstPoll, lastPoll mono.Time
	// reachedBy is a follower that has done so, or zero.
	reachedBy quorum.NodeID
}

// reachRound is the Round of the probes that a leader has asked for. In all others that is a time.
const reachRound = 1

// maxReachDoublings bounds the pause between two requests to reach a member, which begins at one lease.
const maxReachDoublings = 4

// checkStranded follows a member that is down or owes an answer, and returns when to call it again.
func (l *leadership) checkStranded(f *follower) mono.Time {
	p, env := l.peer, l.peer.env
	n, s := env.neighbour(f.id), &f.stranding
	knownProven := n.Up && f.proven && f.grant == n.Grant
	// One that is overfull stays behind on purpose.
	if !l.established || f.id == env.Self || knownProven || n.Room >= room.Overfull {
		*s = stranding{}
		return mono.Never
	}
	if s.since == 0 || s.boot != n.Boot || s.up != n.Up {
		*s = stranding{since: env.Now, boot: n.Boot, up: n.Up}
	}
	if !n.Up {
		return mono.Never
	}
	if due := max(s.since.Add(env.settling()+env.diskWait(env.SyncTime(f.id))), s.askAt); env.Now < due {
		return due
	}
	var helpers quorum.List
	for _, id := range p.members {
		if id != env.Self && id != f.id && l.handover.willing(id) {
			helpers = append(helpers, id)
		}
	}
	if len(helpers) == 0 {
		return env.Now.Add(env.Leases.Period())
	}
	if !s.booked {
		s.askAt, s.booked = env.Reaches.book(env.Now)
		return s.askAt
	}
	p.send(helpers[s.asks%len(helpers)], &Message{Kind: Reach, Epoch: l.epoch, Member: f.id})
	s.askAt = env.Now.Add(env.Leases.Period() << min(s.asks/len(helpers), maxReachDoublings))
	s.asks++
	s.booked = false
	return s.askAt
}

// onReach probes a member for this peer's leader.
func (p *Peer) onReach(m *Message) {
	if m.Epoch == p.leader && p.members.Has(m.Member) {
		p.send(m.Member, newProbe(reachRound, MinProbeBytes))
	}
}

// passOn tells the leader that a member has answered such a probe, or has polled, if anything waits for
// that member. One that is proven and merely behind can vote, and is not worth a handover.
func (p *Peer) passOn(from quorum.NodeID, m *Message) {
	awaited := !m.Proven || !p.View.Old.Has(from)
	if awaited && p.led() && from != p.leader.Node && from != p.env.Self {
		p.send(p.leader.Node, &Message{Kind: Reached, Epoch: p.leader, Member: from, Polled: m.Kind == Poll})
	}
}

func (l *leadership) onReached(by quorum.NodeID, m *Message) {
	env, f := l.peer.env, l.follower(m.Member)
	if f == nil || f.stranding.since == 0 {
		return
	}
	s := &f.stranding
	better := !m.Polled && s.asks > 0
	if m.Polled && !s.up {
		// A node that has just started may take a moment longer to connect to one neighbour than to another.
		if s.firstPoll == 0 || env.Now.Sub(s.lastPoll) > env.settling() {
			s.firstPoll = env.Now
		}
		s.lastPoll = env.Now
		better = env.Now.Sub(s.firstPoll) >= env.settling()
	}
	if better && l.handover.willing(by) {
		s.reachedBy = by
	}
}

// maxRestarts is how often a member may begin its repair anew, and never acknowledge, before its
// pulls no longer count as progress.
const maxRestarts = 3

// notePull ends a stranding if the member has gone on to the next step of its repair.
func (f *follower) notePull(requestID uint64) {
	if requestID == f.requestID {
		return
	}
	if requestID != f.requestID+1 {
		f.restarts++
	}
	if f.restarts <= maxRestarts {
		f.stranding = stranding{}
	}
}

// rescuer returns a follower that can take over and has reached a stranded member, or zero.
func (h *handover) rescuer() quorum.NodeID {
	for i := range h.lead.followers {
		if id := h.lead.followers[i].stranding.reachedBy; id != 0 && h.willing(id) {
			return id
		}
	}
	return 0
}

// willing reports whether nothing at all speaks against a member as the heir.
func (h *handover) willing(id quorum.NodeID) bool {
	p := h.lead.peer
	return h.ready(id) && p.stays(id) && h.doubtedUntil(id) <= p.env.Now
}
