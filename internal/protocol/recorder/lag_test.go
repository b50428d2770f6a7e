package recorder

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestAFollowerCountsTheMemoryOfALagButNotItsEntries(t *testing.T) {
	f := &meta.Feed{Keep: time.Hour, MaxMemory: 8000}
	shelf := Shelf{First: 10, Next: 20, Bytes: 3500}
	stocks := []Stock{{Shelf: shelf, Ensemble: 1}, {Shelf: shelf, Ensemble: 2}}
	if got := LagOf(f, stocks, map[quorum.EnsembleID]uint64{1: 10, 2: 15}, 1e9, nil); got != (Lag{Used: 0.75}) {
		t.Errorf("the lag is %+v", got)
	}
}
