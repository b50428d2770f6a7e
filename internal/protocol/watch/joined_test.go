package watch

import (
	"bytes"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func applied(d *marks.OpenPart, key string) []marks.PartEvent {
	return []marks.PartEvent{{OpenPart: d, Kind: marks.PartSettles, Hindsight: &marks.Hindsight{Applied: true, Marked: []marks.MarkedKey{{Key: key, Written: true}}}}}
}

func TestNoKeyIsSetAfterItsDeleteInOneMessage(t *testing.T) {
	set := func(key string, version table.Seq) []byte {
		return table.Entry{Key: []byte(key), Value: []byte("held"), Version: version}.Append(nil)
	}
	gone := func(key string) []byte { return table.Entry{Key: []byte(key)}.Append(nil) }
	join := func(entries ...[]byte) []byte { return bytes.Join(entries, nil) }
	b, d := newBacklog(""), new(marks.OpenPart)
	b.add(3, 1, join(gone("a"), gone("b"), set("a", 2), set("c", 2), gone("a")), []marks.PartEvent{{OpenPart: d, Kind: marks.PartOpens}})
	b.add(4, 1, join(set("a", 4), gone("c")), applied(d, "a"))
	got := b.next().entries
	if want := join(gone("b"), set("a", 2), set("c", 2), set("a", 4), gone("c")); !bytes.Equal(got, want) {
		t.Errorf("the message is %q, and not %q", got, want)
	}
}

func deletes(entries []byte, key string) bool {
	return bytes.Contains(entries, table.Entry{Key: []byte(key)}.Append(nil))
}

func TestNoJoinedDeleteGetsAVersionAboveThatOfItsKeysNextWrite(t *testing.T) {
	b, old, positioned := newBacklog(""), new(marks.OpenPart), &marks.OpenPart{Keys: []string{"a"}}
	settles := applied(positioned, "a")
	settles[0].Position = 4
	b.add(1, 1, table.Entry{Key: []byte("a")}.Append(nil), []marks.PartEvent{{OpenPart: old, Kind: marks.PartOpens}})
	b.add(2, 1, nil, []marks.PartEvent{{OpenPart: positioned, Kind: marks.PartOpens}})
	b.add(3, 1, table.Entry{Key: []byte("b"), Version: 1}.Append(nil), applied(old, "b"))
	set := table.Entry{Key: []byte("a"), Version: 4}.Append(nil)
	b.add(5, 1, set, settles)
	if first, second := b.next(), b.next(); first.seq != 3 || !deletes(first.entries, "a") || second.seq != 4 || !bytes.Equal(second.entries, set) {
		t.Errorf("message %d is %q, and message %d is %q", first.seq, first.entries, second.seq, second.entries)
	}
}

func TestAPoolThatEndsAmongJoinedWritesIsDeleted(t *testing.T) {
	pool := "limit"
	turn := func(version table.Seq) marks.PartEvent {
		return marks.PartEvent{OpenPart: &marks.OpenPart{Keys: []string{pool}}, Kind: marks.PoolTurns,
			Pool: &marks.PoolTurn{Shown: table.Entry{Key: []byte(pool), Version: version}, Hangs: version != 0}}
	}
	b, old, release := newBacklog(""), new(marks.OpenPart), &marks.OpenPart{Keys: []string{"claim", pool}}
	released := applied(release, "claim")
	released[0].Position = 3
	released[0].Marked[0].Base = marks.Hidden{Present: true, Pool: &pool}
	b.add(2, 1, nil, []marks.PartEvent{{OpenPart: old, Kind: marks.PartOpens}})
	b.add(3, 1, nil, []marks.PartEvent{{OpenPart: release, Kind: marks.PartOpens}, turn(1)})
	b.add(4, 1, table.Entry{Key: []byte("claim")}.Append(table.Entry{Key: []byte(pool)}.Append(nil)), append(released, turn(0)))
	b.add(5, 1, table.Entry{Key: []byte("seat"), Version: 2}.Append(nil), applied(old, "seat"))
	if w := b.next(); w.seq != 5 || !deletes(w.entries, pool) || b.bytes != 0 {
		t.Errorf("message %d is %q, and %d bytes are left", w.seq, w.entries, b.bytes)
	}
}
