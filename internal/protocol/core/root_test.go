package core

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Nothing holds a decision back at present, so no simulated run reaches this guard without a planted bug.
func TestADecisionWritesOnlyInTheEpochThatMadeIt(t *testing.T) {
	peer := new(hosted)
	current := peer.Committed().Epoch
	for epoch, want := range map[quorum.Epoch]int{current: 1, {Number: current.Number + 1}: 0} {
		keys := table.NewTable(table.Hasher{})
		var tx kv.Txn
		tx.Begin(kv.Basis{Keys: &keys, Erasures: new(table.Erasures), Settled: true, Next: 1})
		decision{[]meta.Record{&meta.Cluster{ID: 1}}, peer, epoch}.Run(&tx)
		if got := len(tx.Changes()); got != want {
			t.Errorf("a decision of epoch %v makes %d changes in epoch %v, want %d", epoch, got, current, want)
		}
	}
}
