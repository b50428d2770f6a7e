package admission

import (
	"slices"
	"sort"
	"sync"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
)

// lane is the stakes of one slot of a Sequence, in the order of their places.
type lane struct {
	slot   uint16
	stakes []stake
	// room backs the stakes of most lanes, which only ever have one place.
	room [3]stake
}

var spareLanes = sync.Pool{New: func() any { return new(lane) }}

func newLane(slot uint16) *lane {
	l := spareLanes.Get().(*lane)
	l.slot, l.stakes = slot, l.room[:0]
	return l
}

// free is for a lane that is empty.
func (l *lane) free() {
	l.stakes = nil
	spareLanes.Put(l)
}

func (l *lane) add(st stake) {
	outgrows := len(l.stakes) == cap(l.stakes)
	if l.stakes = append(l.stakes, st); outgrows {
		clear(l.room[:])
	}
}

// remove takes out a place's stakes. The time is as for Sequence.Leave.
func (l *lane) remove(from, to int, answered mono.Time) {
	for i := to; i < len(l.stakes); i++ {
		l.stakes[i].answered = max(l.stakes[i].answered, answered)
	}
	if from >= len(l.stakes)-to {
		l.stakes = slices.Delete(l.stakes, from, to)
		return
	}
	// Most that leave are near the front.
	copy(l.stakes[to-from:], l.stakes[:from])
	clear(l.stakes[:to-from])
	l.stakes = l.stakes[to-from:]
}

// A stretch is a place's stakes in one lane. They began at from when they were last seen, and move only towards the front.
type stretch struct {
	lane         *lane
	from, length int
}

// split returns the stakes ahead of it, and its own.
func (s *stretch) split(p *Place) (earlier, own []stake) {
	stakes := s.lane.stakes
	if end := s.from + s.length; end > len(stakes) || stakes[end-1].place != p {
		s.from = sort.Search(min(s.from, len(stakes)), func(i int) bool { return stakes[i].number >= p.number })
		invariant.Check(s.from < len(stakes) && stakes[s.from].place == p, "a place has a stake in each of its lanes")
	}
	return stakes[:s.from], stakes[s.from : s.from+s.length]
}
