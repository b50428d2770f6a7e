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
		if h := c.peer(same[0].Ensemble); h != nil {
			prefetch.Value(h)
		}
	}
	for step := range kv.Steps {
		for same := range byEnsemble(hints) {
			// A peer that is in use is not worth waiting for.
			if h := c.peer(same[0].Ensemble); h != nil && h.mu.TryLock() {
				h.Peer.Prefetch(step, same[0].Write)
				for i := range same {
					h.Keys.Prefetch(step, &same[i])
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
