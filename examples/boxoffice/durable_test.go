package main

import (
	"context"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Below EXTRA, a power cut can bring back the journal whose deletion was the commit.
func TestSQLiteSyncsTheEndOfACommit(t *testing.T) {
	const extra = 3
	db, err := openDatabase(t.Context(), "", filepath.Join(t.TempDir(), "orders.db"))
	must(t, err)
	defer db.Close()
	var level int
	if must(t, db.QueryRow(`PRAGMA synchronous`).Scan(&level)); level != extra {
		t.Errorf("it syncs at level %d", level)
	}
}

func TestASaleOutlastsACrashOfAPostgresThatCommitsLazily(t *testing.T) {
	ctx, server := t.Context(), startPostgres(t)
	db, err := openDatabase(ctx, server.url, "")
	must(t, err)
	defer db.Close()
	db.SetMaxIdleConns(0)
	crash := func() {
		_ = server.end(syscall.SIGQUIT)
		server.start()
		eventually(t, db.Ping)
	}
	for _, setting := range []string{"synchronous_commit = off", "wal_writer_delay = '10s'"} {
		_, err := db.Exec("ALTER SYSTEM SET " + setting)
		must(t, err)
	}
	crash()
	must(t, record(ctx, db, Sale{"first", "ann", []string{"{A}:1"}, 1}))
	crash()
	if recorded, _, err := countOrders(ctx, db); recorded != 1 {
		t.Errorf("%d orders are left: %v", recorded, err)
	}
}

// PostgreSQL commits, and then waits for its standby. If that wait is broken off, the row is there, but only on the primary.
func TestARepeatedSaleWaitsForTheStandbyToo(t *testing.T) {
	ctx, server := t.Context(), startPostgres(t)
	db, err := openDatabase(ctx, server.url, "")
	must(t, err)
	defer db.Close()
	sales := []Sale{{"first", "ann", []string{"{A}:1"}, 1}, {"refused", "bob", []string{"{A}:1"}, 1}}
	for _, sale := range sales {
		must(t, record(ctx, db, sale))
	}
	_, err = db.Exec("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	must(t, err)
	_ = server.end(syscall.SIGQUIT)
	server.start()
	eventually(t, db.Ping)
	recordBriefly := func(sale Sale) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return record(ctx, db, sale)
	}
	for _, sale := range sales {
		if recordBriefly(sale) == nil {
			t.Errorf("order %q counts as durable, and no standby has been asked", sale.Order)
		}
	}
}

func TestASecondDatabaseTakesNoSales(t *testing.T) {
	w := newWorld(t)
	sell := func(name string) {
		office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
		must(t, office.Hold(t.Context(), name, Hold{Count: 1}))
		must(t, office.Pay(t.Context(), name, w.customers()[name].Order.quote()))
	}
	consumer := w.startPart("consumer")
	sell("ann")
	w.awaitRest()
	consumer.kill()
	sell("bob")

	t.Chdir(t.TempDir())
	stray := startBoxOffice(t, "-only", "consumer", "-addr", strings.Join(w.cluster.addrs(), ","))
	defer time.AfterFunc(testPatience, func() { _ = stray.cmd.Process.Signal(syscall.SIGTERM) }).Stop()
	if stray.cmd.Wait() == nil {
		t.Error("a consumer without -postgres has run")
	}
	consumer.start()
	w.audit()
}
