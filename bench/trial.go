package main

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/network/auth"
)

var systemNames = []string{"tutti", "tutti-gateway", "tutti-tls", "tutti-gateway-tls", "baseline", "etcd", "valkey", "valkey-majority", "floor"}

// connector opens a store for one worker.
type connector = func(context.Context) (onsale.Store, error)

// cluster is a system that is running.
type cluster struct {
	pids []int
	// gateway is the one of pids that is a gateway, or zero.
	gateway int
	// dev is set for Tutti, and credentials is the directory that it uses, if any.
	dev         *devcluster.Cluster
	credentials string
	// login may write there.
	login auth.Client
	// restart, for Tutti, kills a node, starts it again and waits until it has caught up.
	restart func(context.Context) error
	// moves, for Tutti, returns how many leaderships its nodes have gained since they started.
	moves func(context.Context) (moves, error)
	// connect pipelines its requests, unless given a number of connections to spread them over.
	connect func(connections int) connector
}

// trial is one scenario on one system, from a cold start.
type trial struct {
	*options
	scenario, system string
	run              int

	data    string
	ports   *devcluster.PortBlock
	cluster cluster
	cleanUp []func()

	mu      sync.Mutex
	results results
}

func (t *trial) hold(ctx context.Context, s scenario) (err error) {
	if t.data, err = os.MkdirTemp(t.dir, t.system); err != nil {
		return err
	}
	defer os.RemoveAll(t.data)
	if t.ports, err = devcluster.ReservePorts(); err != nil {
		return err
	}
	defer t.ports.Release()
	defer func() {
		for _, stop := range t.cleanUp {
			stop()
		}
	}()

	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	switch t.system {
	case "tutti", "tutti-tls":
		err = t.startTutti(starting, t.tutti, t.system == "tutti-tls")
	case "tutti-gateway", "tutti-gateway-tls":
		err = t.startGateway(starting, t.system == "tutti-gateway-tls")
	case "baseline":
		err = t.startTutti(starting, t.baseline, false)
	case "etcd":
		err = t.startEtcd(starting)
	case "valkey":
		err = t.startValkey(starting, 0)
	case "valkey-majority":
		err = t.startValkey(starting, 4)
	case "floor":
		if s.name == "onset" {
			break
		}
		_, err = t.measureFloor(ctx, "", cmp.Or(t.duration, 10*time.Second))
		return err
	default:
		err = fmt.Errorf("there is no such system: choose from %s", strings.Join(systemNames, ", "))
	}
	if err != nil {
		return err
	}
	return s.run(ctx, t)
}

func (t *trial) addr(offset int) string { return fmt.Sprint("127.0.0.1:", t.ports.First+offset) }

// measure holds one sale. CPU time is counted between the first second's end and the last's, so
// that neither the generator's set-up nor the audit is in it.
func (t *trial) measure(ctx context.Context, step string, c onsale.Config) error {
	r := &result{Step: step}
	var requests int64
	var first, last struct{ servers, gateway, load time.Duration }
	seconds := 0
	c.Progress = func(elapsed time.Duration, s onsale.Summary) {
		var rss int64
		last.servers, rss = usage(t.cluster.pids...)
		last.gateway, _ = usage(t.cluster.gateway)
		last.load, _ = usage(os.Getpid())
		if seconds++; seconds == 1 {
			first = last
		} else {
			requests += s.Answered()
		}
		if r.MemoryMB = max(r.MemoryMB, rss>>20); seconds%10 == 0 {
			r.Footprint = append(r.Footprint, footprint{seconds, rss >> 20, diskBytes(t.data) >> 20})
		}
		if t.verbose {
			fmt.Fprintf(os.Stderr, "%4.0fs %s\n", elapsed.Seconds(), s.Line())
		}
	}
	before, err := t.moves(ctx)
	if err != nil {
		return err
	}
	report, err := onsale.Run(ctx, c)
	if err != nil {
		return err
	}
	after, err := t.moves(ctx)
	if err != nil {
		return err
	}
	r.Elections = after.elections - before.elections
	r.Handovers = after.handovers - before.handovers
	r.Report, r.PerSecond = report, float64(report.Summary.Answered())/report.Summary.Seconds
	if requests > 0 {
		r.ServerMicros = float64((last.servers - first.servers).Microseconds()) / float64(requests)
		r.GatewayMicros = float64((last.gateway - first.gateway).Microseconds()) / float64(requests)
		r.LoadMicros = float64((last.load - first.load).Microseconds()) / float64(requests)
	}
	if err := report.Err(); err != nil {
		r.Problem = err.Error()
	}
	t.add(r)
	return nil
}

func (t *trial) moves(ctx context.Context) (moves, error) {
	if t.cluster.moves == nil {
		return moves{}, nil
	}
	return t.cluster.moves(ctx)
}

func (t *trial) add(r *result) {
	r.Scenario, r.System, r.Run = t.scenario, t.system, t.run
	r.ServerCPUs, r.LoadCPUs = len(t.serverCPUs), len(t.loadCPUs)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.results = append(t.results, r)
	fmt.Fprintf(os.Stderr, "%s, %s, run %d: %s %s\n", r.name(), r.System, r.Run, r.Summary.Line(), r.Problem)
}

func (t *trial) last() *result { return t.results[len(t.results)-1] }

func diskBytes(dir string) (total int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil // files come and go
	})
	return total
}
