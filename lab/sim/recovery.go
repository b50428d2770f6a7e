package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// recoverAndAudit ends every fault, waits for the cluster to heal by itself, and checks what
// the clients were told.
func (w *world) recoverAndAudit() {
	w.endFaults()
	w.market.dismiss()
	w.settle()
	w.market.audit()
	w.market.checkLateness()
	for _, l := range w.ledgers[1:] {
		w.checkHistory(l, w.readBack(l.id))
	}
	for _, n := range w.nodesWhere((*node).awake) {
		var lent int64
		w.require(w.within(w.patience(), func() bool {
			n.step(func() { lent = n.core.Lent() })
			return lent == 0
		}), "a budget leaks: %v has lent %d bytes, although no request is under way", n, lent)
	}
}

func (w *world) endFaults() {
	w.say(nil, "faults stop")
	for len(w.cuts) > 0 {
		w.mend(w.cuts[0])
	}
	for _, n := range w.nodes {
		n.limp = limp{}
		if w.wildClocks {
			n.clock.step = 0
		}
		n.boot()
		n.wake()
		n.step(func() { n.core.SetDiskRoom(room.Plenty) })
	}
}

// settle waits until the cluster is whole, and has sent only heartbeats and gossip for a while.
func (w *world) settle() { w.settleExcusing(func(*node) bool { return false }) }

// patience is how long a cluster may take to heal.
func (w *world) patience() time.Duration {
	patience := w.leases(80) + 30*gossip.Interval
	if w.noPush {
		patience *= 3
	}
	return patience
}

// settleExcusing is settle, except that some nodes may stay set aside.
func (w *world) settleExcusing(mayBeAside func(*node) bool) {
	patience, quiet := w.patience(), w.leases(2.5)
	copied := copies{keys: map[learner]int{}, credit: map[quorum.EnsembleID]time.Duration{}}
	for start := w.now; ; w.pass(w.lease / 2) {
		if copied.note(w, w.lease/2); w.now-start > patience {
			patience += copied.extension(w, mayBeAside)
		}
		trouble := "the cluster never goes quiet"
		if late := w.now-start > patience; late || w.now-w.busyAt >= quiet {
			if unhealed := w.unhealed(mayBeAside); unhealed != "" {
				trouble = unhealed
			} else if !late {
				return
			}
			w.require(!late, "no recovery: %s", trouble)
		}
	}
}

// copies follows the learners. With steps of one key on a slow network, a few copies in a row can take all the patience.
type copies struct {
	// keys has the most that each has been seen to hold. A copy that goes round in circles adds nothing to it.
	keys map[learner]int
	// credit is for how long that has risen in each ensemble, since the last extension.
	credit map[quorum.EnsembleID]time.Duration
}

type learner struct {
	ensemble quorum.EnsembleID
	node     quorum.NodeID
}

func (c copies) note(w *world, passed time.Duration) {
	for e := range w.latest.Ensembles() {
		for _, id := range e.View.New.Without(e.View.Old...) {
			if p, l := w.node(id).peer(e.ID), (learner{e.ID, id}); e.View.Learning && p != nil && p.Keys.Len() > c.keys[l] {
				c.keys[l] = p.Keys.Len()
				c.credit[e.ID] += passed
			}
		}
	}
}

// extension spends the credit, if nothing is wrong but pending views of the ensembles that have earned it.
func (c copies) extension(w *world, mayBeAside func(*node) bool) (more time.Duration) {
	defer clear(c.credit)
	for _, l := range w.ledgers {
		if trouble := w.unhealedEnsemble(l.id); trouble == viewPending && c.credit[l.id] > 0 {
			more = max(more, c.credit[l.id])
		} else if trouble != "" {
			return 0
		}
	}
	if w.unhealedNodes(mayBeAside) != "" {
		return 0
	}
	return more
}

const viewPending = "has a view pending"

// unhealed says what is still wrong with the cluster, if anything.
func (w *world) unhealed(mayBeAside func(*node) bool) string {
	for _, l := range w.ledgers {
		if trouble := w.unhealedEnsemble(l.id); trouble != "" {
			return fmt.Sprintf("ensemble %d %s", l.id, trouble)
		}
	}
	return w.unhealedNodes(mayBeAside)
}

// unhealedNodes is the part of unhealed that concerns nodes and requests.
func (w *world) unhealedNodes(mayBeAside func(*node) bool) string {
	for _, n := range w.nodes {
		switch rec := w.latest.Node(n.id); {
		case rec == nil || rec.State == meta.Removed || n.lost:
		case !n.awake():
			return fmt.Sprintf("%v is not running", n)
		case !n.core.Confirmed() || n.meta.Revision != w.latest.Revision:
			return fmt.Sprintf("%v has revision %d of %d, confirmed=%t", n, n.meta.Revision, w.latest.Revision, n.core.Confirmed())
		case n.core.Stats().Waiting != 0:
			return fmt.Sprintf("%v still counts requests as waiting", n)
		case n.core.Status().Aside != "" && !mayBeAside(n):
			return fmt.Sprintf("%v is still set aside", n)
		case !n.core.Status().Clock.Known:
			return fmt.Sprintf("%v does not know the time", n)
		case w.wildClocks && !n.knowsTrueTime():
			return fmt.Sprintf("%v still goes by a wrong time", n)
		case rec.Down:
			return fmt.Sprintf("%v is recorded as down", n)
		case n.clock.step != 0 || n.stalledUntil > w.now || n.core.Status().Leaving || n.core.Status().Full:
			return fmt.Sprintf("%v is still faulty", n)
		}
	}
	if len(w.pending) > 0 {
		return fmt.Sprintf("%v is never answered", w.pending[0])
	}
	if w.chores > 0 {
		return "an operator's request never gets through"
	}
	return ""
}

func (w *world) unhealedEnsemble(id quorum.EnsembleID) string {
	rec, leader := w.latest.Ensemble(id), w.leader(id)
	active := func(n *node) bool { return w.latest.Node(n.id) != nil && w.latest.Node(n.id).State == meta.Active }
	// No replacement may give its zone a majority.
	couldJoin := func(n *node) bool {
		neighbours := w.count(rec.View.Old, func(o *node) bool { return active(o) && o.zone() == n.zone() })
		return active(n) && !rec.View.Has(n.id) && (w.zones < 3 || neighbours != len(rec.View.Old)/2)
	}
	switch {
	case rec == nil:
		return "was never founded"
	case leader == nil:
		return "is not served"
	case rec.View.Changing() || len(rec.Target) > 0:
		return viewPending
	case w.count(rec.View.Old, active) < len(rec.View.Old) && len(w.nodesWhere(couldJoin)) > 0:
		return "keeps a peer that should have been replaced"
	case rec.Leader != leader.peer(id).Committed().Epoch:
		return "has a leader that the root does not know of"
	}
	want := leader.peer(id)
	for _, n := range w.nodes {
		switch p := n.peer(id); {
		case n.lost || w.removed(n):
		case !rec.View.Has(n.id):
			if p != nil && (p.Keys.Len() > 0 || p.Draft != nil || !p.Mark.IsZero()) {
				return fmt.Sprintf("has left keys on %v", n)
			}
			if p != nil && p.Route().Node != 0 && p.Route().Node != leader.id {
				return fmt.Sprintf("is routed by the retired %v to node %d", n, p.Route().Node)
			}
		case p == nil || !p.Status().Proven:
			return fmt.Sprintf("has not proven %v", n)
		case p.Keys.Hasher() != table.NewHasher(secret):
			return fmt.Sprintf("is hashed by %v without the cluster's secret", n)
		case p.View.Version != rec.View.Version || p.Mark != want.Mark || p.Keys.Digest() != want.Keys.Digest():
			return fmt.Sprintf("has left %v behind", n)
		case p.Draft != nil:
			return fmt.Sprintf("has left a draft on %v", n)
		case p.Route().Node != leader.id:
			return fmt.Sprintf("is routed by %v to node %d", n, p.Route().Node)
		}
	}
	return ""
}

// leader returns the node that serves an ensemble, or nil.
func (w *world) leader(id quorum.EnsembleID) *node {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.serves(id) }); i >= 0 {
		return w.nodes[i]
	}
	return nil
}

// call sends a request and waits for its answer.
func (w *world) call(n *node, id quorum.EnsembleID, a action, keys ...int) *request {
	r := w.newRequest(n, id, a, keys...)
	w.send(r, 0, 0)
	w.require(w.within(time.Minute, func() bool { return r.ended != 0 }), "%v is never answered", r)
	return r
}

// readBack writes every key of an ensemble once more, and returns the receipts of all writes.
func (w *world) readBack(id quorum.EnsembleID) map[int]table.Seq {
	// A leader may still be about to hand over to the preferred peer.
	for range 3 {
		if w.within(w.leases(8), func() bool { return w.leader(id) != nil }) {
			if r := w.call(w.leader(id), id, readBack, w.rand.Perm(w.keys)...); r.outcome == kv.Done {
				return r.receipts
			}
			w.pass(w.lease)
		}
	}
	w.fail("no recovery: ensemble %d takes no write", id)
	return nil
}

// loseMajority destroys more disks than the protocol tolerates. The ensembles concerned must
// refuse service until an operator gives their data up, and the others must lose nothing.
func (w *world) loseMajority() {
	// A command that was still on its way may have begun a move during the audit. Whether its ensemble is ruined
	// would then depend on a decision that the root may be committing at this instant.
	if slices.ContainsFunc(w.ledgers, func(l *ledger) bool { return w.latest.Ensemble(l.id).View.Changing() }) {
		w.settle()
	}
	members := w.nodesWhere(func(n *node) bool { return n.up() && !n.lost && w.latest.Node(n.id).State == meta.Active })
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	doomed := members[:min(len(members)-1, w.peers/2+1+w.rand.IntN(2))]
	for _, n := range w.nodes {
		if n.lost || w.removed(n) || slices.Contains(doomed, n) {
			n.lost = !w.removed(n)
			n.destroy()
		}
	}
	var ruined []quorum.EnsembleID
	for _, l := range w.ledgers {
		if l.forgiven = !w.most(w.latest.Ensemble(l.id).View.Old, (*node).up); l.forgiven {
			ruined = append(ruined, l.id)
		}
	}
	w.note(nil, "disaster", doomed, ruined)
	for _, n := range doomed {
		w.replace(n)
	}
	w.pass(w.leases(4))
	for start := w.now; slices.ContainsFunc(doomed, func(n *node) bool { return !w.allKnowLost(n) }); w.pass(w.lease) {
		w.require(w.now-start < 10*time.Minute, "no recovery: word of the lost nodes does not spread")
	}
	for _, id := range ruined {
		w.require(w.leader(id) == nil, "ensemble %d is served without a majority of its disks", id)
	}
	w.giveUpLostData(func() {})
}
