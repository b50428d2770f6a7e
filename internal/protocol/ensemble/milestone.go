package ensemble

import (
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
type Milestones struct{ of map[quorum.NodeID]Milestone }

// Note takes in the milestone of a heartbeat.
func (ms *Milestones) Note(from quorum.NodeID, m Milestone) {
	if ms.of == nil {
		ms.of = map[quorum.NodeID]Milestone{}
	}
	ms.of[from] = m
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
