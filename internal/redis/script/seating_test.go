package script

import (
	"bytes"
	"os"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// The first fan takes the only row, and the second leaves a note that it is full.
func TestTheBestSeatsAreHeldWithoutTheTimeOfDay(t *testing.T) {
	source, err := os.ReadFile("../../../client/seating/best.lua")
	if err != nil {
		t.Fatal(err)
	}
	best, _ := Compile(source, noPause)
	basis := kv.Basis{Keys: new(table.Table), Erasures: new(table.Erasures), Settled: true}
	for _, fan := range []string{"ann", "bob"} {
		var tx kv.Txn
		var draft kv.Draft
		basis.Next++
		draft.Start(func(op kv.Op) {
			tx.Begin(basis)
			op.Run(&tx)
		})
		session := &Session{Draft: &draft, Slot: slot.Of("{s}"), MayWrite: true, Pause: noPause}
		call := Invocation{Script: best, Keys: bytes.Fields([]byte("{s} order:{s}:" + fan)), Argv: bytes.Fields([]byte("1 2 2 held 60000 0"))}
		err := session.Run(call, new(wire.Output))
		if tx.Begin(basis); err != nil || !draft.ApplyTo(&tx) || !tx.Valid() || len(tx.Changes()) == 0 {
			t.Fatalf("for %s it gives the error %v, is valid: %v, and writes %v", fan, err, tx.Valid(), tx.Changes())
		}
		for _, change := range tx.Changes() {
			basis.Keys.Apply(change)
		}
	}
}
