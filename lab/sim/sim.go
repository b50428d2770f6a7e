// Package sim runs a whole cluster of production core.Cores on one goroutine, with simulated
// clocks, disks, networks, clients and operators, and checks it from the inside and the outside.
//
// A seed decides everything: the shape of the cluster, which faults it suffers and how often
// (params.go), and every delay. So a seed that fails once fails every time, in the same way.
// docs/testing.md says how to run it and what it checks.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Result is what became of one run.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// Reached counts the faults, outcomes and rare turns of the protocol that the run met.
	Reached map[string]int
	Events  int
	// Fingerprint sums up every byte sent and when, to show that a replay is exact.
	Fingerprint uint64
}

// Run plays one seed. If trace is not nil, the run is told to it event by event.
func Run(seed uint64, trace io.Writer) Result {
	w := newSeededWorld(seed, trace)
	w.noSnapshot = seed%4 == 0
	return w.try(func() {
		err := RunGateway(seed, nil).Err
		w.require(err == nil, "in its gateway, which TestTraceGateway shows: %v", err)
		w.found()
		w.suffer()
		w.recoverAndAudit()
		if w.disaster {
			w.market = nil // Nothing is promised of a basket if the data of some of its slots is given up.
			w.loseMajority()
			w.recoverAndAudit()
		}
		if w.chance(0.5) {
			w.endure()
			w.recoverAndAudit()
		}
		if w.hasWholeListsOfFive() && w.chance(0.5) {
			w.moveBesideADeadNode()
			w.recoverAndAudit()
		}
	})
}

// world is everything in one run.
type world struct {
	params
	rand  *rand.Rand
	trace io.Writer
	// now is the true time, which no node can read.
	now    time.Duration
	agenda agenda

	// nodes has every node that has ever been, at its id less one.
	nodes []*node
	// ledgers has what the checkers know of each ensemble, at its id plus one.
	ledgers []*ledger
	// records is every record that any node has shown, and latest the newest of them all.
	records map[recordID]string
	latest  *meta.State

	decisions
	network
	clients
	subscribers []*subscriber
	// market is nil in a run without shoppers.
	market *market
	// finalized is set once any root has let the nodes use the next version.
	finalized bool
	// stormy is set while faults are being made.
	stormy bool
	// misleads is set once a seeded fault has made a clock wrong. anyTime is for scripts that go
	// beyond what is assumed of clocks, and turns the check of the time off.
	misleads, anyTime bool
	// latestTold is the latest time of day that any node has vouched for, rightly or not.
	latestTold table.Wall
	// resumeIsOff is set once every node has heard that --resume-after has been turned off.
	resumeIsOff bool
	// onView, unless it is nil, hears of each record of an ensemble as the root decides it.
	onView func(quorum.View)
	// enduredAt is when the act of lasting faults ends.
	enduredAt time.Duration
	// ambushes is how many more faults may be set off by a message.
	ambushes int
	// chores counts what operators are still trying to get done.
	chores int

	result  Result
	message ensemble.Message
	tx      kv.Txn
	// inInit is set while the founders start for the first time.
	inInit bool
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{rand: rand.New(rand.NewPCG(seed, 0x7a77)), trace: trace, records: map[recordID]string{},
		decisions: decisions{meanings: map[viewID]quorum.View{}, wishes: map[string]*wishes{}},
		latest:    new(meta.State), result: Result{Reached: map[string]int{}}}
}

// newSeededWorld is newWorld with the settings that the seed decides.
func newSeededWorld(seed uint64, trace io.Writer) *world {
	w := newWorld(seed, trace)
	w.params = drawParams(w.rand)
	w.repairLimits = repairLimitsOf(seed)
	w.tokens, w.resumeAfter = restartsOf(seed, w.lease)
	w.withMajority = seed%7 == 6
	w.market = w.marketOf(seed)
	return w
}

// found does what tutti init does.
func (w *world) found() {
	w.say(nil, "%+v", w.params)
	for id := quorum.Root; int(id) < w.ensembles; id++ {
		w.ledgers = append(w.ledgers, &ledger{id: id})
	}
	var records []*meta.Node
	for i := range w.founders {
		records = append(records, w.newNode(fmt.Sprint("n", i+1)).record())
	}
	cluster := meta.Cluster{ID: 1, Secret: secret, Ensembles: w.ensembles, Peers: w.peers, Lease: w.lease, HealAfter: w.healAfter}
	genesis, err := root.Genesis(cluster, records)
	w.require(err == nil, "init: %v", err)
	w.finalized = !w.upgrading
	w.limitTheWait(genesis)
	w.inInit = true
	for _, n := range w.nodes {
		n.install(genesis)
		n.boot()
	}
	w.inInit = false
}

// secret is that of every simulated cluster.
var secret = meta.Secret{1, 31: 2}

// violation is how a checker ends a run.
type violation string

func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		w.fail(format, args...)
	}
}

// try turns a violation, or a panic of the system, into a Result.
func (w *world) try(story func()) (result Result) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			w.result.Err = fmt.Errorf("at %.6fs: %s", w.now.Seconds(), cause)
		default:
			w.result.Err = fmt.Errorf("at %.6fs: panic: %v\n%s", w.now.Seconds(), cause, debug.Stack())
		}
		if w.result.Err != nil && w.trace != nil {
			w.describe()
		}
		w.market.abandon()
		result = w.result
	}()
	story()
	return
}

func (w *world) reach(what string) { w.result.Reached[what]++ }

// note counts something and traces it.
func (w *world) note(n *node, what string, details ...any) {
	w.reach(what)
	w.say(n, "** %s %v", what, details)
}

func (w *world) say(n *node, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %-3v %s\n", w.now.Seconds(), n, fmt.Sprintf(format, args...))
	}
}

// describe ends the trace of a failed run with the state of every peer.
func (w *world) describe() {
	for _, l := range w.ledgers {
		if rec := w.latest.Ensemble(l.id); rec != nil {
			w.say(nil, "ensemble %d: view %d leader %v preferred %d target %d", l.id, rec.View, rec.Leader, rec.Preferred, rec.Target)
		}
		for _, n := range w.nodes {
			if p := n.peer(l.id); p != nil {
				s := p.Status()
				w.say(n, "  view %d promised %v mark %v keys=%d leader %v leading=%t serving=%t proven=%t vetoed=%t rolled back=%t behind %d waiting for %d",
					p.View, p.Promised, p.Mark, s.Keys, s.Leader, s.Leading, s.Serving, s.Proven, s.Old, n.peers[l.id+1].rolledBack, s.Behind, s.WaitingFor)
			}
		}
	}
	for _, n := range w.nodes {
		if rec := w.latest.Node(n.id); rec != nil {
			w.say(n, "%s is %v down=%t lost=%t running=%t", n.name, rec.State, rec.Down, n.lost, n.up())
		}
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

// upTo returns a duration from zero to d.
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// leases returns a time in the unit that every timeout of the system scales with.
func (w *world) leases(n float64) time.Duration { return time.Duration(n * float64(w.lease)) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }
