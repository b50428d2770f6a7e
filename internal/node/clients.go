package node

import (
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Read runs an op from memory, without any lane's lock, and reports whether that settled it.
// If not, nothing has happened, and the op must be submitted.
func (n *Node) Read(slot int, tx *kv.Txn, op kv.Op) bool {
	return n.core.Read(n.owner(slot), tx, op)
}

// LookUp answers plain reads from memory, as far as it can.
func (n *Node) LookUp(lookups []table.Lookup, pass kv.Pass, arrived mono.Time) {
	n.core.LookUp(lookups, pass, arrived)
}

// Prefetch prepares for requests that are about to be read or submitted.
func (n *Node) Prefetch(hints []table.Hint) { n.core.Prefetch(hints) }

// Submit starts requests, those of each ensemble in order. Any later Read or Submit of their keys takes effect
// after them. Even if there are none, it sends what an earlier call has held back.
func (n *Node) Submit(requests []*kv.Request) {
	// A request may be reused as soon as it has finished.
	more := len(requests) > 0 && requests[len(requests)-1].More
	for requests = n.submitSome(requests); len(requests) > 0; requests = n.submitSome(requests) {
		n.follow()
	}
	if !more {
		n.follow()
	}
}

// submitSome steps each lane once at most, and returns the requests that are left.
func (n *Node) submitSome(requests []*kv.Request) (rest []*kv.Request) {
	sorted := submissions.Get().(*[mostLanes][]core.Submission)
	var addressed laneSet
	for _, req := range requests {
		id := n.owner(req.Slot)
		i := core.LaneIndex(id, len(n.lanes))
		sorted[i] = append(sorted[i], core.Submission{Ensemble: id, Request: req})
		addressed |= 1 << i
	}
	n.lanes.visitAs((*lane).lockForClient, addressed, func(i int, l *lane) {
		for _, left := range l.core.Submit(sorted[i]...) {
			rest = append(rest, left.Request)
		}
		clear(sorted[i])
		sorted[i] = sorted[i][:0]
	})
	submissions.Put(sorted)
	return rest
}

var submissions = sync.Pool{New: func() any { return new([mostLanes][]core.Submission) }}

// Behind reports whether writes are piling up, on their way to a majority or on this node's disk.
// It takes no lock.
func (n *Node) Behind() bool {
	return n.core.WaitingBytes() >= table.MaxValueBytes || n.cfg.Store.Lags()
}

// SinceFailover returns how long ago this node last took over an ensemble that had no leader. It takes no lock.
func (n *Node) SinceFailover() time.Duration { return n.Now().Sub(n.core.ElectedAt()) }

// CommitTimes returns about how long a write takes with no queue, and how much a slow sync has lately added. It takes no lock.
func (n *Node) CommitTimes() (least, hitch time.Duration) { return n.core.CommitTimes() }

// Now reads the clock that kv.Request.StartBy is measured on.
func (n *Node) Now() mono.Time { return n.clock.Now() }

// Incarnation tells this run of this node, and so the clock that Now reads, from every other.
func (n *Node) Incarnation() quorum.Boot { return n.incarnation }

// Ensembles returns how many ensembles share the slots.
func (n *Node) Ensembles() int { return n.ensembles }

// Routes returns where this node sends clients. The pointer changes only when that does.
func (n *Node) Routes() *meta.Routes {
	if routes := n.core.CachedRoutes(); routes != nil {
		return routes
	}
	// After a failover all clients ask at once. One works them out, and the rest wait here and not for the lanes.
	n.routing.Lock()
	defer n.routing.Unlock()
	if routes := n.core.CachedRoutes(); routes != nil {
		return routes
	}
	return locked(n, n.core.Routes)
}

func (n *Node) owner(s int) quorum.EnsembleID {
	return quorum.EnsembleID(slot.Ensemble(s, n.ensembles))
}
