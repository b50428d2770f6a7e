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

func TestAGuardIsStoredEncodedAndDigested(t *testing.T) {
	for _, size := range []int{1, 2 * largeBytes} {
		var leader, follower, repaired Table
		e := Entry{Key: keyOf(1), Value: make([]byte, size), Version: 1<<53 - 1}
		unguarded := leader.Hasher().Digest(e)
		e.Guarded = true
		var w Write
		w.Make(&leader, []Entry{e})
		follower.ApplyWrite(&w)
		r := codec.NewReader(e.Append(nil))
		repaired.Apply(ReadEntry(&r))
		for _, keys := range []*Table{&leader, &follower, &repaired} {
			if got, _ := keys.Get(e.Key); !same(got, e) {
				t.Errorf("it came back at version %d, and guarded: %t", got.Version, got.Guarded)
			}
			if digest := keys.Digest(); digest == unguarded || digest != keys.Hasher().Digest(e) {
				t.Error("the digest leaves the guard out")
			}
			if _, done := findCommitted(keys, e.Key); !done {
				t.Error("a guard keeps a read off the short path")
			}
		}
	}
}
