package watch

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// withoutUndoneDeletes leaves out each delete whose key is written again. A delete gets the version of its
// message, so that key's version would otherwise seem to fall.
func withoutUndoneDeletes(changes []byte) []byte {
	if !hasDeletes(changes) {
		return changes
	}
	// last has, for each key, how many bytes follow its last entry.
	last := map[string]int{}
	for r := codec.NewReader(changes); r.More(); {
		key := table.ReadEntry(&r).Key
		last[string(key)] = r.Len()
	}
	kept := make([]byte, 0, len(changes))
	for r := codec.NewReader(changes); r.More(); {
		if e := table.ReadEntry(&r); !e.Deletes() || last[string(e.Key)] == r.Len() || isSums(e) {
			kept = e.Append(kept)
		}
	}
	return kept
}

func hasDeletes(changes []byte) (found bool) {
	for r := codec.NewReader(changes); r.More() && !found; {
		found = table.ReadEntry(&r).Deletes()
	}
	return found
}
