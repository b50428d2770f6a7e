package sim

import (
	"io"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// RunShowLosses plays a seed in which one ensemble loses most of its machines while operators import and delete a show, and its
// survivor is behind. The operators wait through the recovery, and go on before anybody has mended the prefix.
func RunShowLosses(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.params = drawParams(w.rand)
	w.peers, w.founders, w.ensembles, w.valueBytes, w.wildClocks = 3, 6, 4, 8, false
	d, s := &disaster{world: w, book: orderBook{w: w}}, w.newShow("s:")
	defer s.dismiss()
	return w.try(func() {
		w.found()
		w.settle()
		d.stopExcluded()
		d.strikeDuring(s)
		d.recover()
		s.awaitOperators()
		for range w.rand.IntN(3) {
			_ = s.await(pick(w.rand, imports, deletes, opens))
		}
		w.require(s.await(mends) == nil, "no recovery: %s cannot be mended", s.prefix)
		w.settleLeaders()
		closed, hasChanged := 0, false
		for id, keys := range s.served() {
			hasChanged = hasChanged || s.changedAt[id] > s.struckAt && w.latest.Ensemble(id).View.Generation == 0
			if s.isClosedIn(keys) {
				closed++
			}
		}
		w.require(closed == 0 || closed == w.ensembles, "%s is closed in %d ensembles", s.prefix, closed)
		if present, absent := s.tally(); closed > 0 {
			w.reach("show stays closed")
		} else if hasChanged {
			w.reach("show changed after a loss")
			w.require(present == 0 || absent == 0, "half a show is seen: a job has ended since the loss, and %d seats are there and %d are not", present, absent)
		}
		d.goOn()
		s.audit()
	})
}

func (w *world) settleLeaders() {
	w.require(w.within(w.patience(), func() bool {
		return !slices.ContainsFunc(w.ledgers, func(l *ledger) bool { return w.leader(l.id) == nil })
	}), "no recovery: an ensemble has no leader")
}

// strikeDuring often strikes just as a job has finished with the doomed ensemble.
func (d *disaster) strikeDuring(s *show) {
	id := quorum.EnsembleID(d.rand.IntN(d.ensembles))
	peers := d.nodesWhere(func(n *node) bool { return n.peer(id) != nil })
	survivor := pick(d.rand, peers...)
	d.stormy = true
	d.every(d.roundTrips(2), s.hire)
	d.pass(d.upTo(d.roundTrips(150)))
	d.drop(func(p *packet, _ *ensemble.Message) bool { return (p.from == survivor) != (p.to == survivor) })
	d.pass(d.upTo(d.roundTrips(100)))
	if since := d.now; d.chance(0.7) {
		d.within(d.roundTrips(300), func() bool { return s.changedAt[id] > since })
		d.pass(d.upTo(d.roundTrips(4)))
	}
	d.stormy = false
	d.generations, d.struck = map[quorum.EnsembleID]uint32{}, d.latest
	for e := range d.latest.Ensembles() {
		d.generations[e.ID] = e.View.Generation
	}
	for _, l := range d.ledgers {
		l.forgiven = true
	}
	for _, n := range peers {
		if n != survivor {
			n.destroy()
		}
	}
	// Only the ensembles that keep their data can remember the last job.
	if !slices.ContainsFunc(slices.Collect(d.latest.Ensembles()), func(e *meta.Ensemble) bool {
		return e.ID != quorum.Root && len(d.nodesWhere(func(n *node) bool { return !n.gone && n.peer(e.ID) != nil })) > 1
	}) {
		s.changer = nil
	}
	s.struckAt = d.now
	d.pass(d.leases(10))
	d.cuts = nil
}
