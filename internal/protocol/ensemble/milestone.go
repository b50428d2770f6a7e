package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A follower's elapsed clock is behind its leader's by as long as its last write was on the way, which on a
// thin link is seconds. Heartbeats pass that queue. Each has its node's mileage, and a seal has the leader's
// Clock, so together they give a reading that is no older than the last heartbeat.

// Milestone is a reading of a node's odometer, and the boot that took it.
type Milestone struct {
	Boot    quorum.Boot
	Mileage elapsed.Mileage
}

// Milestones has the last that was heard from each neighbour.
type Milestones struct{ of map[quorum.NodeID]Milestone }

// Note takes in the milestone of a heartbeat, which must have arrived before the step in hand read its clock.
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
}

// freshened returns a copy of the clock of the leader that made this peer's mark, or a better one from that leader's last
// heartbeat. The heartbeat counts as if it had only just come, so it is as safe as a late seal: if it left before a write, its reading is the lower.
func (s *sealer) freshened(p *Peer, copied elapsed.Clock) elapsed.Clock {
	env, leader := p.env, s.epoch
	// Another boot may have another disk, and so any mileage.
	if heard := env.Milestones.of[leader.Node]; !leader.IsZero() && leader == p.Mark.Epoch && heard.Boot == leader.Boot {
		return elapsed.Higher(copied, elapsed.Copy(s.clock.At(heard.Mileage), env.Mileage))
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
