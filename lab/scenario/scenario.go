// Package scenario measures what goes wrong only at scale. Each scenario starts a cluster of
// real processes, hurts it while a checked on-sale runs, and sets its figures beside their
// targets. journal/runs/scale.md has results.
//
// A scenario fails if an answer is wrong or the cluster does not recover. A missed target is
// only reported, since speed depends on the machine.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/lab/fault"
)

// Config describes one run. Each scenario has its own defaults, and reads only the fields that it needs.
type Config struct {
	// Binary is the tutti executable; by default, the running one.
	Binary string `json:"-"`
	// Dir is where the clusters' directories are made.
	Dir      string    `json:"-"`
	Progress io.Writer `json:"-"`

	Nodes     int           `json:"nodes"`
	Ensembles int           `json:"ensembles"`
	Lease     time.Duration `json:"lease_ns"`
	Seats     int           `json:"seats"`
	// Writes is the sale's writes a second. Zero measures what the cluster can carry, and takes half.
	Writes int `json:"writes"`

	// Quiet is how long the undisturbed cluster is measured, Pause how long a victim is frozen
	// or cut off, and Watch how long the aftermath is followed.
	Quiet time.Duration `json:"quiet_ns"`
	Pause time.Duration `json:"pause_ns,omitzero"`
	Watch time.Duration `json:"watch_ns,omitzero"`

	Trials int `json:"trials,omitzero"`
	// Victim is "node", "root" or "zone".
	Victim string `json:"victim,omitzero"`
	// Kill has the victims killed and started again, instead of frozen and woken.
	Kill bool `json:"kill,omitzero"`
	// Add is how many nodes join.
	Add    int             `json:"add,omitzero"`
	Faults bool            `json:"faults,omitzero"`
	Leases []time.Duration `json:"leases_ns,omitzero"`
}

// Scenario is one repeatable experiment.
type Scenario struct {
	Name, About string
	Defaults    Config
	run         func(*run) error
}

// All lists the scenarios.
var All = []Scenario{
	{"gossip", "Time the spread of metadata, against sending all of it to 10 nodes every 2 s",
		Config{Nodes: 200, Writes: 500, Pause: 20 * time.Second, Trials: 20}, spreadNews},
	{"freeze", "Freeze a node, the root's leader or a zone at peak, wake it, and watch",
		Config{Nodes: 40, Pause: 8 * time.Second, Watch: time.Minute, Trials: 20, Victim: "node"}, freeze},
	{"lag", "Make a node or a zone lag at peak, in each of eight ways, and watch its leaderships leave",
		Config{Nodes: 40, Pause: 12 * time.Second, Trials: len(fault.Lags), Victim: "node"}, lagMachines},
	{"lease", "Count false elections under noise, for several lengths of lease",
		Config{Nodes: 40, Leases: comparedLeases}, compareLeases},
	{"rebalance", "Add nodes at peak and move ensembles onto them",
		Config{Nodes: 200, Add: 40, Watch: 30 * time.Second}, rebalance},
	{"fleet", "Freeze a hundredth of a fleet, kill another, and rebalance onto new nodes",
		Config{Nodes: 1000, Add: 40, Lease: longLease, Pause: 4 * longLease}, hurtFleet},
	{"idle", "Start a cluster and measure what it costs to do nothing",
		Config{Nodes: 1000, Lease: longLease, Quiet: 5 * time.Minute}, idle},
	{"growth", "Plot a node's costs against the numbers of nodes and of ensembles",
		Config{Nodes: 1000, Lease: longLease}, growth},
	{"restart", "Restart every node in turn at peak",
		Config{Nodes: 5}, rollingRestart},
	{"blackout", "Kill every node at peak, start them again, and time the clients' return to normal",
		Config{Nodes: 40, Pause: 5 * time.Second, Watch: 15 * time.Second, Trials: 3}, blackout},
	{"cutoff", "Spoil the link between one client and one leader, in each of several ways",
		Config{Nodes: 10, Pause: 2 * time.Second, Trials: 3}, cutOffClient},
	{"follow", "Time how soon after an election a client finds the new leader",
		Config{Nodes: 40, Trials: 5}, followLeaders},
	{"election", "Time elections in an ensemble of many keys and in one of 200",
		Config{Nodes: 5, Ensembles: 16, Seats: 1_000_000, Trials: 10}, compareElections},
}

var comparedLeases = []time.Duration{
	150 * time.Millisecond, 200 * time.Millisecond, 250 * time.Millisecond, 300 * time.Millisecond, 350 * time.Millisecond,
}

// longLease lets one machine carry the heartbeats of a thousand nodes.
const longLease = 5 * time.Second

// run is one scenario under way.
type run struct {
	Config
	ctx    context.Context
	began  time.Time
	result *Result
}

// Run runs the scenario. Even with an error, the result has whatever was measured.
func (s Scenario) Run(ctx context.Context, cfg Config) (*Result, error) {
	r := &run{Config: cfg, ctx: ctx, began: time.Now(), result: &Result{Scenario: s.Name, Config: cfg, Cores: runtime.NumCPU()}}
	err := errors.Join(s.run(r), ctx.Err())
	if err != nil {
		r.result.Failure = err.Error()
	}
	return r.result, err
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%4.0fs %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// sleep returns early if the run is interrupted, which its next step then notices.
func (r *run) sleep(d time.Duration) { wait.For(r.ctx, d) }

// nextSecond waits for a second to begin, since a sale keeps its figures by the second.
func (r *run) nextSecond() time.Time {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	r.sleep(time.Until(next))
	return next
}

// repeat calls f, with a pause after each call, until stop is called.
func (r *run) repeat(pause time.Duration, f func()) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			f()
			wait.For(ctx, pause)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
