package watch

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestAWriteIsNotCopiedForEachOfItsPools(t *testing.T) {
	const takes, version = 300, 2
	b, d := newBacklog(""), new(marks.OpenPart)
	opening, settled := []marks.PartEvent{{OpenPart: d, Kind: marks.PartOpens}}, &marks.Hindsight{Applied: true, Position: version}
	var entries []byte
	for i := range takes {
		name, claim := fmt.Sprintf("pool%01000d", i), fmt.Sprintf("claim%01000d", i)
		pool := table.Entry{Key: []byte(name), Value: []byte("6"), Version: version}
		opening = append(opening, marks.PartEvent{OpenPart: &marks.OpenPart{Keys: []string{name}}, Kind: marks.PoolTurns,
			Pool: &marks.PoolTurn{Shown: table.Entry{Key: pool.Key, Value: pool.Value}, Hangs: true}})
		settled.Marked = append(settled.Marked, marks.MarkedKey{Key: claim, Written: true, Intent: marks.Hidden{Present: true, Pool: &name}, Taken: &pool})
		entries = pool.Append(table.Entry{Key: []byte(claim), Value: []byte("1"), Version: version}.Append(entries))
	}
	b.add(version, 1, nil, opening)
	b.add(version+1, 1, entries, []marks.PartEvent{{OpenPart: d, Kind: marks.PartSettles, Hindsight: settled}})

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	message := b.next()
	runtime.ReadMemStats(&after)
	if copies := int(after.TotalAlloc-before.TotalAlloc) / len(entries); copies > 30 {
		t.Errorf("it took as much memory as %d copies of the write", copies)
	}
	sent := 0
	for r := codec.NewReader(message.entries); r.More(); sent++ {
		table.ReadEntry(&r)
	}
	if sent != 2*takes {
		t.Errorf("the message has %d entries for %d claims and their pools", sent, takes)
	}
}
