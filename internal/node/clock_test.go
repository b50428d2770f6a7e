package node

import (
	"testing"
	"time"
)

// A leader whose clock missed a suspend would wake up believing in a lease that ran out long ago.
func TestTheClockCountsSuspendButNotStepsOfTheWallClock(t *testing.T) {
	var awake, wall, suspended time.Duration
	c := &clock{timeSuspended: func() time.Duration { return suspended }}
	last := c.at(0, 0)
	for _, event := range []struct {
		name                 string
		run, suspend, stepBy time.Duration
	}{
		{name: "running", run: time.Second},
		{name: "a suspend", suspend: 8 * time.Second},
		{name: "running after a suspend", run: time.Second},
		{name: "a step forward", stepBy: time.Hour},
		{name: "a step back", stepBy: -2 * time.Hour},
		{name: "a short suspend", suspend: 5 * time.Millisecond},
		{name: "a suspend and a step at once", run: time.Second, suspend: time.Minute, stepBy: -time.Hour},
	} {
		awake += event.run
		suspended += event.suspend
		wall += event.run + event.suspend + event.stepBy
		now := c.at(int64(awake), int64(wall))
		if got, want := now.Sub(last), event.run+event.suspend; got != want {
			t.Errorf("%s moves the clock by %v, not %v", event.name, got, want)
		}
		last = now
	}
}
