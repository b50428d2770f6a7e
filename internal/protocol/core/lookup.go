package core

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// LookUp answers those of some lookups that it can, in order. They are of one client, and had reached this node by
// the given time. Each step is taken for all of them before the next, so that their waits for memory overlap.
// Like Core.Read, it may be called on any goroutine.
func (c *Core) LookUp(lookups []table.Lookup, pass kv.Pass, arrived mono.Time) {
	var room [32]*hosted
	peers := room[:0]
	for i := range lookups {
		peers = append(peers, c.peer(lookups[i].Ensemble))
	}
	hasher := table.NewHasher(c.Meta().Cluster.Secret)
	for i, h := range peers {
		if h != nil {
			h.finder().Load()
			prefetch.ToWrite(&h.mu, &h.mu)
		}
		lookups[i].Hash(&hasher)
	}
	if approach(peers, lookups, false) {
		approach(peers, lookups, true)
	}
	for i, h := range peers {
		if h != nil {
			h.mu.Lock()
			if h.refusal(&pass) == kv.Done {
				h.finder().Find(&lookups[i], arrived)
			}
			h.mu.Unlock()
		}
	}
	afterwards := c.instant()
	for i, h := range peers {
		l := &lookups[i]
		l.Finish(afterwards.Now, afterwards.Mileage, afterwards.Wall)
		if l.Declined() {
			h.mu.Lock()
			h.finder().Disown()
			h.mu.Unlock()
		}
	}
}

func approach(peers []*hosted, lookups []table.Lookup, again bool) (further bool) {
	for i, h := range peers {
		// Joined to the next condition, this would not keep the compiler from checking for nil by reading *h, which waits for memory.
		if h == nil {
			continue
		}
		// A peer that is in use is not worth waiting for.
		if finder := h.finder(); h.mu.TryLock() {
			further = finder.Approach(&lookups[i], again) || further
			h.mu.Unlock()
		}
	}
	return further
}

func (h *hosted) finder() ensemble.Finder { return ensemble.Finder{Peer: &h.Peer} }
