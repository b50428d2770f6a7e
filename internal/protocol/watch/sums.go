package watch

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// Subscribers get a pool's sums as POOL.GET APPROX would give them after each write. So a request across slots counts from
// its apply, and a claim that has ended counts until its sweep, which in a watched ensemble is nearly always the same write.

// sumsOf uses the transaction only as room.
func sumsOf(tx *kv.Txn, key []byte, keys *table.Table, horizon *table.Horizon) frame.Sums {
	stored, _ := keys.Get(key)
	if stored = stored.Unmarked(); !stored.IsPool() {
		return frame.Sums{}
	}
	tx.Begin(kv.Basis{Keys: keys, Settled: true, Horizon: horizon, CommittedHorizon: horizon})
	sums, _ := kv.Pools{Txn: tx}.RoughSums(key)
	return frame.Sums{IsPool: true, Held: sums.Held, Sold: sums.Sold}
}

func sumsEntry(pool []byte, s frame.Sums, seq table.Seq) table.Entry {
	if !s.IsPool {
		return table.Entry{Key: frame.SumsKey(pool)}
	}
	return table.Entry{Key: frame.SumsKey(pool), Value: s.Append(nil), Version: seq}
}

func isSums(e table.Entry) bool {
	_, is := frame.Subject(e.Key)
	return is
}

// summing finds the watched pools whose sums one write changes.
type summing struct {
	// before has what subscribers know of those that it may change, or nil if they may know less.
	before map[string]*frame.Sums
	tx     *kv.Txn
}

func (s *summing) begin() {
	if s.before == nil {
		s.before, s.tx = map[string]*frame.Sums{}, new(kv.Txn)
	}
}

// expect is told of each change before it is applied, and whether its key is watched.
func (s *summing) expect(change *table.Entry, watched bool, keys *table.Table, horizon *table.Horizon, a kv.Audience) {
	var old table.Entry
	keys.Before(change, &old)
	old, made := old.Unmarked(), change.Unmarked()
	if _, known := s.before[string(change.Key)]; !known && watched && (old.IsPool() || made.IsPool()) {
		s.begin()
		s.before[string(change.Key)] = new(sumsOf(s.tx, change.Key, keys, horizon))
	}
	// Nothing is written to a pool when its claim ends.
	if pool := table.ReadClaim(old).Pool; old.Form() == table.ClaimForm && old.Expiry != 0 && (made.Deletes() || horizon.Ends(old)) && a.Watches(pool) {
		s.begin()
		s.before[string(pool)] = nil
	}
}

// appendNews follows once the write has been applied.
func (s *summing) appendNews(entries []byte, seq table.Seq, keys *table.Table, horizon *table.Horizon) []byte {
	if len(s.before) == 0 {
		return entries
	}
	for _, pool := range slices.Sorted(maps.Keys(s.before)) {
		if before, now := s.before[pool], sumsOf(s.tx, []byte(pool), keys, horizon); before == nil || now != *before {
			entries = sumsEntry([]byte(pool), now, seq).Append(entries)
		}
	}
	clear(s.before)
	return entries
}
