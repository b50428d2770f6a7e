package admission

import (
	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// stake is what a command of a Sequence has to do with one key.
type stake struct {
	place *Place
	// number is that of its place.
	number uint64
	key    uint64
	// terms is the same for two checks that must have one outcome, and for two takes that may be made in either order.
	terms uint64
	// answered is when the cluster last answered an earlier command of its slot.
	answered mono.Time
	role     role
	// Its place's kind is copied, since a scan would otherwise wait for the memory of each.
	kind
	// races is set for the pool and the claim of a clause that IsInARace.
	races bool
}

type role uint8

const (
	reads role = iota
	// glances is a read of a pool that does not wait for the requests across slots which use it.
	glances
	writes
	checks
	// contends is a check, and a write after which that check fails.
	contends
	takes
	// releases is a write that may end a claim, and so change any pool of its slot.
	releases
	// needsSlot depends on keys that it does not name, or changes such.
	needsSlot
)

func stakeOfUse(u Use) stake {
	roles := [...]role{Reads: reads, Glances: glances, ReadsSlot: needsSlot, Sets: writes, Writes: releases, Takes: writes, WritesSlot: needsSlot}
	return stake{key: u.key, role: roles[u.access]}
}

// JoinSpan takes in a request across slots.
func (s *Sequence) JoinSpan(p *Place, r *basket.Request) {
	s.begin(p, true)
	add := func(key []byte, st stake) {
		st.key = xxh3.Hash(key)
		s.add(p, uint16(slot.Of(key)), st)
	}
	if p.isBasket = r.Keep > 0; p.isBasket {
		add(r.Key, stake{role: writes})
	}
	for i := range r.Clauses {
		c, st := &r.Clauses[i], stake{role: writes}
		switch c.Verb {
		case basket.Read, basket.Exists:
			st.role = reads
		case basket.IfVersion:
			st = stake{role: checks, terms: uint64(c.Number)}
		case basket.IfEqual:
			st = stake{role: checks, terms: termsOfValue(c.Value)}
		case basket.Set:
			if check := p.checkOf(c.Key); check != nil && check.terms != termsOfValue(c.Value) {
				check.role = contends
				continue
			}
		case basket.Delete:
			st.role = releases
		case basket.Take:
			st.races = c.IsInARace()
			add(c.Pool, stake{role: takes, terms: termsOfLimit(c.Limit), races: st.races})
		case basket.Resize:
			st.role = needsSlot // It does not name its pool.
		}
		add(c.Key, st)
	}
}

// checkOf returns the stake by which a basket checks a key, or nil.
func (p *Place) checkOf(key []byte) *stake {
	if !p.isBasket {
		return nil
	}
	hash, keySlot := xxh3.Hash(key), uint16(slot.Of(key))
	for i := range p.stretches {
		if p.stretches[i].lane.slot == keySlot {
			_, own := p.stretches[i].split(p)
			for i := range own {
				if own[i].key == hash && own[i].role == checks {
					return &own[i]
				}
			}
		}
	}
	return nil
}

func termsOfValue(value []byte) uint64 { return xxh3.Hash(value) | 1<<63 }

func termsOfLimit(l basket.Limit) uint64 {
	if l.IsOwn {
		return uint64(l.Capacity) | 1<<62
	}
	return uint64(l.Capacity)
}

// A bearing is what an earlier stake means for a later one.
type bearing uint8

const (
	none bearing = iota
	// bars means that the later command must not start until the earlier has left.
	bars
	// rivals is for two baskets that contend on the same terms. Whatever becomes of the earlier, a check that the later has found to fail
	// would also fail after it. So the later may be refused meanwhile.
	rivals
	// frees means that the earlier may change a pool of the later, which is a basket.
	frees
)

// mayBearOn is quick, and false for most.
func (earlier *stake) mayBearOn(st *stake) bool {
	return st.key == earlier.key || st.role >= releases || earlier.role >= releases
}

func (earlier *stake) bearingOn(st *stake) bearing {
	alike := st.role == earlier.role && st.terms == earlier.terms
	switch {
	case !st.spans && !earlier.spans:
		return none
	case st.role == needsSlot || earlier.role == needsSlot:
		return bars
	case st.key != earlier.key:
	case alike && st.role == contends:
		return rivals
	case alike && (st.role == checks || st.role == takes), st.glancesAt(earlier), earlier.glancesAt(st):
		return none
	default:
		return bars
	}
	switch {
	case st.role == releases && earlier.mayShowPool(), earlier.role == releases && st.mayShowPool():
		return bars
	case earlier.role == releases && st.isBasket && !st.races:
		return frees
	}
	return none
}

func (st *stake) glancesAt(other *stake) bool { return st.role == glances && other.role == takes }

// mayShowPool reports whether the key may be a pool, whose end the command would see. A basket's votes tell of that.
func (st *stake) mayShowPool() bool { return !st.isBasket && st.role != glances }
