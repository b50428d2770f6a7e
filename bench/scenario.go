package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

// scenario is a series of measurements on one freshly started system.
type scenario struct {
	name, about string
	systems     []string
	run         func(context.Context, *trial) error
}

var (
	everyStore = []string{"tutti", "tutti-gateway", "etcd", "valkey", "valkey-majority"}
	tuttiAlone = []string{"tutti"}
)

var scenarios = []scenario{
	{"full", "Brightgate's peak for 60 s: 1.5M reads and 60,000 writes a second", tuttiAlone,
		single(func(t *trial) onsale.Config { return t.open(1_560_000, time.Minute) })},
	{"latency", "the on-sale's mix at 20,000 requests a second, beside the floor", append([]string{"floor"}, everyStore...),
		single(func(t *trial) onsale.Config { return t.open(20_000, 20*time.Second) })},
	{"onset", "how slowly the machine itself takes up a sudden load", []string{"floor"}, measureOnset},
	{"quiet", "what a gateway adds to a hold, at 5,000 requests a second", []string{"tutti", "tutti-gateway"}, quiet},
	{"peak-mix", "closed loop, 25 reads to a write", everyStore,
		single(func(t *trial) onsale.Config { return t.closed(25, 1) })},
	{"peak-reads", "closed loop, 200 reads to a write, for the CPU cost of a read", everyStore,
		single(func(t *trial) onsale.Config { return t.closed(200, 1) })},
	{"peak-writes", "closed loop, writes that nearly all win", everyStore,
		single(func(t *trial) onsale.Config { return winning(t.closed(0, 1)) })},
	{"sweep", "latency against load, doubling until the system falls behind", everyStore, sweep},
	{"unpipelined", "5,000 fans, each request on a connection of its own", []string{"tutti", "tutti-gateway", "valkey"}, unpipelined},
	{"crowd", "the same with 10,000 fans, through a gateway and on Valkey", []string{"tutti-gateway", "valkey"}, crowd},
	{"values", "the peak with values of 16 B to 16 KiB", everyStore, values},
	{"stampede", "other rows' latency while one row is asked for as fast as it will go", tuttiAlone, stampede},
	{"baskets", "holds on three rows and a pool beside plain ones, quiet and at the peak", []string{"tutti", "tutti-gateway"}, baskets},
	{"overload", "four times the peak of writes, and the seconds after", tuttiAlone, overload},
	{"failover", "the outage when a node freezes or is killed at the peak", tuttiAlone, failover},
	{"expiry", "latency while 900,000 held seats expire within 10 s", tuttiAlone, expiry},
	{"large", "memory, latency and a restart with 10M keys of 100 bytes", tuttiAlone, large},
	{"watch", "100 subscribers to a tenth of the hall each, under 60,000 writes a second", tuttiAlone, watchHall},
	{"polling", "the CPU for the 1.5M reads a second that watches replace", tuttiAlone, polling},
	{"waits", "100,000 sleeping CAS.WAITs, through ten gateways", tuttiAlone, waits},
	{"morning", "10 minutes of 100 sales over 12M seats, beside bots and a frozen node", []string{"tutti-tls"}, sharedMorning},
	{"churn", "30 minutes at half of Brightgate's peak", tuttiAlone,
		single(func(t *trial) onsale.Config { return t.open(780_000, 30*time.Minute) })},
}

func single(config func(*trial) onsale.Config) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error { return t.measure(ctx, "", config(t)) }
}

// open returns the on-sale's mix, of 25 reads to a write, at a rate.
func (t *trial) open(rate int, length time.Duration) onsale.Config {
	c := onsale.Defaults()
	c.Reads, c.Writes, c.Duration = rate-rate/26, rate/26, cmp.Or(t.duration, length)
	c.Connect = t.cluster.connect(0)
	return c
}

func (t *trial) closed(reads, writes int) onsale.Config {
	c := t.open(0, 15*time.Second)
	c.Reads, c.Writes, c.Concurrency = reads, writes, cmp.Or(t.concurrency, 4096)
	return c
}

// winning spreads fans evenly over an almost empty venue.
func winning(c onsale.Config) onsale.Config {
	c.Seats, c.Hot, c.Skew, c.Occupancy, c.Abandon = 3_000_000, 0, 0, 0.01, 0
	return c
}

func sweep(ctx context.Context, t *trial) error {
	for rate := 6_250; ; rate *= 2 {
		if err := t.measure(ctx, fmt.Sprint(rate, "/s"), t.open(rate, 10*time.Second)); err != nil {
			return err
		}
		if s := t.last().Summary; s.Holds.P50 > 50 || s.Failed.Count+s.Dropped > 0 {
			return nil
		}
	}
}

func unpipelined(ctx context.Context, t *trial) error {
	c := t.closed(25, 1)
	c.Concurrency = cmp.Or(t.concurrency, 5000)
	c.Connect = t.cluster.connect(c.Concurrency)
	return t.measure(ctx, "", c)
}

func values(ctx context.Context, t *trial) error {
	for _, size := range []int{16, 256, 1 << 10, 16 << 10} {
		c := t.closed(25, 1)
		c.Seats, c.ValueBytes, c.Concurrency = 90_000, size, cmp.Or(t.concurrency, 1024)
		if err := t.measure(ctx, fmt.Sprint(size, " B"), c); err != nil {
			return err
		}
	}
	return nil
}

func stampede(ctx context.Context, t *trial) error {
	others := t.open(100_000, 15*time.Second)
	others.Hot = 0
	if err := t.measure(ctx, "calm", others); err != nil {
		return err
	}
	rush := t.closed(25, 1)
	rush.Seats, rush.Hot, rush.Concurrency = 30, 1, cmp.Or(t.concurrency, 1024)
	rushed := make(chan error)
	go func() { rushed <- t.measure(ctx, "the row", rush) }()
	return errors.Join(t.measure(ctx, "other rows", others), <-rushed)
}

func overload(ctx context.Context, t *trial) error {
	c := winning(t.closed(0, 1))
	if err := t.measure(ctx, "peak", c); err != nil {
		return err
	}
	peak := t.last()
	c.Concurrency, c.Writes = 0, int(4*peak.PerSecond)
	// A light sale runs through the flood and beyond. Its timeline shows the recovery.
	light := t.open(20_000, 0)
	light.Duration = c.Duration + 10*time.Second
	flooded := make(chan error)
	go func() { flooded <- t.measure(ctx, "four times", c) }()
	return errors.Join(t.measure(ctx, "bystanders", light), <-flooded)
}

// filling returns a sale in which fans take seats evenly and never give them back.
func (t *trial) filling(seats int) onsale.Config {
	c := t.open(0, 0)
	// In a venue three times the size, a fan ends up with 2.3 seats on average.
	c.Seats, c.Fans, c.Duration = 3*seats, seats*10/23, 0
	c.Reads, c.Hot, c.Skew, c.Occupancy, c.Release, c.Abandon = 0, 0, 0, 1, 0, 0
	return c
}

func expiry(ctx context.Context, t *trial) error {
	probe := t.open(100_000, 0)
	probe.Duration = 10 * time.Second
	fill := t.filling(900_000)
	fill.Writes, fill.Abandon, fill.Hold = fill.Fans/10, 1, 30*time.Second
	if err := t.measure(ctx, "fill", fill); err != nil {
		return err
	}
	expiring := t.last().Began.Add(fill.Hold)
	if err := t.measure(ctx, "before", probe); err != nil {
		return err
	}
	probe.StartAt = expiring
	return t.measure(ctx, "during", probe)
}

func large(ctx context.Context, t *trial) error {
	probe := t.open(100_000, 20*time.Second)
	probe.ValueBytes = 100
	for _, step := range []struct {
		name string
		keys int
	}{{"900,000", 900_000}, {"10M", 9_100_000}} {
		fill := t.filling(step.keys)
		fill.Writes, fill.Concurrency, fill.ValueBytes, fill.Hold = 1, 2048, 100, time.Hour
		fill.AuditWithin = 10 * time.Minute
		if err := t.measure(ctx, "fill to "+step.name, fill); err != nil {
			return err
		}
		if err := t.measure(ctx, step.name, probe); err != nil {
			return err
		}
	}
	if t.cluster.restart == nil {
		return nil
	}
	// The sale goes on meanwhile, so that there is something to catch up on.
	sold := make(chan error)
	go func() {
		_, err := onsale.Run(ctx, probe)
		sold <- err
	}()
	began := time.Now()
	err := t.cluster.restart(ctx)
	fmt.Printf("large, %s, run %d: a killed node restarted and caught up in %.1f s\n", t.system, t.run, time.Since(began).Seconds())
	return errors.Join(err, <-sold)
}
