package admin

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestARequestOfAnOlderReleaseIsListedAsUnchecked(t *testing.T) {
	// After its id, such a note has a home, a generation, an epoch, an end, a slot and a number.
	older := append(codec.AppendBytes(nil, make([]byte, 16)), 0, 0, 0, 0, 0, 1)
	for unchecked, note := range map[bool][]byte{true: older, false: basket.PartNote{Slots: []uint64{0}}.Append(nil)} {
		var keys table.Table
		var tx kv.Txn
		tx.Begin(kv.Basis{Keys: &keys, Settled: true, Next: 1})
		tx.Set([]byte("seat"), []byte("ann"), 0)
		marks.PartsOf(&tx).Mark(kv.Savepoint{}, marks.Proposal{ID: []byte("id"), Note: note, Keys: [][]byte{[]byte("seat")}})
		for _, change := range tx.Changes() {
			keys.Apply(change)
		}
		var doubts []participant.Orphan
		for e := range keys.All() {
			if e.IsUnsettled() {
				doubts = append(doubts, participant.DoubtOf(e, &keys, func(int) uint32 { return 0 }))
			}
		}
		q := orphanSearch{doubts: participant.Gather(doubts)}
		if listed := q.unresolved().Requests; len(listed) != 1 || listed[0].Unchecked != unchecked {
			t.Errorf("the note %x is listed as %+v", note, listed)
		}
	}
}
