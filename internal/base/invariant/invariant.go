// Package invariant checks, in every build, what must be true whatever the input. A node that finds
// otherwise stops, which its ensembles survive. They might not survive its going on.
package invariant

// Check panics unless an invariant, which the text states, holds.
func Check(holds bool, invariant string) {
	if !holds {
		panic("broken invariant: " + invariant)
	}
}
