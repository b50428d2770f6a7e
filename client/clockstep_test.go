package client

import (
	"context"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/clockstep"
)

// Such a deadline comes from time.Unix, or from a header.
func TestADeadlineByTheTimeOfDayHoldsAfterTheClockHasBeenSet(t *testing.T) {
	for _, step := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		c := &Client{born: clockstep.By(t, time.Now(), -step)}
		ctx, cancel := context.WithDeadline(t.Context(), time.Now().Add(time.Hour).Round(0))
		defer cancel()
		if left := c.deadline(ctx) - c.now(); left.Round(time.Hour) != time.Hour {
			t.Errorf("after a step of %v, a call has %v of its hour", step, left)
		}
	}
}
