package table

// Growth is what a write does to the room that clients' keys need. Those have been counted with their allowances, so a write
// that stays within them is no growth.
type Growth struct {
	// Freed is how much less is reserved with RESERVE afterwards. Anything in the same request may use it.
	Freed int
	// Overwrites is set if the write does more than delete and confirm.
	Overwrites bool

	keys, allowances int
}

// GrowthOf weighs the changes of a write that is about to be made.
func GrowthOf(keys *Table, changes []Entry) (g Growth) {
	for _, change := range changes {
		old, _ := keys.Get(change.Key)
		old, change, counts := Weighed(old, change)
		if !counts {
			continue // Holds must end, and marks go, even when there is no room.
		}
		g.Freed += old.Reserve() - change.Reserve()
		longer := change.CountedSize() - old.CountedSize()
		confirms := !change.Deletes() && old.Expiry != 0 && change.Expiry == 0 && longer <= old.ConfirmAllowance()
		if confirms {
			g.keys += min(longer, 0)
			continue
		}
		g.keys += longer
		g.allowances += change.Expiry.holdAllowance() - old.Expiry.holdAllowance()
		g.Overwrites = g.Overwrites || !change.Deletes()
	}
	return g
}

// Bytes returns how much more room is needed afterwards. It may be negative.
func (g Growth) Bytes() int { return g.keys + max(g.allowances, 0) - g.Freed }

// keyOverhead is more than a key takes beyond its name and value, or a full cluster would let one
// large value be exchanged for many small ones that need more room.
const keyOverhead = 64

// CountedSize is an entry's size as if its value were not short, or zero if it is absent.
func (e *Entry) CountedSize() int {
	if e.Deletes() {
		return 0
	}
	return len(e.Key) + len(e.Value) + shortAllowance(len(e.Value)) + keyOverhead
}
