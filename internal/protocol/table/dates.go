package table

import (
	"cmp"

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
