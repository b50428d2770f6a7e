package backup

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// sightings finds the lines of one ensemble that contradict each other.
type sightings struct {
	// lines has that of each key, by its hash.
	lines map[xxh3.Uint128]int
	pools map[string]*sighted
	bad   *lineError
}

// sighted is a pool. Its claims come to sum, which none may find over its capacity, unless it says that so much was used.
type sighted struct {
	hasLine                       bool
	firstClaim, lastClaim         int
	sum, leastCapacity, leastUsed int64
}

func newSightings() *sightings {
	return &sightings{lines: map[xxh3.Uint128]int{}, pools: map[string]*sighted{}}
}

func (s *sightings) note(item *bulk.Item) {
	hash := xxh3.Hash128(item.Key)
	if other, known := s.lines[hash]; known {
		s.fail(max(other, item.Line), "the key %q is on line %d too", item.Key, min(other, item.Line))
	}
	s.lines[hash] = item.Line
	switch item.Form {
	case table.PoolForm:
		s.pool(item.Key, item.Capacity).hasLine = true
	case table.ClaimForm:
		p := s.pool(item.Pool, item.Capacity)
		p.firstClaim, p.lastClaim = min(cmp.Or(p.firstClaim, item.Line), item.Line), max(p.lastClaim, item.Line)
		p.sum, p.leastUsed = min(p.sum+item.Amount, 2*basket.MaxAmount), min(p.leastUsed, item.Used)
	}
}

func (s *sightings) pool(key []byte, capacity int64) *sighted {
	p := s.pools[string(key)]
	if p == nil {
		p = &sighted{leastCapacity: capacity, leastUsed: basket.MaxAmount}
		s.pools[string(key)] = p
	}
	p.leastCapacity = min(p.leastCapacity, capacity)
	return p
}

// firstError follows the last note, and may return nil.
func (s *sightings) firstError() *lineError {
	for key, p := range s.pools {
		if line, given := s.lines[xxh3.HashString128(key)]; given && !p.hasLine {
			s.fail(max(line, p.firstClaim), "this and line %d disagree on whether %q is a pool", min(line, p.firstClaim), key)
		} else if p.sum > max(p.leastCapacity, p.leastUsed) {
			s.fail(p.lastClaim, "the claims of the pool %q come to %d, which is over its capacity of %d", key, p.sum, p.leastCapacity)
		}
	}
	return s.bad
}

func (s *sightings) fail(line int, format string, args ...any) {
	s.bad = earlier(s.bad, &lineError{line, fmt.Errorf(format, args...)})
}

// earlier takes two errors, either of which may be nil.
func earlier(a, b *lineError) *lineError {
	if a == nil || b != nil && b.line < a.line {
		return b
	}
	return a
}
