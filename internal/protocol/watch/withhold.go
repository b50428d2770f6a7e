package watch

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A request across slots takes effect at some instant between the writes that mark and settle its keys, and the
// ensemble cannot tell which. So all the writes from one state without marks to the next are sent as one.
// Marks on keys that nobody watches do not count, since the watched keys are the same whenever those requests take effect.

// maxWithheldBytes is the limit for one feed, and maxInboxBytes that for all. Beyond either, its watches start again from snapshots.
const maxWithheldBytes = kv.MaxWriteBytes

// withheld is what a feed's topics have not been sent, because keys are marked.
type withheld struct {
	changes []byte
	// since is when keys were first marked, or zero if none is.
	since mono.Time
	// marked has the watched keys that are undecided. It misses none, since a watch starts only while no key at all is marked.
	marked map[string]struct{}
}

// noteMark is given each change of a write before that is applied to the keys.
func (r *record) noteMark(change kv.Entry, keys *kv.Table) {
	if change.IsUndecided() {
		r.undecided = append(r.undecided, string(change.Key))
	} else if keys.HasParts() {
		if old, _ := keys.Get(change.Key); old.IsUndecided() {
			r.decided = append(r.decided, string(change.Key))
		}
	}
}

// watchesMarks takes in a write, and reports whether any watched key is undecided after it.
func (a *audience) watchesMarks(r *record) bool {
	w := &a.withheld
	for _, key := range r.decided {
		delete(w.marked, key)
	}
	for _, key := range r.undecided {
		if slices.ContainsFunc(a.lengths, func(n int) bool { return n <= len(key) && a.topics[key[:n]] != nil }) {
			if w.marked == nil {
				w.marked = map[string]struct{}{}
			}
			w.marked[key] = struct{}{}
		}
	}
	return len(w.marked) > 0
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
	return withoutUndoneDeletes(append(earlier, changes...))
}

// Withholds reports whether subscribers are waiting for a state in which no watched key is marked.
func (f *Feed) Withholds() bool { return f.Wanted() && f.withholds.Load() }
