package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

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
	err := c.step("insert the sale", func() error {
		_, err := c.db.ExecContext(ctx,
			`INSERT INTO orders (id, customer, seats, price) VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO NOTHING`,
			sale.Order, sale.Customer, strings.Join(sale.Seats, " "), sale.Price)
		return err
	})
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

// openDatabase connects to PostgreSQL, or if none is named opens an SQLite file.
func openDatabase(ctx context.Context, postgres, file string) (*sql.DB, error) {
	driver, source, connections := "pgx", postgres, workers
	if postgres == "" {
		driver, source, connections = "sqlite", file+"?_pragma=busy_timeout(5000)", 1
	}
	db, err := sql.Open(driver, source)
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(connections)
	db.SetMaxIdleConns(connections)
	const schema = `CREATE TABLE IF NOT EXISTS orders (
		id TEXT PRIMARY KEY, customer TEXT NOT NULL, seats TEXT NOT NULL, price INTEGER NOT NULL)`
	_, err = db.ExecContext(ctx, schema)
	if err != nil { // PostgreSQL refuses one of two processes that create a table at the same moment
		_, err = db.ExecContext(ctx, schema)
	}
	if err != nil {
		db.Close()
		return nil, fmt.Errorf("opening the database of orders: %w", err)
	}
	return db, nil
}
