package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/client"
)

// outboxEntry is the key that is written together with an order's confirmation. It has the customer's
// hash tag, which is what lets one write make both.
func outboxEntry(sale Sale) client.Item {
	return client.Item{Key: outboxPrefix + "{" + sale.Customer + "}:" + sale.Order, Value: encode(sale)}
}

// Consumer moves sales from the outbox to the database. Any number may run at once.
type Consumer struct {
	store
	db *sql.DB
}

// Run delivers sales until ctx ends. A watch may skip states, but an entry stays until it is delivered.
func (c Consumer) Run(ctx context.Context) error {
	outbox := Mirror{Prefix: outboxPrefix}
	return outbox.Follow(ctx, c.tutti, 100*time.Millisecond, func(entries map[string]client.Change, _ time.Time) {
		attempt(ctx, slices.Collect(maps.Values(entries)), c.deliver)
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
