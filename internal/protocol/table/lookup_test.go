package table

import (
	"fmt"
	"math"
	"testing"

	"github.com/brightgate/tutti/internal/base/mono"
)

func TestALookupNeverTakesOneKeyForAnotherWithItsTag(t *testing.T) {
	var first, second []byte
	for n, byTag := 0, map[tag][]byte{}; first == nil; n++ {
		second = fmt.Append(nil, n)
		at := tagOf(Hasher{}.Hash(second))
		first, byTag[at] = byTag[at], second
	}
	for _, size := range []int{1, 2 * largeBytes} {
		var keys Table
		keys.Apply(Entry{Key: first, Value: make([]byte, size), Version: 1})
		if found, done := findCommitted(&keys, first); !done || len(found.Value) != size {
			t.Errorf("the stored key has %d bytes of %d, and done is %t", len(found.Value), size, done)
		}
		if found, done := findCommitted(&keys, second); done && found.Version != 0 {
			t.Errorf("an absent key has %d bytes", len(found.Value))
		}
	}
}

func findCommitted(keys *Table, key []byte) (Sought, bool) {
	l := Lookup{Keys: []Sought{{Key: key}}}
	l.Hash(&keys.hasher)
	keys.Find(&l, Warrant{LeasedUntil: mono.Never, Committed: math.MaxUint64})
	l.Finish(1, 0, 1)
	return l.Keys[0], l.Done
}
