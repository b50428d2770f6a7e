package table

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// A Horizon says which of an ensemble's timers have ended. A clock alone never ends a key: it only
// tells the leader to advance the horizon, which is a write. A key is absent from that write on,
// whether or not it is still stored. Keys that got the same timer in one write are always on the
// same side of a horizon, so they end together, whichever of them was asked for and whoever leads.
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
	// reach is the latest that any cutoff goes, on each clock.
	reach Times
}

// A cutoff ends the timers that are due by until, of keys written before the write that made the
// cutoff. So no timer is born ended, whatever the clocks do.
type cutoff struct {
	until  Times
	before Seq
	// ownOnly is set only in cutoffs that release 0.2 or before has made. It confines one to the timers
	// that a single leader stamped, whose first write was the one after inherited.
	ownOnly   bool
	inherited Seq
	// encoded is how it is stored.
	encoded []byte
}

// foreignClockBit is set in an old timer that the leader who wrote it had not stamped.
const foreignClockBit = 1

func (c *cutoff) ends(e Entry) bool {
	if c.ownOnly && (e.Version <= c.inherited || e.Expiry&foreignClockBit != 0) {
		return false
	}
	return e.Version < c.before && c.until.Reaches(e.Expiry.Due())
}

// Ends reports whether e has ended.
func (h *Horizon) Ends(e Entry) bool {
	if h == nil || e.Expiry == 0 {
		return false
	}
	for i := range h.cutoffs {
		if h.cutoffs[i].ends(e) {
			return true
		}
	}
	return false
}

// Reach returns times after which no timer has ended.
func (h *Horizon) Reach() Times {
	if h == nil {
		return Times{}
	}
	return h.reach
}

func (h *Horizon) allCutoffs() []cutoff {
	if h == nil {
		return nil
	}
	return h.cutoffs
}

// A stored cutoff has a time of day, a seq, one of these forms, and a number whose meaning depends on the form.
const (
	oldForAll = iota
	oldForOwn
	forBothClocks
)

// Advanced returns the change that, as part of write next, ends every key that is due by now.
//
// It keeps the earlier cutoffs that went further on either clock. So there is more than one only
// while the time of day is unknown, or for as long as a clock takes to make up for a step back.
func (h *Horizon) Advanced(now Times, next Seq) Entry {
	value := codec.AppendUint(codec.AppendInt(make([]byte, 0, 32), now.Wall), next)
	value = codec.AppendUint(append(value, forBothClocks), uint64(now.Elapsed))
	for _, older := range h.allCutoffs() {
		if latest(now, older.until) != now {
			value = append(value, older.encoded...)
		}
	}
	return Entry{Key: horizonKey, Value: value, Version: next}
}

// horizonName is the one name that a client's key may not have.
const horizonName = "\x00tutti\x00horizon"

var horizonKey = slices.Clip([]byte(horizonName))

// IsHorizon reports whether key is the name under which a table stores its Horizon.
func IsHorizon(key []byte) bool { return string(key) == horizonName }

// ReadHorizon decodes what Advanced returned.
func ReadHorizon(e Entry) *Horizon {
	h := &Horizon{Seq: e.Version}
	for r := codec.NewReader(e.Value); r.More() && r.Err() == nil; {
		start := len(e.Value) - r.Len()
		c := cutoff{until: Times{Wall: Wall(r.Int())}, before: Seq(r.Uint())}
		if form, number := r.UintUpTo(forBothClocks), r.Uint(); form == forBothClocks {
			c.until.Elapsed = elapsed.Time(number)
		} else {
			// Its time is the one that a timer names, which is earlier than when that is due.
			c.until.Wall += SkewAllowance
			c.ownOnly, c.inherited = form == oldForOwn, Seq(number)
		}
		c.encoded = e.Value[start : len(e.Value)-r.Len()]
		h.cutoffs, h.reach = append(h.cutoffs, c), latest(h.reach, c.until)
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
		return t.keys - int(t.records.unseen) - 1
	}
	return t.keys - int(t.records.unseen)
}
