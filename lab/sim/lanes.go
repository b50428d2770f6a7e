package sim

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// lane implements core.Outlet.
type lane struct {
	*node
	open  batch
	timer timer
}

func (l *lane) Save(partition int, record []byte) {
	l.w.checkAdoptions(l.node)
	l.open.Save(partition, record)
}

// newLanes gives each boot from one to four lanes.
func (n *node) newLanes() (outlets []core.Outlet) {
	n.lanes = nil
	for range 1 + n.bootID>>8%4 {
		l := &lane{node: n}
		l.timer.stop()
		n.lanes, outlets = append(n.lanes, l), append(outlets, l)
	}
	return outlets
}

func (n *node) takeOn(id quorum.EnsembleID, req *kv.Request) {
	n.core.LaneOf(id).Submit(core.Submission{Ensemble: id, Request: req})
}

func (n *node) deliver(from quorum.NodeID, payload []byte) (rest []byte, err error) {
	if n.sorter == nil {
		n.sorter = core.NewSorter(n.core)
	}
	rest, err = n.sorter.Sort(from, payload)
	for i, l := range n.core.Lanes() {
		if p := &n.sorter.Parcels[i]; !p.Empty() {
			l.Deliver(from, p)
		}
	}
	n.sorter.Clear()
	return rest, err
}

func (n *node) tick() { n.core.Tick() }

func (n *node) needsSync() bool { return slices.ContainsFunc(n.core.Lanes(), (*core.Lane).NeedsSync) }

// settled reports whether all is on disk, and the Core has acted on that.
func (n *node) settled() bool {
	return !n.inSync && !n.needsSync() && !slices.ContainsFunc(n.core.Lanes(), (*core.Lane).Prompts)
}

// sync goes through the order that core.Syncs asks for.
func (n *node) sync() {
	w := n.w
	b := &batch{peers: make([]standing, len(w.ledgers)), reached: make([]ensemble.Mark, len(w.ledgers))}
	n.inSync = true
	if b.cursor = n.disk.cursor(); !w.noSnapshot {
		b.addSnapshot(n)
	}
	var cuts, releases []func()
	for i, l := range n.core.Lanes() {
		cuts = append(cuts, func() {
			if n.cutLane(i, b) {
				releases = append(releases, l.Synced)
			}
		})
	}
	n.inTurn(cuts, func() {
		n.core.Syncs.Stamp(b)
		n.syncing, b.formats = b, n.formats()
		n.later(max(n.stalledUntil-w.now, 0)+n.syncLag+n.limp.sync+w.upTo(w.syncTime), func() {
			w.say(n, "synced")
			n.commit()
			n.answeredFrom = len(n.disk.synced)
			n.core.Syncs.Done()
			n.inTurn(releases, func() { n.inSync = false })
		})
	})
}

func (n *node) cutLane(i int, b *batch) (hadAnything bool) {
	hadAnything = n.core.Lanes()[i].Cut()
	b.records, n.lanes[i].open = append(b.records, n.lanes[i].open.records...), batch{}
	for _, l := range n.w.ledgers {
		if core.LaneIndex(l.id, len(n.lanes)) == i {
			b.peers[l.id+1], b.reached[l.id+1] = standingOf(n.peer(l.id)), n.reached[l.id+1]
		}
	}
	return hadAnything
}

// inTurn takes some steps, and then a last one. With staggered lanes they come in any order, and other events between them.
func (n *node) inTurn(steps []func(), last func()) {
	w := n.w
	if !w.staggered || len(steps) == 0 {
		for _, step := range steps {
			step()
		}
		last()
		return
	}
	n.later(w.upTo(w.syncTime/8), func() {
		i := w.rand.IntN(len(steps))
		steps[i]()
		n.inTurn(slices.Delete(steps, i, i+1), last)
	})
}
