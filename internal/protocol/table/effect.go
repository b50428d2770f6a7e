package table

// Effect sums up what a request does to clients' keys, in one slot or in all. The coordinators of release 0.5 join those with |.
type Effect uint32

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

// The bits above the first byte say by how many holds it leaves more, or else fewer.
const countShift = 8

// Split returns the Effect's flags, and that count.
func (e Effect) Split() (flags byte, count int) { return byte(e), int(e >> countShift) }

// EffectFrom is the reverse of Split.
func EffectFrom(flags byte, count int) Effect { return Effect(flags) | Effect(count)<<countShift }

// BeforeV4 returns what a home of release 0.5 takes for the same. That has no Settles, and counts a claim that shrinks as a delete.
func (e Effect) BeforeV4() Effect {
	if e&(Settles|EndsAHold) == Settles {
		return e&^Settles | closesAKey
	}
	return e
}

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
	flags, count := e.Split()
	if s.effect |= Effect(flags); e&AddsHolds == 0 {
		s.holds -= count
	} else {
		s.holds += count
	}
}

// Sum returns that of all the changes.
func (s *Effects) Sum() Effect {
	if s.holds < 0 {
		return EffectFrom(byte(s.effect&^AddsHolds), -s.holds)
	}
	return EffectFrom(byte(s.effect), s.holds)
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
