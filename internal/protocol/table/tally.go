package table

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/quota"
)

// Tally returns whose the keys are, or nil if that is not being counted. A Fork has one of its own.
func (t *Table) Tally() *quota.Tally { return t.tally }

// SetTally takes one that has counted nothing yet, or nil. Unless the table is empty, Recount must follow until it is done.
func (t *Table) SetTally(tally *quota.Tally) {
	if t.tally = tally; tally != nil && t.keys == 0 {
		tally.Reach(quota.End)
	}
}

func (t *Table) prefetchTally(step Step) {
	if step == FromPeer && t.tally != nil {
		prefetch.ToWrite(t.tally, t.tally)
	}
}

// Recount tells the Tally of about limit more entries, and returns how many that was.
func (t *Table) Recount(limit int) (counted int) {
	at := t.tally.Reached()
	if at < quota.End && t.keys > 0 {
		for p, s := range t.walk(tag(at), lastTag) {
			// Entries with one tag have one place, so they are counted together.
			if counted >= limit && uint64(s.tag()) != at {
				t.tally.Reach(uint64(s.tag()))
				return counted
			}
			e := p.entry(s)
			t.tally.Find(e.Key, useOf(+1, e.Key, e.Value, e.Expiry, e.Kind))
			at, counted = uint64(s.tag()), counted+1
		}
	}
	t.tally.Reach(quota.End)
	return counted
}

// LeastHoldUse is less than any hold takes of its owner's memory, unless the cluster was full when that got its timer.
const LeastHoldUse = (ConfirmBytes + ReplyBytes) * 3 / 2

// RoomFor returns the memory that a node counts for a client's key, with all that is reserved for it.
func RoomFor(keyBytes, valueBytes int, expiry Timer, reserve int) int64 {
	return int64(needsOf(keyBytes, valueBytes) + (reserve+shortAllowance(valueBytes)+expiry.holdAllowance())*3/2)
}

// useOf returns what an entry takes of its owner's memory, with all that is reserved for it. Saved replies have a budget of their own.
func useOf(sign int, key, value []byte, expiry Timer, kind Kind) quota.Use {
	if kind == Saved || IsReserved(key) {
		return quota.Use{}
	}
	bytes := int64(sign) * RoomFor(len(key), len(value), expiry, reserveIn(kind, value))
	if expiry != 0 {
		return quota.Use{Timed: bytes}
	}
	return quota.Use{Lasting: bytes}
}

var partNames = HiddenName(PartForm, nil)

// IsPartName reports whether a key is that of a part's entry. Only a step of a request across slots changes one.
func IsPartName(key []byte) bool { return bytes.HasPrefix(key, partNames) }
