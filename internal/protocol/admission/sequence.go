package admission

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// Sequence orders one connection's requests across slots by key, among themselves and with its other commands. Those others need
// a Place only while it Has their slot. They are never ordered against each other here, since an Order does that.
//
// A command starts when the earlier ones that conflict with it have left, or are sure to be refused. Two baskets do not conflict by making the same
// check, or by taking from one pool. They overlap, and overlap.go says how each still gets the result of the order sent.
//
// A command waits only for earlier ones. While it has marks, it waits only for those that are marking, and stops if one of them is held up. Calls must not overlap. Those that return Wakes
// have ended the waits of those places, and the caller must run them.
type Sequence struct {
	// lanes has the stakes of each slot, in the order of their places. None is empty.
	lanes  map[uint16]*lane
	joined uint64
	// grown is set once the map has had over fewLanes. It never shrinks, so it is then dropped when it is empty.
	grown bool
}

const fewLanes = 7

// Place is a command's stay in a Sequence. It must not move meanwhile.
type Place struct {
	// Wake is called when a wait may be over, so that the command asks again.
	Wake func()

	number uint64
	// stretches has one for each of its slots, and is nil once it has left. Room backs it for most.
	stretches []stretch
	room      [6]stretch
	// spans is set for a request across slots, and isBasket if that is a CAS.DO.
	spans, isBasket bool
	phase           phase
	// yields is set once later baskets need not let it mark first.
	yields bool
	// relied is set if later baskets may rely on how it has been settled, so that it must not end otherwise. There are none unless isFollowed
	// is set, by a later command of one of its slots.
	relied, isFollowed bool
	// awaitsRefusal is set while it waits to save one.
	awaitsRefusal bool
	// refusedBy is the clause of the refusal that it has been let save, or zero, and refusedWith is its error.
	refusedBy   int
	refusedWith string
	// behind counts the earlier takes from its busiest pool that were unsettled when it started.
	behind uint64
	// isClear is set once no earlier command conflicts with it, or is too far ahead. That cannot change.
	isClear bool
	// sleepers are waiting for it to change, and heirs for it to leave. ahead is the last place of which it was a sleeper.
	sleepers, heirs []*Place
	ahead           *Place
}

type phase uint8

const (
	unstarted phase = iota
	running
	// marking lasts from when it is let mark until it is settled, or finds that it cannot be yet.
	marking
	committing
	refusing
)

// Wakes is the commands that must ask again.
type Wakes []*Place

// Run wakes them in order. It must not be called under a lock that they need.
func (w Wakes) Run() {
	for _, p := range w {
		p.Wake()
	}
}

// Has reports whether a new command of one slot must Join.
func (s *Sequence) Has(slot int) bool { return s.lanes[uint16(slot)] != nil }

// Join takes in a command of one slot.
func (s *Sequence) Join(p *Place, uses Footprint) {
	s.begin(p, false)
	for _, u := range uses {
		s.add(p, u.slot, stakeOfUse(u))
	}
}

// JoinSlot takes in a place that stands for all those commands of a slot which came when the Sequence did not have that.
func (s *Sequence) JoinSlot(p *Place, slot int) {
	s.Join(p, Footprint{{slot: uint16(slot), access: ReadsSlot}})
}

func (s *Sequence) begin(p *Place, spans bool) {
	if s.lanes == nil {
		s.lanes = map[uint16]*lane{}
	}
	s.joined++
	*p = Place{Wake: p.Wake, number: s.joined, spans: spans}
	p.stretches = p.room[:0]
}

// mostStakes bounds the work of comparing two commands. One with more in a slot conflicts with all others there.
const mostStakes = 32

func (s *Sequence) add(p *Place, slot uint16, st stake) {
	at := slices.IndexFunc(p.stretches, func(own stretch) bool { return own.lane.slot == slot })
	if at < 0 {
		l := s.lanes[slot]
		if l == nil {
			l = newLane(slot)
			s.lanes[slot], s.grown = l, s.grown || len(s.lanes) > fewLanes
		}
		if len(l.stakes) > 0 {
			l.stakes[len(l.stakes)-1].place.isFollowed = true
		}
		at, p.stretches = len(p.stretches), append(p.stretches, stretch{lane: l, from: len(l.stakes)})
	}
	own := &p.stretches[at]
	if own.length == mostStakes {
		own.lane.stakes[len(own.lane.stakes)-1] = stake{place: p, number: p.number, role: needsSlot}
		return
	}
	st.place, st.number = p, p.number
	own.lane.add(st)
	own.length++
}

// stakes yields each of a place's, with its neighbours.
func (p *Place) stakes(yield func(*stake, neighbours) bool) {
	for i := range p.stretches {
		l := p.stretches[i].lane
		from, to := p.stretches[i].find(p)
		for i := from; i < to; i++ {
			if !yield(&l.stakes[i], neighbours{l, from, to}) {
				return
			}
		}
	}
}

// mostAhead is how many stakes may be ahead of a command that starts. That is as many orders as may wait at a pool's leader,
// and two waves of a busy sale. Every change here has to look at them all.
const mostAhead = 2 * basket.LongestLine

// mustLeave returns an earlier place that must leave before a command starts, or nil.
func (p *Place) mustLeave() *Place {
	if ahead := p.conflict(); ahead != nil {
		return ahead
	}
	for st, others := range p.stakes {
		if ahead := st.releaseToFollow(others); ahead != nil {
			return ahead
		}
	}
	return nil
}

func (p *Place) conflict() *Place {
	if p.isClear {
		return nil
	}
	for i := range p.stretches {
		if from, _ := p.stretches[i].find(p); from > mostAhead && p.spans {
			return p.stretches[i].lane.stakes[from-mostAhead-1].place
		}
	}
	for st, others := range p.stakes {
		for i := others.from - 1; i >= 0; i-- {
			if earlier := &others.lane.stakes[i]; st.mayConflictWith(earlier) && st.conflictsWith(earlier) {
				return earlier.place
			}
		}
	}
	p.isClear = true
	return nil
}

// mustSettle returns an earlier place that must be settled before a command starts, or nil.
func (p *Place) mustSettle() *Place {
	for st, others := range p.stakes {
		if ahead := st.basketToFollow(others); ahead != nil {
			return ahead
		}
	}
	return nil
}

// MayStart reports whether a command of one slot may be sent, or be sent again.
func (p *Place) MayStart() bool { return p.mustLeave() == nil && p.mustSettle() == nil }

// Start reports that of any command. If not, the command is woken later.
func (p *Place) Start() (starts bool, _ Wakes) {
	wakes := p.Reopen() // Its last try may have ended without a verdict.
	if p.outwaits(p.mustLeave()) || p.sleepsOn(p.mustSettle()) {
		return false, wakes
	}
	for st, others := range p.stakes {
		if st.mustPark(others) {
			others.lane.park(p)
			return false, wakes
		}
	}
	p.phase, p.behind = running, 0
	for st, others := range p.stakes {
		st.mayPass, st.mayFail, st.sawRelease, st.least, st.startedLate = false, false, false, unknownLeft, st.passed
		p.behind, wakes = max(p.behind, st.rivalsAhead(others)), st.beginBurst(others, wakes)
		st.passClaims(others)
	}
	return true, wakes
}

// Answered returns from when the time of a command that has waited starts afresh, or zero. Time that it spends behind
// commands which are being served is not held against it.
func (p *Place) Answered() (latest mono.Time) {
	for st := range p.stakes {
		latest = max(latest, st.answered)
	}
	return latest
}

// Behind is for the Request of a basket that has just started.
func (p *Place) Behind() uint64 { return p.behind }

func (p *Place) outwaits(ahead *Place) bool {
	if ahead != nil {
		ahead.heirs = append(ahead.heirs, p)
	}
	return ahead != nil
}

func (p *Place) sleepsOn(ahead *Place) bool {
	if p.ahead = ahead; ahead != nil {
		ahead.sleepers = append(ahead.sleepers, p)
	}
	return ahead != nil
}

// rouse ends a place's sleep, if any.
func (p *Place) rouse(wakes Wakes) Wakes {
	if p.ahead == nil {
		return wakes
	}
	at := slices.Index(p.ahead.sleepers, p)
	if at >= 0 {
		p.ahead.sleepers, wakes = slices.Delete(p.ahead.sleepers, at, at+1), append(wakes, p)
	}
	return wakes
}

// IsAwaited reports whether a later command is waiting for this one.
func (p *Place) IsAwaited() bool {
	return len(p.sleepers)+len(p.heirs) > 0 || slices.ContainsFunc(p.stretches, func(own stretch) bool { return len(own.lane.parked) > 0 })
}

func (p *Place) changed() (wakes Wakes) {
	wakes, p.sleepers = p.sleepers, nil
	for _, own := range p.stretches {
		wakes = own.lane.unpark(wakes)
	}
	slices.SortFunc(wakes, inOrder)
	return wakes
}

func inOrder(a, b *Place) int { return cmp.Compare(a.number, b.number) }

// Leave ends the stay of a command, which has applied or never will, and is not waiting to be woken. The time is when the
// cluster last answered it, or a command that it waited for. It may be zero.
func (s *Sequence) Leave(p *Place, answered mono.Time) Wakes {
	for st, others := range p.stakes {
		st.tellOfRelease(others)
	}
	p.sleepers, p.heirs, p.ahead = append(p.sleepers, p.heirs...), nil, nil
	for i := range p.stretches {
		from, to := p.stretches[i].find(p)
		p.stretches[i].lane.remove(from, to, answered)
	}
	wakes := p.changed()
	for _, own := range p.stretches {
		if l := own.lane; len(l.stakes) == 0 {
			delete(s.lanes, l.slot)
			l.free()
		}
	}
	if p.stretches = nil; len(s.lanes) == 0 && s.grown {
		s.lanes, s.grown = nil, false
	}
	return wakes
}
