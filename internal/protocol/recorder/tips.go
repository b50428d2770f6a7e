package recorder

import (
	"sync/atomic"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Tips lets a node tell a reader which of its ensembles have no news, without a lock or a look at their tables.
//
// A tip is the sum of the First and the Next of an ensemble's feed.News, neither of which falls. A Reading sets it, and the leader clears it when it changes
// the shelf or stops. Both hold the ensemble's lock. A tip says nothing of the lease, so it may be out of date while a leader is being deposed.
type Tips struct {
	// numbers has a row for each of meta.MaxFeeds. Each is one more than the tip, or zero for none.
	numbers []atomic.Uint64
}

// NewTips returns those of a node. The zero Tips keeps none.
func NewTips(ensembles int) Tips { return Tips{make([]atomic.Uint64, meta.MaxFeeds*ensembles)} }

func (t Tips) at(feed uint64, ensemble int) *atomic.Uint64 {
	ensembles := len(t.numbers) / meta.MaxFeeds
	if ensemble < 0 || ensemble >= ensembles {
		return new(atomic.Uint64)
	}
	return &t.numbers[int(feed%meta.MaxFeeds)*ensembles+ensemble]
}

// Of returns a tip, if there is one.
func (t Tips) Of(feed uint64, ensemble int) (sum uint64, known bool) {
	number := t.at(feed, ensemble).Load()
	return number - 1, number != 0
}

// Clear takes away all the tips of an ensemble.
func (t Tips) Clear(ensemble quorum.EnsembleID) {
	for row := range uint64(meta.MaxFeeds) {
		if tip := t.at(row, int(ensemble)); tip.Load() != 0 {
			tip.Store(0)
		}
	}
}
