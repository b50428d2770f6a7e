// Package chaos runs a local cluster of real processes under load and a seeded schedule of
// faults, and checks what its clients saw against each of Tutti's promises.
//
// A seed fixes the faults, their order and their timing, but not how the operating system
// schedules the nodes. So it makes a failure likely to come back; only the simulator replays one.
package chaos

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/subscribers"
	"github.com/brightgate/tutti/lab/views"
	"github.com/brightgate/tutti/lab/workload"
)

// Config describes one run.
type Config struct {
	// Binary is the tutti executable; by default, the running one.
	Binary string
	// Dir is made for the cluster. It is removed after a pass; after a failure it keeps the
	// nodes' logs and data, and the history.
	Dir              string
	Nodes, Ensembles int
	Lease            time.Duration
	Seed             uint64
	Schedule         []Episode
	// Gateways is how many gateways to run, with clients of their own.
	Gateways int
	// SaleRate is the on-sale's writes a second; it reads ten times as often.
	SaleRate int
	// NoPush leaves the spreading of metadata to periodic gossip.
	NoPush bool
	// Patience is how long the cluster may take to recover from an episode; a minute by default.
	Patience time.Duration
	// Progress, if set, is told of each fault.
	Progress func(line string)
}

// The promises that a run checks beyond those of its history.
const (
	NoCrash         = "no node panics"
	HealsItself     = "health returns after each fault"
	MinorityCarried = "service goes on without a minority"
	CutOffServed    = "a cut-off Go client is served"
	SaleAudit       = "the on-sale's audit is clean"
)

type node = devcluster.Node

type run struct {
	cfg         Config
	cluster     *devcluster.Cluster
	load        *workload.Load
	subscribers *subscribers.Load
	// relay is between the nodes and the load's remote clients.
	relay fault.Relay
	// snapshots has old copies of each node's disk, the oldest first.
	snapshots map[*node][]devcluster.Snapshot
	outages   []history.Outage

	mu       sync.Mutex
	switches map[*node]*fault.Switch
	retired  map[*node]bool
}

// Run plays a schedule. An error means that it could not; broken promises are in the result.
func Run(ctx context.Context, cfg Config) (result *Result, err error) {
	cfg.Patience = cmp.Or(cfg.Patience, time.Minute)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if cfg.Nodes < 5 {
		return nil, fmt.Errorf("%d nodes are too few: the faults assume ensembles of five", cfg.Nodes)
	}
	if err := os.Mkdir(cfg.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("%w: a run needs a new directory", err)
	}
	r := &run{
		cfg: cfg, snapshots: make(map[*node][]devcluster.Snapshot),
		switches: make(map[*node]*fault.Switch), retired: make(map[*node]bool),
	}
	starting, cancel := context.WithTimeout(ctx, cfg.Patience)
	defer cancel()
	r.cluster, err = devcluster.Start(starting, devcluster.Config{
		Binary: cfg.Binary, Dir: cfg.Dir, Nodes: cfg.Nodes, Ensembles: cfg.Ensembles, Lease: cfg.Lease, RuntimeDirs: true,
		Attach: func(n *node, cmd *exec.Cmd) error { return r.switchOf(n).Attach(cmd) },
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		r.cluster.Kill()
		if ctx.Err() != nil || err == nil && result.Passed() {
			err = errors.Join(ctx.Err(), os.RemoveAll(cfg.Dir))
		}
	}()
	if err := r.cluster.WaitHealthy(starting); err != nil {
		return nil, err
	}
	gateways, err := r.startGateways(starting)
	if err != nil {
		return nil, err
	}
	if r.load, err = workload.Start(starting, workload.Config{Gateways: gateways, Name: r.cluster.Name(), Addrs: r.addrs, Ensembles: cfg.Ensembles, Seed: cfg.Seed, Lease: cfg.Lease, DialRemote: r.relay.Dial, Baskets: true}); err != nil {
		return nil, err
	}
	defer r.load.Close()
	defer r.load.Stop()
	clients := []client.Options{{Addrs: r.address()}, {Addrs: r.address(), Dial: r.relay.Dial}}
	r.subscribers, err = subscribers.Start(starting, subscribers.Config{Clients: clients, Gateways: gateways})
	if err != nil {
		return nil, err
	}
	defer r.subscribers.Close()
	if result = r.perform(ctx); !result.Passed() && ctx.Err() == nil {
		err = saveHistory(filepath.Join(cfg.Dir, "history.jsonl"), r.load.Ops())
	}
	return result, err
}

func (r *run) perform(ctx context.Context) *Result {
	result := &Result{Seed: r.cfg.Seed, Nodes: r.cfg.Nodes, Ensembles: r.cfg.Ensembles, Began: time.Now().Add(-r.load.Now())}
	stopWatching := views.Watch(r.cluster, 100*time.Millisecond)
	stopSale := r.startSale(ctx)
	heals := history.Verdict{Promise: HealsItself}
	for i := 0; i < len(r.cfg.Schedule) && heals.Broken == 0 && ctx.Err() == nil; i++ {
		record := &Record{plan: r.cfg.Schedule[i]}
		result.Episodes = append(result.Episodes, record)
		heals.Checked++
		if err := r.play(ctx, record.plan, record); err != nil {
			heals.Fail("after %v: %v", record.Strikes, err)
		}
	}
	sleep(ctx, time.Second)
	result.Length = r.load.Now()

	r.load.Stop()
	sale := stopSale(result)
	auditing, cancel := context.WithTimeout(ctx, r.cfg.Patience/2)
	defer cancel()
	result.Verdicts = r.load.Audit(auditing)
	catchingUp, cancelCatchingUp := context.WithTimeout(ctx, r.cfg.Patience/2)
	defer cancelCatchingUp()
	result.Verdicts = append(result.Verdicts, r.subscribers.Audit(catchingUp)...)
	ops := r.load.Ops()
	crashes := history.Verdict{Promise: NoCrash, Checked: len(r.cluster.Nodes())}
	if err := r.cluster.Crashes(); err != nil {
		crashes.Fail("%v", err)
	}
	result.measure(ops, r.load.Gaps(shortestGap, result.Length))
	result.Verdicts = append(result.Verdicts,
		heals, result.checkMinorities(), result.checkCutOff(r.load.RemoteGaps(shortestGap, result.Length)),
		history.CheckRefusal(ops, r.outages...), stopWatching(), sale, crashes)
	return result
}

// startSale runs an on-sale, which checks its own answers, until stop audits it.
func (r *run) startSale(ctx context.Context) (stop func(*Result) history.Verdict) {
	closing := make(chan struct{})
	cfg := onsale.Defaults()
	cfg.Connect, cfg.Stop, cfg.AuditWithin = onsale.Tutti(client.Options{Addrs: r.address()}), closing, r.cfg.Patience/2
	cfg.Seats, cfg.Fans, cfg.Hold, cfg.Tick = 20_000, 0, 2*time.Second, 5*time.Millisecond
	cfg.Writes, cfg.Reads, cfg.Standing = r.cfg.SaleRate, 10*r.cfg.SaleRate, 0.3
	var report *onsale.Report
	ended := make(chan error, 1)
	go func() {
		var err error
		report, err = onsale.Run(ctx, cfg)
		ended <- err
	}()
	return func(result *Result) history.Verdict {
		close(closing)
		v, err := history.Verdict{Promise: SaleAudit}, <-ended
		if err == nil {
			s := report.Summary
			v.Checked, err = int(s.Holds.Count+s.FollowUps.Count+s.Refusals.Count+s.Reads.Count), report.Err()
			result.SaleRequests = v.Checked + int(s.Failed.Count+s.Unknown.Count)
		}
		if err != nil {
			v.Fail("%v", err)
		}
		return v
	}
}

func (r *run) switchOf(n *node) *fault.Switch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.switches[n] == nil {
		r.switches[n] = new(fault.Switch)
		if r.cfg.NoPush {
			r.switches[n].Change(func(s *fault.State) { s.GossipMode = gossip.Periodic })
		}
	}
	return r.switches[n]
}

// members returns the nodes that have not been removed.
func (r *run) members() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(r.cluster.Nodes(), func(n *node) bool { return r.retired[n] })
}

func (r *run) addrs() (addrs []string) {
	for _, n := range r.members() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

func (r *run) address() []string { return []string{r.cluster.AddressOf(r.members()...)} }

func (r *run) retire(n *node) {
	r.mu.Lock()
	r.retired[n] = true
	r.mu.Unlock()
	n.Kill()
}

func (r *run) logf(format string, args ...any) {
	if r.cfg.Progress != nil {
		r.cfg.Progress(fmt.Sprintf(format, args...))
	}
}

func saveHistory(path string, ops []*history.Op) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	lines := json.NewEncoder(w)
	for i := 0; i < len(ops) && err == nil; i++ {
		err = lines.Encode(ops[i])
	}
	return errors.Join(err, w.Flush(), f.Close())
}
