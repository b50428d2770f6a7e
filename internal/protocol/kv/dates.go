package kv

import (
	"cmp"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// A request must take effect before its keys end, but its home can measure only a duration, and the time of day may jump.
// So the horizon stays before the date of a marked key until that duration has passed. By then the request has taken effect,
// or never will. Unless the time has jumped, that is when the date is due. The mark stores it, so every leader knows it.

// A markedDate is when a mark is due by the time of day, and its mark.decidedBy.
type markedDate struct {
	date      Wall
	decidedBy elapsed.Time
}

func (d markedDate) compare(other markedDate) int {
	return cmp.Or(cmp.Compare(d.date, other.date), cmp.Compare(d.decidedBy, other.decidedBy))
}

// longestAttempt is a ticket's life, and a margin for the rates of two clocks.
const longestAttempt = ticketLife + ticketLife/10

// holdDate is for each request that makes a mark, or joins it.
func holdDate(m *mark, b *Basis) {
	if date, now := m.due().Wall, b.Now; date != NoExpiry.Wall && b.Formats >= compat.Second {
		m.decidedBy = max(m.decidedBy, now.Elapsed+min(elapsed.Time(date-now.Wall), longestAttempt))
	}
}

// EndsUpTo returns how far the horizon may advance.
func (b *Basis) EndsUpTo() Times {
	if b.Keys == nil { // A draft has no table.
		return b.Now
	}
	return b.Keys.EndsUpTo(b.Now)
}

// EndsUpTo returns how far the marks let the horizon advance.
func (t *Table) EndsUpTo(now Times) Times {
	for _, marked := range t.undecided.dates {
		if marked.date > now.Wall {
			break
		}
		if now.Elapsed <= marked.decidedBy {
			now.Wall = marked.date - 1
		}
	}
	return now
}

// holdsBack reports whether a timer is due, but may not end yet.
func (b *Basis) holdsBack(t Timer) bool {
	return b.Now.Reaches(t.Due()) && !b.EndsUpTo().Reaches(t.Due())
}
