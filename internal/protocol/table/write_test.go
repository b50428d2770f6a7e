package table

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
)

func readWrite(records []byte) (w Write, err error) {
	var r codec.Reader
	w.ReadRecords(&r, records)
	return w, r.Err()
}

func TestARecordKeepsAnyEntryWithinItsOwnBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := Entry{Key: bytes.Repeat([]byte("k"), rapid.IntRange(0, MaxKeyBytes).Draw(t, "key")),
			Value:   bytes.Repeat([]byte("v"), rapid.IntRange(0, 3*largeBytes).Draw(t, "value")),
			Version: Seq(rapid.Uint64Max(1<<56-1).Draw(t, "version")), Expiry: Timer(rapid.Int64().Draw(t, "timer")), Kind: Kind(rapid.IntRange(0, kindMask).Draw(t, "kind")),
			Guarded: rapid.Bool().Draw(t, "guarded")}
		r := slices.Clip(e.AppendRecord(nil))
		if w, err := readWrite(r); err != nil || !slices.EqualFunc(w.Changes(), []Entry{e}, same) {
			t.Fatalf("%d bytes say %+v, with error %v", len(r), w.Changes(), err)
		}
		if _, err := readWrite(r[:rapid.IntRange(1, len(r)-1).Draw(t, "cut")]); err == nil {
			t.Fatal("a part of the record was accepted")
		}
	})
}

func FuzzReadWrite(f *testing.F) {
	for _, e := range []Entry{{}, {Key: []byte("key"), Value: []byte("value"), Version: 7, Expiry: -9}, {Value: make([]byte, 2*largeBytes), Version: 1},
		{Key: make([]byte, MaxKeyBytes+1), Version: 1}, {Value: make([]byte, MaxValueBytes+1), Version: 1}} {
		f.Add(e.AppendRecord(nil))
	}
	f.Fuzz(func(t *testing.T, records []byte) {
		w, _ := readWrite(slices.Clip(records))
		whole, singly := NewTable(testHasher), NewTable(testHasher)
		whole.ApplyWrite(&w)
		for _, e := range w.Changes() {
			if len(e.Key) > MaxKeyBytes || len(e.Value) > MaxValueBytes {
				t.Fatalf("a key of %d bytes with a value of %d was accepted", len(e.Key), len(e.Value))
			}
			singly.Apply(e)
		}
		if whole.Digest() != singly.Digest() || whole.Bytes() != singly.Bytes() || whole.Reserved() != singly.Reserved() {
			t.Fatal("the write and its changes make different tables")
		}
	})
}

// follow applies random writes to so many keys as a follower does.
func (m *model) follow(leader *Table, random *rand.Rand, writes, keys, longest int) {
	var w Write
	for range writes {
		m.seq++
		e := Entry{Key: keyOf(random.IntN(keys))}
		delete(m.want, string(e.Key))
		if random.IntN(3) > 0 {
			e.Value, e.Version, e.Expiry = bytes.Repeat([]byte{byte(m.seq)}, random.IntN(longest)), m.seq, Timer(random.IntN(2))*newTimer(1000, 0)
			m.want[string(e.Key)] = e
		}
		w.Make(leader, []Entry{e})
		m.ApplyWrite(&w)
	}
}

func TestReuseChangesNothingThatWasLentOrShared(t *testing.T) {
	for name, lend := range map[string]func(*Table) []Entry{
		"lent":     func(keys *Table) []Entry { keys.Lend(); return slices.Collect(keys.All()) },
		"snapshot": func(keys *Table) []Entry { return slices.Collect(keys.Snapshot().All()) },
		"fork":     func(keys *Table) []Entry { return slices.Collect(keys.Fork().All()) },
	} {
		m, leader, random := newModel(), newModel(), rand.New(rand.NewPCG(1, 2))
		for _, longest := range []int{8, 40, 2 * largeBytes, 1} {
			for _, keys := range []int{5, 100, 1500} {
				m.follow(&leader.Table, random, 3*keys, keys, longest)
				then, lent := model{want: maps.Clone(m.want)}, lend(&m.Table)
				m.follow(&leader.Table, random, 3*keys, keys, longest)
				m.check(t)
				then.expect(t, name, slices.Values(lent), func(Entry) bool { return true })
			}
		}
	}
}

func TestAFollowerThatDoesNotGrowKeepsItsMemory(t *testing.T) {
	m, leader, random := newModel(), newModel(), rand.New(rand.NewPCG(1, 2))
	m.follow(&leader.Table, random, 20_000, 200, 40)
	block := func() *byte { return &m.directory.only[0].records[0] }
	moves := 0
	for range 20_000 {
		before := block()
		if m.follow(&leader.Table, random, 1, 200, 40); block() != before {
			moves++
		}
	}
	if m.check(t); moves > 2 {
		t.Errorf("the records moved to new memory %d times", moves)
	}
}

func TestAFollowerThatHasDivergedKeepsATrueDigest(t *testing.T) {
	m, leader, random := newModel(), newModel(), rand.New(rand.NewPCG(1, 2))
	m.follow(&leader.Table, random, 2000, 1000, 40)
	m.set(7, 10, 0)
	for range 10 {
		m.follow(&leader.Table, random, 5, 10, 40)
		m.check(t)
		m.checkBuckets(t, 7)
	}
	if m.Digest() != leader.Digest() {
		t.Error("the digests differ, though the key has been written again")
	}
}
