package table

import (
	"fmt"
	"runtime"
	"testing"
)

func TestAfterDeletesKeysTakeLittleMoreMemoryThanIsCounted(t *testing.T) {
	const keys = 5000
	var table Table
	for i := range 4 * keys {
		table.Apply(Entry{Key: fmt.Append(nil, "seat:", i%keys), Value: make([]byte, 100), Version: 1})
	}
	for i := range keys * 3 / 4 {
		table.Apply(Entry{Key: fmt.Append(nil, "seat:", i)})
		if taken, counted := table.Footprint(), table.Needs()+table.Reserved(); taken > counted*5/4 {
			t.Fatalf("they take %d bytes, and count as %d", taken, counted)
		}
	}
}

func TestAHotKeyHasItsPageCopiedOnlyAFewTimesOver(t *testing.T) {
	var keys Table
	for i := range 2000 {
		keys.Apply(Entry{Key: fmt.Append(nil, "seat", i), Value: make([]byte, 40), Version: 1})
	}
	hot := Entry{Key: []byte("pool"), Value: make([]byte, 100), Version: 1}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	const writes = 100_000
	for range writes {
		keys.Apply(hot)
	}
	runtime.ReadMemStats(&after)
	// It is about 230, or twice that under the race detector. A page that is copied twice each time makes it over 800.
	if each := (after.TotalAlloc - before.TotalAlloc) / writes; each > 500 {
		t.Errorf("a write of 100 bytes allocates %d", each)
	}
}
