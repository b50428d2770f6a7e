package basket

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// Plenty remembers, by hashes of their keys, some pools whose last take succeeded. A write is first tried as a read, in case
// it is refused. All takes from a pool need one lock, and taking that twice halves their rate, so these are not tried.
// A mistake costs only time. It may be used on any goroutine.
type Plenty struct {
	pools [256]atomic.Uint64
	// losses rises with each request that is refused and falls with each that applies, between zero and mostLosses.
	losses atomic.Int32
	// slots has those of the latest pools that many take from.
	slots [1024]slotOfPools
}

type slotOfPools struct {
	// number is that of the slot, plus one.
	number atomic.Int32
	// positions rises with each of its requests that needs any and falls with each other, between zero and mostPositions.
	positions atomic.Int32
	// restarts rises with each late request that has had to begin again for positions. It falls with each that has not, and slowly by itself.
	restarts atomic.Int32
	// ample is set if the last take has left plenty.
	ample atomic.Bool
}

const mostPositions = 32

// poolsOf returns nil for a slot that has none. It and the next five may be called on nil.
func (p *Plenty) poolsOf(slot int) *slotOfPools {
	if p == nil || p.slots[slot%len(p.slots)].number.Load() != int32(slot+1) {
		return nil
	}
	return &p.slots[slot%len(p.slots)]
}

func (p *Plenty) noteSlot(slot int) {
	if p != nil && p.poolsOf(slot) == nil {
		p.slots[slot%len(p.slots)].number.Store(int32(slot + 1))
	}
}

func (s *slotOfPools) needPositions() bool { return s != nil && s.positions.Load() > mostPositions/2 }

// mostRestart reports whether a late part would probably be in vain. It says no now and then, to find out.
func (s *slotOfPools) mostRestart() bool {
	return s != nil && s.restarts.Load() > restartWeight*mostPositions/4 && s.restarts.Add(-1) >= 0
}

const restartWeight = 8

func (s *slotOfPools) noteRestarts(more int32) {
	if s != nil {
		s.restarts.Store(min(max(s.restarts.Load()+more*restartWeight, 0), restartWeight*mostPositions/2))
	}
}

func (s *slotOfPools) notePositions(more int32) {
	if s != nil {
		s.positions.Store(min(max(s.positions.Load()+more, 0), mostPositions))
	}
}

const mostLosses = 32

// mostLose reports whether more than half of the latest requests have been refused. The Plenty may be nil.
func (p *Plenty) mostLose() bool { return p != nil && p.losses.Load() > mostLosses/2 }

func (p *Plenty) noteOutcome(applied bool) {
	switch {
	case p == nil:
	case applied && p.losses.Load() > 0:
		p.losses.Add(-1)
	case !applied && p.losses.Load() < mostLosses:
		p.losses.Add(1)
	}
}

// PlentyHint is one pool's place in a Plenty. It is zero for anything but a take.
type PlentyHint struct {
	place *atomic.Uint64
	pool  uint64
}

// Hint returns a pool's.
func (p *Plenty) Hint(key []byte) PlentyHint {
	sum := sha256.Sum256(key) // The client links this one anyway.
	pool := binary.LittleEndian.Uint64(sum[:])
	return PlentyHint{&p.pools[pool%uint64(len(p.pools))], pool}
}

// ExpectsSuccess reports whether the last take that was noted has succeeded.
func (h PlentyHint) ExpectsSuccess() bool { return h.place != nil && h.place.Load() == h.pool }

// Note is told how a take has ended.
func (h PlentyHint) Note(succeeded bool) {
	switch {
	case h.place == nil || succeeded == h.ExpectsSuccess():
	case succeeded:
		h.place.Store(h.pool)
	default:
		h.place.Store(0)
	}
}

// ample is how many more takes of the same size a pool must have room for to count as plenty. A take that goes unchecked
// has its request's other keys marked, so those must not be the crowd at a pool that has just had a few units back.
const ample = 256

// hasPlenty reports whether a part has only takes, from pools that have lately had plenty.
func (c *Coordinator) hasPlenty(p *part) bool {
	return c.request.Plenty != nil && p.verbs == 1<<Take && !slices.ContainsFunc(p.clauses, func(i int) bool {
		return !c.request.Plenty.Hint(c.request.Clauses[i].Pool).ExpectsSuccess()
	})
}

// notePlenty takes in a part's vote. It passes over small pools, such as a fan's limit.
func (c *Coordinator) notePlenty(p *part) {
	if c.request.Plenty == nil || p.verbs != 1<<Take {
		return
	}
	for i, left := range p.vote.Left[:min(len(p.vote.Left), len(p.clauses))] {
		if take := &c.request.Clauses[p.clauses[i]]; take.takesFromMany() {
			c.request.Plenty.Hint(take.Pool).Note(left/ample >= take.Number)
			if pools := c.request.Plenty.poolsOf(p.Slot); pools != nil {
				pools.ample.Store(left/ample >= take.Number)
			}
		}
	}
}
