package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// A leader whose clock missed a suspend would wake up believing in a lease that ran out long ago.
func TestTheClockCountsSuspendButNotStepsOfTheWallClock(t *testing.T) {
	var awake, wall, suspended time.Duration
	c := &clock{timeSuspended: func() time.Duration { return suspended }}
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
		if got := c.sleptBy(awake, wall); got != suspended {
			t.Errorf("after %s it has slept for %v, not %v", event.name, got, suspended)
		}
	}
}

// Go's clock runs up to a fifth fast or slow, and the thread may be interrupted between any two readings.
func TestTheClockFollowsTheOscillatorUnderAnySlew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var raw, slewed, percent, last time.Duration
	pass := func() {
		d := time.Duration(random.Int64N(1 << random.IntN(18)))
		raw, slewed = raw+d, slewed+d*percent/100
	}
	c := &clock{oscillator: func() time.Duration { pass(); return raw }}
	for i := range 200_000 {
		if i%1000 == 0 {
			percent = time.Duration(80 + 20*random.IntN(3))
		}
		pass()
		called := raw
		got := c.awakeBy(slewed, func() time.Duration { pass(); return slewed })
		if got < last || got > raw || got < called-mono.Trail {
			t.Fatalf("it reads %v after %v, while the oscillator goes from %v to %v", got, last, called, raw)
		}
		last = got
	}
}

func BenchmarkClock(b *testing.B) {
	c := newClock()
	for name, read := range map[string]func(){"time.Now": func() { _ = time.Now().UnixNano() }, "oscillator": func() { oscillator() }, "Awake": func() { c.Awake() }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
