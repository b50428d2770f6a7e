package watch

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A request across slots takes effect at some instant between the writes that mark and settle its keys, and the
// ensemble cannot tell which. So all the writes from one state without marks to the next are sent as one.

// maxWithheldBytes is the limit for one feed, and maxInboxBytes that for all. Beyond either, its watches start again from snapshots.
const maxWithheldBytes = kv.MaxWriteBytes

// withheld is what a feed's topics have not been sent, because keys are marked.
type withheld struct {
	changes []byte
	// since is when keys were first marked, or zero if none is.
	since mono.Time
}

// withhold keeps the changes of a write that has left keys marked.
func (h *Hub) withhold(f *Feed, changes []byte, at mono.Time) {
	w := &f.withheld
	if w.since == 0 {
		w.since = at
	}
	var last *byte
	f.match(changes, func(_ *topic, entry []byte) {
		if last != &entry[0] { // It may belong to several topics.
			last, w.changes, h.withheldBytes = &entry[0], append(w.changes, entry...), h.withheldBytes+len(entry)
		}
	})
	if len(w.changes) > maxWithheldBytes || h.withheldBytes > maxInboxBytes {
		for _, t := range f.topics {
			for _, q := range slices.Clone(t.watches) {
				h.cancel(q)
			}
		}
	}
	f.withholds.Store(len(f.topics) > 0)
}

// release returns all that was withheld, followed by the given changes.
func (h *Hub) release(f *Feed, changes []byte) []byte {
	earlier := f.withheld.changes
	f.withheld, h.withheldBytes = withheld{}, h.withheldBytes-len(earlier)
	if f.withholds.Store(false); len(earlier) == 0 {
		return changes
	}
	return append(earlier, changes...)
}

// Withholds reports whether subscribers are waiting for a state in which no key is marked.
func (f *Feed) Withholds() bool { return f.Wanted() && f.withholds.Load() }
