package kv

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownL13AValueThatChangesInMemoryIsServed(t *testing.T) {
	var table Table
	table.Apply(Entry{Key: []byte("seat"), Value: []byte("sold"), Version: 1})
	stored, _ := table.Get([]byte("seat"))
	stored.Value[0] ^= 1 // This is the page's own memory.
	var failure error
	if read, found := table.Get([]byte("seat")); found && string(read.Value) != "sold" {
		failure = fmt.Errorf("a read gives %q", read.Value)
	}
	knownbug.Expect(t, "L13", failure)
}

func TestKnownL37AfterDeletesKeysTakeMoreMemoryThanIsCounted(t *testing.T) {
	const keys = 5000
	var table Table
	for i := range 4 * keys {
		table.Apply(Entry{Key: fmt.Append(nil, "seat:", i%keys), Value: make([]byte, 100), Version: 1})
	}
	var failure error
	for i := 0; i < keys*3/4 && failure == nil; i++ {
		table.Apply(Entry{Key: fmt.Append(nil, "seat:", i)})
		if taken, counted := table.Footprint(), table.Needs()+table.Reserved(); taken > counted*5/4 {
			failure = fmt.Errorf("they take %d bytes, and count as %d", taken, counted)
		}
	}
	knownbug.Expect(t, "L37", failure)
}
