package sim

import (
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Two leases overlap only if a whole quorum of followers breaks its word at once, while a candidate
// is ready, so a run would seldom show it. This file checks the word of each single follower instead.

// checkSupport checks that a node gives all the support that others count on. That of an earlier
// boot is covered by its promising nobody after a start.
func (w *world) checkSupport(giver *node) {
	beliefs, now := giver.core.Heart().Beliefs(), giver.clock.peek()
	for _, taker := range w.nodes {
		if taker == giver || taker.livesInThePast() {
			continue
		}
		given := beliefs.Neighbour(taker.id)
		w.checkLapse(giver, taker, &given)
		if !taker.up() {
			continue
		}
		grant := taker.core.Heart().Beliefs().Neighbour(giver.id).Grant
		if taker.clock.peek() >= grant.End() {
			continue
		}
		generation := grant.Generation()
		kept := given.Supported && given.Count == generation.Count
		if generation.Boot != giver.bootID {
			kept = now < giver.core.Leases().QuietUntil()
		}
		if !kept {
			w.fail("support is cut short: %v still counts on %v", taker, giver)
		}
	}
}

// checkLapse checks that support which a node has seen to end resumes only as a new generation (F5).
func (w *world) checkLapse(giver, taker *node, given *lease.Neighbour) {
	lapsed := &giver.lapsed[taker.id-1]
	if count := given.Count; !given.Supported {
		*lapsed = count
	} else if count == *lapsed {
		w.fail("support is revived: %v supports %v again under generation %d", giver, taker, count)
	}
}

// checkBinding checks that a follower would promise no other candidate while its leader counts on it.
func (w *world) checkBinding(follower *node, l *ledger) {
	leader := w.whoCountsOn(follower, l.id)
	if leader != nil && follower.isFree(l.id) {
		w.fail("binding is cut short: %v would promise in ensemble %d, and the lease of %v counts on it", follower, l.id, leader)
	}
}

// checkWilling is checkBinding for what the follower really tells a candidate. It may say yes in the last interval of a term.
func (w *world) checkWilling(follower, candidate *node, m *ensemble.Message) {
	leader := w.whoCountsOn(follower, m.Ensemble)
	if leader != nil && leader != candidate && !follower.core.Leases().Neighbour(leader.id).Fading {
		w.fail("binding is cut short: %v tells %v %v, and the lease of %v counts on it", follower, candidate, m, leader)
	}
}

// checkPromise is checkBinding for a promise that the follower has just given to a candidate.
func (w *world) checkPromise(follower *node, l *ledger) {
	p, known := follower.peer(l.id), &follower.peers[l.id+1]
	before := known.lastPromised
	if known.lastPromised = p.Promised; !before.Less(p.Promised) || p.Follows() != before || p.Promised.Node == before.Node {
		return
	}
	if leader := w.whoCountsOnIn(before, follower, l.id); leader != nil {
		w.fail("binding is cut short: %v promises %v in ensemble %d, and the lease of %v counts on it", follower, p.Promised, l.id, leader)
	}
}

// whoCountsOn returns the leader whose lease may rest on a follower, or nil. One that the follower has
// left for a later leader's seal does not count: that election rested on the promises of others.
func (w *world) whoCountsOn(follower *node, id quorum.EnsembleID) *node {
	return w.whoCountsOnIn(follower.peer(id).Promised, follower, id)
}

func (w *world) whoCountsOnIn(epoch quorum.Epoch, follower *node, id quorum.EnsembleID) *node {
	if epoch.Node == 0 || epoch.Node == follower.id {
		return nil
	}
	leader := w.node(epoch.Node)
	lead := leader.peer(id)
	if lead == nil || leader.livesInThePast() || lead.Promised != epoch || !lead.CountsOn(follower.id, leader.clock.peek()) {
		return nil
	}
	return leader
}

// isFree reports whether a node is running, and has a peer that would promise any candidate.
func (n *node) isFree(id quorum.EnsembleID) bool {
	p, now := n.peer(id), n.clock.peek()
	return p != nil && !p.Bound() && now >= n.core.Leases().QuietUntil()
}

// checkSupporters checks that a lease rests on a majority of each list, whoever its holder has counted.
func (w *world) checkSupporters(holder *node, l *ledger) {
	v := holder.peer(l.id).View
	supports := func(n *node) bool { return n == holder || !n.isFree(l.id) }
	if !w.most(v.Old, supports) || !w.most(newList(v), supports) {
		w.fail("a lease rests on too few: %v serves ensemble %d, and most of a list of %d would promise another", holder, l.id, v)
	}
}
