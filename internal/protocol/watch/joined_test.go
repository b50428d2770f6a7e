package watch

import (
	"bytes"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func applied(d *kv.Doubt, key string) []kv.DoubtEvent {
	return []kv.DoubtEvent{{Doubt: d, Kind: kv.DoubtEnds, Hindsight: &kv.Hindsight{Applied: true, Marked: []kv.MarkedKey{{Key: key, Written: true}}}}}
}

func TestNoKeyIsSetAfterItsDeleteInOneMessage(t *testing.T) {
	set := func(key string, version kv.Seq) []byte {
		return kv.Entry{Key: []byte(key), Value: []byte("held"), Version: version}.Append(nil)
	}
	gone := func(key string) []byte { return kv.Entry{Key: []byte(key)}.Append(nil) }
	join := func(entries ...[]byte) []byte { return bytes.Join(entries, nil) }
	b, d := newBacklog(""), new(kv.Doubt)
	b.add(3, 1, join(gone("a"), gone("b"), set("a", 2), set("c", 2), gone("a")), []kv.DoubtEvent{{Doubt: d, Kind: kv.DoubtBegins}})
	b.add(4, 1, join(set("a", 4), gone("c")), applied(d, "a"))
	got := b.next().entries
	if want := join(gone("b"), set("a", 2), set("c", 2), set("a", 4), gone("c")); !bytes.Equal(got, want) {
		t.Errorf("the message is %q, and not %q", got, want)
	}
}

func TestNoJoinedDeleteGetsAVersionAboveThatOfItsKeysNextWrite(t *testing.T) {
	b, unplaced, placed := newBacklog(""), new(kv.Doubt), &kv.Doubt{Keys: []string{"a"}, Placed: true}
	event := func(d *kv.Doubt, kind kv.DoubtEventKind) []kv.DoubtEvent {
		return []kv.DoubtEvent{{Doubt: d, Kind: kind}}
	}
	b.add(1, 1, kv.Entry{Key: []byte("a")}.Append(nil), event(unplaced, kv.DoubtBegins))
	b.add(2, 1, nil, event(placed, kv.DoubtBegins))
	b.add(3, 1, kv.Entry{Key: []byte("b"), Version: 1}.Append(nil), applied(unplaced, "b"))
	b.add(4, 1, kv.Entry{Key: []byte("request"), Version: 4}.Append(nil), event(placed, kv.DoubtCommits))
	b.add(5, 1, kv.Entry{Key: []byte("a"), Version: 2}.Append(nil), applied(placed, "a"))
	if w := b.next(); w.seq != 4 || deletesAny(w.entries, placed.Keys) {
		t.Errorf("message %d is %q", w.seq, w.entries)
	}
}

func TestAPoolThatEndsAmongJoinedWritesIsDeleted(t *testing.T) {
	pool := "limit"
	turn := func(version kv.Seq) kv.DoubtEvent {
		return kv.DoubtEvent{Doubt: &kv.Doubt{Keys: []string{pool}}, Kind: kv.PoolTurns,
			Pool: &kv.PoolTurn{Shown: kv.Entry{Key: []byte(pool), Version: version}, Hangs: version != 0}}
	}
	b, unplaced, release := newBacklog(""), new(kv.Doubt), &kv.Doubt{Keys: []string{"claim", pool}, Placed: true}
	released := applied(release, "claim")
	released[0].Marked[0].Base = kv.Hidden{Present: true, Pool: &pool}
	b.add(2, 1, nil, []kv.DoubtEvent{{Doubt: unplaced, Kind: kv.DoubtBegins}})
	b.add(3, 1, nil, []kv.DoubtEvent{{Doubt: release, Kind: kv.DoubtBegins}, turn(1)})
	b.add(4, 1, kv.Entry{Key: []byte("claim")}.Append(kv.Entry{Key: []byte(pool)}.Append(nil)), append(released, turn(0)))
	b.add(5, 1, kv.Entry{Key: []byte("seat"), Version: 2}.Append(nil), applied(unplaced, "seat"))
	if w := b.next(); w.seq != 5 || !deletesAny(w.entries, []string{pool}) || b.bytes != 0 {
		t.Errorf("message %d is %q, and %d bytes are left", w.seq, w.entries, b.bytes)
	}
}
