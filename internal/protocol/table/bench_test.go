package table

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"
)

type keyStore interface {
	Get(key []byte) (Entry, bool)
	Apply(change Entry)
}

// goMap is the yardstick. It has no digests, buckets or expiry.
type goMap map[string]Entry

func (m goMap) Get(key []byte) (Entry, bool) {
	e, ok := m[string(key)]
	return e, ok
}

func (m goMap) Apply(e Entry) {
	m[string(e.Key)] = Entry{Value: bytes.Clone(e.Value), Version: e.Version, Expiry: e.Expiry}
}

// seat returns entry n, which has 100 bytes and is valid until the next call.
func seat(buf *[100]byte, n int) Entry {
	key := strconv.AppendInt(append(buf[:0], "seat:"...), 1e10+int64(n), 10)
	return Entry{Key: key, Value: buf[len(key):], Version: Seq(1 + n), Expiry: newTimer(1e12+int64(n), 0)}
}

func liveHeap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkNode fills a node's 4,096 tables, then overwrites and reads them at random. One
// iteration is the whole story, so run it with -benchtime 1x.
func BenchmarkNode(b *testing.B) {
	for _, keys := range []int{4096, 400_000, 10_000_000} {
		b.Run("table/"+strconv.Itoa(keys), func(b *testing.B) { benchmarkNode(b, keys, func() keyStore { return new(Table) }) })
		b.Run("map/"+strconv.Itoa(keys), func(b *testing.B) { benchmarkNode(b, keys, func() keyStore { return goMap{} }) })
	}
}

func benchmarkNode(b *testing.B, keys int, newStore func() keyStore) {
	var buf [100]byte
	empty := liveHeap()
	stores := make([]keyStore, 4096)
	for i := range stores {
		stores[i] = newStore()
	}
	timed := func(unit string, count int, op func(i int)) {
		start := time.Now()
		for i := range count {
			op(i)
		}
		b.ReportMetric(float64(time.Since(start))/float64(count), unit)
	}
	put := func(n int) { stores[n%len(stores)].Apply(seat(&buf, n)) }
	timed("ns/insert", keys, put)
	timed("ns/overwrite", 5_000_000, func(int) { put(rand.IntN(keys)) })
	timed("ns/get", 5_000_000, func(int) {
		n := rand.IntN(keys)
		if e, _ := stores[n%len(stores)].Get(seat(&buf, n).Key); e.Version != Seq(1+n) {
			b.Fatal("wrong entry")
		}
	})
	b.ReportMetric((liveHeap()-empty)/float64(keys)-float64(len(buf)), "overhead-B/key")
	start := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(start).Seconds()*1000, "ms/gc")
	runtime.KeepAlive(stores)
}

// BenchmarkPauses reports the slowest call of each kind while one table grows to a million
// keys and empties again. Run it with -benchtime 1x.
func BenchmarkPauses(b *testing.B) {
	const keys = 1_100_000
	var buf [100]byte
	var t Table
	slowest := func(unit string, count int, op func(i int)) {
		var worst time.Duration
		for i := range count {
			start := time.Now()
			op(i)
			worst = max(worst, time.Since(start))
		}
		b.ReportMetric(worst.Seconds()*1e6, unit)
	}
	empty := liveHeap()
	slowest("µs/insert", keys, func(n int) { t.Apply(seat(&buf, n)) })
	slowest("µs/fork", 10, func(int) { t.Fork() })
	slowest("µs/expired", 10, func(n int) {
		t.Expired(Times{Elapsed: seat(&buf, 4*n).Expiry.Due().Elapsed}, 0, func(Entry) {})
	})
	slowest("µs/delete", keys-100, func(n int) { t.Apply(Entry{Key: seat(&buf, n).Key}) })
	b.ReportMetric((liveHeap()-empty)/1024, "KiB-for-last-100")
	runtime.KeepAlive(&t)
}

// BenchmarkLoadInOrder fills tables in the order of their hashes, as a start does, which crowds one page after another.
func BenchmarkLoadInOrder(b *testing.B) {
	for _, keys := range []int{220, 3000, 1_000_000} {
		b.Run(strconv.Itoa(keys), func(b *testing.B) {
			var buf [100]byte
			var source Table
			for n := range keys {
				source.Apply(seat(&buf, n))
			}
			for b.Loop() {
				var t Table
				for e := range source.In(Bucket{}) {
					t.Apply(e)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keys), "ns/key")
		})
	}
}

// BenchmarkLoneExpiry ends one key at a time in a table where all have timers, so that each costs the search of a page.
func BenchmarkLoneExpiry(b *testing.B) {
	var buf [100]byte
	var t Table
	const keys = 3000
	for n := range keys {
		t.Apply(seat(&buf, 4*n))
	}
	for n := 0; b.Loop(); n++ {
		first := seat(&buf, 4*n)
		for now, cursor := (Times{Elapsed: first.Expiry.Due().Elapsed}), -1; cursor != 0; {
			cursor = t.Expired(now, max(cursor, 0), func(Entry) {})
		}
		t.Apply(Entry{Key: first.Key})
		t.Apply(seat(&buf, 4*(n+keys)))
	}
}
