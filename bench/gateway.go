package main

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/bench/stock"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/network/auth"
)

// startGateway runs Tutti with one gateway in front, and sends rueidis through it. The gateway shares
// the servers' cores unless it is given its own, and its CPU time counts as theirs.
func (t *trial) startGateway(ctx context.Context, secure bool) error {
	// The nodes have the start of the trial's ports.
	addr := t.addr(3 * (devcluster.BlockNodes - 1))
	if err := t.startTutti(ctx, t.tutti, secure); err != nil {
		return err
	}
	t.cluster.connect = func(connections int) connector {
		return stock.Rueidis(rueidis.ClientOption{InitAddress: []string{addr}, Password: t.cluster.login.Password}, connections, stock.CAS)
	}
	argv := []string{"gateway", "--addr", t.cluster.dev.Address()[0], "--listen", addr}
	if secure {
		authority, _ := auth.ClientFiles(t.cluster.credentials, auth.Write)
		argv = append(argv, "--ca", authority)
	}
	cpus := t.serverCPUs
	if len(t.gatewayCPUs) > 0 {
		cpus = t.gatewayCPUs
	}
	if err := t.spawnOn(cpus, "gateway", t.tutti, argv...); err != nil {
		return err
	}
	t.cluster.gateway = t.cluster.pids[len(t.cluster.pids)-1]
	return devcluster.Until(ctx, 50*time.Millisecond, func() error {
		probe, err := net.Dial("tcp", addr)
		if err == nil {
			probe.Close()
		}
		return err
	})
}

// quiet has more writes than the usual mix, so that a short run gives a steady p99.
func quiet(ctx context.Context, t *trial) error {
	c := t.open(5000, 20*time.Second)
	c.Reads, c.Writes = 4000, 1000
	return t.measureWarm(ctx, c)
}

// crowd keeps 10,000 requests under way, each on a connection of its own. A cluster client needs a
// pool for each master, and the busiest needs more than a fifth of the connections. So it may open
// 18,000 in all, which still fits a limit of 20,000 open files.
func crowd(ctx context.Context, t *trial) error {
	const workers = 10
	c := t.closed(25, 1)
	c.Workers = workers
	c.Concurrency = cmp.Or(t.concurrency, 10_000)
	pool := c.Concurrency / workers
	if t.cluster.gateway == 0 {
		pool = pool * 18 / 10 / valkeyMasters
	}
	c.Connect = t.cluster.connect(pool)
	return t.measureWarm(ctx, c)
}

// measureWarm first holds a short sale on the same connections, so that opening them is not measured.
func (t *trial) measureWarm(ctx context.Context, c onsale.Config) error {
	idle := make(chan onsale.Store, 64)
	defer func() {
		close(idle)
		for store := range idle {
			store.Close()
		}
	}()
	connect := c.Connect
	c.Connect = func(ctx context.Context) (onsale.Store, error) {
		select {
		case store := <-idle:
			return keptStore{store, idle}, nil
		default:
			store, err := connect(ctx)
			return keptStore{store, idle}, err
		}
	}
	warmUp := c
	warmUp.Duration = 2 * time.Second
	if _, err := onsale.Run(ctx, warmUp); err != nil {
		return err
	}
	return t.measure(ctx, "", c)
}

// keptStore stays open for the next sale.
type keptStore struct {
	onsale.Store
	idle chan<- onsale.Store
}

func (s keptStore) Close() error {
	s.idle <- s.Store
	return nil
}
