package resp

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/resp/wire"
	"github.com/brightgate/tutti/internal/slot"
)

// This file decides when scripts run. They run under none of the node's locks, so all that they
// can take from others is processor time, and a moment of the node's lock to apply their writes.
//
//   - The scripts of one ensemble take turns, in the order of arrival, so they never conflict.
//   - Most scripts are brief: they end within their first slice. Together those get a share of the
//     processors' time, and wait only when it is used up.
//   - To go on after its first slice, a script needs one of a few permits. So slow scripts do not hold
//     up brief ones, and some processors are always left for everything else.
//   - If plain writes keep changing what a script has read, it closes the ensemble's gate, and they
//     wait, or are told to try again, while it runs again.

const (
	// turnPatience is how long a script may wait to run, in all.
	turnPatience = time.Second

	// briefShare is the part of each processor's time that first slices may take. What they have left
	// unused is saved for briefBurst at the most.
	briefShare = 0.4
	briefBurst = 2 * time.Millisecond

	// There is a permit for every so many processors. With fewer there is one, which rests for as long
	// as it has been used: Go polls sockets only when some processor has nothing to do.
	processorsPerPermit = 4
	// shortestRest is how much rest is saved up before it is taken. Go's timers are no finer.
	shortestRest = time.Millisecond

	// These are the most that a first slice, and one use of a permit, count. A longer time is the
	// fault of a busy machine.
	longestBrief, longestUse = 3 * script.Slice, 4 * time.Millisecond
)

var errNoTurn = wire.Errorf(wire.TryAgain, "too many scripts are waiting to run")

// deniesRun reports whether an error is the scheduler's, and so ends the whole request.
func deniesRun(err *wire.Error) bool { return err == errNoTurn || err == ErrNotBrief }

// scheduler hands out turns and permits.
type scheduler struct {
	began      time.Time
	processors int
	// briefAt is the time since began at which the first slices so far are paid for.
	briefAt atomic.Int64
	// briefLine holds an element while a script waits for briefAt. Others wait behind it.
	briefLine chan struct{}
	// permits holds the free ones. Each is how long it still has to rest.
	permits chan time.Duration
	// closedGates lets a plain write pass with one atomic load.
	closedGates atomic.Int32
	// queues has a place for noEnsemble and for each ensemble, which is filled at its first use.
	queues [1 + slot.Count]atomic.Pointer[scriptQueue]
}

type scriptQueue struct {
	// turn holds an element while a script has the turn.
	turn chan struct{}
	// gate is nil while it is open.
	gate atomic.Pointer[closedGate]
}

type closedGate struct {
	since time.Duration
	// opened is closed when the gate opens.
	opened chan struct{}
}

func (s *scheduler) init() {
	s.began = time.Now()
	s.processors = runtime.GOMAXPROCS(0)
	s.briefLine = make(chan struct{}, 1)
	s.permits = make(chan time.Duration, max(s.processors/processorsPerPermit, 1))
	for range cap(s.permits) {
		s.permits <- 0
	}
}

func (s *scheduler) now() time.Duration { return time.Since(s.began) }

func (s *scheduler) queue(ensemble int) *scriptQueue {
	place := &s.queues[ensemble-noEnsemble]
	if place.Load() == nil {
		place.CompareAndSwap(nil, &scriptQueue{turn: make(chan struct{}, 1)})
	}
	return place.Load()
}

// awaitGate waits if an ensemble's gate is closed. A gate is closed only while Lua is running.
func (s *scheduler) awaitGate(ensemble int) {
	if gate := s.queue(ensemble).gate.Load(); gate != nil {
		<-gate.opened
	}
}

// gateOpensSoon is like awaitGate, but gives up once the gate has been closed for longer than a brief
// script needs. It reports whether the gate has opened.
func (s *scheduler) gateOpensSoon(ensemble int) bool {
	const patience = time.Millisecond
	gate := s.queue(ensemble).gate.Load()
	if gate == nil {
		return true
	}
	select {
	case <-gate.opened:
		return true
	case <-time.After(gate.since + patience - s.now()):
		return false
	}
}

// chargeBrief pays for a first slice that began at the given time, and has just ended. If the script
// went on to need a permit, a long time is more likely its own fault than the machine's.
func (s *scheduler) chargeBrief(began time.Duration, wasLong bool) {
	longest := longestBrief
	if wasLong {
		longest = longestUse
	}
	now := s.now()
	price := int64(float64(min(now-began, longest)) / (briefShare * float64(s.processors)))
	for {
		old := s.briefAt.Load()
		if s.briefAt.CompareAndSwap(old, max(old, int64(now-briefBurst))+price) {
			return
		}
	}
}

// turn is one request's time at the head of its queue. It belongs to the connection's goroutine,
// which must not wait for its client meanwhile. Its times are the scheduler's.
type turn struct {
	conn      *conn
	scheduler *scheduler
	queue     *scriptQueue
	began     time.Duration

	running      running
	runningSince time.Duration
	// owed is how long its permit must rest.
	owed time.Duration
	// wasLong is set once it has needed a permit.
	wasLong bool
}

// running says by what right a turn is using a processor.
type running uint8

const (
	notRunning running = iota
	briefly
	withPermit
)

// take waits for the turn.
func (t *turn) take(c *conn, ensemble int) *wire.Error {
	s := &c.server.scheduler
	*t = turn{conn: c, scheduler: s, queue: s.queue(ensemble), began: s.now()}
	select {
	case t.queue.turn <- struct{}{}:
		return nil
	default:
	}
	if c.terms.briefOnly {
		return ErrNotBrief
	}
	c.breakBatch()
	return t.join(t.queue.turn)
}

// join waits for the one place in a line.
func (t *turn) join(line chan struct{}) *wire.Error {
	select {
	case line <- struct{}{}:
		return nil
	case <-time.After(t.timeLeft()):
		return errNoTurn
	}
}

func (t *turn) elapsed() time.Duration { return t.scheduler.now() - t.began }

func (t *turn) timeLeft() time.Duration { return turnPatience - t.elapsed() }

func (t *turn) end() {
	t.openGate()
	t.stopRunning()
	<-t.queue.turn
}

// standAside comes before any wait. It gives up all that could hold up others, but the turn itself.
func (t *turn) standAside() {
	t.openGate()
	t.stopRunning()
	t.conn.releaseHeldBack()
}

// start comes before each run.
func (t *turn) start() *wire.Error {
	if t.running != notRunning {
		return nil
	}
	s := t.scheduler
	now := s.now()
	if len(s.briefLine) > 0 || time.Duration(s.briefAt.Load()) > now {
		t.standAside()
		if err := t.join(s.briefLine); err != nil {
			return err
		}
		time.Sleep(time.Duration(s.briefAt.Load()) - s.now())
		<-s.briefLine
		now = s.now()
	}
	t.running = briefly
	t.runningSince = now
	return nil
}

// pause is called before any work that is not brief, and between slices of it.
func (t *turn) pause() *wire.Error {
	t.wasLong = true
	if t.conn.terms.briefOnly {
		return ErrNotBrief
	}
	if t.running == withPermit {
		t.noteUse()
		t.rest()
	} else {
		t.standAside()
		select {
		case t.owed = <-t.scheduler.permits:
			t.running = withPermit
		case <-time.After(t.timeLeft()):
			return errNoTurn
		}
	}
	t.runningSince = t.scheduler.now()
	return nil
}

func (t *turn) noteUse() {
	if t.scheduler.processors < processorsPerPermit {
		t.owed += min(t.scheduler.now()-t.runningSince, longestUse)
	}
}

func (t *turn) rest() {
	if t.owed < shortestRest {
		runtime.Gosched()
		return
	}
	time.Sleep(t.owed)
	t.owed = 0
}

func (t *turn) stopRunning() {
	switch t.running {
	case briefly:
		t.scheduler.chargeBrief(t.runningSince, t.wasLong)
	case withPermit:
		t.noteUse()
		// It is the next script that waits for any rest, not this one.
		permits := t.scheduler.permits
		if t.owed < shortestRest {
			permits <- t.owed
		} else {
			time.AfterFunc(t.owed, func() { permits <- 0 })
		}
	}
	t.running = notRunning
}

func (t *turn) closeGate() {
	if t.queue.gate.Load() == nil {
		t.queue.gate.Store(&closedGate{since: t.scheduler.now(), opened: make(chan struct{})})
		t.scheduler.closedGates.Add(1)
	}
}

func (t *turn) openGate() {
	if gate := t.queue.gate.Swap(nil); gate != nil {
		t.scheduler.closedGates.Add(-1)
		close(gate.opened)
	}
}
