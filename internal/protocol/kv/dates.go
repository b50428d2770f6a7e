package kv

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// A request must take effect before its keys end, but its home can measure only a duration, and the time of day may jump.
// So the horizon stays before the date of a marked key until that duration has passed. By then the request has taken effect,
// or never will. Unless the time has jumped, that is when the date is due.

// MarkedDates is what a leader knows of those durations.
type MarkedDates struct {
	// until has, for each date, when the last request that has marked it can no longer take effect.
	until map[Wall]elapsed.Time
	// passed has the inherited dates for which no mark has been met that the horizon has yet to end.
	passed map[Wall]bool
	// Released is for Basis.DatesReleased.
	Released Wall
}

// longestAttempt is a ticket's life, and a margin for the rates of two clocks.
const longestAttempt = ticketLife + ticketLife/10

// Inherit is for a new leader, which must go on to Meet all its entries.
func (ds *MarkedDates) Inherit(keys *Table, now Times) {
	ds.passed = map[Wall]bool{}
	for _, date := range keys.undecided.dates {
		ds.hold(date, now.Elapsed+longestAttempt)
		ds.passed[date] = true
	}
}

// Meet notes whether a mark's date has yet to end. The date alone does not tell, since a horizon ends only the keys that are older than itself.
func (ds *MarkedDates) Meet(e Entry, h *Horizon) {
	if !e.isMark() {
		return
	}
	m := readMark(e)
	for _, timed := range [...]Entry{m.base, m.intent} {
		if !h.Ends(timed) {
			delete(ds.passed, timed.Expiry.Due().Wall)
		}
	}
}

// MetAll gives up the inherited dates that the horizon has ended already. Holding those would protect nothing.
func (ds *MarkedDates) MetAll() {
	for date := range ds.passed {
		delete(ds.until, date)
	}
	ds.passed = nil
}

// Note follows each change that a request has made.
func (ds *MarkedDates) Note(change *Entry, keys *Table, now Times) {
	if len(keys.undecided.dates) > 0 && change.isMark() {
		if date := readMark(*change).due().Wall; date != NoExpiry.Wall {
			ds.hold(date, now.Elapsed+min(elapsed.Time(date-now.Wall), longestAttempt))
		}
	}
}

func (ds *MarkedDates) hold(date Wall, until elapsed.Time) {
	if ds.until == nil {
		ds.until = map[Wall]elapsed.Time{}
	}
	delete(ds.passed, date)
	ds.until[date], ds.Released = max(ds.until[date], until), min(ds.Released, date-1)
}

// Review brings Released up to date.
func (ds *MarkedDates) Review(keys *Table, now Times) {
	dates := keys.undecided.dates
	maps.DeleteFunc(ds.until, func(date Wall, _ elapsed.Time) bool {
		_, marked := slices.BinarySearch(dates, date)
		return !marked
	})
	for i := 0; i < len(dates) && ds.until[dates[i]] < now.Elapsed; i++ {
		ds.Released = dates[i]
	}
}

// EndsUpTo returns how far the horizon may advance.
func (b *Basis) EndsUpTo() Times {
	now := b.Now
	if b.Keys != nil && len(b.Keys.undecided.dates) > 0 { // A draft has no table.
		dates := b.Keys.undecided.dates
		if at, _ := slices.BinarySearch(dates, b.DatesReleased+1); at < len(dates) {
			now.Wall = min(now.Wall, dates[at]-1)
		}
	}
	return now
}

// holdsBack reports whether a timer is due, but may not end yet.
func (b *Basis) holdsBack(t Timer) bool {
	return b.Now.Reaches(t.Due()) && !b.EndsUpTo().Reaches(t.Due())
}
