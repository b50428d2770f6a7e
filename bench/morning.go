package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/bench/stock"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/network/auth"
)

const (
	morningSeats = 12_000_000
	// openSales share Brightgate's peak at any moment. With usualSale, ten minutes have 100.
	openSales = 4
	usualSale = 24 * time.Second
	saleSeats = 120_000
	// saleSetUp is how long before its opening a sale's generator is started.
	saleSetUp    = 3 * time.Second
	freezeLength = 8 * time.Second
	// Half of the fans' writes are for seats, and the other half for places in one pool.
	morningReads, seatWrites, poolWrites = 1_500_000, 30_000, 30_000
	// With two workers, a sale's generator was itself up to 14 ms behind. A third costs the nodes a tenth more, for its packets.
	saleWorkers = 3
)

// opening is one on-sale, in whole seconds from the start of the morning.
type opening struct{ at, length time.Duration }

// openings cuts the morning at random seconds, once for each of the sales that are open together.
func openings(morning time.Duration, random *rand.Rand) (all []opening) {
	seconds, sales := int(morning/time.Second), max(int(morning/usualSale), 2)
	for range openSales {
		lastSeconds := append(random.Perm(seconds - 1)[:sales-1], seconds-1)
		slices.Sort(lastSeconds)
		var at time.Duration
		for _, last := range lastSeconds {
			end := time.Duration(last+1) * time.Second
			all, at = append(all, opening{at, end - at}), end
		}
	}
	return all
}

// sharedMorning has many sales, bots and a frozen node share one large cluster.
func sharedMorning(ctx context.Context, t *trial) error {
	length := cmp.Or(t.duration, 10*time.Minute).Truncate(time.Second)
	if t.cluster.dev == nil || length < 3*freezeLength {
		return fmt.Errorf("it needs the system tutti, tutti-tls or baseline, and a -duration of at least %v", 3*freezeLength)
	}
	disk, err := t.measureFloor(ctx, "floor", 2*time.Second)
	if err != nil {
		return err
	}
	if err := t.storeSeats(ctx, morningSeats); err != nil {
		return err
	}
	bots := winning(t.closed(0, 1))
	if bots.Connect, err = t.connectBots(ctx); err != nil {
		return err
	}
	began := time.Now().Add(saleSetUp + time.Second).Truncate(time.Second)
	frozenAt := began.Add(length / 2).Truncate(time.Second)
	bots.StartAt, bots.Duration = began, length

	plan := openings(length, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	sales, errs := make([]*onsale.Report, len(plan)), make([]error, len(plan))
	var pool *onsale.Report
	var poolErr, probeErr error
	var bare map[int64]time.Duration
	var strains map[int64]strain
	var running sync.WaitGroup
	for i, o := range plan {
		running.Go(func() {
			sales[i], errs[i] = t.openSale(ctx, began.Add(o.at), o.length, "--workers", fmt.Sprint(saleWorkers),
				"--reads", fmt.Sprint(morningReads/openSales), "--writes", fmt.Sprint(seatWrites/openSales))
		})
	}
	// One generator must see all of a pool's requests to check them.
	running.Go(func() {
		pool, poolErr = t.openSale(ctx, began, length, "--standing", "1", "--reads", "0", "--writes", fmt.Sprint(poolWrites))
	})
	running.Go(func() {
		nodes := t.cluster.dev.Nodes()
		n := nodes[rand.IntN(len(nodes))]
		wait.For(ctx, time.Until(frozenAt))
		n.Freeze()
		wait.For(ctx, freezeLength)
		n.Thaw()
	})
	running.Go(func() { bare, probeErr = disk.slowestEachSecond(ctx, time.Until(began)+length) })
	running.Go(func() { strains = t.watchStrain(ctx, began, length) })
	err = t.measure(ctx, "bots", bots)
	running.Wait()
	if err = errors.Join(append(errs, err, poolErr, probeErr)...); err != nil {
		return err
	}
	m := judgeMorning(append(sales, pool), t.last().Report, frozenAt)
	t.add(&result{Step: "fans", Report: m.all, PerSecond: float64(m.all.Summary.Answered()) / m.all.Summary.Seconds})
	m.printSeconds(os.Stdout, bare, strains, t.verbose)
	fmt.Printf("morning, %s, run %d: %v\n", t.system, t.run, m)
	return nil
}

// storeSeats sells about so many seats for good.
func (t *trial) storeSeats(ctx context.Context, seats int) error {
	const venues = 2 // One cannot be large enough.
	for range venues {
		fill := t.filling(seats / venues)
		fill.Writes, fill.Concurrency, fill.Hold, fill.AuditWithin = 1, 4096, time.Hour, 10*time.Minute
		if err := t.measure(ctx, "fill", fill); err != nil {
			return err
		}
	}
	return nil
}

// connectBots returns a stock client at an address of its own, with a gateway on the load's cores. Where there are users, it is one of its own too.
func (t *trial) connectBots(ctx context.Context) (connector, error) {
	gateway, err := t.cluster.dev.AddGateway(ctx)
	if err != nil {
		return nil, err
	}
	o := rueidis.ClientOption{InitAddress: []string{gateway.Addr}, Dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}}
	if t.cluster.credentials != "" {
		o.Username, o.Password = "bots", fmt.Sprintf("%016x", rand.Uint64())
		file := filepath.Join(t.data, "bots.password")
		if err := os.WriteFile(file, []byte(o.Password), 0o600); err != nil {
			return nil, err
		}
		_, err := t.cluster.dev.Admin(ctx, "user", "add", o.Username, "--role", "write", "--new-password-file", file)
		if err != nil {
			return nil, err
		}
	}
	return stock.Rueidis(o, 0, stock.CAS), nil
}

// openSale runs tutti bench on fresh keys. In a process of its own, its set-up and audit delay no other sale's generator.
func (t *trial) openSale(ctx context.Context, at time.Time, length time.Duration, flags ...string) (*onsale.Report, error) {
	wait.For(ctx, time.Until(at)-saleSetUp)
	sale := exec.CommandContext(ctx, t.tutti, "bench", "--json", "--addr", t.cluster.dev.Address()[0],
		"--start-at", fmt.Sprint(at.Unix()), "--duration", length.String(), "--seats", fmt.Sprint(saleSeats))
	sale.Args = append(sale.Args, flags...)
	// With a thread for every core each, the generators kept each other waiting for 10 ms and more.
	sale.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(len(t.loadCPUs)/openSales, 2)))
	if t.cluster.credentials != "" {
		authority, password := auth.ClientFiles(t.cluster.credentials, auth.Write)
		sale.Args = append(sale.Args, "--ca", authority, "--password-file", password)
	}
	out, err := sale.Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		return nil, fmt.Errorf("a sale failed: %s", exit.Stderr)
	}
	report := new(onsale.Report)
	if err = cmp.Or(err, json.Unmarshal(out, report)); err == nil && report.Began.Sub(at) > time.Second/10 {
		err = fmt.Errorf("a sale opened %v late, so the load was too light", report.Began.Sub(at))
	}
	return report, err
}
