package node

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/transport"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/store"
)

// A node has a lane for each processor. mostLanes bounds the cost of a step of the whole node, and how finely batches are divided.
const mostLanes = 8

// A lane runs a core.Lane, and is its core.Outlet. A step of the whole node holds the locks of all, taken in order.
type lane struct {
	node *Node
	// unsaved is the size of batch as of the last step, and at least one if there is anything to sync.
	unsaved atomic.Int64
	// piled is set while outbox has anything between steps.
	piled atomic.Bool

	// door is held by the one client that may wait for mu. Go's mutex serves a queue in order, and the node's own work takes
	// it many times for each commit. Behind dozens of clients each time, it would never finish what they had started.
	door sync.Mutex

	mu    sync.Mutex
	core  *core.Lane
	batch *store.Batch // the open one
	// outbox has the data that has been sent in this step. While frames are held, it is left to pile up there.
	outbox *transport.Outbox
	alarm  alarm
}

// alarm is a timer that is only ever brought forward, until it has rung.
type alarm struct {
	*time.Timer
	at mono.Time
}

func (a *alarm) ringBy(due mono.Time, clock *clock) {
	if due < a.at {
		a.at = due
		a.Reset(due.Sub(clock.Now()))
	}
}

// unlock ends a step. The caller must then give the answers and call Node.follow, though it may step other lanes first.
func (l *lane) unlock(a *answers) {
	a.requests = l.core.TakeDone(a.requests)
	if l.node.batching.holdUntil.Load() == 0 {
		l.outbox.Post()
	}
	if piled := !l.outbox.Empty(); piled != l.piled.Load() {
		l.piled.Store(piled)
	}
	l.alarm.ringBy(l.core.Due(), l.node.clock)
	if l.core.NeedsSync() {
		l.unsaved.Store(int64(l.batch.Len()) + 1)
	}
	prompts := l.core.Prompts()
	l.mu.Unlock()
	signalIf(prompts, l.node.heartbeats.tickNow)
}

func (l *lane) postPiles() {
	if l.piled.Load() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.outbox.Post()
		l.piled.Store(false)
	}
}

func (l *lane) tick() {
	for {
		select {
		case <-l.alarm.C:
		case <-l.node.closing.Done():
			return
		}
		lanes{l}.visit(1, func(int, *lane) {
			l.core.Tick()
			l.alarm.at = mono.Never
		})
		l.node.follow()
	}
}

// Save implements core.Disk.
func (l *lane) Save(partition int, record []byte) { l.batch.Save(partition, record) }

// Send implements core.Outlet.
func (l *lane) Send(to quorum.NodeID, class core.Traffic, payload []byte) {
	switch n := l.node; {
	case n.loses(to, class, payload):
	case n.cfg.Faults != nil && class == core.GossipTraffic:
		n.cfg.Faults.Gossiping(payload, func(payload []byte) {
			n.transport.Send(to, transport.Data, payload)
			n.transport.Flush()
		})
	default:
		l.outbox.Send(to, payload)
	}
}

// lanes is all of a node's.
type lanes []*lane

// laneSet has a bit for each lane.
type laneSet uint

func (ls lanes) all() laneSet { return 1<<len(ls) - 1 }

// visit calls step for each of some lanes, under its lock.
// It takes those that are free first, and waits only if none is.
func (ls lanes) visit(left laneSet, step func(i int, l *lane)) { ls.visitAs((*lane).lock, left, step) }

func (l *lane) lock() { l.mu.Lock() }

func (l *lane) lockForClient() {
	l.door.Lock()
	l.mu.Lock()
	l.door.Unlock()
}

// visitAs is visit with the given way of waiting for a lane.
func (ls lanes) visitAs(await func(*lane), left laneSet, step func(i int, l *lane)) {
	a := newAnswers()
	for left != 0 {
		i := ls.lockAny(left, await)
		step(i, ls[i])
		left &^= 1 << i
		ls[i].unlock(a)
	}
	a.give()
}

func (ls lanes) lockAny(among laneSet, await func(*lane)) int {
	for rest := among; rest != 0; rest &= rest - 1 {
		if i := bits.TrailingZeros(uint(rest)); ls[i].mu.TryLock() {
			return i
		}
	}
	i := bits.TrailingZeros(uint(among))
	await(ls[i])
	return i
}

// lock starts a step of the whole node.
func (n *Node) lock() {
	for _, l := range n.lanes {
		l.mu.Lock()
	}
}

// unlock ends a step of the whole node, and starts whatever it asked for.
func (n *Node) unlock() {
	n.unlockQuietly()
	n.follow()
}

// unlockQuietly is unlock for a caller that calls follow by itself.
func (n *Node) unlockQuietly() {
	n.alarm.ringBy(n.core.Due(), n.clock)
	a := newAnswers()
	for _, l := range n.lanes {
		l.unlock(a)
	}
	a.give()
}

// follow starts on its way what some steps have saved and sent.
func (n *Node) follow() {
	n.syncIfNeeded()
	n.flush()
}

// unsaved returns about how many bytes the open batches have.
func (ls lanes) unsaved() (bytes int) {
	for _, l := range ls {
		bytes += int(l.unsaved.Load())
	}
	return bytes
}
