// Package wait sleeps without outlasting a context, and wakes goroutines that sleep.
package wait

import (
	"context"
	"time"
)

// For waits for d, or until ctx ends. It reports whether ctx is still going.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Wake signals on a channel with room for one, and never blocks. A signal that is waiting there already will do.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
