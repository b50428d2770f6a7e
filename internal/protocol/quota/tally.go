package quota

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/base/invariant"
)

// Role is how a table counts in its node's sums.
type Role uint8

const (
	// Apart is that of a draft, and of a copy that is not whole yet.
	Apart Role = iota
	Following
	// Leading is that of the one copy of an ensemble that counts in the cluster's sums too.
	Leading
)

// Tally is the Use of each owner in one table. It is covered by that table's lock.
//
// It begins empty, and is told of the keys that were there before in the order of their places. Meanwhile it is also told of
// every change, and counts those at the places that it has passed.
type Tally struct {
	keyspace *Keyspace
	// parts is ordered by owner.
	parts []part
	// reached is the first place that has not been counted, or End.
	reached uint64
	role    Role
	// room backs parts while they are few, which spares each write a wait for memory.
	room [3]part
}

// End is beyond the place of every key.
const End = 1 << 32

type part struct {
	owner owner
	Use
}

// NewTally returns one that has counted nothing, and is Apart.
func (k *Keyspace) NewTally() *Tally {
	t := &Tally{keyspace: k}
	t.parts = t.room[:0]
	return t
}

// IsOf reports whether t, which may be nil, goes by a Keyspace.
func (t *Tally) IsOf(k *Keyspace) bool { return t != nil && t.keyspace == k }

// Clone returns a copy that is Apart, or nil for nil.
func (t *Tally) Clone() *Tally {
	if t == nil {
		return nil
	}
	clone := t.keyspace.NewTally()
	clone.parts, clone.reached = append(clone.parts, t.parts...), t.reached
	return clone
}

// Change is told of an entry that is stored or, with a negative Use, let go.
func (t *Tally) Change(place uint64, key []byte, u Use) {
	for _, o := range t.keyspace.ownersOf(key) {
		if place < t.reached {
			t.add(o, u)
		} else if t.role != Apart {
			t.keyspace.sums[o].found.Add(-u.all()) // It is growth all the same, and will be found later.
		}
	}
}

// Find is told of an entry at a place that is about to be reached.
func (t *Tally) Find(key []byte, u Use) {
	for _, o := range t.keyspace.ownersOf(key) {
		if t.add(o, u); t.role != Apart {
			t.keyspace.sums[o].found.Add(u.all())
		}
	}
}

func (t *Tally) add(o owner, u Use) {
	i, found := slices.BinarySearchFunc(t.parts, o, func(p part, o owner) int { return cmp.Compare(p.owner, o) })
	if !found {
		t.parts = slices.Insert(t.parts, i, part{owner: o})
	}
	p := &t.parts[i]
	p.Timed, p.Lasting = p.Timed+u.Timed, p.Lasting+u.Lasting
	invariant.Check(p.Timed >= 0 && p.Lasting >= 0, "only an entry that has been counted is taken off")
	if t.role != Apart {
		t.keyspace.sums[o].add(t.role, u)
	}
}

// Reached returns the first place that has not been counted, or End.
func (t *Tally) Reached() uint64 { return t.reached }

// Reach follows a Find for every entry before a place.
func (t *Tally) Reach(place uint64) {
	if place == End && t.reached < End && t.role != Apart {
		t.keyspace.unfinished.Add(-1)
	}
	t.reached = place
}

// Assume gives the tally a role. On nil it does nothing.
func (t *Tally) Assume(role Role) {
	if t != nil && role != t.role {
		t.join(-1)
		t.role = role
		t.join(+1)
	}
}

// join adds the tally to the sums of its role, or takes it off.
func (t *Tally) join(sign int32) {
	k := t.keyspace
	if t.role == Apart {
		return
	}
	if k.joined.Add(sign); t.role == Leading {
		k.led.Add(sign)
	}
	if t.reached < End {
		k.unfinished.Add(sign)
	}
	for _, p := range t.parts {
		if sign < 0 {
			p.Use = p.negated()
		}
		k.sums[p.owner].add(t.role, p.Use)
		k.sums[p.owner].found.Add(p.all())
	}
}
