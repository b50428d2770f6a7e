package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
)

func TestAnOutageLastsUntilItsEnsembleAnswersOrIsNoLongerAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{born: time.Now()}
		c.routes.Store(new(make(routes, 2)))
		o, sick, sound := &c.sweeper.outages, &Call{slot: 0}, &Call{slot: slot.Count - 1}
		expect := func(when string, want bool) {
			t.Helper()
			isDown := c.Outage(time.Second)
			if got := isDown != nil && isDown(1); got != want || got && isDown(sound.slot) {
				t.Errorf("%s, the outage is %t, or includes the other ensemble", when, got)
			}
		}
		o.note(c, sick, c.now())
		expect("at its first sign", false)
		time.Sleep(time.Second)
		o.end(c, sound, c.now())
		expect("when another ensemble has answered", true)
		time.Sleep(outageLapses)
		expect("long after its last sign", false)
		o.note(c, sick, c.now())
		expect("at a new sign", false)
		time.Sleep(time.Second)
		o.end(c, sick, c.now())
		expect("after an answer", false)
	})
}

func TestALeaderThatFindsAKeyMarkedEndsAnOutage(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].inTurn("GET", "-TRYAGAIN x", "-TRYAGAIN undecided: x")
		_, err := c.Do(t.Context(), "GET", "a")
		expect(t, err, ErrNotApplied)
		if isDown := c.Outage(0); isDown != nil && isDown(slot.Of("a")) {
			t.Errorf("the ensemble counts as down after %v", err)
		}
	})
}
