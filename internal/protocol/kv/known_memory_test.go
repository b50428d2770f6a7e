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
