package core

import (
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// step is the state of one event, of a lane or of the whole node. It starts from the ledger, and ends
// by adding to that what it has changed.
type step struct {
	ensemble.Step
	needs needs
	// backlog is that of all the lanes.
	backlog backlog
	// before is what the Load and those two were at the start.
	before totals
	disk   diskState
	memory capacity
	margin int64        // as in ensemble.Host
	owners *room.Owners // the node's
	quotas *quota.Book  // as in ensemble.Host
	// inSingleFile is set if it holds that lock of the ledger.
	inSingleFile bool
}

// begin starts an event of one lane.
func (l *Lane) begin() {
	l.core.ledger.open(&l.own)
	l.join(&l.own)
}

func (l *Lane) join(s *step) { l.step, l.env.Step = s, &s.Step }

// end finishes an event of one lane.
func (l *Lane) end() {
	l.deliverOwnAcks()
	l.countBacklog()
	// A small disk can fill before the next round of heartbeats would look.
	l.prompted = l.prompted || l.step.room() > l.env.Health.Room
	l.core.ledger.close(l.step)
	l.join(&l.core.whole)
}

// begin starts an event of the whole node. What the lanes have left comes first, since it happened first.
func (c *Core) begin() {
	c.ledger.open(&c.whole)
	c.ledger.takeSyncTimes(c.monitor.judge.Synced)
	c.settle()
	if c.env.Now >= c.Cuts.due {
		c.Cuts.advance()
	}
}

// settle handles the lanes' leftovers and the node's messages to itself, until they lead to no more.
func (c *Core) settle() {
	for again := true; again; {
		again = false
		for _, l := range c.lanes {
			again = l.settle() || again
		}
	}
}

func (l *Lane) settle() (didAny bool) {
	leftovers := l.leftovers
	didAny = len(leftovers)+len(l.loopback)+len(l.ownAcks) > 0
	l.leftovers = nil
	for _, f := range leftovers {
		f()
	}
	l.deliverOwnAcks()
	// Handling a message may add others.
	for done := 0; done < len(l.loopback); l.deliverOwnAcks() {
		payload := l.loopback[done:]
		rest, err := l.core.dispatch(l.env.Self, payload)
		if err != nil {
			panic("core: cannot read its own message: " + err.Error())
		}
		done += len(payload) - len(rest)
	}
	l.loopback = recycle(l.loopback)
	return didAny
}

// end finishes an event of the whole node.
func (c *Core) end() {
	c.settle()
	for _, l := range c.lanes {
		l.countBacklog()
	}
	c.ledger.setOwnRecords(ownRecords{state: c.gossip.Saved(), lost: c.gossip.Lost(), lineage: c.lineage.saved, peers: len(c.hosted)})
	c.ledger.close(&c.whole)
}
