package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A follower's elapsed clock is behind its leader's by as long as its last write was on the way, which on a
// thin link is seconds. Heartbeats pass that queue. Each has its node's mileage, and a seal has the leader's
// Clock, so together they give a copy that has lost only as long as the last heartbeat was on the way.

// Milestone is a reading of a node's odometer, and the boot that took it.
type Milestone struct {
	Boot    quorum.Boot
	Mileage elapsed.Mileage
	// Arrived is a reading of this node's own odometer, from after the heartbeat had come.
	Arrived elapsed.Mileage
}

// Milestones has the last that was heard from each neighbour.
type Milestones struct {
	of map[quorum.NodeID]lastMilestone
}

type lastMilestone struct {
	Milestone
	// worst is the least by which that node's odometer has seemed ahead of this one's, since Note last reported a gain.
	worst elapsed.Mileage
}

// worthSaving is how much of a copy's loss is made up at once, without waiting for a message from the leader.
func (e *Env) worthSaving() time.Duration { return e.Leases.Period() / 2 }

// NoteMilestone takes in that of a heartbeat. It reports whether copies that were taken by earlier ones may have lost much more
// than they need, as when heartbeats have been queued or lost. The node's peers must then tick.
func (e *Env) NoteMilestone(from quorum.NodeID, m Milestone) (gains bool) {
	if e.Milestones.of == nil {
		e.Milestones.of = map[quorum.NodeID]lastMilestone{}
	}
	last, ahead := e.Milestones.of[from], m.Mileage-m.Arrived
	if last.Boot == m.Boot && m.Mileage < last.Mileage {
		return false
	}
	worst := min(last.worst, last.Mileage-m.Arrived)
	if gains = last.Boot == m.Boot && int64(ahead-worst) > e.worthSaving().Microseconds(); gains || last.Boot != m.Boot {
		worst = ahead
	}
	e.Milestones.of[from] = lastMilestone{m, worst}
	return gains
}

// sealer is the last leader whose seal a peer has accepted in this boot, and that leader's own Clock.
// The peer takes no other's writes, since it could not tell how long they had queued.
type sealer struct {
	epoch quorum.Epoch
	clock elapsed.Clock
	// sent is no earlier, by that clock, than any message of the leader from which this boot has taken keys.
	sent elapsed.Time
}

// noteSeal follows each seal that the peer accepts.
func (s *sealer) noteSeal(m *Message) {
	if s.epoch != m.Epoch {
		*s = sealer{epoch: m.Epoch, clock: m.LeadersClock}
	}
	s.sent = max(s.sent, m.Elapsed)
}

// isFromThePast reports whether a write is dated before the last heartbeat of a leader that has long been silent. If that leader
// has been resumed from a snapshot with the clock of that time, it may have given the same seq to another write since.
func (s *sealer) isFromThePast(p *Peer, m *WriteMessage) bool {
	if m.Epoch != s.epoch || !p.env.Leases.Unheard(m.Epoch.Node, p.env.Now) {
		return false
	}
	heard := p.env.Milestones.of[m.Epoch.Node]
	return heard.Boot == m.Epoch.Boot && m.Elapsed < s.clock.At(heard.Mileage)
}

// freshened returns a copy of the clock of the leader that made this peer's mark, or a better one from that leader's last heartbeat.
//
// The heartbeat counts only if it left after this peer's keys did. The leader's clock may have stood still since an earlier one, and
// then set a timer. Keys from before this boot need no such check, since a heartbeat that left before them has arrived after them.
func (s *sealer) freshened(p *Peer, copied elapsed.Clock) elapsed.Clock {
	leader := s.epoch
	// Another boot may have another disk, and so any mileage.
	if heard := p.env.Milestones.of[leader.Node]; !leader.IsZero() && leader == p.Mark.Epoch && heard.Boot == leader.Boot {
		if left := s.clock.At(heard.Mileage); left > s.sent+elapsed.Grain {
			return elapsed.Higher(copied, elapsed.Copy(left, heard.Arrived))
		}
	}
	return copied
}

// raiseClock takes a copy of the clock of the leader that made this peer's mark, if that copy has lost less time.
func (f *following) raiseClock(copied elapsed.Clock) {
	p := f.peer
	if clock := elapsed.Higher(p.Clock, copied); clock != p.Clock && p.Keys.HasDurations() {
		p.setMark(p.Mark, clock)
	}
}

// tickClock saves a much better copy, which a restart would otherwise forget.
func (f *following) tickClock() {
	p, now := f.peer, f.peer.env.Mileage
	if fresh := p.sealer.freshened(p, p.Clock); int64(fresh.At(now)-p.Clock.At(now)) > p.env.worthSaving().Microseconds() {
		f.raiseClock(fresh)
	}
}
