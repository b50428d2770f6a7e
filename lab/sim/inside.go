package sim

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file checks what no client can see. These checks fail at the step that goes wrong, and
// whether or not the run has the bad luck that would turn it into a wrong answer.

// checkStep follows every step of a node.
func (w *world) checkStep(n *node) {
	w.checkMeta(n)
	w.checkSupport(n)
	w.require(len(n.disk.synced) < n.syncs || !n.core.Lineage().Old(), "false veto: %v takes its disk to be old, though that has never gone back", n)
	n.clock.saving.noteStep(n)
	for _, l := range w.ledgers {
		p, known := n.peer(l.id), &n.peers[l.id+1]
		if p == nil {
			continue
		}
		if known.view != p.View.Version {
			known.view = p.View.Version
			w.checkMeaning(n, l.id, p.View)
		}
		if n.reached[l.id+1].Less(p.Mark) {
			n.reached[l.id+1] = p.Mark
		}
		if known.rolledBack && n.settled() && p.Status().Proven {
			w.note(n, "old disk is proven", l.id)
			known.rolledBack = false
		}
		if n.meta.Cluster.ResumeAfter > 0 && !slices.Contains(known.excusing, p.Promised) {
			known.excusing = append(known.excusing, p.Promised)
		}
		if n.meta.Cluster.ResumeWithMajority && !slices.Contains(known.trusting, p.Promised) {
			known.trusting = append(known.trusting, p.Promised)
		}
		w.checkElection(n, l.id, p.View)
		w.checkMark(n, l)
		w.checkElapsed(n, l)
		w.checkNewProof(n, l)
		n.noteProof(l.id)
		w.checkBinding(n, l)
		w.checkPromise(n, l)
		w.noteKeys(n, l)
		w.checkCommit(n, l)
		if n.serves(l.id) && !n.livesInThePast() {
			w.checkLease(n, l)
			w.noteLag(n, l)
		}
	}
}

// checkMark checks that a mark names one state, on every peer and at all times.
func (w *world) checkMark(n *node, l *ledger) {
	p, known := n.peer(l.id), &n.peers[l.id+1]
	before := known.mark
	if before.NamesState() && !p.Mark.IsZero() && !p.Mark.NamesState() {
		w.require(before.Less(l.highestCommitted) || w.majorityHolds(n, l, p.View, before), "%v has given up the state %v of ensemble %d, which may be needed", n, before, l.id)
	}
	if known.mark = p.Mark; p.Mark == before || !p.Mark.NamesState() {
		return
	}
	if n.pastBoot != 0 && p.Mark.Epoch.Boot == n.pastBoot {
		return // It may have used the mark before. No other peer may believe it.
	}
	if p.Mark.Epoch == before.Epoch && p.Mark.Epoch.Boot == n.bootID && p.Mark.Seq < before.Seq {
		w.reach("writes withdrawn")
	}
	if l.digests == nil {
		l.digests = map[ensemble.Mark]table.Digest{}
	}
	if digest, ok := l.digests[p.Mark]; ok && digest != p.Keys.Digest() {
		w.fail("%v has other keys under mark %v of ensemble %d than it or another peer had", n, p.Mark, l.id)
	}
	l.digests[p.Mark] = p.Keys.Digest()
	// A follower takes its leader's word for how a write changes the digest.
	const quickToHash = 32
	if p.Keys.Len() <= quickToHash {
		var sum table.Digest
		for e := range p.Keys.All() {
			sum += p.Keys.Hasher().Digest(e)
		}
		w.require(sum == p.Keys.Digest(), "the keys of %v in ensemble %d lack the digest that it gives for them", n, l.id)
	}
}

func (w *world) checkLease(holder *node, l *ledger) {
	for _, n := range w.nodes {
		if n != holder && n.serves(l.id) && !n.livesInThePast() && !w.isLeftBehind(n, holder, l) && !w.isLeftBehind(holder, n, l) {
			w.fail("two leases overlap: %v and %v both serve ensemble %d", holder, n, l.id)
		}
	}
	w.checkSupporters(holder, l)
}

// isLeftBehind reports whether a node was given up, and has an older generation of an ensemble than another.
// If it runs nevertheless, it may serve its own generation until it hears of that. No survivor may.
func (w *world) isLeftBehind(n, other *node, l *ledger) bool {
	givenUp := n.lost || w.removed(n) || w.latest.Excludes(n.id)
	return givenUp && n.peer(l.id).View.Generation < other.peer(l.id).View.Generation
}

// checkAdoptions runs within a step, at each save. A peer saves a view as it adopts it, so what it has
// won or committed by then is all that it has under the view before.
func (w *world) checkAdoptions(n *node) {
	for _, l := range w.ledgers {
		if p, known := n.peer(l.id), &n.peers[l.id+1]; p != nil && p.View.Version != known.active.Version {
			w.checkElection(n, l.id, known.active)
			w.checkDurable(n, l, known.active)
			known.active = p.View
		}
	}
}

// checkDurable checks that whatever a leader has newly committed has been on the disks of a
// majority of each list of the view under which it did so.
func (w *world) checkDurable(leader *node, l *ledger, v quorum.View) {
	committed, known := leader.peer(l.id).Committed(), &leader.peers[l.id+1]
	if committed.IsZero() || committed == known.durable {
		return
	}
	known.durable = committed
	held := func(n *node) bool { return !n.peers[l.id+1].held.Less(committed) }
	if !w.most(v.Old, held) || !w.most(newList(v), held) {
		w.fail("not durable: %v commits %v of ensemble %d without a majority of each list of %d", leader, committed, l.id, v)
	}
}

// checkCommit checks what a leader has newly committed, at the end of a step.
func (w *world) checkCommit(leader *node, l *ledger) {
	p, known := leader.peer(l.id), &leader.peers[l.id+1]
	known.active = p.View
	committed := p.Committed()
	if committed.IsZero() || committed == known.committed {
		return
	}
	if known.committed = committed; l.highestCommitted.Less(committed) {
		l.highestCommitted = committed
	}
	w.checkDurable(leader, l, p.View)
	if p.View.Joint() && !p.View.Founding() {
		w.reach("commit under a joint view")
	}
	if len(l.views) > 0 && p.View.Generation < l.views[0].Generation {
		return // Its writes have been given up.
	}
	witness := l.findWitness(p, committed.Seq)
	if w.checkElectable(l, witness); witness.Version > l.witness.Version {
		l.witness = witness
	}
}

// checkElectable checks that no quorum, under any view that a peer still holds, could elect a
// state that lacks a committed write. Nodes that are down are looked at when they return.
func (w *world) checkElectable(l *ledger, witness table.Entry) {
	if l.forgiven {
		return
	}
	for _, source := range w.nodes {
		if !source.up() || has(source.peer(l.id), witness) {
			continue
		}
		for _, v := range l.views {
			held := func(n *node) bool { return n.peer(l.id) != nil && n.peer(l.id).View.Version == v.Version }
			if v.Has(source.id) && (l.id == quorum.Root || !v.Founding()) && slices.ContainsFunc(w.nodes, held) && w.couldElect(l.id, v, source) {
				w.fail("a quorum of %d could elect the state of %v, which lacks write %d of ensemble %d", v, source, witness.Version, l.id)
			}
		}
	}
}

// couldElect reports whether there is a quorum of a view in which source has the highest mark.
func (w *world) couldElect(id quorum.EnsembleID, v quorum.View, source *node) bool {
	// A peer adopts the view before it votes, and drops any state from before the view's founding.
	mark := func(n *node) ensemble.Mark {
		if p := n.peer(id); p != nil && (v.Founding() || p.View.Origin() == v.Origin()) {
			return p.Mark
		}
		return ensemble.Mark{}
	}
	votes := func(n *node) bool {
		return n.up() && standingOf(n.peer(id)).view <= v.Version && !mark(source).Less(mark(n))
	}
	marked := func(n *node) bool { return votes(n) && !mark(n).IsZero() }
	proven := func(n *node) bool { return marked(n) && n.peer(id).Status().Proven }
	unanimous := func(list quorum.List) bool {
		excuses := func(n *node) bool { return votes(n) && n.core.Meta().Cluster.ResumeAfter > 0 }
		if len(list) >= 5 && !v.Founding() && w.count(voters(v), excuses) == len(voters(v))-1 {
			return true
		}
		return w.most(list, votes) && w.count(list, func(n *node) bool { return votes(n) || n.lost }) == len(list)
	}
	intact := func(n *node) bool { return marked(n) || votes(n) && v.Unsealed.Has(slices.Index(v.Old, n.id)) }
	trusted := func(n *node) bool {
		return marked(n) && n.core.Meta().Cluster.ResumeWithMajority && !n.lost && (proven(n) || !n.peers[id+1].rolledBack)
	}
	sure := func(list quorum.List) bool { return w.most(list, proven) || !v.Founding() && w.most(list, trusted) }
	return votes(source) && (sure(v.Old) || unanimous(v.Old) && w.most(v.Old, intact)) && (sure(newList(v)) || unanimous(v.New))
}

// checkMessage checks that an answer reports nothing that has not been on its sender's disk.
func (w *world) checkMessage(n, to *node, m *ensemble.Message) {
	known := &n.peers[m.Ensemble+1]
	w.checkVouch(n, m)
	switch m.Kind {
	case ensemble.Promise, ensemble.Confirmed:
		if m.Proven && known.promisedProven.Less(m.Epoch) {
			known.promisedProven = m.Epoch
		}
		if known.promised.Less(m.Epoch) || known.held.Less(m.Mark) {
			w.fail("not durable: %v sends %v before its sync", n, m)
		}
	case ensemble.Willing:
		w.checkWilling(n, to, m)
	case ensemble.Ack:
		if known.held.Less(ensemble.Mark{Epoch: m.Epoch, Seq: m.Seq}) {
			w.fail("not durable: %v sends %v before its sync", n, m)
		}
	case ensemble.Seal, ensemble.State:
		w.checkPart(n, m)
	case ensemble.Gap, ensemble.Refuse, ensemble.Query, ensemble.Fetch, ensemble.Stand, ensemble.Reached:
		w.reach(m.Kind.String())
	}
}

// checkPart checks that one step of a repair copies no more than it may.
func (w *world) checkPart(n *node, m *ensemble.Message) {
	limits := cmp.Or(w.repairLimits, repair.DefaultLimits)
	keys, bytes := m.Reply.Size()
	withinLimits := keys <= limits.Keys && bytes <= limits.Bytes
	if keys > 1 && !withinLimits {
		w.fail("%v sends %d keys and %d bytes in one step of a repair", n, keys, bytes)
	}
	if keys > 0 && 2*bytes > limits.Bytes && m.Summary.Size() > 2*limits.Bytes {
		w.reach("repair in several parts")
	}
}

// noteSync follows every batch that reaches a disk.
func (w *world) noteSync(n *node, b *batch) {
	n.clock.saving.noteSync()
	for _, l := range w.ledgers {
		known, s, reached := &n.peers[l.id+1], b.peers[l.id+1], b.reached[l.id+1]
		if known.promised.Less(s.promised) {
			known.promised = s.promised
		}
		resealed := known.held.Epoch != s.mark.Epoch
		if known.held.Less(reached) {
			known.held = reached
		}
		if resealed {
			w.checkElectable(l, l.witness)
		}
	}
}

// checkBoot checks that a node has read back what it had in memory when its last batch was cut.
func (w *world) checkBoot(n *node) {
	w.checkMeta(n)
	w.checkToken(n)
	n.clock.saving.noteBoot(n)
	w.require(n.disk.keepsOwnRecords(), "not durable: the snapshot of %v has left out one of the node's own records", n)
	for _, l := range w.ledgers {
		want, got := n.disk.peer(l.id), standingOf(n.peer(l.id))
		n.peers[l.id+1].view = 0
		w.checkProof(n, l.id, want, got)
		if p := n.peer(l.id); p != nil && p.Draft != nil {
			w.reach("restart with a draft")
		}
		if got.view > want.view {
			// Its metadata had a newer view. Only these two kinds make it drop its keys.
			v := n.peer(l.id).View
			if retired, refounded := !v.Has(n.id), !v.Founding() && got.origin != want.origin; retired || refounded {
				want.mark, want.digest = ensemble.Mark{}, 0
			}
		}
		if got.promised != want.promised || got.view < want.view || got.mark != want.mark || got.digest != want.digest {
			w.fail("not durable: %v saved %+v of ensemble %d and read back %+v", n, want, l.id, got)
		}
		w.checkElectable(l, l.witness)
	}
}

type recordID struct {
	key      string
	revision meta.Revision
}

// checkMeta checks the metadata that a node shows: it is on disk, it never goes backwards, and
// every node has the same record at the same revision.
func (w *world) checkMeta(n *node) {
	state, before := n.core.Meta(), n.meta
	if state != before {
		n.meta = state
		n.mayRememberResume = state.Cluster.ResumeAfter > 0
		_, news := before.Merge(state.Since(0))
		var shown batch
		if core.Seed(&shown, meta.Delta{To: state.Revision, Records: news}); !n.disk.has(shown) {
			w.fail("not durable: %v shows revision %d of the metadata before its sync", n, state.Revision)
		}
		// A new root begins with one survivor's records. No node shows those.
		if state.Era() == before.Era() || !state.AwaitsCensus() {
			w.checkViews(n, before, state)
		}
		for _, rec := range news {
			w.noteRecord(n, rec)
		}
		w.checkVersions(state)
		n.followVersions()
		w.latest, _ = w.latest.Merge(state.Since(0))
		if self := state.Node(n.id); self != nil && self.State == meta.Removed {
			w.note(n, "removed node stops")
			n.gone = true
		}
	}
	if meta.MayShowViews(state, n.core.Confirmed()) && n.shown != state {
		w.checkViews(n, n.shown, state)
		n.shown = state
	}
}

func (w *world) checkViews(n *node, before, now *meta.State) {
	for old := range before.Ensembles() {
		rec := now.Ensemble(old.ID)
		if rec == nil || rec.View.Version < old.View.Version {
			w.fail("view goes backwards: %v showed version %d of ensemble %d, and now shows %+v", n, old.View.Version, old.ID, rec)
		}
	}
}

func (w *world) noteRecord(n *node, rec meta.Record) {
	id, body := recordID{string(rec.Key()), meta.RevisionOf(rec)}, string(meta.AppendRecord(nil, rec, 0))
	if known, ok := w.records[id]; ok {
		w.require(known == body, "metadata diverges: %v has %+v, and another node had something else at that revision", n, rec)
		return
	}
	w.records[id] = body
	w.checkNotUndone(n, rec)
	switch rec := rec.(type) {
	case *meta.Node:
		w.say(n, "root decided %d: node %d is %v, down=%t", rec.Revision, rec.ID, rec.State, rec.Down)
	case *meta.Ensemble:
		w.say(n, "root decided %d: ensemble=%d view %d leader %v preferred %d target %d",
			rec.Revision, rec.ID, rec.View, rec.Leader, rec.Preferred, rec.Target)
		w.checkMeaning(n, rec.ID, rec.View)
		if old := w.latest.Ensemble(rec.ID); old != nil && old.View.Version+1 == rec.View.Version {
			w.countChange(rec.ID, old.View, rec.View)
		}
		w.ledger(rec.ID).noteView(rec.View)
		if w.onView != nil {
			w.onView(rec.View)
		}
	}
}

func (w *world) countChange(id quorum.EnsembleID, from, to quorum.View) {
	switch {
	case from.Learning && to.Joint():
		w.reach("learner promoted")
	case from.Founding() || to.Changing():
	case to.Old.Same(from.Old):
		w.reach("view change aborted")
	case id == quorum.Root:
		w.reach("view change of the root")
	case len(from.Old.Without(to.Old...)) == len(from.Old):
		w.reach("view change to a disjoint list")
	default:
		w.reach("view change")
	}
}
