package fair

import (
	"container/heap"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Rota keeps a crowd of busy connections out of Go's run queue, where heartbeats would wait behind them.
// It is for ordinary work, so it refuses nothing, and while that queue is short it does next to nothing.
//
// Otherwise it lets connections go on a few at a time. Clients take turns. Within a client, each connection
// gets an equal share of size, so small work goes soon and large work is not passed over for long.
type Rota struct {
	ledger *Ledger
	// probing is when the goroutine that is timing the run queue joined it, or zero. These are the ledger's times.
	probing, nextProbe, crowdedUntil atomic.Int64

	mu sync.Mutex
	// free is how many more goroutines may be on their way to a processor.
	free    int
	lines   map[*client]*rotaLine
	inOrder []*rotaLine
}

const (
	// The run queue is timed every probeEvery. If it takes over crowdedAfter, the rota is used for crowdedFor.
	probeEvery, crowdedAfter, crowdedFor = 5 * time.Millisecond, 10 * time.Millisecond, time.Second
)

// rotaLine is one client's waiters. Each is ranked by what share will be when it has had its size.
type rotaLine struct {
	client *client
	waiters
	share float64
}

// NewRota returns a rota that nobody is waiting in.
func (l *Ledger) NewRota() *Rota {
	return &Rota{ledger: l, free: runtime.GOMAXPROCS(0), lines: make(map[*client]*rotaLine)}
}

// Wait returns when the account may do work of the given size, with how long it had to queue.
// The account must not be moved meanwhile.
func (r *Rota) Wait(a *Account, size int) (queued time.Duration) {
	now := r.ledger.Now()
	if !r.crowded(now) {
		if int64(now) < r.nextProbe.Load() || !r.probing.CompareAndSwap(0, int64(now)) {
			return 0
		}
		runtime.Gosched()
		now = r.ledger.Now()
		r.crowded(now)
		r.nextProbe.Store(int64(now + probeEvery))
		r.probing.Store(0)
		return 0
	}
	if admitted := r.join(a.client, size); admitted != nil {
		<-admitted
	}
	// The place is held for one pass through the run queue. So the rest of the crowd find none, and leave it.
	runtime.Gosched()
	r.passOn()
	queued = r.ledger.Now() - now
	if queued > crowdedAfter {
		r.crowdedUntil.Store(int64(now + queued + crowdedFor))
	}
	return queued
}

func (r *Rota) crowded(now time.Duration) bool {
	if int64(now) < r.crowdedUntil.Load() {
		return true
	}
	since := time.Duration(r.probing.Load())
	if since == 0 || now-since <= crowdedAfter {
		return false
	}
	r.crowdedUntil.Store(int64(now + crowdedFor))
	return true
}

// join takes a place and returns nil, or else returns a channel that is closed when it has one.
func (r *Rota) join(c *client, size int) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.free > 0 {
		r.free--
		return nil
	}
	line := r.lines[c]
	if line == nil {
		line = &rotaLine{client: c}
		r.lines[c] = line
		r.inOrder = append(r.inOrder, line)
	}
	w := &waiter{cost: time.Duration(size), rank: line.share + float64(size), admitted: make(chan struct{})}
	heap.Push(&line.waiters, w)
	return w.admitted
}

func (r *Rota) passOn() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.inOrder) == 0 {
		r.free++
		return
	}
	line := r.inOrder[0]
	r.inOrder[0] = nil
	r.inOrder = r.inOrder[1:]
	w := heap.Pop(&line.waiters).(*waiter)
	line.share += float64(w.cost) / float64(line.Len()+1)
	if line.Len() > 0 {
		r.inOrder = append(r.inOrder, line)
	} else {
		delete(r.lines, line.client)
	}
	close(w.admitted)
}
