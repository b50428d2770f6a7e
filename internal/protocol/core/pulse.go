package core

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// pulse is the Core's side of its dealings with the Heart. All of them are part of Core.Tick.
type pulse struct {
	core  *Core
	heart *Heart
	// regroup is set when the set of neighbours may have changed.
	regroup  bool
	bulletin bulletin
	tray     tray
}

func newPulse(c *Core, period time.Duration) pulse {
	h := &Heart{cfg: &c.cfg, odometer: &c.Odometer.Odometer, table: lease.New(c.cfg.Boot, period), echoes: health.NewEchoes(period),
		heardRoster: func(now mono.Time, version uint64) { c.wall.HeardRoster(now, version, c.Confirmed()) }}
	// Even a heartbeat from before the first tick has this node's say on its neighbour's disk.
	h.said.lineage = c.lineage.notes
	h.desk.publish(h.table.Snapshot())
	return pulse{core: c, heart: h, regroup: true}
}

// Heart returns the node's other state machine, which the driver must run too. Any goroutine may call it.
func (c *Core) Heart() *Heart { return c.pulse.heart }

// collect fetches what the Heart has heard. It comes before the step reads its clock, so that nothing in it is from the future.
func (p *pulse) collect() *lease.Snapshot { return p.heart.desk.collect(&p.tray) }

// listen takes in what has been collected, and reports whether any neighbour has changed.
func (p *pulse) listen(beliefs *lease.Snapshot) (changed bool) {
	c := p.core
	changed = c.env.Leases.Adopt(beliefs)
	for _, n := range p.tray.notes {
		c.env.NoteHeadroom(n.from, n.Short, n.Headroom, n.Sharers)
		c.env.Budgets.NoteFill(n.from, n.Replies, n.Hoard)
		changed = c.env.NoteMilestone(n.from, n.milestone) || changed
		c.lineage.hear(n.from, n.lineage, n.finding)
		c.monitor.onNote(n)
	}
	for _, m := range p.tray.messages {
		var err error
		for rest := m.payload; len(rest) > 0; {
			rest, err = c.dispatch(m.from, rest)
		}
		if err != nil {
			c.cfg.Log.Warn("ignored a message", "err", err)
		}
	}
	return changed
}

// tell brings what the heartbeats say up to date. It also shows the Heart that the Core is not stuck.
func (p *pulse) tell() {
	c, b := p.core, &p.bulletin
	b.serial++
	if p.regroup {
		p.regroup = false
		b.grouping++
		b.neighbours = p.neighbours()
	}
	b.health, b.roster, b.opinions, b.stalls = c.env.Health, c.wall.RosterVersion(), c.monitor.judge.Opinions(), c.monitor.stalls()
	b.lineage = c.lineage.notes
	p.heart.desk.post(*b)
}

// neighbours returns the nodes with which this one needs heartbeats.
func (p *pulse) neighbours() quorum.List {
	c := p.core
	var list quorum.List
	seen := map[quorum.NodeID]bool{c.cfg.Self: true}
	add := func(ids quorum.List) {
		for _, id := range ids {
			if !seen[id] {
				seen[id], list = true, append(list, id)
			}
		}
	}
	for _, h := range c.hosted {
		add(h.Members())
	}
	if c.term != nil {
		add(c.term.watching)
	}
	add(c.listensFor)
	add(c.steward.relief)
	return list
}
