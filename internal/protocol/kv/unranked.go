package kv

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// A coordinator of release 0.3 has no rank, waits with marks, and never says that it leaves. If all of those had places,
// they would wait for each other in circles, and for those that had gone. So a key has one for only the oldest of them.

// HasOnlyAge is for such a step, once it has told its needs. It reports whether that may have a place. It then
// stands where the younger ones did, which lose their places if it stays.
func (t Turn) HasOnlyAge(age time.Duration) (isOldest bool) {
	q := t.basis.Queue
	// Without a head start, each leader would order requests that began together by their time on the way.
	t.began = (t.basis.Now.Elapsed - elapsed.Time(age.Microseconds()) - elapsed.Time(t.step.id%32_000)) | 1
	if !q.isEmpty() && q.places[t.step.waiterID] != nil {
		return true
	}
	var younger []*waiter
	for _, n := range t.needs {
		if l := q.lineAt(n.key); l != nil {
			for _, p := range l.shunning[0] {
				switch {
				case p.began == 0 || p.shuns[string(n.key)]&n.does == 0:
				case p.began <= t.began:
					return false
				default:
					younger = append(younger, p)
				}
			}
		}
	}
	t.displaces = younger
	return true
}
