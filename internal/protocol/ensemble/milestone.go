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

// Note takes in the milestone of a heartbeat.
func (ms *Milestones) Note(from quorum.NodeID, m Milestone) {
	if ms.of == nil {
		ms.of = map[quorum.NodeID]Milestone{}
	}
	ms.of[from] = m
}

// sealer is the last leader whose seal a peer has accepted in this boot, and that leader's own Clock.
type sealer struct {
	epoch quorum.Epoch
	clock elapsed.Clock
}

// makeUpForQueues precedes a promise, whose reading the next leader may take. The heartbeat counts as if it had
// only just come, so it is as safe as a late seal: if it left before this peer's last write, its reading is the lower.
func (f *following) makeUpForQueues() {
	p, leader := f.peer, f.sealer.epoch
	// Another boot may have another disk, and so any mileage.
	if heard := p.env.Milestones.of[leader.Node]; !leader.IsZero() && leader == p.Mark.Epoch && heard.Boot == leader.Boot {
		f.raiseClock(elapsed.Copy(f.sealer.clock.At(heard.Mileage), p.env.Mileage))
	}
}

// raiseClock takes a copy of the clock of the leader that made this peer's mark, if that copy has lost less time.
func (f *following) raiseClock(copied elapsed.Clock) {
	p := f.peer
	if clock := elapsed.Higher(p.Clock, copied); clock != p.Clock && p.Keys.HasDurations() {
		p.setMark(p.Mark, clock)
	}
}
