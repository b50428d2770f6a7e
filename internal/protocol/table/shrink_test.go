package table

import (
	"fmt"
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
