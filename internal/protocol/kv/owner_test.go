package kv

import (
	"bytes"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestAReplyCountsAgainstItsOwnerWhereverItIsStored(t *testing.T) {
	for _, purpose := range []room.Purpose{room.Replies, room.Reserve} {
		var keys table.Table
		var tx Txn
		var node room.Owners
		key, reply := []byte("request"), []byte("+OK\r\n")
		tx.Begin(Basis{Keys: &keys, Settled: true, Next: 1})
		Replies{&tx}.Keep(key, table.Fingerprint{1}, reply, time.Minute)
		saved := tx.Changes()[0]
		saved.ChargeReply(purpose, 0)
		unowned := saved.Value
		saved.ChargeReply(purpose, 7)
		keys.Apply(saved)
		keys.Owners().CountIn(&node)

		tx.Begin(Basis{Keys: &keys, Settled: true, Next: 2})
		if got, found := (Replies{&tx}).Find(key, table.Fingerprint{1}); !found || !bytes.Equal(got, reply) {
			t.Errorf("the reply reads as %q", got)
		}
		if portable, _ := keys.Snapshot().Portable(saved); !bytes.Equal(portable.Value, unowned) {
			t.Errorf("a backup would hold %q", portable.Value)
		}
		fork := keys.Fork()
		fork.Apply(table.Entry{Key: key})
		if held := node.Of(7)[purpose]; held != saved.Charge() {
			t.Errorf("the owner holds %d bytes, and its reply takes %d", held, saved.Charge())
		}
		keys.Owners().CountIn(nil)
		fork.Owners().CountIn(&node)
		if held := node.Of(7); held != (room.Use{}) {
			t.Errorf("a repair has taken the reply away, and its owner holds %v", held)
		}
	}
}
