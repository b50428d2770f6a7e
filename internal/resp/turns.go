package resp

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/resp/wire"
)

// This file decides when scripts run. They run under none of the node's locks, so all that they
// can take from others is processor time, and a moment of the node's lock to apply their writes.
//
//   - The scripts of one ensemble take turns, in the order of arrival, so they never conflict.
//   - A script needs a permit to use a processor. It starts with a brief one, and changes to a long
//     one after its first slice. So slow scripts do not hold up quick ones, and some processors are
//     always left for everything else.
//   - If plain writes keep changing what a script has read, it closes the ensemble's gate, and they
//     wait while it runs again.

const (
	// turnPatience is how long a script may wait to run, in all.
	turnPatience = time.Second
	// fewProcessors is the number below which permits alone would leave no processor free. Go polls
	// sockets only when one is, so a permit then rests for as long as it has been used.
	fewProcessors = 4
	// shortestRest is how much rest is saved up before it is taken. Go's timers are no finer.
	shortestRest = time.Millisecond
	// longestUse is the most that one use of a permit counts. A longer one is the fault of a busy machine.
	longestUse = 4 * time.Millisecond
)

var errNoTurn = wire.Errorf(wire.TryAgain, "too many scripts are waiting to run on this node")

// scheduler hands out turns and permits.
type scheduler struct {
	brief, long chan *permit
	rests       bool
	// closedGates lets a plain write pass with one atomic load.
	closedGates atomic.Int32
	ensembles   sync.Map // from an ensemble's number to its *scriptQueue
}

// permit is the right to run Lua.
type permit struct {
	home chan *permit
	// owed is how long it must rest.
	owed time.Duration
}

type scriptQueue struct {
	// turn holds an element while a script has the turn.
	turn chan struct{}
	// gate is nil while it is open. The channel is closed when it opens.
	gate atomic.Pointer[chan struct{}]
}

func (s *scheduler) init() {
	processors := runtime.GOMAXPROCS(0)
	s.brief = newPermits(max(processors/2, 1))
	s.long = newPermits(max(processors/4, 1))
	s.rests = processors < fewProcessors
}

func newPermits(n int) chan *permit {
	permits := make(chan *permit, n)
	for range n {
		permits <- &permit{home: permits}
	}
	return permits
}

func (s *scheduler) queue(ensemble int) *scriptQueue {
	q, exists := s.ensembles.Load(ensemble)
	if !exists {
		q, _ = s.ensembles.LoadOrStore(ensemble, &scriptQueue{turn: make(chan struct{}, 1)})
	}
	return q.(*scriptQueue)
}

// awaitGate waits if an ensemble's gate is closed. A gate is closed only while Lua is running.
func (s *scheduler) awaitGate(ensemble int) {
	if opened := s.queue(ensemble).gate.Load(); opened != nil {
		<-*opened
	}
}

// turn is one request's time at the head of its queue. It belongs to the connection's goroutine,
// which must not wait for its client meanwhile.
type turn struct {
	conn      *conn
	scheduler *scheduler
	queue     *scriptQueue
	began     time.Time
	permit    *permit // or nil
	usedSince time.Time
	// wasLong is set once it has needed a long permit.
	wasLong bool
}

// take waits for the turn.
func (t *turn) take(c *conn, ensemble int) *wire.Error {
	s := &c.server.scheduler
	*t = turn{conn: c, scheduler: s, queue: s.queue(ensemble), began: time.Now()}
	select {
	case t.queue.turn <- struct{}{}:
		return nil
	default:
	}
	c.breakBatch()
	select {
	case t.queue.turn <- struct{}{}:
		return nil
	case <-time.After(t.timeLeft()):
		return errNoTurn
	}
}

func (t *turn) timeLeft() time.Duration { return turnPatience - time.Since(t.began) }

func (t *turn) end() {
	t.standAside()
	<-t.queue.turn
}

// standAside gives up all but the turn itself.
func (t *turn) standAside() {
	t.openGate()
	t.releasePermit()
}

// start gets the permit with which a run begins.
func (t *turn) start() *wire.Error {
	if t.permit != nil {
		return nil
	}
	return t.acquire(t.scheduler.brief)
}

func (t *turn) acquire(permits chan *permit) *wire.Error {
	select {
	case t.permit = <-permits:
	default:
		t.openGate()
		t.conn.releaseHeldBack()
		select {
		case t.permit = <-permits:
		case <-time.After(t.timeLeft()):
			return errNoTurn
		}
	}
	if t.scheduler.rests {
		t.usedSince = time.Now()
	}
	return nil
}

func (t *turn) isLong() bool { return t.permit != nil && t.permit.home == t.scheduler.long }

// pause is called before any work that a brief permit does not cover, and between slices of it.
func (t *turn) pause() *wire.Error {
	if !t.isLong() {
		t.standAside()
		t.conn.releaseHeldBack()
		t.wasLong = true
		return t.acquire(t.scheduler.long)
	}
	t.noteUse()
	if t.permit.owed >= shortestRest {
		time.Sleep(t.permit.owed)
		t.permit.owed = 0
	} else {
		runtime.Gosched()
	}
	t.usedSince = time.Now()
	return nil
}

func (t *turn) noteUse() {
	if t.scheduler.rests {
		t.permit.owed += min(time.Since(t.usedSince), longestUse)
	}
}

// releasePermit makes the next script wait for any rest that is owed, not this one.
func (t *turn) releasePermit() {
	p := t.permit
	if p == nil {
		return
	}
	t.noteUse()
	t.permit = nil
	if p.owed < shortestRest {
		p.home <- p
		return
	}
	rest := p.owed
	p.owed = 0
	time.AfterFunc(rest, func() { p.home <- p })
}

func (t *turn) closeGate() {
	if t.queue.gate.Load() == nil {
		opened := make(chan struct{})
		t.queue.gate.Store(&opened)
		t.scheduler.closedGates.Add(1)
	}
}

func (t *turn) openGate() {
	if opened := t.queue.gate.Swap(nil); opened != nil {
		t.scheduler.closedGates.Add(-1)
		close(*opened)
	}
}
