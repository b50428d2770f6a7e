package table

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
)

func heapInUse() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestFootprintIsWhatTheHeapHolds(t *testing.T) {
	for _, c := range []struct {
		name  string
		keys  int
		sizes []int
	}{
		{"tiny", 200_000, []int{1}},
		{"seats", 200_000, []int{30}},
		{"medium", 20_000, []int{900}},
		{"mixed", 20_000, []int{8, 30, 30, 30, 100, 100, 700, 1100, 5000}},
		{"just over a size class", 600, []int{33_000}},
		{"large", 30, []int{1_000_000}},
	} {
		random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, MaxValueBytes)
		before := heapInUse()
		table := new(Table)
		set := func(i int) {
			size := c.sizes[random.IntN(len(c.sizes))]
			table.Apply(Entry{Key: fmt.Append(nil, "{row}:seat:", i), Value: value[:size], Version: 1 << 50, Expiry: 1 << 50})
		}
		check := func(stage string) {
			heap := float64(heapInUse() - before)
			ratio := float64(table.Footprint()) / heap
			t.Logf("%s, %s: the footprint is %.2f of the heap, and the keys and values alone %.2f", c.name, stage, ratio, float64(table.Bytes())/heap)
			if ratio < 0.9 || ratio > 1.1 {
				t.Errorf("%s, %s: the footprint is %.2f of the heap", c.name, stage, ratio)
			}
		}
		for i := range c.keys {
			set(i)
		}
		check("written")
		for range c.keys {
			set(random.IntN(c.keys))
		}
		check("overwritten")
		for i := range c.keys {
			if i == c.keys*3/4 {
				check("mostly deleted")
			}
			table.Apply(Entry{Key: fmt.Append(nil, "{row}:seat:", i)})
		}
		if table.Footprint() != 0 {
			t.Errorf("%s: an empty table takes %d bytes", c.name, table.Footprint())
		}
		runtime.KeepAlive(value)
	}
}

func TestNeedsIsTheFootprintAfterOverwritesAndBoundsItAfterDeletes(t *testing.T) {
	for _, keys := range []int{220, 5000} {
		for _, size := range []int{1, 30, 100, 400, 900, 1100} {
			var table Table
			for i := range 4 * keys {
				table.Apply(Entry{Key: fmt.Append(nil, "{row}:seat:", i%keys), Value: make([]byte, size), Version: 1 << 24})
			}
			ratio := func() float64 { return float64(table.Footprint()) / float64(table.Needs()) }
			if ratio() < 0.9 || ratio() > 1.1 {
				t.Errorf("%d values of %d bytes take %.2f of what they need", keys, size, ratio())
			}
			settled, worst := ratio(), 0.0
			for i := range keys * 3 / 4 {
				table.Apply(Entry{Key: fmt.Append(nil, "{row}:seat:", i)})
				worst = max(worst, float64(table.Footprint())/float64(table.Needs()+table.Reserved()))
			}
			if t.Logf("%d values of %d bytes: %.2f, and at most %.2f", keys, size, settled, worst); worst > 1.5 {
				t.Errorf("after deletes, %d values of %d bytes take %.2f of what they count as", keys, size, worst)
			}
		}
	}
}
