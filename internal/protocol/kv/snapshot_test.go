package kv

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestASnapshotWaitsForEveryEarlierWrite(t *testing.T) {
	var tx Txn
	tx.Begin(Basis{Keys: new(table.Table), Erasures: new(table.Erasures), Next: 8})
	if tx.Snapshot(); tx.Depends() != 7 {
		t.Errorf("it depends on seq %d, want 7", tx.Depends())
	}
}
