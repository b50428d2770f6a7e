package table

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
)

func TestAKindIsStoredEncodedAndDigested(t *testing.T) {
	for _, size := range []int{1, 2 * largeBytes} {
		digests := map[Digest]bool{}
		for kind := range Marked + 1 {
			keys, e := new(Table), Entry{Key: keyOf(1), Value: make([]byte, size), Version: 1<<53 - 1, Kind: kind}
			r := codec.NewReader(e.Append(nil))
			keys.Apply(ReadEntry(&r))
			if got, _ := keys.Get(e.Key); !same(got, e) {
				t.Errorf("kind %d came back as kind %d, at version %d", kind, got.Kind, got.Version)
			}
			if _, done := findCommitted(keys, e.Key); done != (kind == Plain) {
				t.Errorf("a lookup of kind %d is done: %t", kind, done)
			}
			digests[keys.Digest()] = true
		}
		if len(digests) != int(Marked)+1 {
			t.Error("two kinds share a digest")
		}
	}
}
