package table

// Effect sums up what a request does to clients' keys, in all its slots. Those of its slots are joined with |.
type Effect uint8

const (
	// EndsAHold is that of a confirm or a release.
	EndsAHold Effect = 1 << iota
	closesAKey
	setsAKey
	// AddsHolds is that of a slot in which the request makes a hold, and leaves no fewer than there were.
	AddsHolds
	// Settles is that of a confirm, and of a claim that shrinks.
	Settles
)

// WindsDown reports whether the request only deletes, or else ends holds, whatever else it does, and leaves
// fewer. Each such request uses up something that an earlier one has made, so they cannot go on for ever.
func (e Effect) WindsDown() bool { return e&(EndsAHold|AddsHolds) == EndsAHold || e == closesAKey }

// Effects works out the Effect in one slot.
type Effects struct {
	effect                 Effect
	holdsAdded, holdsEnded int
}

// Add counts one change.
func (s *Effects) Add(old, change *Entry) {
	switch {
	case EndsHold(old, change):
		s.effect |= EndsAHold
		if s.holdsEnded++; !change.Deletes() {
			s.effect |= Settles
		}
	case Closes(old, change) && change.Deletes():
		s.effect |= closesAKey
	case Closes(old, change):
		s.effect |= Settles
	case !change.Deletes():
		if s.effect |= setsAKey; change.IsHold() && !old.IsHold() {
			s.holdsAdded++
		}
	}
}

// Sum returns that of all the changes.
func (s *Effects) Sum() Effect {
	if s.holdsAdded >= max(s.holdsEnded, 1) {
		return s.effect | AddsHolds
	}
	return s.effect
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
