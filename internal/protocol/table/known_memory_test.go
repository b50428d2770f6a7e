package table

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

func TestLimitAValueThatChangesInMemoryIsServed(t *testing.T) {
	var table Table
	table.Apply(Entry{Key: []byte("seat"), Value: []byte("sold"), Version: 1})
	stored, _ := table.Get([]byte("seat"))
	stored.Value[0] ^= 1 // This is the page's own memory.
	var failure error
	if read, found := table.Get([]byte("seat")); found && string(read.Value) != "sold" {
		failure = fmt.Errorf("a read gives %q", read.Value)
	}
	knownbug.Limit(t, failure)
}

// A backup holds a snapshot like this for as long as it reads.
func TestKnownL37ASnapshotKeepsMemoryThatIsNotCounted(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second empties the pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var table Table
	writeAll := func() {
		for i := range 1000 {
			table.Apply(Entry{Key: fmt.Append(nil, "seat:", i), Value: make([]byte, 64<<10), Version: 1})
		}
	}
	before := heap()
	writeAll()
	snapshot := table.Snapshot()
	writeAll()
	var failure error
	if taken, counted := heap()-before, table.Needs()+table.Reserved(); taken > counted*5/4 {
		failure = fmt.Errorf("the keys take %d bytes, and count as %d", taken, counted)
	}
	runtime.KeepAlive(snapshot)
	knownbug.Expect(t, "L37", failure)
}
