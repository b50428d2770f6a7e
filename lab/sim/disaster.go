package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// RunDisaster plays one seed in which most machines are destroyed while peers are moving, and the survivors are behind.
// An operator recovers the cluster and opens it. Machines that were only away return at any time.
//
// The usual audit then shows that no write is lost in an ensemble that has kept its generation, nor any of a new generation.
func RunDisaster(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.params = drawParams(w.rand)
	w.peers, w.ensembles = pick(w.rand, 3, 5, 5), 2+w.rand.IntN(3)
	w.founders, w.valueBytes, w.wildClocks = w.peers+w.rand.IntN(4), 8, false
	w.tasks, w.taskGap = append(slices.Clone(plannedTasks), "join", "swap a peer", "swap any peers"), w.leases(pick(w.rand, 0.5, 2))
	d := &disaster{world: w, book: orderBook{w: w}}
	return w.try(func() {
		w.found()
		d.stopExcluded()
		w.pass(w.leases(pick(w.rand, 0.0, 6, 6, 6)))
		for range pick(w.rand, 1, 1, 2) {
			if d.strike(); w.bestInformed() == nil {
				return // The last survivor had been removed.
			}
			d.recover()
			d.goOn()
		}
	})
}

// disaster is the story of RunDisaster.
type disaster struct {
	*world
	book orderBook
	// away has the machines that are stopped or paused, and will return.
	away []*node
	// generations has that of each ensemble before the loss.
	generations map[quorum.EnsembleID]uint32
	// struck is all that the root had decided by the loss.
	struck *meta.State
	// leftOut has the nodes that count as lost only because a new root has never heard of them.
	leftOut nodeSet
}

// stopExcluded does what each node does for itself once a second.
func (d *disaster) stopExcluded() {
	for _, n := range d.nodesWhere(func(n *node) bool { return n.awake() && n.core.Excluded() }) {
		d.note(n, "excluded node stops")
		n.destroy()
	}
	for _, n := range d.nodesWhere(d.isTurnedAway) {
		d.note(n, "survivor turns out to have been removed")
		n.destroy()
		d.forgetAbandonedEra()
	}
	d.after(time.Second, d.stopExcluded)
}

// isTurnedAway reports whether the transport's handshake would stop a node that has entered a new era. Another
// survivor may first have heard, from a node that has returned, that the old root had removed it.
func (d *disaster) isTurnedAway(n *node) bool {
	return n.awake() && n.meta.AwaitsCensus() && slices.ContainsFunc(d.nodesWhere((*node).awake), func(o *node) bool {
		rec := o.meta.Node(n.id)
		return rec != nil && rec.State == meta.Removed && !n.meta.MayBeOfEarlierEra(o.id) && d.carries(n, o) && d.carries(o, n)
	})
}

// carries reports whether a heartbeat would get from one node to another.
func (d *disaster) carries(from, to *node) bool {
	heartbeat := &packet{from: from, to: to, class: core.LeaseTraffic}
	return !slices.ContainsFunc(d.cuts, func(c *cut) bool { return c.matches(heartbeat, nil) })
}

// forgetAbandonedEra has the operator begin again if no node is left that has heard of the new root.
func (d *disaster) forgetAbandonedEra() {
	left := d.nodesWhere(func(n *node) bool { return !n.gone && n.meta != nil })
	if slices.ContainsFunc(left, func(n *node) bool { return n.meta.Era() == d.latest.Era() }) {
		return
	}
	d.note(nil, "new root is abandoned")
	d.latest = d.struck
	for _, n := range left {
		d.latest, _ = d.latest.Merge(n.meta.Since(0))
		n.lost = n.lost && !d.leftOut.has(n)
	}
}

// trade runs clients for as long as story does.
func (d *disaster) trade(story func()) {
	d.stormy = true
	d.every(d.requestGap, d.shop)
	story()
	d.stormy = false
}

func (d *disaster) strike() {
	members := d.nodesWhere((*node).member)
	d.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	survivors := members[:max(1, len(members)-d.peers/2-1-d.rand.IntN(3))]
	var spared nodeSet
	for _, n := range survivors {
		spared = spared.with(n)
	}
	d.trade(func() {
		d.every(d.taskGap, d.operate)
		d.every(d.leases(pick(d.rand, 0, 0.5)), d.book.place)
		if d.chance(0.3) {
			d.drop(func(p *packet, _ *ensemble.Message) bool { return p.class == core.GossipTraffic && spared.has(p.to) })
		}
		d.pass(d.upTo(d.leases(8)))
		d.awaitAStageOfAMove()
		d.say(nil, "the survivors are cut off: %v", survivors)
		d.drop(func(p *packet, _ *ensemble.Message) bool { return spared.has(p.from) != spared.has(p.to) })
		d.pass(d.leases(pick(d.rand, 0.0, 4, 20)))
	})
	d.generations, d.struck, d.leftOut = map[quorum.EnsembleID]uint32{}, d.latest, 0
	for e := range d.latest.Ensembles() {
		d.generations[e.ID] = e.View.Generation
	}
	for _, l := range d.ledgers {
		l.forgiven = true
	}
	for _, n := range d.nodesWhere(func(n *node) bool { return !spared.has(n) && !n.gone }) {
		switch newcomer := !slices.Contains(members, n); {
		case !n.up() || !newcomer && d.chance(0.8):
			n.destroy()
			continue
		case d.chance(0.5):
			n.crash()
		default:
			n.pause(time.Hour)
		}
		d.away = append(d.away, n)
	}
	d.pass(d.leases(10)) // Packets that straggle are lost too.
	d.cuts = nil
	d.note(nil, "disaster", d.away)
}

// awaitAStageOfAMove often returns at the very moment at which the root ends a move.
func (d *disaster) awaitAStageOfAMove() {
	reached, anyStage := false, d.chance(0.3)
	d.onView = func(v quorum.View) { reached = reached || anyStage || !v.Changing() }
	d.within(d.leases(8), func() bool { return reached })
	d.onView = nil
}

func (d *disaster) bringBack(n *node) {
	d.say(n, "returns")
	d.away = slices.DeleteFunc(d.away, func(o *node) bool { return o == n })
	n.boot()
	n.wake()
}

// recover follows the manual, and checks that whatever has been given up was listed and is closed.
func (d *disaster) recover() {
	listed := d.giveUpLostData(d.attend)
	for e := range d.latest.Ensembles() {
		if e.ID != quorum.Root && e.View.Generation != d.generations[e.ID] {
			d.require(slices.Contains(listed, e.ID) && e.Closed, "ensemble %d has been given up, but is not both listed and closed", e.ID)
		} else if e.ID != quorum.Root && d.latest.Era() > 0 {
			d.reach("ensemble outlives the root")
		}
	}
}

// attend is what happens between two attempts at the recovery.
func (d *disaster) attend() {
	asked := d.bestInformed()
	if asked == nil {
		return
	}
	// The root's last commands may have gone with it.
	for _, wishes := range d.wishes {
		wishes.since = 0
	}
	for _, rec := range asked.meta.Nodes() {
		switch n := d.node(rec.ID); {
		case rec.State == meta.Removed || asked.core.Status().Lost.Has(n.id):
		case slices.Contains(d.away, n) && !n.lost && d.chance(0.5):
			d.bringBack(n)
		case n.gone || slices.Contains(d.away, n):
			n.lost = true
			asked.step(func() { asked.core.MarkLost(n.id, func() {}) })
		}
	}
	if d.chores == 0 && !slices.ContainsFunc(d.nodes, d.isActive) {
		d.joinAnother()
	}
	if !asked.meta.AwaitsCensus() {
		return
	}
	for _, n := range d.nodes {
		if !n.lost && len(n.disk.synced) > 0 && asked.meta.Excludes(n.id) {
			n.lost, d.leftOut = true, d.leftOut.with(n)
		}
	}
	for _, n := range slices.Clone(d.away) {
		if asked.meta.Excludes(n.id) && d.chance(0.2) {
			d.note(n, "unknown node returns during the recovery")
			d.bringBack(n)
		}
	}
	if d.chance(0.05) {
		d.anyNode((*node).awake).restart()
	}
	if d.chance(0.1) {
		d.note(nil, "recovery is left halfway")
		d.trade(func() { d.pass(d.leases(10)) })
	}
}

// goOn opens the cluster, sells, brings back all that is still away, and audits.
func (d *disaster) goOn() {
	closed := func(l *ledger) bool { return d.latest.Ensemble(l.id) != nil && d.latest.Ensemble(l.id).Closed }
	d.persist(func() bool { return !slices.ContainsFunc(d.ledgers, closed) }, func() { d.command(root.Open(d.latest.Generation()), func(error) {}) })
	d.require(d.within(d.patience(), func() bool { return !slices.ContainsFunc(d.ledgers, closed) }), "no recovery: the cluster cannot be opened")
	d.trade(func() {
		d.pass(d.leases(6))
		for _, n := range slices.Clone(d.away) {
			if d.latest.Excludes(n.id) {
				d.note(n, "unknown node returns after the recovery")
			} else {
				d.note(n, "lost node returns after the recovery")
			}
			d.bringBack(n)
		}
		d.pass(d.leases(20))
	})
	// Real ones are told that they are removed when they dial, or else know no node that is left.
	for _, n := range d.nodes {
		if n.gone || d.removed(n) || n.lost || n.up() && d.latest.Excludes(n.id) {
			d.stopIfOutside(n)
		}
	}
	// A list that has kept the copies of both sides of a move is longer, and stays so.
	longest := d.peers
	for e := range d.latest.Ensembles() {
		longest = max(longest, len(e.View.Old))
	}
	for len(d.nodesWhere(d.isActive))+d.chores < longest && len(d.nodes) < maxNodes {
		d.joinAnother()
	}
	d.book.audit()
	d.recoverAndAudit()
}

func (d *disaster) joinAnother() { d.join(d.newNode(fmt.Sprint("n", len(d.nodes)+1))) }

func (d *disaster) isActive(n *node) bool {
	return n.member() && d.latest.Node(n.id) != nil && d.latest.Node(n.id).State == meta.Active
}

// stopIfOutside spares only a lost node that still has peers.
func (d *disaster) stopIfOutside(n *node) {
	if n.lost = true; d.removed(n) || d.latest.Excludes(n.id) {
		n.destroy()
	}
}
