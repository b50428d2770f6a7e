package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
)

// outboxEntry is the key that is written together with an order's confirmation. It has the customer's
// hash tag, so it can take the room that her key gives up.
func outboxEntry(sale Sale) client.Item {
	return client.Item{Key: outboxPrefix + "{" + sale.Customer + "}:" + sale.Order, Value: encode(sale)}
}

// workers is how many sales a consumer delivers at once.
const workers = 16

// Consumer moves sales from the outbox to the database. Any number may run at once.
type Consumer struct {
	store
	db *sql.DB
}

// shopKey has the id of the database that the cluster's sales go to.
const shopKey = "shop:database"

var errOtherDatabase = errors.New("this cluster's sales go to another database, which would miss any that were delivered here; " +
	"name it with -postgres, or run beside its orders.db, or if it is gone for good delete the key " + shopKey)

// claimOutbox must succeed before Run. The first database to ask gets all the sales.
func (c Consumer) claimOutbox(ctx context.Context) error {
	for pause := time.Duration(0); sleep(ctx, pause); pause = time.Second {
		var own string
		var earlier any
		err := c.db.QueryRowContext(ctx, `SELECT id FROM shop`).Scan(&own)
		if err == nil {
			earlier, err = c.tutti.Do(ctx, "SET", shopKey, own, "NX", "GET")
		}
		switch {
		case err != nil:
			log.Printf("sales wait in the outbox until it is known that they belong in this database: %v", err)
		case earlier == nil || earlier == own:
			return nil
		default:
			return errOtherDatabase
		}
	}
	return ctx.Err()
}

// Run delivers sales until ctx ends. A watch may skip states, but an entry stays until it is delivered.
func (c Consumer) Run(ctx context.Context) error {
	outbox := Mirror{Prefix: outboxPrefix}
	return outbox.Follow(ctx, c.tutti, 100*time.Millisecond, func(entries map[string]client.Change, _ time.Time) {
		var group errgroup.Group
		group.SetLimit(workers)
		for _, entry := range entries {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				return c.deliver(ctx, entry)
			})
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			log.Printf("will try again: %v", err)
		}
	})
}

// deliver deletes an entry only once the database has committed it, so every sale is inserted at
// least once. The table's primary key makes that exactly once.
func (c Consumer) deliver(ctx context.Context, entry client.Change) error {
	var sale Sale
	if err := json.Unmarshal(entry.Value, &sale); err != nil {
		return fmt.Errorf("%s is not a sale: %w", entry.Key, err)
	}
	err := c.step("insert the sale", func() error { return record(ctx, c.db, sale) })
	if err != nil {
		return fmt.Errorf("inserting order %s: %w", sale.Order, err)
	}
	err = c.step("delete the entry", func() error {
		return c.tutti.CompareAndDelete(ctx, client.Item{Key: entry.Key, Version: entry.Version})
	})
	if shouldReadAgain(err) {
		return nil // the mirror will show whether it is still there
	}
	return err
}
