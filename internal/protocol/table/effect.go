package table

import "math"

// Effect sums up what a request does to clients' keys, in one slot or in all. The coordinators of release 0.5 join those with |.
type Effect uint8

const (
	// EndsAHold is that of a confirm or a release.
	EndsAHold Effect = 1 << iota
	closesAKey
	setsAKey
	// AddsHolds is set if the request makes a hold, and leaves no fewer than there were.
	AddsHolds
	// Settles is that of a confirm, and of a claim that shrinks.
	Settles
)

// The bits above those say by how many holds it leaves more, or else fewer. mostCounted stands for any more.
const countShift, mostCounted = 5, 7

// WindsDown reports whether the request only deletes, or else ends holds, whatever else it does, and leaves
// fewer. Each such request uses up something that an earlier one has made, so they cannot go on for ever.
func (e Effect) WindsDown() bool { return e&(EndsAHold|AddsHolds) == EndsAHold || e == closesAKey }

// Effects works out an Effect.
type Effects struct {
	// effect has AddsHolds if any hold is made.
	effect Effect
	// holds is how many more there will be.
	holds int
}

// Add counts one change.
func (s *Effects) Add(old, change *Entry) {
	switch {
	case EndsHold(old, change):
		s.effect, s.holds = s.effect|EndsAHold, s.holds-1
	case change.IsHold() && !old.IsHold():
		s.effect, s.holds = s.effect|AddsHolds, s.holds+1
	}
	switch closes := Closes(old, change); {
	case closes && change.Deletes():
		s.effect |= closesAKey
	case closes:
		s.effect |= Settles
	case !change.Deletes():
		s.effect |= setsAKey
	}
}

// Join counts all the changes of one slot.
func (s *Effects) Join(e Effect) {
	count := int(e >> countShift)
	switch s.effect |= e & (1<<countShift - 1); {
	case e&AddsHolds == 0:
		s.holds -= count
	case count < mostCounted:
		s.holds += count
	default:
		s.holds += math.MaxInt16
	}
}

// Sum returns that of all the changes.
func (s *Effects) Sum() Effect {
	if s.holds < 0 {
		return s.effect&^AddsHolds | Effect(min(-s.holds, mostCounted))<<countShift
	}
	return s.effect | Effect(min(s.holds, mostCounted))<<countShift
}

// EffectOf returns that of some changes, which have yet to be applied.
func (t *Table) EffectOf(changes []Entry) Effect {
	var effects Effects
	for _, change := range changes {
		old, _ := t.Get(change.Key)
		if old, change, counts := Weighed(old, change); counts {
			effects.Add(&old, &change)
		}
	}
	return effects.Sum()
}
