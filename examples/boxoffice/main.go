// Boxoffice sells the seats and standing room of a hall on Tutti, with a live seat map, orders that span rows, and an
// outbox that takes each sale to a database exactly once. With no flags it starts all that it needs:
//
//	go run .
//
// Read order.go first. ../../docs/orders.md explains why it is safe.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
)

var (
	addrs = flag.String("addr", "", "`address` of a Tutti cluster, as tutti status prints it (default: start a temporary one)")
	// -postgres lets processes on several machines share the sales. Its speed was not compared with SQLite's. It is off so
	// that the example runs with only Go installed. Turn it on to run the parts as a real shop would. See
	// journal/box-office.md.
	postgres = flag.String("postgres", "", "`URL` of a PostgreSQL database (default: SQLite, which with -addr is kept in ./orders.db)")
	listen   = flag.String("listen", "127.0.0.1:8080", "`address` of the web server")
	holdTime = flag.Duration("hold", time.Minute, "how long a customer has to pay")
	fans     = flag.Int("fans", 30, "how many simulated fans shop at once")
	only     = flag.String("only", "", "run only this `part`: web or consumer")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := run(ctx)
	if err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if *only != "" && *only != "web" && *only != "consumer" {
		return errors.New("-only must be web or consumer")
	}
	if *holdTime <= 0 {
		return errors.New("-hold must be positive, since a hold without a timer could strand its seats")
	}
	nodes := strings.Split(*addrs, ",")
	dir := "."
	if *addrs == "" {
		var err error
		dir, err = os.MkdirTemp("", "boxoffice-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		fmt.Println("building Tutti and starting five nodes")
		binary, err := buildTutti(ctx, dir)
		if err != nil {
			return err
		}
		cluster, err := startCluster(binary, dir)
		if err != nil {
			return err
		}
		defer cluster.stop()
		for _, node := range cluster.nodes {
			fmt.Printf("  %s, process %d\n", node.Addr, node.PID)
		}
		nodes = cluster.addrs()
	}

	tutti, err := client.Dial(ctx, client.Options{Addrs: nodes})
	if err != nil {
		return err
	}
	defer tutti.Close()
	db, err := connect(*postgres, filepath.Join(dir, "orders.db"))
	if err != nil {
		return err
	}
	defer db.Close()
	if *addrs == "" {
		// A new cluster must not sell until it is known that no seat has been sold.
		if err := ensureSchema(ctx, db, *postgres != ""); err != nil {
			return err
		}
		recorded, _, err := countOrders(ctx, db)
		if err != nil {
			return err
		}
		if recorded > 0 {
			return fmt.Errorf("the database has %d orders, whose seats a new cluster would sell again; name their cluster with -addr, or use an empty database", recorded)
		}
	}

	group, ctx := errgroup.WithContext(ctx)
	if *only != "consumer" {
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return fmt.Errorf("%w; choose another address with -listen", err)
		}
		office := &Office{store: store{tutti: tutti}, holdTime: *holdTime}
		web := &Web{office: office, db: db}
		crowd := Crowd{URL: "http://" + listener.Addr().String(), Fans: *fans, Think: 6 * time.Second}
		group.Go(func() error { return web.Serve(ctx, listener) })
		go crowd.Run(ctx)
		fmt.Println("ready: open", crowd.URL)
	}
	group.Go(func() error {
		// Selling does not wait for this.
		if !awaitSchema(ctx, db, *postgres != "") || *only == "web" {
			return nil
		}
		consumer := Consumer{store: store{tutti: tutti}, db: db}
		if err := consumer.claimOutbox(ctx); err != nil {
			return err
		}
		return consumer.Run(ctx)
	})
	return group.Wait()
}
