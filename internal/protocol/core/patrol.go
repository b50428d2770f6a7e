package core

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// patrol carries the messages of a root.Patrol. They are not heartbeats, which would make
// a node of every cell a neighbour of the root's leader.
type patrol struct {
	root.Patrol
	roundEnds mono.Time
}

// patrolLeases is the length of a round.
const patrolLeases = 2

// tick must be called only by the root's leader.
func (p *patrol) tick(c *Core) {
	env := &c.env
	if env.Now < p.roundEnds {
		return
	}
	p.roundEnds = env.Now.Add(env.Leases.Patience(patrolLeases))
	suspects, hail := p.NextRound(c.Meta())
	c.term.Report(env.Now, c.cfg.Self, meta.Report{Silent: suspects})
	for _, id := range hail {
		c.buf = c.start(tagHail)
		c.transmit(id, LeaseTraffic, c.buf)
	}
}

// answerHail keeps quiet if the disk has stalled, since such a node counts as down.
func (c *Core) answerHail(from quorum.NodeID) {
	if !c.env.Health.Stalled {
		c.buf = c.start(tagPresent)
		c.transmit(from, LeaseTraffic, c.buf)
	}
}
