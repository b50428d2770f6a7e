package main

import (
	"cmp"
	"context"
	"time"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

// baskets compares holds on three rows and a pool with plain ones. In the usual sale most of them are
// refused, so it also has one in which the rows are as skewed, but every hold is soon released.
func baskets(ctx context.Context, t *trial) error {
	quiet, peak := t.open(20_800, 10*time.Second), t.closed(0, 1)
	emptier := peak
	emptier.Hot, emptier.Release, emptier.Abandon = 0, 1, 0
	for i, c := range []onsale.Config{quiet, peak, emptier} {
		name := []string{"quiet", "peak", "peak, all released"}[i]
		if err := t.measure(ctx, name+", plain", c); err != nil {
			return err
		}
		c.Basket, c.Concurrency = 3, min(c.Concurrency, cmp.Or(t.concurrency, 1024))
		if err := t.measure(ctx, name+", baskets", c); err != nil {
			return err
		}
	}
	return nil
}
