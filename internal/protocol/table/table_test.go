package table

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec/codectest"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// model is a Table and the map that it must resemble.
type model struct {
	Table
	want map[string]Entry
	seq  Seq
}

func newModel() *model { return &model{Table: NewTable(testHasher), want: map[string]Entry{}} }

func keyOf(n int) []byte { return bytes.TrimPrefix(fmt.Append(nil, n), []byte("0")) }

func same(a, b Entry) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Version == b.Version && a.Expiry == b.Expiry && a.Kind == b.Kind && a.Guarded == b.Guarded
}

func (m *model) set(n, size int, expiry Timer) {
	m.seq++
	entry := func() Entry {
		return Entry{Key: keyOf(n), Value: bytes.Repeat([]byte{byte(m.seq)}, size), Version: m.seq, Expiry: expiry}
	}
	m.want[string(keyOf(n))] = entry()
	lent := entry()
	m.Apply(lent)
	clear(lent.Key)
	clear(lent.Value)
}

func (m *model) delete(key []byte) {
	delete(m.want, string(key))
	m.Apply(Entry{Key: key})
}

// churn sets or deletes a run of keys, long enough to make the table grow and shrink.
func (m *model) churn(t *rapid.T, from, to int) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	first, count := rapid.IntRange(from, to).Draw(t, "first"), rapid.SampledFrom([]int{1, 3, 40, 500, 3000}).Draw(t, "count")
	size := rapid.SampledFrom([]int{-1, -1, 1, 200, 20_000}).Draw(t, "size")
	for n := first; n < min(to, first+count, first+1_000_000/max(size, 1)); n++ {
		if size < 0 {
			m.delete(keyOf(n))
		} else {
			m.set(n, random.IntN(size), Timer(random.IntN(2))*newTimer(random.Int64N(1000), random.Int64N(2)))
		}
	}
}

// expect checks that entries are exactly those of the model that match.
func (m *model) expect(t rapid.TB, what string, entries iter.Seq[Entry], match func(Entry) bool) {
	t.Helper()
	left := maps.Clone(m.want)
	maps.DeleteFunc(left, func(_ string, e Entry) bool { return !match(e) })
	for e := range entries {
		if want, ok := left[string(e.Key)]; !ok || !same(e, want) {
			t.Fatalf("%s yields %q at version %d, which is repeated or wrong", what, e.Key, e.Version)
		}
		delete(left, string(e.Key))
	}
	if len(left) > 0 {
		t.Fatalf("%s misses %d entries", what, len(left))
	}
}

func (m *model) check(t rapid.TB) {
	m.expect(t, "All", m.All(), func(Entry) bool { return true })
	size, digest, next := 0, Digest(0), m.NextExpiry()
	for _, want := range m.want {
		if got, ok := m.Get(want.Key); !ok || !same(got, want) {
			t.Fatalf("Get(%q) is wrong", want.Key)
		}
		if Earliest(want.Expiry.Due(), next) != next {
			t.Fatalf("%q expires at %d, before %d", want.Key, want.Expiry, next)
		}
		size, digest = size+len(want.Key)+len(want.Value), digest+m.hasher.Digest(want)
	}
	if m.Len() != len(m.want) || m.Bytes() != size || m.Digest() != digest {
		t.Fatalf("%d keys, %d bytes, digest %x; want %d, %d, %x", m.Len(), m.Bytes(), m.Digest(), len(m.want), size, digest)
	}
}

func (m *model) checkBuckets(t rapid.TB, sample int) {
	for depth := range FinestDepth + 1 {
		bucket := Bucket{depth, m.hasher.Bucket(depth, keyOf(sample))}
		inBucket := func(e Entry) bool { return m.hasher.Bucket(depth, e.Key) == bucket.Index }
		keys, digest := 0, Digest(0)
		for e := range m.In(bucket) {
			keys++
			digest += m.hasher.Digest(e)
		}
		if m.LenOf(bucket) != keys || m.DigestOf(bucket) != digest {
			t.Fatalf("wrong length or digest of %v", bucket)
		}
		m.expect(t, "In", m.In(bucket), inBucket)
	}
}

func TestTableMatchesAMap(t *testing.T) {
	const keys = 6000
	rapid.Check(t, func(t *rapid.T) {
		m := newModel()
		var lent, copies []Entry
		t.Repeat(map[string]func(*rapid.T){
			"churn": func(t *rapid.T) { m.churn(t, 0, keys) },
			"get": func(t *rapid.T) {
				key := keyOf(rapid.IntRange(0, keys).Draw(t, "key"))
				want, present := m.want[string(key)]
				got, ok := m.Get(key)
				if ok != present {
					t.Fatalf("Get(%q) says %v", key, ok)
				}
				_, _ = append(got.Key, "spill"...), append(got.Value, "spill"...)
				lent, copies = append(lent, got), append(copies, want)
			},
			"buckets": func(t *rapid.T) {
				m.checkBuckets(t, rapid.IntRange(0, keys).Draw(t, "key"))
			},
			"expire": func(t *rapid.T) {
				now := Times{Wall(rapid.IntRange(0, 1000).Draw(t, "time of day")), elapsed.Time(rapid.IntRange(0, 1000).Draw(t, "elapsed"))}
				pass := func() (visited []Entry) {
					visit := func(e Entry) { visited = append(visited, e) }
					for cursor := m.Expired(now, 0, visit); cursor != 0; {
						cursor = m.Expired(now, cursor, visit)
					}
					return visited
				}
				expired := pass()
				m.expect(t, "Expired", slices.Values(expired), func(e Entry) bool { return now.Reaches(e.Expiry.Due()) })
				for _, e := range expired {
					m.delete(e.Key)
				}
				if pass() != nil || now.Reaches(m.NextExpiry()) {
					t.Fatalf("nothing is left to expire at %d, but NextExpiry is %d", now, m.NextExpiry())
				}
			},
			"": func(t *rapid.T) {
				m.check(t)
				if !slices.EqualFunc(lent, copies, same) {
					t.Fatal("an entry changed after Get returned it")
				}
			},
		})
	})
}

func TestScanVisitsEveryKeyThatStays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, staying := newModel(), rapid.IntRange(0, 100).Draw(t, "staying")
		for n := range staying {
			m.set(n, 1, 0)
		}
		seen := map[string]bool{}
		for cursor, first := 0, true; first || cursor != 0; first = false {
			m.churn(t, 100, 1000)
			limit, visited := rapid.IntRange(1, 200).Draw(t, "limit"), 0
			next := m.Scan(cursor, limit, func(e Entry) { seen[string(e.Key)], visited = true, visited+1 })
			if next != 0 && (next <= cursor || next >= MaxDepth.Buckets() || visited < limit) {
				t.Fatalf("from %d to %d, with %d of %d visits", cursor, next, visited, limit)
			}
			cursor = next
		}
		for n := range staying {
			if !seen[string(keyOf(n))] {
				t.Fatalf("key %d was missed", n)
			}
		}
	})
}

func TestALargeTableGrowsAndEmpties(t *testing.T) {
	const keys = 40_000
	a, b := newModel(), newModel()
	for _, m := range []*model{a, b} {
		for n := range 2 * keys {
			m.set(n%keys, n%100, Timer(n%7))
		}
		m.set(1, MaxValueBytes, 0)
	}
	a.check(t)
	a.checkBuckets(t, 1)
	if !slices.EqualFunc(slices.Collect(a.All()), slices.Collect(b.All()), same) {
		t.Error("the same history gave two orders")
	}
	for n := range keys {
		if a.delete(keyOf(n)); n%10_000 == 9_900 {
			a.check(t)
		}
	}
	a.check(t)
	a.checkBuckets(t, 1)
}

// A start loads keys in the order of their hashes, and a client may delete them as it scans. Both crowd the slots.
func TestKeysMayComeAndGoInTheOrderOfTheirHashes(t *testing.T) {
	const keys = 9000
	order := make([]int, keys)
	for n := range order {
		order[n] = n
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(testHasher.Hash(keyOf(a)), testHasher.Hash(keyOf(b))) })
	for range 2 {
		m := newModel()
		for i, n := range slices.Concat(order, order) {
			if i < keys {
				m.set(n, 10, 0)
			} else {
				m.delete(keyOf(n))
			}
			if i%900 == 200 {
				m.check(t)
				m.checkBuckets(t, n)
			}
		}
		slices.Reverse(order)
	}
}

func FuzzReadEntry(f *testing.F) {
	want := Entry{Key: []byte("key"), Value: []byte("value"), Version: 1 << 50, Expiry: 7}
	f.Add(want.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		got, _ := codectest.Decode(t, b, Entry.Append, ReadEntry)
		if bytes.Equal(b, want.Append(nil)) && !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v", got)
		}
	})
}

func TestKeysWithOneTagStayApart(t *testing.T) {
	a, b, seen := 0, 0, map[tag]int{}
	for ; a == 0; b++ {
		at := tagOf(testHasher.Hash(keyOf(b + 1)))
		a, seen[at] = seen[at], b+1
	}
	m := newModel()
	for _, n := range []int{a, b, a, b} {
		m.set(n, 10, 0)
		m.check(t)
	}
	m.delete(keyOf(a))
	if m.check(t); m.Len() != 1 {
		t.Errorf("%d keys", m.Len())
	}
}

func TestMemoryFollowsTheKeys(t *testing.T) {
	const keys = 50_000
	var buf [100]byte
	var table Table
	empty := liveHeap()
	for n := range 3 * keys {
		table.Apply(seat(&buf, n%keys))
	}
	if perKey := (liveHeap() - empty) / keys; perKey > 180 {
		t.Errorf("a key of 100 bytes takes %.0f", perKey)
	}
	for n := range keys - 100 {
		table.Apply(Entry{Key: seat(&buf, n).Key})
	}
	if left := liveHeap() - empty; left > 200<<10 || table.Len() != 100 {
		t.Errorf("%d keys still take %.0f bytes", table.Len(), left)
	}
}
