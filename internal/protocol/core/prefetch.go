package core

import (
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Prefetch starts loading what the hinted requests will use. Like Read, it may be called on any
// goroutine. Hints of one request must be adjacent.
func (c *Core) Prefetch(hints []kv.Hint) {
	if len(hints) < 2 {
		return // There is nothing to overlap with.
	}
	for same := range byEnsemble(hints) {
		switch h := c.peer(same[0].Ensemble); {
		case h == nil:
		case same[0].Write:
			prefetch.Value(h)
		default:
			prefetch.Value(&h.mu)
			h.Peer.Prefetch(kv.ToPeer, false)
			h.Keys.Prefetch(kv.ToPeer, &same[0])
		}
	}
	for step, more := kv.FromPeer, true; more; step++ {
		more = step < kv.Onward
		for same := range byEnsemble(hints) {
			// A peer that is in use is not worth waiting for.
			if h := c.peer(same[0].Ensemble); h != nil && h.mu.TryLock() {
				h.Peer.Prefetch(step, same[0].Write)
				for i := range same {
					more = h.Keys.Prefetch(step, &same[i]) || more
				}
				h.mu.Unlock()
			}
		}
	}
}

// byEnsemble yields each run of hints for one ensemble.
func byEnsemble(hints []kv.Hint) func(func([]kv.Hint) bool) {
	return func(yield func([]kv.Hint) bool) {
		for start, end := 0, 1; start < len(hints); end++ {
			if end == len(hints) || hints[end].Ensemble != hints[start].Ensemble {
				if !yield(hints[start:end]) {
					return
				}
				start = end
			}
		}
	}
}
