package admission

import (
	"math/bits"
	"sync"
)

// shard has the queues of some slots, and their lock. Nearly every write makes two queues and drops them again,
// so they are reused, and found without a map.
type shard struct {
	mu sync.Mutex
	// The number of chains is zero or a power of two, and at least twice that of the queues.
	chains []*queue
	queues int
	spare  *queue
	spares int
	_      [64]byte // Neighbours share no line of the cache.
}

// shardSet has a bit for each.
type shardSet uint32

const (
	shardCount          = 32
	allShards  shardSet = 1<<shardCount - 1
	mostSpares          = 256
)

func shardOf(slot uint16) shardSet { return 1 << (slot % shardCount) }

func (f *Fence) shard(slot uint16) *shard { return &f.shards[slot%shardCount] }

// lock takes the locks in order. All that concerns a permit is done under those of all its slots.
func (f *Fence) lock(set shardSet) {
	for ; set != 0; set &= set - 1 {
		f.shards[bits.TrailingZeros32(uint32(set))].mu.Lock()
	}
}

func (f *Fence) unlock(set shardSet) {
	for ; set != 0; set &= set - 1 {
		f.shards[bits.TrailingZeros32(uint32(set))].mu.Unlock()
	}
}

// link returns the one that points at a queue, or else the nil at the end of its chain.
func (s *shard) link(name uint64) **queue {
	const mixer = 0x9e3779b97f4a7c15
	link := &s.chains[name*mixer>>32&uint64(len(s.chains)-1)]
	for *link != nil && (*link).name != name {
		link = &(*link).chain
	}
	return link
}

// find returns the queue of a class of a use's key or slot, or nil.
func (f *Fence) find(u Use, c class) *queue {
	if s := f.shard(u.slot); s.queues > 0 {
		return *s.link(u.name(c))
	}
	return nil
}

func (f *Fence) queueFor(u Use, c class) *queue {
	s := f.shard(u.slot)
	if 2*s.queues >= len(s.chains) {
		s.resize(max(4*len(s.chains), fewChains))
	}
	link := s.link(u.name(c))
	if *link == nil {
		if *link = s.spare; s.spare == nil {
			*link = new(queue)
		} else {
			s.spare, s.spares = s.spare.chain, s.spares-1
		}
		**link = queue{name: u.name(c), slot: u.slot, class: c, live: true}
		s.queues++
		f.busy[u.slot].Add(1)
	}
	return *link
}

// drop is for a queue that is empty. Whoever still points at it may find it reused, though only within its shard.
func (f *Fence) drop(q *queue) {
	s := f.shard(q.slot)
	*s.link(q.name), q.chain, q.live = q.chain, nil, false
	f.busy[q.slot].Add(-1)
	if s.spares < mostSpares {
		s.spare, q.chain, s.spares = q, s.spare, s.spares+1
	}
	if s.queues--; s.queues == 0 && len(s.chains) > keptChains {
		s.chains = nil
	}
}

const fewChains, keptChains = 64, 4096

func (s *shard) resize(chains int) {
	old := s.chains
	s.chains = make([]*queue, chains)
	for _, q := range old {
		for q != nil {
			next := q.chain
			q.chain = nil
			*s.link(q.name), q = q, next
		}
	}
}
