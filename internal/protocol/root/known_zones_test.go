package root

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Zone 0 has seven nodes of thirteen, and four of them die. Those are most of the zone, but three of six are not.
func TestKnownF195DeclaringOneDeadNodeLostHoldsBackTheHealingOfItsZone(t *testing.T) {
	dead := []int{0, 3, 6, 9}
	afterDeclaring := func(lost ...int) *model {
		m := settledModel(t, 9, 3, 130)
		for i := 9; i < 13; i++ {
			n := m.newNode(i)
			n.Zone = "0"
			m.must(Join(n))
		}
		m.must(Rebalance(0))
		m.must(SetHealAfter(30 * time.Second))
		m.settle()
		m.kill(dead...)
		m.run(10 * time.Second)
		m.lose(lost...)
		m.run(3 * time.Minute)
		return m
	}
	// Two zones take four peers of five, so healing can do no more than that.
	unhealed := func(m *model) (ensembles int) {
		for e := range m.s.Ensembles() {
			ensembles += rank(len(m.up(e.View.Old)) < 4)
		}
		return ensembles
	}
	if left := unhealed(afterDeclaring()); left > 0 {
		t.Fatalf("%d ensembles are not healed though no node was declared lost", left)
	}

	m := afterDeclaring(dead[0])
	var failure error
	if left := unhealed(m); left > 0 {
		failure = fmt.Errorf("%d ensembles stay at three running peers", left)
		if !HealingHeldBack(m.s) {
			t.Error("status would not say that healing is held back")
		}
	}
	knownbug.Expect(t, "F195", failure)

	// The way out is to declare them all lost.
	m.lose(dead[1:]...)
	m.settle()
	m.checkLists(5, 2)
}

func TestKnownF122AnEndedRebalanceThrottlesMovesThatNeedNoCommand(t *testing.T) {
	for _, c := range []struct {
		name         string
		nodes        int
		before, then func(*model)
	}{
		{"a zone returns", 9, func(m *model) {
			m.must(SetHealAfter(time.Second))
			m.kill(m.inZone(2)...)
			m.run(time.Minute)
		}, (*model).restartAll},
		{"lists grow", 3, func(*model) {}, func(m *model) { m.join(3, 6) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := settledModel(t, c.nodes, 3, 360)
			mostAtOnce := func(d time.Duration) (most int) {
				for range d / tick {
					m.step()
					moving := 0
					for e := range m.s.Ensembles() {
						moving += rank(e.View.Changing() && e.ID != quorum.Root) // No throttle holds the root.
					}
					most = max(most, moving)
				}
				return most
			}
			m.must(Rebalance(1))
			m.settle()
			c.before(m)
			c.then(m)
			var failure error
			if mostAtOnce(5*time.Second) == 1 {
				failure = errors.New("one ensemble moves at a time")
			}
			knownbug.Expect(t, "F122", failure)

			// The way out is another rebalance.
			m.must(Rebalance(50))
			if most := mostAtOnce(5 * time.Second); most < 10 {
				t.Errorf("with a higher limit, %d ensembles move at once", most)
			}
		})
	}
}
