package client

import (
	"testing"
	"time"
)

func TestWritesAreLimitedOnlyWhileAnswersAreSlow(t *testing.T) {
	const ms = instant(time.Millisecond)
	var l writeLimit
	answerFor := func(from, waited instant) {
		for now := from; now < from+500*ms; now += ms / 10 { // 10,000 a second
			l.answered(now, waited, 200*ms, true)
		}
	}
	if answerFor(0, ms); l.exceeded(100_000) {
		t.Error("a burst was refused although the node answers at once")
	}
	if answerFor(500*ms, 80*ms); l.exceeded(900) || !l.exceeded(1100) {
		t.Errorf("the limit should be the 1,000 answers of 100 ms: %+v", l)
	}
	if answerFor(1000*ms, ms); l.exceeded(100_000) {
		t.Error("the limit outlasts the overload")
	}
}

func TestTheBacklogOfAPauseIsNotOverload(t *testing.T) {
	const ms = instant(time.Millisecond)
	var l writeLimit
	for _, now := range []instant{1000 * ms, 1001 * ms, 1200 * ms, 1201 * ms} {
		if l.answered(now, 150*ms, 200*ms, true); l.exceeded(1000) {
			t.Fatalf("writes are refused after a late answer at %v", now)
		}
	}
}

func TestNeitherRefusalsNorAGapLiftTheLimit(t *testing.T) {
	const ms = instant(time.Millisecond)
	var l writeLimit
	for i := range instant(50_000) { // for 500 ms, one in ten is served
		l.answered(ms+i*ms/100, 300*ms, 200*ms, i%10 == 0)
	}
	if !l.exceeded(1100) {
		t.Errorf("the limit should be the 1,000 served in 100 ms: %+v", l)
	}
	l.answered(600*ms, 300*ms, 200*ms, true)
	if l.answered(601*ms, ms, 200*ms, false); !l.exceeded(1100) {
		t.Errorf("the limit was lifted while the node was still behind: %+v", l)
	}
}
