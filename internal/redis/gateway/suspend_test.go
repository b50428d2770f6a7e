package gateway

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/clockstep"
)

func TestASuspendCountsAsAPause(t *testing.T) {
	p := newPauseWatch(discard)
	woke := clockstep.By(t, p.start.Add(pulseEvery), time.Minute)
	if !p.sleptOn(woke, woke) {
		t.Error("a write that is read before the next pulse is sent")
	}
	if p.beat(woke); !p.sleptOn(woke, woke) {
		t.Error("a write that is read just after that pulse is sent")
	}
	if later := woke.Add(drainTime); p.sleptOn(later, later) {
		t.Error("a fresh write is refused")
	}
}
