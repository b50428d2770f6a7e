package resp

import (
	"testing"
	"time"
)

// runFor waits until the server has been running for so much longer.
func (f *fixture) runFor(d time.Duration) {
	end := f.runningTime.at(time.Now()) + d
	f.await("the time has passed", func() bool { return f.runningTime.at(time.Now()) > end })
}

// The client sends its pipeline without a break. It is the node that is slow to read the last write.
func TestALessonDoesNotLapseWhileThePipelineLiesInTheSocket(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	leading, c := f.node.Routes(), f.dial()
	f.node.giveAway(3)
	f.node.stall(true)
	c.send("GET a", "SET a 1", "SET b 1", "DBSIZE")
	f.await("the node has the write of b", func() bool { return f.node.pending() == 1 })
	c.send("SET a 2")
	f.node.with(func() { f.node.routes = leading })
	f.runFor(2 * quietAfterRedirect)
	f.node.stall(false)
	c.expect("MOVED...", "MOVED...", "OK", "...", "NOTAPPLIED a command of this slot has just been redirected...")
}

func TestAPauseOfTheProcessDoesNotPassForAClientsSilence(t *testing.T) {
	var clock runningTime
	now := time.Now()
	for range 10 {
		now = now.Add(pulseEvery)
		clock.beat(now)
	}
	before, woke := clock.at(now), now.Add(time.Hour)
	unnoticed := clock.at(woke)
	clock.beat(woke)
	if before != 9*pulseEvery || unnoticed != 10*pulseEvery || clock.at(woke) != unnoticed {
		t.Errorf("the clock shows %v before the pause, and %v and %v after it", before, unnoticed, clock.at(woke))
	}
}
