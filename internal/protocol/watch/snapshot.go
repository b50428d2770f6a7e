package watch

import (
	"maps"
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A snapshot is the keys with a prefix, as they were after write seq. It does not change once it has been queued.
type snapshot struct {
	ensemble quorum.EnsembleID
	seq      table.Seq
	prefix   string
	keys     *table.Snapshot
	takenAt  table.Times
	// amended takes the place of some of the keys, if any were in doubt when they were taken.
	amended      map[string]table.Entry
	amendedBytes int

	// A small snapshot is encoded whole, once for all the subscribers that start at it.
	small   bool
	encode  sync.Once
	encoded []byte
}

// amend takes in a message that was held back. It does no harm if the keys had that already, as long as all later ones follow.
func (s *snapshot) amend(entries []byte) {
	if s.amended == nil {
		s.amended = map[string]table.Entry{}
	}
	for r := codec.NewReader(entries); r.More(); {
		e := table.ReadEntry(&r)
		s.amended[string(e.Key)] = e
	}
	s.amendedBytes += len(entries)
	s.small = s.small && s.amendedBytes <= chunkBytes
}

// all yields the entries as a frame has them.
func (s *snapshot) all(yield func(table.Entry) bool) {
	offer := func(e table.Entry) bool {
		_, amended := s.amended[string(e.Key)]
		return amended || yield(e)
	}
	var tx kv.Txn
	keys, horizon := s.keys.Keys()
	for e := range s.keys.WithPrefix(s.prefix) {
		if shown, _ := e.Shown(); s.keys.Present(e) && !offer(dated(shown, s.takenAt)) {
			return
		}
		if e = e.Unmarked(); e.IsPool() && !offer(sumsEntry(e.Key, sumsOf(&tx, e.Key, keys, horizon), s.seq)) {
			return
		}
	}
	for _, key := range slices.Sorted(maps.Keys(s.amended)) {
		if e := s.amended[key]; !e.Deletes() && !yield(e) {
			return
		}
	}
}
