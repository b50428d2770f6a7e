package root

import (
	"testing"
	"time"
)

// The cluster is founded on three nodes, and never has more than three that work.
func TestAJoinerDoesNotMakeAFoundingWaitForMoreNodes(t *testing.T) {
	for when, before := range map[string]func(*model){"after the plan": (*model).decide, "before the plan": func(*model) {}} {
		m := newModel(t, 3, 1, 5, 4)
		before(m)
		m.kill(0)
		m.join(3, 4)
		m.lose(0)
		m.run(time.Minute)
		if v := m.s.Ensemble(0).View; v.Founding() || len(m.up(v.Old)) != 3 {
			t.Errorf("with a join %s, the view is %v", when, v)
		}
	}
}
