package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"
)

// Tutti sells no seat twice, but a database can outlive a cluster, or be shared with another by
// mistake. So a trigger gives each seat of a new order a row in tickets, whose key is the seat, and the
// database itself refuses an order that has another's seat. Such an order is kept in refused_orders.
const tables = `
	CREATE TABLE IF NOT EXISTS orders (id TEXT PRIMARY KEY, customer TEXT NOT NULL, seats TEXT NOT NULL, price INTEGER NOT NULL);
	CREATE TABLE refused_orders (
		id TEXT PRIMARY KEY, customer TEXT NOT NULL, seats TEXT NOT NULL, price INTEGER NOT NULL, reason TEXT NOT NULL);
	CREATE TABLE tickets (seat TEXT PRIMARY KEY, order_id TEXT NOT NULL);`

// Each of these also issues the tickets of any orders that are there already.
const (
	postgresTrigger = `
	CREATE FUNCTION issue_tickets() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO tickets SELECT unnest(string_to_array(NEW.seats, ' ')), NEW.id;
		RETURN NULL;
	END $$;
	CREATE TRIGGER issue_tickets AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION issue_tickets();
	INSERT INTO tickets SELECT unnest(string_to_array(seats, ' ')), id FROM orders;`

	sqliteTrigger = `
	CREATE TRIGGER issue_tickets AFTER INSERT ON orders BEGIN
		INSERT INTO tickets SELECT value, NEW.id FROM json_each('["' || replace(NEW.seats, ' ', '","') || '"]');
	END;
	INSERT INTO tickets SELECT value, orders.id FROM orders, json_each('["' || replace(seats, ' ', '","') || '"]');`
)

// Places on the floor are all alike, so no key can clash. A second trigger counts their tickets instead.
// These take the pattern of those tickets' names, and the floor's capacity.
const (
	standingTable = `
	CREATE TABLE standing (sold INTEGER NOT NULL CHECK (sold <= %[2]d));
	INSERT INTO standing SELECT count(*) FROM tickets WHERE seat LIKE '%[1]s';`

	postgresCounter = `
	CREATE FUNCTION count_standing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE standing SET sold = sold + 1;
		RETURN NULL;
	END $$;
	CREATE TRIGGER count_standing AFTER INSERT ON tickets FOR EACH ROW WHEN (NEW.seat LIKE '%[1]s') EXECUTE FUNCTION count_standing();`

	sqliteCounter = `
	CREATE TRIGGER count_standing AFTER INSERT ON tickets WHEN NEW.seat LIKE '%[1]s' BEGIN
		UPDATE standing SET sold = sold + 1;
	END;`
)

// shopTable takes a random id, which tells this database from any other.
const shopTable = `
	CREATE TABLE shop (id TEXT NOT NULL);
	INSERT INTO shop VALUES ('%s');`

// openDatabase is connect, and makes the tables if they are missing.
func openDatabase(ctx context.Context, postgres, file string) (*sql.DB, error) {
	db, err := connect(postgres, file)
	if err != nil {
		return nil, err
	}
	if err := ensureSchema(ctx, db, postgres != ""); err != nil {
		db.Close()
		return nil, err
	}
	return db, nil
}

// connect prepares to use PostgreSQL, or if none is named an SQLite file. The database need not be up.
// A sale leaves the outbox as soon as it is committed, so each commit must outlast a power cut.
func connect(postgres, file string) (*sql.DB, error) {
	// SQLite commits by deleting its journal, and only EXTRA syncs that.
	driver, source, connections := "sqlite", file+"?_pragma=busy_timeout(5000)&_pragma=synchronous(EXTRA)&_pragma=fullfsync(1)", 1
	if postgres != "" {
		config, err := pgx.ParseConfig(postgres)
		if err != nil {
			return nil, err
		}
		config.RuntimeParams["synchronous_commit"] = "on"
		driver, source, connections = "pgx", stdlib.RegisterConnConfig(config), workers
	}
	db, err := sql.Open(driver, source)
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(connections)
	db.SetMaxIdleConns(connections)
	return db, nil
}

func ensureSchema(ctx context.Context, db *sql.DB, isPostgres bool) error {
	trigger, counter := sqliteTrigger, sqliteCounter
	if isPostgres {
		trigger, counter = postgresTrigger, postgresCounter
	}
	if err := ensureTable(ctx, db, "tickets", tables+trigger); err != nil {
		return err
	}
	if err := ensureTable(ctx, db, "shop", fmt.Sprintf(shopTable, rand.Text())); err != nil {
		return err
	}
	return ensureTable(ctx, db, "standing", fmt.Sprintf(standingTable+counter, floor.Pool+":%", floor.Capacity))
}

// ensureTable creates a schema, unless the given table of it exists.
func ensureTable(ctx context.Context, db *sql.DB, table, schema string) error {
	if hasTable(ctx, db, table) {
		return nil
	}
	err := createSchema(ctx, db, schema)
	if err != nil && !hasTable(ctx, db, table) { // another process may have been quicker
		return fmt.Errorf("opening the database of orders: %w", err)
	}
	return nil
}

// awaitSchema tries ensureSchema until it succeeds or ctx ends, and reports which.
func awaitSchema(ctx context.Context, db *sql.DB, isPostgres bool) bool {
	for pause := time.Duration(0); sleep(ctx, pause); pause = min(2*pause+100*time.Millisecond, 5*time.Second) {
		bounded, cancel := context.WithTimeout(ctx, time.Minute)
		err := ensureSchema(bounded, db, isPostgres)
		cancel()
		if err == nil {
			return true
		}
		log.Printf("sales wait in the outbox, and this will be tried again: %v", err)
	}
	return false
}

func hasTable(ctx context.Context, db *sql.DB, table string) bool {
	_, err := db.ExecContext(ctx, `SELECT 1 FROM `+table+` LIMIT 0`)
	return err == nil
}

func createSchema(ctx context.Context, db *sql.DB, schema string) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, schema); err != nil {
		return errors.Join(err, tx.Rollback())
	}
	return tx.Commit()
}

// record puts a sale in orders, or else in refused_orders. It is safe to repeat.
// A repeat writes the row again. The first commit may show before a standby has it, and only a write waits for that.
func record(ctx context.Context, db *sql.DB, sale Sale) error {
	row := []any{sale.Order, sale.Customer, strings.Join(sale.Seats, " "), sale.Price}
	_, err := db.ExecContext(ctx, `INSERT INTO orders (id, customer, seats, price) VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO UPDATE SET id = excluded.id`, row...)
	if err == nil {
		return nil
	}
	clash := findClash(ctx, db, sale)
	if clash == "" {
		return err // It may pass, so the sale stays in the outbox.
	}
	log.Printf("SEAT SOLD TWICE: the database refuses order %s of customer %s, since %s. "+
		"The order goes to the table refused_orders, and a person must settle it. Does this database belong to another cluster?",
		sale.Order, sale.Customer, clash)
	_, err = db.ExecContext(ctx,
		`INSERT INTO refused_orders (id, customer, seats, price, reason) VALUES ($1, $2, $3, $4, $5) ON CONFLICT (id) DO UPDATE SET id = excluded.id`,
		append(row, clash)...)
	return err
}

// findClash describes a seat of the sale that is in another order, or a floor that has no room for it. It returns "" if it can find none.
func findClash(ctx context.Context, db *sql.DB, sale Sale) string {
	for _, seat := range sale.Seats {
		var other string
		err := db.QueryRowContext(ctx, `SELECT order_id FROM tickets WHERE seat = $1 AND order_id <> $2`, seat, sale.Order).Scan(&other)
		if err == nil {
			return fmt.Sprintf("seat %s is in order %s", seat, other)
		}
		if !errors.Is(err, sql.ErrNoRows) {
			return ""
		}
	}
	standing, sold := strings.Count(strings.Join(sale.Seats, " "), floor.Pool+":"), 0
	// If the order was inserted after all, its own places are among those sold.
	err := db.QueryRowContext(ctx, `SELECT sold FROM standing WHERE NOT EXISTS (SELECT 1 FROM orders WHERE id = $1)`, sale.Order).Scan(&sold)
	if err == nil && sold+standing > floor.Capacity {
		return fmt.Sprintf("other orders have %d of the floor's %d places", sold, floor.Capacity)
	}
	return ""
}

// countOrders returns how many orders the database has accepted, and how many it has refused.
func countOrders(ctx context.Context, db *sql.DB) (recorded, refused int64, err error) {
	err = db.QueryRowContext(ctx, `SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM refused_orders)`).Scan(&recorded, &refused)
	return recorded, refused, err
}
