package sim

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/watch"
)

// node is one data directory and the machine that it is on. It does for a Core what package
// node does in production.
type node struct {
	w     *world
	id    quorum.NodeID
	name  string
	clock clock
	disk  disk
	// answeredFrom is how many batches the disk had when the node last started or finished a sync.
	answeredFrom int
	// syncs counts those to any of its disks.
	syncs int
	// resumed is set if a script has taken it back with its memory. If its clock went back too, pastBoot is of that run.
	resumed  bool
	pastBoot quorum.Boot
	// abandoned is the disk as it was before it was last rolled back, if it has been.
	abandoned disk
	// lostStep is the highest step of any disk that has been taken from it.
	lostStep uint64
	// token is in the machine's memory, and is nil after a reboot.
	token *core.Token
	// No sync ends before stalledUntil.
	stalledUntil time.Duration
	// onSend, unless it is nil, is called for every packet that it sends.
	onSend func()
	// diskLags is what its store says when asked whether it is falling behind.
	diskLags bool
	// arriving stands for the dials and the catching up by which a real node's arrival ends.
	arriving bool
	// backlogBytes is as in core.Config, from the next boot on.
	backlogBytes int
	// syncLag is added to every sync.
	syncLag    time.Duration
	limp       limp
	clientLink clientLink
	// mayRememberResume is set unless its disk is known to say that --resume-after is off.
	mayRememberResume bool
	// witnesses is the nodes that could tell, when it was last given another disk, that it had had more.
	witnesses quorum.List
	// release is the one that is installed, and highestStamp the highest that any of its disks has had.
	release      compat.Range
	highestStamp compat.Version
	// lost is set once an operator has given the node up, and gone once it can never run again.
	lost, gone bool

	process
	// shown is the newest metadata that it has ever shown.
	shown *meta.State
	// peers is what the checkers know of its peers, at each ensemble's id plus one.
	peers []peerLedger
}

// process is what a crash ends.
type process struct {
	core   *core.Core
	hub    *watch.Hub
	bootID quorum.Boot
	gate   *compat.Gate
	// hasRead is the newest version whose formats may have reached it, from its disk or from others.
	hasRead compat.Version
	// timer is the Core's, and beatTimer the Heart's.
	timer, beatTimer timer
	lanes            []*lane
	sorter           *core.Sorter
	// inSync is set from the first slice of a batch's snapshot until the last lane has been told that it is on disk.
	inSync bool
	// syncing is the batch on its way to the disk, or nil.
	syncing *batch
	// backlog is what has happened to it during a pause or a jam.
	paused, jammed bool
	backlog        []func()
	beacon
	// meta is the metadata that the checkers last saw.
	meta *meta.State
	// reached is the highest mark that each peer has had in memory.
	reached []ensemble.Mark
	// lapsed has the last generation of its support for each node that it was seen to have ended.
	lapsed [maxNodes]uint64
}

// timer is the one tick that a node has asked for. Those it replaced stay on the agenda.
type timer struct {
	due mono.Time
	at  time.Duration
}

func (t *timer) stop() { *t = timer{due: mono.Never, at: -1} }

func (w *world) newNode(name string) *node {
	n := &node{w: w, id: quorum.NodeID(len(w.nodes) + 1), name: name, clock: clock{w: w}, release: w.newNodesRelease(),
		mayRememberResume: w.resumeAfter != 0 && !w.resumeIsOff, shown: new(meta.State), peers: make([]peerLedger, w.ensembles+1)}
	n.clock.steadyDrift = time.Duration(n.id%2)*2 - 1
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) node(id quorum.NodeID) *node { return w.nodes[id-1] }

// nodesWhere returns the nodes for which test holds.
func (w *world) nodesWhere(test func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !test(n) })
}

// anyNode returns a random node for which test holds, or nil.
func (w *world) anyNode(test func(*node) bool) *node {
	if nodes := w.nodesWhere(test); len(nodes) > 0 {
		return pick(w.rand, nodes...)
	}
	return nil
}

func (n *node) String() string {
	if n == nil {
		return ""
	}
	return fmt.Sprint("#", uint64(n.id))
}

func (n *node) record() *meta.Node {
	return &meta.Node{ID: n.id, Name: n.name, Zone: n.zone(), Versions: compat.Standing{Range: n.release}}
}

func (n *node) zone() string {
	if n.w.zones == 0 {
		return ""
	}
	return string(rune('a' + int(n.id-1)%n.w.zones))
}

func (n *node) up() bool { return n.core != nil }

// livesInThePast reports whether its clock has gone back, so that nothing is promised of its leases.
func (n *node) livesInThePast() bool { return n.up() && n.bootID == n.pastBoot }

func (n *node) awake() bool { return n.up() && !n.paused && !n.jammed }

func (n *node) peer(id quorum.EnsembleID) *ensemble.Peer {
	if !n.up() {
		return nil
	}
	return n.core.Peer(id)
}

// serves reports whether the node would answer a read of an ensemble at this instant.
func (n *node) serves(id quorum.EnsembleID) bool {
	p := n.peer(id)
	if p == nil || p.Committed().IsZero() {
		return false
	}
	_, serving := p.Inspect(ensemble.Instant{Now: n.clock.Now()})
	return serving
}

// install gives an empty disk its first metadata.
func (n *node) install(d meta.Delta) {
	state, _ := new(meta.State).Merge(d)
	n.highestStamp = state.Cluster.Required
	b := batch{stamp: n.highestStamp, formats: state.Cluster.Version}
	core.Seed(&b, d)
	n.disk.commit(b)
	n.syncs++
}

// boot starts the node, unless it is running or cannot.
func (n *node) boot() {
	w := n.w
	if n.up() || n.gone || len(n.disk.synced) == 0 {
		return
	}
	gate := n.openGate()
	if gate == nil {
		return
	}
	image, err := n.disk.load()
	w.require(err == nil, "%v cannot read its disk: %v", n, err)
	n.clock.bootedAt = n.clock.read()
	n.process = process{bootID: quorum.Boot(w.rand.Uint64() | 1), meta: new(meta.State), reached: make([]ensemble.Mark, len(w.ledgers))}
	n.gate, n.hasRead = gate, n.disk.synced[len(n.disk.synced)-1].formats
	n.stopTimers()
	n.hub = n.newHub()
	w.say(n, "boots as %x", uint16(n.bootID))
	log := slog.DiscardHandler
	if w.trace != nil {
		log = slog.NewTextHandler(n, &slog.HandlerOptions{ReplaceAttr: withoutTime})
	}
	n.core, err = core.New(core.Config{Self: n.id, Boot: n.bootID, Clock: &n.clock, Oscillator: n.clock.name(), Logbook: n.clock.logbook(), Lanes: n.newLanes(), Net: n, Beacon: n,
		Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Log: slog.New(log), GossipMode: w.gossipMode, MemoryLimit: w.memoryLimit, Arriving: func() bool { return n.arriving },
		Founder: w.inInit, Hub: n.hub, Gate: gate, Token: n.findToken(), RepairLimits: w.repairLimits, BacklogBytes: n.backlogBytes, DiskLags: func() bool { return n.diskLags }}, image)
	w.require(err == nil, "%v cannot start: %v", n, err)
	n.answeredFrom = len(n.disk.synced)
	w.checkBoot(n)
	n.stepped()
}

// Write puts the node's log into the trace.
func (n *node) Write(line []byte) (int, error) {
	n.w.say(n, "%s", line[:len(line)-1])
	return len(line), nil
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

// crash ends the process. The open batch is lost, and the one being synced may be.
func (n *node) crash() {
	if !n.up() {
		return
	}
	w := n.w
	if n.syncing != nil && w.chance(0.5) {
		w.reach("crash keeps the batch being synced")
		n.commit()
	} else if n.syncing != nil || n.needsSync() {
		w.reach("crash drops unsynced writes")
	}
	w.say(n, "stops")
	stats := n.core.Stats()
	w.result.Reached["election"] += int(stats.Elections)
	w.result.Reached["handover"] += int(stats.Handovers)
	n.process, n.stalledUntil = process{}, 0
	w.dropRequests(n)
}

// step has the running process do something: now, or after its pause.
func (n *node) step(do func()) {
	switch {
	case n.paused || n.jammed:
		n.backlog = append(n.backlog, func() { n.step(do) })
	case n.up():
		do()
		n.stepped()
	}
}

// later is step after a delay, unless the process has ended by then.
func (n *node) later(d time.Duration, do func()) {
	boot := n.bootID
	n.w.after(d, func() {
		if n.bootID == boot {
			n.step(do)
		}
	})
}

// wake ends a pause.
func (n *node) wake() {
	n.clock.stopOscillator(0) // A suspend may be ended early.
	n.paused = false
	n.catchUp()
}

// catchUp goes through the backlog. Timers, sockets and the disk all have news, and race to tell it.
func (n *node) catchUp() {
	backlog := n.backlog
	n.backlog = nil
	if n.w.chance(0.5) {
		n.w.rand.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
	}
	for _, do := range backlog {
		do()
	}
}

// stepped follows every call of the Core.
func (n *node) stepped() {
	if !n.up() {
		return
	}
	if n.w.checkStep(n); n.gone {
		n.crash()
		return
	}
	if n.core.Disproved() {
		n.stopAsDisproved()
		return
	}
	n.w.checkTime(n)
	if n.needsSync() && !n.inSync && !n.jammed {
		n.sync()
	}
	n.arm()
}

func (n *node) arm() {
	if n.up() {
		n.armTimer(&n.timer, n.core.Due(), (*node).step, (*node).tick)
		for i, l := range n.core.Lanes() {
			if t := &n.lanes[i].timer; l.Due() < t.due {
				n.armTimer(t, l.Due(), (*node).step, func(*node) { l.Tick() })
			}
		}
		n.armTimer(&n.beatTimer, n.core.Heart().Due(), (*node).stepHeart, (*node).beat)
	}
}

func (n *node) armTimer(t *timer, due mono.Time, step func(*node, func()), tick func(*node)) {
	if due >= t.due {
		return
	}
	w := n.w
	wait := n.clock.until(due) + w.upTo(100*time.Microsecond)
	at := w.now + wait
	*t = timer{due, at}
	w.after(wait, func() {
		if t.at == at {
			step(n, func() {
				t.stop()
				tick(n)
			})
		}
	})
}

func (n *node) stopTimers() {
	n.timer.stop()
	n.beatTimer.stop()
	for _, l := range n.lanes {
		l.timer.stop()
	}
}

func (n *node) commit() {
	n.syncing.stamp = n.disk.stamp
	n.w.require(n.formats() <= n.disk.stamp, "%v saves formats of version %d before its stamp", n, n.formats())
	n.disk.commit(*n.syncing)
	n.syncs++
	n.w.noteSync(n, n.syncing)
	n.syncing = nil
}

func (w *world) gossipMode() gossip.Mode {
	if w.noPush {
		return gossip.Periodic
	}
	return gossip.Eager
}
