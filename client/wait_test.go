package client

import (
	"context"
	"testing"
	"time"
)

// A gateway's reads do not look at their context.
func TestAWaitEndsWithItsContextEvenIfItsReadsSucceed(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		reads := 0
		_, err := f.dial(Options{}).WaitReading(ctx, time.Hour, func(context.Context, ...string) ([]Item, error) {
			cancel()
			if reads++; reads > 1 {
				t.Fatal("it reads again after its caller has gone")
			}
			return []Item{{Key: "seat"}}, nil
		}, Item{Key: "seat"})
		expect(t, err, ErrNotApplied, context.Canceled)
	})
}
