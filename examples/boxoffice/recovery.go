package main

import (
	"context"
	"encoding/json"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
)

const (
	// patience bounds one request or one piece of background work. Whatever it cuts short is done again later.
	patience = 10 * time.Second
	// workers is how many pieces of background work are done at once.
	workers = 16
)

// Recover settles orders that have run out of time, or whose process has died, until ctx ends.
// It needs no lock, and need not be right that the process is dead: see Settle.
func (o *Office) Recover(ctx context.Context) error {
	open := Mirror{Prefix: customerPrefix, Keep: func(value []byte) bool { return openOrder(value) != nil }}
	var previous map[string]client.Change
	return open.Follow(ctx, o.tutti, 250*time.Millisecond, func(current map[string]client.Change, _ time.Time) {
		var stuck []client.Change
		for key, customer := range current {
			if customer.Version == previous[key].Version && openOrder(customer.Value).needsWork() {
				stuck = append(stuck, customer)
			}
		}
		previous = current
		attempt(ctx, stuck, func(ctx context.Context, customer client.Change) error {
			_, err := o.Settle(ctx, customerName(customer.Key))
			return err
		})
	})
}

func openOrder(value []byte) *Order {
	var customer Customer
	if json.Unmarshal(value, &customer) != nil {
		return nil
	}
	return customer.Order
}

// attempt works on each key. One that fails stays in its mirror, and so comes round again.
func attempt(ctx context.Context, keys []client.Change, work func(context.Context, client.Change) error) {
	var group errgroup.Group
	group.SetLimit(workers)
	for _, key := range keys {
		group.Go(func() error {
			bounded, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return work(bounded, key)
		})
	}
	err := group.Wait()
	if err != nil && ctx.Err() == nil {
		log.Printf("will try again: %v", err)
	}
}
