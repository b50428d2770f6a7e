package root

import "testing"

// The leaders are evened out one decision after the last move has been called off, and a command can come between.
func TestLeadersThatAreStillToBeEvenedOutUndoNoLaterPrefer(t *testing.T) {
	m := settledModel(t, 5, 1, 10)
	m.root.mustEven = true
	m.must(Prefer(name(0), 10))
	m.settle()
	for _, load := range Plan(m.s).Nodes {
		if load.Node.Name == name(0) && load.PlannedLeaders != 10 {
			t.Errorf("the node is to lead %d ensembles", load.PlannedLeaders)
		}
	}
}
