// Package fleet tests, on real processes and under checked load, that machines can be added,
// removed, wiped and lost without losing anything. Run it with -long for the full sizes.
package fleet

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/workload"
)

// -long tries every combination of faults, at full size; there is no gain to measure. It is off to keep "go test
// ./..." short. Turn it on after a change to moves or restarts. See journal/fleet-tests.md.
var long = flag.Bool("long", false, "run at full size, with every combination of faults")

func TestMain(m *testing.M) { devtest.Main(m) }

type node = devcluster.Node

const lease = admin.DefaultLease

// fleet is a cluster with an on-sale and a recorded load running against it. When the test
// ends, both are audited, as is every view that any node showed.
type fleet struct {
	*devcluster.Cluster
	*workload.Load
	t testing.TB
	// sold is the versions of keys that were written at the start and never touched again.
	sold map[string]uint64

	mu       sync.Mutex
	switches map[*node]*fault.Switch
}

func start(t *testing.T, nodes, ensembles int) *fleet {
	t.Parallel()
	return launch(t, nodes, ensembles)
}

func launch(t testing.TB, nodes, ensembles int) *fleet {
	return launchWith(t, devcluster.Config{Nodes: nodes, Ensembles: ensembles})
}

func launchWith(t testing.TB, cfg devcluster.Config) *fleet {
	ensembles := cfg.Ensembles
	f := &fleet{t: t, sold: map[string]uint64{}, switches: map[*node]*fault.Switch{}}
	cfg.Attach = func(n *node, cmd *exec.Cmd) error { return f.switchOf(n).Attach(cmd) }
	f.Cluster = devtest.Start(t, cfg)
	var err error
	f.Load, err = workload.Start(f.ctx(), workload.Config{Name: f.Name(), Addrs: f.Addrs, Ensembles: ensembles, Seed: 1})
	f.must(err)
	t.Cleanup(f.Load.Close)
	t.Cleanup(f.Load.Stop)
	for i := range min(4*ensembles, 256) {
		key := fmt.Sprint("sold", i)
		f.sold[key] = f.write(key, key)
	}
	return f
}

// play runs a scenario during an on-sale, and then checks that nothing was lost.
func (f *fleet) play(scenario func()) (sale *onsale.Report) {
	closing, audited := make(chan struct{}), make(chan error, 1)
	stopSale := sync.OnceFunc(func() { close(closing) })
	defer stopSale()
	selling := make(chan struct{})
	go func() {
		var err error
		sale, err = f.sell(sync.OnceFunc(func() { close(selling) }), closing)
		audited <- err
	}()
	select {
	case <-selling:
	case err := <-audited:
		f.t.Fatal("the sale did not start: ", err)
	}
	scenario()
	f.must(f.WaitHealthy(f.ctx()))
	f.must(f.WaitAgreed(f.ctx()))
	stopSale()
	for key, version := range f.sold {
		f.expect(key, key, version)
	}
	f.must(f.Audit(f.ctx()).Err())
	f.must(<-audited)
	f.must(sale.Err())
	return sale
}

// sell runs the on-sale, and calls selling once seats are being won.
func (f *fleet) sell(selling func(), closing <-chan struct{}) (*onsale.Report, error) {
	cfg := onsale.Defaults()
	cfg.Connect, cfg.Stop = onsale.Tutti(client.Options{Addrs: f.Address()}), closing
	cfg.Fans, cfg.Hold = 0, 2*time.Second
	cfg.Progress = func(_ time.Duration, last onsale.Summary) {
		if last.Holds.Count > 0 {
			selling()
		}
	}
	if cfg.Writes, cfg.Reads = 3000, 30_000; !*long {
		cfg.Seats, cfg.Writes, cfg.Reads, cfg.Tick = 20_000, 100, 1000, 5*time.Millisecond
	}
	return onsale.Run(f.t.Context(), cfg)
}

func (f *fleet) ctx() context.Context { return devtest.Context(f.t) }

func (f *fleet) must(err error) {
	f.t.Helper()
	devtest.Must(f.t, err)
}

func (f *fleet) until(try func() error) {
	f.t.Helper()
	f.must(devcluster.Until(f.ctx(), 50*time.Millisecond, try))
}

// write returns the version at which a key has a value. The key must have no other writer.
func (f *fleet) write(key, value string) (version uint64) {
	f.t.Helper()
	f.until(func() error {
		read := f.Do(workload.Read(key))
		if !read.Answered() {
			return fmt.Errorf("%v", read)
		}
		if saw := read.Keys[0].Saw; saw.Value == value {
			version = saw.Version
			return nil
		}
		swap := f.Do(workload.Swap(value, 0, workload.Seats(read)...))
		if version = swap.Version; version == 0 {
			return fmt.Errorf("%v", swap)
		}
		return nil
	})
	return version
}

func (f *fleet) expect(key, value string, version uint64) {
	f.t.Helper()
	read, err := f.Insist(f.ctx(), func() workload.Command { return workload.Read(key) })
	f.must(err)
	if saw := read.Keys[0].Saw; saw.Value != value || saw.Version != version {
		f.t.Fatalf("%s is %v, but was written as %q at version %d", key, saw, value, version)
	}
}

// tutti runs an operator's command, which must succeed.
func (f *fleet) tutti(args ...string) {
	f.t.Helper()
	began := time.Now()
	_, err := f.Admin(f.ctx(), args...)
	f.must(err)
	f.t.Logf("%v took %v", args, time.Since(began).Round(time.Millisecond))
}

// reopen lets clients use what has been given up, and gives the stopped load the cluster's new address.
func (f *fleet) reopen() {
	f.t.Helper()
	f.until(f.noteNewVersions)
	f.until(func() error { _, err := f.Admin(f.ctx(), "open"); return err })
	f.must(f.Redial(f.ctx(), []string{f.status().Address.String()}))
}

// noteNewVersions expects the start of the new generation of each key that was sold in a closed ensemble, and of no other.
func (f *fleet) noteNewVersions() error {
	status := f.status()
	if len(status.Unavailable) != 1 || status.Unavailable[0].Reason != admin.Closed {
		return fmt.Errorf("the ensembles have not all restarted: there are %d outages", len(status.Unavailable))
	}
	closed := status.Unavailable[0]
	first := uint64(table.StartSeq(closed.Generation, uint64(status.Address.Name.Cluster)))
	f.Renewed(first)
	for key := range f.sold {
		if slices.Contains(closed.Ensembles, quorum.EnsembleID(slot.Ensemble(slot.Of(key), status.Ensembles.Total))) {
			f.sold[key] = first
		}
	}
	return nil
}

// background starts an operator's command, and returns where its outcome will be.
func (f *fleet) background(args ...string) <-chan error {
	ctx, done := f.ctx(), make(chan error, 1)
	go func() {
		_, err := f.Admin(ctx, args...)
		done <- err
	}()
	return done
}

// refused asserts that an error says all the given things.
func (f *fleet) refused(err error, says ...string) {
	f.t.Helper()
	for _, words := range says {
		if err == nil || !strings.Contains(err.Error(), words) {
			f.t.Fatalf("want a refusal that says %q, got: %v", words, err)
		}
	}
}

func (f *fleet) status() (status *admin.Status) {
	f.t.Helper()
	c, err := admin.NewClient(f.Address(), auth.Client{})
	f.must(err)
	defer c.Close()
	f.until(func() error {
		status, err = c.Status(f.ctx(), true)
		return err
	})
	return status
}

// awaitMembers waits until the cluster consists of the given nodes, each of them active.
func (f *fleet) awaitMembers(nodes ...*node) {
	f.t.Helper()
	f.until(func() error {
		var got, want []string
		for _, n := range f.status().Nodes {
			got = append(got, n.Name+" "+n.State)
		}
		for _, n := range nodes {
			want = append(want, n.Name+" active")
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) {
			return fmt.Errorf("the nodes are %q, want %q", got, want)
		}
		return nil
	})
}

// add starts more nodes, and returns when they have joined.
func (f *fleet) add(count int) []*node {
	f.t.Helper()
	added, err := f.Add(f.ctx(), count)
	f.must(err)
	f.awaitMembers(f.Live()...)
	return added
}

func (f *fleet) switchOf(n *node) *fault.Switch {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.switches[n] == nil {
		f.switches[n] = new(fault.Switch)
	}
	return f.switches[n]
}

// afflict changes the nodes' faults, and returns when that is in force on those that are awake.
func (f *fleet) afflict(nodes []*node, edit func(*node, *fault.State)) {
	f.t.Helper()
	for _, n := range nodes {
		if wait := f.switchOf(n).Change(func(s *fault.State) { edit(n, s) }); !n.Frozen() {
			f.must(wait(f.ctx()))
		}
	}
}

// links returns the same condition for messages from every node.
func (f *fleet) links(l fault.Link) map[string]fault.Link {
	from := map[string]fault.Link{}
	for _, n := range f.Nodes() {
		from[n.Name] = l
	}
	return from
}

func (f *fleet) cure() {
	f.afflict(f.Nodes(), func(_ *node, s *fault.State) { *s = fault.State{} })
}

// cutOff loses every message between one side and the other nodes, in place of any earlier cut.
// The side goes first, so that it is never joined to those it was cut off from before.
func (f *fleet) cutOff(side ...*node) {
	f.afflict(slices.Concat(side, except(f.Nodes(), side...)), func(n *node, s *fault.State) {
		s.From = map[string]fault.Link{}
		for _, other := range f.Nodes() {
			if slices.Contains(side, other) != slices.Contains(side, n) {
				s.From[other.Name] = fault.Link{Loss: 1}
			}
		}
	})
}

// cutPower ends every node at once, losing whatever it had not synced.
func (f *fleet) cutPower() {
	var waits []func(context.Context) error
	live := f.Live()
	for _, n := range live {
		waits = append(waits, f.switchOf(n).CutPower(uint64(n.Index)))
	}
	for _, wait := range waits {
		f.must(wait(f.ctx()))
	}
	devcluster.Kill(live...)
}

func (f *fleet) startAll(nodes ...*node) {
	f.t.Helper()
	f.must(devcluster.StartAll(f.ctx(), nodes...))
}

func (f *fleet) rootPeers() []*node {
	f.t.Helper()
	root, err := f.LocateRoot(f.ctx())
	f.must(err)
	return root.Peers()
}

func (f *fleet) leaderOf(key string) *node {
	f.t.Helper()
	home, err := f.Locate(f.ctx(), key)
	f.must(err)
	return home.Leader
}

func except(nodes []*node, these ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(these, n) })
}
