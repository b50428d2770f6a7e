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
	// largestTake is no less than the amount of any of them.
	largestTake int64
	// parked are waiting to start until something changes among the earlier takes. They are in order.
	parked []*Place
	// room backs the stakes of most lanes, which only ever have one place.
	room [3]stake
}

var spareLanes = sync.Pool{New: func() any { return new(lane) }}

func newLane(slot uint16) *lane {
	l := spareLanes.Get().(*lane)
	l.slot, l.stakes, l.largestTake = slot, l.room[:0], 1
	return l
}

// free is for a lane that is empty.
func (l *lane) free() {
	l.stakes = nil
	spareLanes.Put(l)
}

func (l *lane) add(st stake) {
	if st.role == takes {
		st.left, l.largestTake = l.leftOf(st.key), max(l.largestTake, st.amount)
	}
	outgrows := len(l.stakes) == cap(l.stakes)
	if l.stakes = append(l.stakes, st); outgrows {
		clear(l.room[:])
	}
}

// leftOf returns what a new take from a pool should expect.
func (l *lane) leftOf(pool uint64) int64 {
	for i := len(l.stakes) - 1; i >= 0; i-- {
		if st := &l.stakes[i]; st.key == pool && st.role == takes {
			return st.left
		}
	}
	return unknownLeft
}

// spareTakes is how many others' takes a pool must have room for to count as ample.
const spareTakes = 256

// isAmple reports whether so many units are more than enough for all of the lane's takes. That spares adding them up.
func (l *lane) isAmple(left int64) bool { return left/l.largestTake > int64(len(l.stakes)+spareTakes) }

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

func (l *lane) park(p *Place) {
	at, _ := slices.BinarySearchFunc(l.parked, p, inOrder)
	l.parked = slices.Insert(l.parked, at, p)
}

// unpark wakes the parked places up to the first that would only park again. What that waits for will change the lane.
func (l *lane) unpark(wakes Wakes) Wakes {
	free := slices.IndexFunc(l.parked, l.stillParks)
	if free < 0 {
		free = len(l.parked)
	}
	wakes = append(wakes, l.parked[:free]...)
	l.parked = slices.Delete(l.parked, 0, free)
	return wakes
}

func (l *lane) stillParks(p *Place) bool {
	for st, others := range p.stakes {
		if others.lane == l && st.mustPark(others) {
			return true
		}
	}
	return false
}

// A stretch is a place's stakes in one lane. They began at from when they were last seen, and move only towards the front.
type stretch struct {
	lane         *lane
	from, length int
}

// find returns its bounds.
func (s *stretch) find(p *Place) (from, to int) {
	stakes := s.lane.stakes
	if end := s.from + s.length; end > len(stakes) || stakes[end-1].place != p {
		s.from = sort.Search(min(s.from, len(stakes)), func(i int) bool { return stakes[i].number >= p.number })
		invariant.Check(s.from < len(stakes) && stakes[s.from].place == p, "a place has a stake in each of its lanes")
	}
	return s.from, s.from + s.length
}

// neighbours is the stakes of a lane, as the place sees them that has those between two bounds.
type neighbours struct {
	lane     *lane
	from, to int
}

func (n neighbours) earlier() []stake { return n.lane.stakes[:n.from] }
func (n neighbours) later() []stake   { return n.lane.stakes[n.to:] }

// nearest returns the place of the last earlier stake that matches, or nil. Waiting for that one wakes few commands at a time.
func (n neighbours) nearest(matches func(*stake) bool) *Place {
	for i := n.from - 1; i >= 0; i-- {
		if matches(&n.lane.stakes[i]) {
			return n.lane.stakes[i].place
		}
	}
	return nil
}
