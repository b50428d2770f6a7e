package kv

import (
	"iter"
	"unsafe"

	"github.com/brightgate/tutti/internal/codec"
)

// Ending is the keys that one advance of the horizon ended, still to be worked out. There may be any
// number of them, so they are not looked for under a lock. A nil Ending has no keys.
type Ending struct {
	before *Horizon
	// doubtful has the pages that may hold such keys, and the horizon after the advance.
	doubtful Snapshot
}

// Ending returns the stored keys that have ended under one horizon, and had not under an earlier
// one. Like Snapshot, it counts as a change of the table.
func (t *Table) Ending(before, after *Horizon) *Ending {
	latest := after.latest()
	if t.NextExpiry() > latest {
		return nil
	}
	ending := &Ending{before: before, doubtful: Snapshot{horizon: after}}
	for i := range t.pages {
		if p := &t.pages[i]; p.soonest <= latest {
			p.shared = true
			ending.doubtful.pages = append(ending.doubtful.pages, *p)
		}
	}
	return ending
}

// Size is about how much memory e takes, beyond what it shares with its table.
func (e *Ending) Size() int {
	if e == nil {
		return 0
	}
	return len(e.doubtful.pages) * int(unsafe.Sizeof(page{}))
}

// Keys may be called on any goroutine, without a lock.
func (e *Ending) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if e == nil {
			return
		}
		for entry := range e.doubtful.All() {
			endsNow := e.doubtful.horizon.Ends(entry) && !e.before.Ends(entry)
			if endsNow && !yield(entry.Key) {
				return
			}
		}
	}
}

// WithPrefix yields the keys that were present, and whose names start with prefix.
func (s Snapshot) WithPrefix(prefix string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i := range s.pages {
			p := &s.pages[i]
			for _, slot := range p.slots {
				key := p.key(slot)
				if len(key) < len(prefix) || string(key[:len(prefix)]) != prefix {
					continue
				}
				e := p.entry(slot)
				if s.Present(e) && !yield(e) {
					return
				}
			}
		}
	}
}

// key is cheaper than entry.
func (p *page) key(s slot) []byte {
	if s.at < 0 {
		return p.large[^s.at].Key
	}
	r := codec.NewReader(p.record(s)[lengthBytes:])
	return r.Bytes()
}
