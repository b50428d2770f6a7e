package root

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

// The only spare node has just had a move stand still, so the drain must wait before it tries that node again.
func TestANewLeaderKnowsWhichNodesToAvoid(t *testing.T) {
	m := settledModel(t, 5, 1, 1)
	m.join(5, 6)
	m.must(Drain(name(0)))
	spare := m.node(5).ID
	isTried := func() bool { return m.s.Ensemble(0).View.Has(spare) || m.s.Ensemble(0).Target.Has(spare) }
	if !m.s.Ensemble(0).View.Has(spare) {
		t.Fatal("the move has not begun")
	}
	m.root.Report(m.now, 0, meta.Report{Leads: []meta.Lead{{Ensemble: 0, Stalled: m.s.Ensemble(0).View.Version}}})
	if m.decide(); isTried() {
		t.Fatal("the move is not called off")
	}
	// The node restarts, and so joins again.
	m.must(Join(meta.Node{ID: spare, Name: name(5), Zone: m.node(5).Zone, Versions: thisRelease}))
	m.failOver()
	if m.run(leases(m.s, shunFor-1)); isTried() {
		t.Error("the new leader moves a peer onto the node too soon")
	}
	m.run(leases(m.s, 2))
	if m.settle(); !isTried() || m.node(5).Shunned {
		t.Error("the node is avoided for ever")
	}
}
