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
	// amount is that of a take. left is what its pool has last been seen to have.
	amount, left int64
	// least is the least that an earlier take has left there, of those that have been let commit since this one started.
	least int64
	// answered is when the cluster last answered an earlier command of its slot.
	answered mono.Time
	// clause counts from 1, and is zero for any other key.
	clause int32
	role   role
	// mayPass and mayFail say how the clause might fare now, to judge by the earlier commands that have been settled since this one started.
	mayPass, mayFail bool
	// passed is set once a later basket with the same check or pool has been let commit. startedLate is set if this one has started since.
	passed, startedLate bool
	// needsClaims is set once an Outlook has said so of its slot. It then follows the earlier releases there. sawRelease is set if one has left since it started.
	needsClaims, sawRelease bool
	// endsClaim is set for a release that has been seen to, or that has no Outlook to tell.
	endsClaim bool
	// inBurst is set for a release that goes along with an earlier one.
	inBurst bool
}

type role uint8

const (
	reads role = iota
	writes
	checks
	takes
	// releases is a write that may end a claim, and so change any pool of its slot.
	releases
	// needsSlot depends on keys that it does not name, or changes such.
	needsSlot
)

func stakeOfUse(u Use) stake {
	roles := [...]role{Reads: reads, ReadsSlot: needsSlot, Sets: writes, Writes: releases, Takes: writes, WritesSlot: needsSlot}
	return stake{key: u.key, role: roles[u.access], endsClaim: roles[u.access] == releases}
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
		c, st := &r.Clauses[i], stake{clause: int32(i + 1)}
		switch c.Verb {
		case basket.Read, basket.Exists:
			st.role = reads
		case basket.IfVersion:
			st.role, st.terms = checks, uint64(c.Number)
		case basket.IfEqual:
			st.role, st.terms = checks, xxh3.Hash(c.Value)|1<<63
		case basket.Set, basket.Expire, basket.Persist, basket.Increment:
			st.role = writes
		case basket.Delete:
			st.role, st.endsClaim = releases, !p.isBasket
		case basket.Take:
			add(c.Pool, stake{clause: st.clause, role: takes, terms: termsOf(c.Limit), amount: c.Number})
			st.role = writes
		default:
			st.role = needsSlot // A resize does not name its pool.
		}
		add(c.Key, st)
	}
}

func termsOf(l basket.Limit) uint64 {
	if l.IsOwn {
		return uint64(l.Capacity) | 1<<62
	}
	return uint64(l.Capacity)
}

// mayConflictWith is quick, and false for most.
func (st *stake) mayConflictWith(earlier *stake) bool {
	return st.key == earlier.key || st.role >= releases || earlier.role >= releases
}

// conflictsWith reports whether a command must not start until an earlier one has left.
func (st *stake) conflictsWith(earlier *stake) bool {
	switch {
	case !st.place.spans && !earlier.place.spans:
		return false
	case earlier.place.refusedBy > 0 && earlier.clause > 0 && st.place.isBasket:
		return false // It will change nothing but its own key.
	case st.role == needsSlot || earlier.role == needsSlot:
		return true
	case st.key == earlier.key:
		return !st.overlaps(earlier)
	}
	return st.role == releases && earlier.mayShowPool() || earlier.role == releases && st.mayShowPool()
}

// overlaps reports whether two baskets make the same check, or take from one pool.
func (st *stake) overlaps(other *stake) bool {
	return st.key == other.key && st.role == other.role && st.terms == other.terms && (st.role == checks || st.role == takes)
}

// mayShowPool reports whether the key may be a pool, whose end the command would see. A basket's Outlook tells of that.
func (st *stake) mayShowPool() bool { return !st.place.isBasket }
