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
// A command starts when the earlier ones that conflict with it have left. Two baskets do not conflict by making the same check, or by
// taking from one pool: those are concurrent, as if they had come on different connections. A basket may also start beside earlier
// commands that could change only some of its outcomes, with a basket.Precedence that forbids those.
//
// A command waits only for earlier ones, and only before it starts. Calls must not overlap.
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
	kind
	// isClear is set once no earlier command bears on it. That cannot change.
	isClear bool
	// postponed counts the tries that its Precedence has ended. hasTried is set if it has waited for no rival since the last.
	postponed int
	hasTried  bool
	// heirs are waiting for it to leave.
	heirs []*Place
}

// kind has spans set for a request across slots, and isBasket if that is a CAS.DO.
type kind struct{ spans, isBasket bool }

// Wakes is the commands whose waits a call has ended. Its caller must run them.
type Wakes []*Place

// Run wakes them in order. It must not be called under a lock that they need.
func (w Wakes) Run() {
	for _, p := range w {
		p.Wake()
	}
}

// Has reports whether a new command of one slot must Join.
func (s *Sequence) Has(slot int) bool { return s.lanes[uint16(slot)] != nil }

// SpansAny reports whether a request across slots has one that matches.
func (s *Sequence) SpansAny(matches func(slot int) bool) bool {
	for slot, l := range s.lanes {
		if matches(int(slot)) && slices.ContainsFunc(l.stakes, func(st stake) bool { return st.spans }) {
			return true
		}
	}
	return false
}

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
	*p = Place{Wake: p.Wake, number: s.joined, kind: kind{spans: spans}}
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
		at, p.stretches = len(p.stretches), append(p.stretches, stretch{lane: l, from: len(l.stakes)})
	}
	own := &p.stretches[at]
	if own.length == mostStakes {
		own.lane.stakes[len(own.lane.stakes)-1] = stake{place: p, number: p.number, kind: p.kind, role: needsSlot}
		return
	}
	st.place, st.number, st.kind = p, p.number, p.kind
	own.lane.add(st)
	own.length++
}

// mostAhead is how many stakes may be ahead of a request across slots that starts. That is as many orders as may wait at a pool's leader.
const mostAhead = 2 * basket.LongestLine

// ahead is the earlier places that bear on one. The others are not looked for if one bars it.
type ahead struct {
	barring, freeing *Place
	rivals           []*Place
}

// lookAhead finds all rivals, and the nearest of the other kinds. Waiting for that one wakes few commands at a time.
func (p *Place) lookAhead() (a ahead) {
	for i := 0; i < len(p.stretches) && !p.isClear; i++ {
		earlier, own := p.stretches[i].split(p)
		if len(earlier) > mostAhead && p.spans {
			return ahead{barring: earlier[len(earlier)-mostAhead-1].place}
		}
		for j := len(earlier) - 1; j >= 0; j-- {
			for k := range own {
				if e := &earlier[j]; e.mayBearOn(&own[k]) && a.note(e.place, e.bearingOn(&own[k])) {
					return a
				}
			}
		}
	}
	p.isClear = a.freeing == nil && a.rivals == nil
	return a
}

func (a *ahead) note(earlier *Place, b bearing) (isBarred bool) {
	switch b {
	case bars:
		a.barring = earlier
	case frees:
		a.freeing = cmp.Or(a.freeing, earlier)
	case rivals:
		a.rivals = append(a.rivals, earlier)
	}
	return b == bars
}

// MayStart reports whether a command of one slot may be sent, or be sent again.
func (p *Place) MayStart() bool { return p.lookAhead().barring == nil }

// Start reports that of any command. If not, the command is woken later.
//
// A basket with several rivals ahead is tried beside them, and again when the first has left. So a crowd that wants one seat is refused
// together. After each further try it waits for twice as many, in case they all leave the seat free.
func (p *Place) Start() (_ basket.Precedence, starts bool) {
	const mostDoublings = 16
	a := p.lookAhead()
	slices.SortFunc(a.rivals, inOrder)
	awaited, rivals := a.barring, slices.Compact(a.rivals)
	switch {
	case awaited != nil:
	case a.freeing != nil && p.postponed > 0:
		awaited = a.freeing
	case len(rivals) == 1 || len(rivals) > 1 && p.hasTried:
		awaited, p.hasTried = rivals[min(1<<min(max(p.postponed-1, 0), mostDoublings), len(rivals))-1], false
	}
	if awaited != nil {
		awaited.heirs = append(awaited.heirs, p)
	}
	return basket.Precedence{OnlyRefusal: len(rivals) > 0, AfterDelete: a.freeing != nil}, awaited == nil
}

func inOrder(a, b *Place) int { return cmp.Compare(a.number, b.number) }

// Postpone comes before the next Start of a basket that had a Precedence, and has not applied.
func (p *Place) Postpone() { p.postponed, p.hasTried = p.postponed+1, true }

// Answered returns from when the time of a command that has waited starts afresh, or zero. Time that it spends behind
// commands which are being served is not held against it.
func (p *Place) Answered() (latest mono.Time) {
	for i := range p.stretches {
		_, own := p.stretches[i].split(p)
		latest = max(latest, own[0].answered)
	}
	return latest
}

// IsAwaited reports whether a later command is waiting for this one.
func (p *Place) IsAwaited() bool { return len(p.heirs) > 0 }

// Leave ends the stay of a command, which has applied or never will, and is not waiting to be woken. The time is when the
// cluster last answered it, or a command that it waited for. It may be zero.
func (s *Sequence) Leave(p *Place, answered mono.Time) Wakes {
	for i := range p.stretches {
		l := p.stretches[i].lane
		earlier, own := p.stretches[i].split(p)
		if l.remove(len(earlier), len(earlier)+len(own), answered); len(l.stakes) == 0 {
			delete(s.lanes, l.slot)
			l.free()
		}
	}
	if len(s.lanes) == 0 && s.grown {
		s.lanes, s.grown = nil, false
	}
	wakes := p.heirs
	p.stretches, p.heirs = nil, nil
	slices.SortFunc(wakes, inOrder)
	return wakes
}
