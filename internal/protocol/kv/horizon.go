package kv

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// SkewAllowance is how much longer a key lives when a clock other than the leader's stamped its
// timer. Two trusted clocks differ by no more than this, so such a key ends neither early nor
// more than twice this late.
const SkewAllowance Wall = 500_000

// foreignClockBit is the lowest bit of an expiry. Usually a key's version shows whose clock stamped
// its timer. The bit is set when it does not: the key was rewritten, or restored, with a timer that
// another clock had stamped.
const foreignClockBit Wall = 1

// flagBits are the bits of an expiry that are no part of its time.
const flagBits = foreignClockBit | unreservedBit

// ExpiresAt returns the time that e's timer names, or zero if it has none.
func (e Entry) ExpiresAt() Wall { return e.Expiry &^ flagBits }

// A Horizon says which of an ensemble's timers have ended. A clock alone never ends a key: it only
// tells the leader to advance the horizon, which is a write. A key is absent from that write on,
// whether or not it is still stored. Keys that got the same timer in one write are always on the
// same side of a horizon, so they end together, whichever of them was asked for and whoever leads.
//
// One time would not do. A leader ends its own timers on the dot, but must give those of other
// clocks the SkewAllowance. So a horizon has a cutoff for all timers, and one for the timers of
// each recent leader.
//
// The horizon is stored as an ordinary entry of the table, under a name that clients may not use.
// So whatever digests, saves, repairs or elects a table's entries carries the horizon with them,
// and needs to know nothing of it.
//
// A Horizon never changes once it is made. A nil one has ended nothing.
type Horizon struct {
	// Seq is the write that advanced it.
	Seq     Seq
	cutoffs []cutoff
}

// A cutoff ends the timers that name a time no later than until, of keys written before the write
// that made the cutoff. So no timer is born ended, whatever the clocks do.
type cutoff struct {
	until  Wall
	before Seq
	// ownOnly confines it to the timers that one leader stamped. That leader's first write was
	// the one after inherited.
	ownOnly   bool
	inherited Seq
}

func (c cutoff) ends(e Entry) bool {
	if c.ownOnly && isForeign(e, c.inherited) {
		return false
	}
	return e.Version < c.before && e.ExpiresAt() <= c.until
}

// covers reports whether c ends every key that an older cutoff does.
func (c cutoff) covers(older cutoff) bool {
	sameLeader := older.ownOnly && older.inherited == c.inherited
	return older.until <= c.until && (sameLeader || !c.ownOnly)
}

// isForeign reports whether a timer was stamped by a clock other than that of the leader who
// inherited the given seq.
func isForeign(e Entry, inherited Seq) bool {
	return e.Version <= inherited || e.Expiry&foreignClockBit != 0
}

// Ends reports whether e has ended.
func (h *Horizon) Ends(e Entry) bool {
	if h == nil || e.Expiry == 0 {
		return false
	}
	for _, c := range h.cutoffs {
		if c.ends(e) {
			return true
		}
	}
	return false
}

// latest returns a time after which no timer has ended.
func (h *Horizon) latest() (latest Wall) {
	for _, c := range h.allCutoffs() {
		latest = max(latest, c.until|flagBits)
	}
	return latest
}

func (h *Horizon) allCutoffs() []cutoff {
	if h == nil {
		return nil
	}
	return h.cutoffs
}

// cutoffsNow returns the cutoffs that the leader's clock allows: for its own timers, and for all.
func (b *Basis) cutoffsNow() (own, all cutoff) {
	own = cutoff{until: b.Now, before: b.Next, ownOnly: true, inherited: b.Inherited}
	all = cutoff{until: b.Now - SkewAllowance, before: b.Next}
	return own, all
}

// Due reports whether the time of a stored key is up, so that Advance would end it. Now must be set.
func (b *Basis) Due(e Entry) bool {
	if e.Expiry == 0 || e.ExpiresAt() > b.Now {
		return false
	}
	own, all := b.cutoffsNow()
	return own.ends(e) || all.ends(e)
}

// Advance returns the change that, as part of the next write, ends every key that is Due.
//
// An earlier leader's cutoff is dropped as soon as the cutoff for all timers has passed it, which
// takes a second at the most. So there are seldom more than three.
func (b *Basis) Advance() Entry {
	own, all := b.cutoffsNow()
	value := all.append(own.append(make([]byte, 0, 64)))
	for _, older := range b.Horizon.allCutoffs() {
		if !own.covers(older) && !all.covers(older) {
			value = older.append(value)
		}
	}
	return Entry{Key: horizonKey, Value: value, Version: b.Next}
}

func (c cutoff) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(b, c.until), c.before)
	return codec.AppendUint(codec.AppendBool(b, c.ownOnly), c.inherited)
}

// horizonName is the one name that a client's key may not have.
const horizonName = "\x00tutti\x00horizon"

var horizonKey = slices.Clip([]byte(horizonName))

// IsHorizon reports whether key is the name under which a table stores its Horizon.
func IsHorizon(key []byte) bool { return string(key) == horizonName }

// ReadHorizon decodes what Advance returned.
func ReadHorizon(e Entry) *Horizon {
	h := &Horizon{Seq: e.Version, cutoffs: make([]cutoff, 0, 2)}
	for r := codec.NewReader(e.Value); r.More() && r.Err() == nil; {
		h.cutoffs = append(h.cutoffs, cutoff{until: Wall(r.Int()), before: Seq(r.Uint()), ownOnly: r.Bool(), inherited: Seq(r.Uint())})
	}
	return h
}

// Horizon returns the horizon that the table holds, or nil if no timer has ever ended in it.
func (t *Table) Horizon() *Horizon {
	e, ok := t.Get(horizonKey)
	if !ok {
		return nil
	}
	return ReadHorizon(e)
}

// ClientKeys returns the number of clients' keys, including those that have ended but are still stored.
func (t *Table) ClientKeys() int {
	if _, ok := t.Get(horizonKey); ok {
		return t.keys - 1
	}
	return t.keys
}
