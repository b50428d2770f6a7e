package watch

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A revision gathers changes to a write's entries, so that any number of them cost one pass. It adds each key at most once.
type revision struct {
	// entries loses the dropped keys. Added follows the rest of it, except for the sums of pools.
	entries, added []byte
	dropped, keys  map[string]bool
}

// had reports whether the write has come with an entry of this key.
func (v *revision) had(key string) bool {
	if v.keys == nil {
		v.keys = map[string]bool{}
		for r := codec.NewReader(v.entries); r.More(); {
			v.keys[string(table.ReadEntry(&r).Key)] = true
		}
	}
	return v.keys[key]
}

func (v *revision) drop(key string) {
	if v.dropped == nil {
		v.dropped = map[string]bool{}
	}
	v.dropped[key] = true
}

func (v *revision) replace(e table.Entry) {
	v.drop(string(e.Key))
	v.added = e.Append(v.added)
}

func (v *revision) result() (kept []byte) {
	if v.dropped == nil {
		return v.entries
	}
	var sums []byte
	for r := codec.NewReader(v.entries); r.More(); {
		if e := table.ReadEntry(&r); isSums(e) {
			sums = e.Append(sums)
		} else if !v.dropped[string(e.Key)] {
			kept = e.Append(kept)
		}
	}
	return append(append(kept, v.added...), sums...)
}
