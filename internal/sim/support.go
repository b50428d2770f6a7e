package sim

// Two leases overlap only if a whole quorum of followers breaks its word at once, while a candidate
// is ready, so a run would seldom show it. This file checks the word of each single follower instead.

// checkSupport checks that a node gives all the support that others count on. That of an earlier
// boot is covered by its promising nobody after a start.
func (w *world) checkSupport(giver *node) {
	table, now := giver.core.Leases(), giver.clock.peek()
	for _, taker := range w.nodes {
		if taker == giver {
			continue
		}
		w.checkLapse(giver, taker)
		if !taker.up() {
			continue
		}
		grant := taker.core.Leases().Neighbour(giver.id).Grant
		if taker.clock.peek() >= grant.End() {
			continue
		}
		generation := grant.Generation()
		kept := table.Supports(taker.id, now) && table.Count(taker.id) == generation.Count
		if generation.Boot != giver.bootID {
			kept = now < table.QuietUntil()
		}
		if !kept {
			w.fail("support is cut short: %v still counts on %v", taker, giver)
		}
	}
}

// checkLapse checks that support which a node has seen to end resumes only as a new generation (F5).
func (w *world) checkLapse(giver, taker *node) {
	table, lapsed := giver.core.Leases(), &giver.lapsed[taker.id-1]
	count := table.Count(taker.id)
	if !table.Neighbour(taker.id).Supported {
		*lapsed = count
	} else if count == *lapsed {
		w.fail("support is revived: %v supports %v again under generation %d", giver, taker, count)
	}
}

// checkBinding checks that a follower would promise no other candidate while its leader counts on it.
// One that has been sealed by a later leader is excused: that election was checked by other promises.
func (w *world) checkBinding(follower *node, l *ledger) {
	p, now := follower.peer(l.id), follower.clock.peek()
	epoch := p.Promised
	if epoch.Node == 0 || epoch.Node == follower.id {
		return
	}
	leader := w.node(epoch.Node)
	lead := leader.peer(l.id)
	countedOn := lead != nil && lead.Promised == epoch && lead.CountsOn(follower.id, leader.clock.peek())
	free := !p.Bound(now) && now >= follower.core.Leases().QuietUntil()
	if countedOn && free {
		w.fail("binding is cut short: %v would promise in ensemble %d, and the lease of %v counts on it", follower, l.id, leader)
	}
}
