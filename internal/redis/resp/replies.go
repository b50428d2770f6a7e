package resp

import (
	"errors"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// maxBacklog is what one connection may have waiting, in requests and replies, if it can
// borrow that much. It is room for about two thousand writes.
const maxBacklog = 4 << 20

// mostCoordination is how much more it may have for requests across slots that are under way. A library that pipelines all its
// callers has a thousand orders of 25 KiB there, when a pool has sold out.
const mostCoordination = 32 << 20

// A gateway cannot know how long a reply will be. Beyond shallowBacklog, it sets aside room for the longest that
// a read may get. Other replies are charged when they come, so that short pipelines need not borrow.
const shallowBacklog = 2 * budget.Allowance

var outputs = sync.Pool{New: func() any { return new(wire.Output) }}

func newOutput() *wire.Output { return outputs.Get().(*wire.Output) }

func freeOutput(out *wire.Output) {
	out.Reset(4 * batchOutput)
	outputs.Put(out)
}

// replies keeps a connection's replies in the order of its requests, and sends each as soon
// as all before it are known. The order is: ready, then for each submitted request its own
// reply and the replies that follow it. With anyOrder, a request gets its place only once it has finished.
//
// The backend takes mu while it holds its own locks, so nothing calls the backend or the
// socket with mu held.
type replies struct {
	conn *conn
	// sendLater is send, for a writer.
	sendLater task
	// anyOrder is set if the connection speaks in frames.
	anyOrder bool
	// crowded is for mux.Reply and the valve.
	crowded atomic.Bool
	tap     fair.Tap
	// outlet is the replies that has the socket: this one, or for a worker that of its connection.
	outlet *replies

	mu           sync.Mutex
	drained      sync.Cond
	ready        *wire.Output
	first, last  *submitted
	backlog      int // the cost of all the above, and of what is being sent
	coordination int // the part of backlog that is for requests across slots under way
	loan         fair.Loan
	sending      bool // some goroutine has the job of sending
	publishing   bool // that is the connection's own, which is about to call publish
	broken       bool // the socket has failed, and replies are discarded
	unfinished   int  // counts the submitted requests that have no place yet
	anyFinished  bool // since the last call of pacedByCluster
	// awaited is for a client that may be phpredis, and inputs counts how often that has sent requests.
	awaited awaited
	inputs  int

	// socketMu is held while whole replies are written, and covers deadlineSet.
	socketMu    sync.Mutex
	deadlineSet time.Time
	// sentAt is the time.Duration since the server's start at which a reply was last sent.
	sentAt  atomic.Int64
	writing atomic.Bool
	// tookAt is the like of sentAt at which the client last took a part of what is being sent, or that began.
	tookAt atomic.Int64
}

func (r *replies) lastSent() time.Time {
	return r.conn.server.started.Add(time.Duration(r.sentAt.Load()))
}

func (r *replies) init(c *conn) {
	r.conn, r.outlet, r.drained.L = c, r, &r.mu
	r.sendLater.do = func() {
		if !c.server.isNode() && r.awaitsMore() {
			// A gateway's replies come from several nodes. Those that have arrived can share a packet.
			runtime.Gosched()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.send()
	}
}

// awaitsMore reports whether the connection has several requests in line.
func (r *replies) awaitsMore() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.first != r.last
}

// pacedByCluster reports whether it is the cluster, and not the client, that has kept the pipeline
// waiting since the last call. It also reports whether the backlog has a loan.
func (r *replies) pacedByCluster() (paced, borrowing bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.first != nil && !r.first.done || r.unfinished > 0 && !r.sending
	paced = waiting || r.anyFinished
	r.anyFinished = false
	return paced, r.loan > 0
}

// stuck reports whether the client has been slow to take what is being sent to it.
func (r *replies) stuck() bool {
	return r.writing.Load() && time.Since(r.lastSent()) >= linger
}

// blockedFor returns how long the client has taken nothing of what is being sent to it.
func (r *replies) blockedFor() time.Duration {
	if !r.writing.Load() {
		return 0
	}
	return time.Since(r.conn.server.started) - time.Duration(r.tookAt.Load())
}

// enqueue reserves the next place for s, after moving the replies in out into line. It
// reports whether there is room for more.
func (r *replies) enqueue(out *wire.Output, s *submitted) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.add(out); r.anyOrder {
		r.unfinished++
	} else {
		r.link(s)
	}
	if f := s.forwarded; f != nil && !f.Writes {
		room := r.reserveForRead()
		f.reserved += room
		s.cost += room
	}
	if r.backlog += s.cost; s.forwarded != nil {
		r.coordination += s.forwarded.coordination
	}
	return r.hasRoom()
}

func (r *replies) link(s *submitted) {
	if r.last == nil {
		r.first = s
	} else {
		r.last.next = s
	}
	r.last = s
}

// awaits reports whether at least so many requests have no place yet.
func (r *replies) awaits(requests int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unfinished >= requests
}

// reserveForRead returns the room that a gateway sets aside for the reply to the next read. It is called with mu held.
func (r *replies) reserveForRead() int {
	if r.backlog > shallowBacklog {
		return smallReply
	}
	return 0
}

// addCost is for memory that is in use already, or no longer. It is called with mu held.
func (r *replies) addCost(s *submitted, more int) {
	s.cost += more
	r.backlog += more
	if more > 0 {
		r.oweUpTo(math.MaxInt)
	}
}

// finished sees to it that the reply to s is sent. It does not block.
func (r *replies) finished(s *submitted) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.done = true
	r.anyFinished = true
	if r.anyOrder {
		r.unfinished--
		r.link(s)
	}
	if s.forwarded != nil && s.replyLoan == 0 {
		r.addCost(s, max(s.reply.Len()-usualBytes, 0)-s.forwarded.reserved)
	}
	if f := s.forwarded; f != nil && f.coordination > 0 {
		// Its reply may have to wait for a slower one's.
		r.coordination -= f.coordination
		r.addCost(s, -f.coordination)
		r.drained.Broadcast()
	}
	if s == r.first && !r.sending {
		r.sending = true
		r.conn.server.replyWriters.start(&r.sendLater)
	}
}

// oweUpTo has the loan cover a backlog that has outgrown it. It is called with mu held.
func (r *replies) oweUpTo(most int) {
	if size := min(r.backlog, most) - budget.Allowance; size > int(r.loan) {
		b := &r.conn.budget
		b.Memory.Owe(b.Account, &r.loan, size+size/8)
	}
}

// stalledAfter is how long a client may take over a large reply before that is charged in any case. Until then
// a stored value is free, but it may be replaced, and then only the reply keeps it alive.
const stalledAfter = time.Second

func (r *replies) chargeStalled() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.oweUpTo(maxBacklog)
}

// holdForPublish lets the replies that finish before publish leave with its own, and need no other goroutine.
func (r *replies) holdForPublish() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.anyOrder && !r.sending {
		r.sending, r.publishing = true, true
	}
}

// publish takes out, sends whatever is ready, and waits until there is room for more. It
// reports whether the client can still be written to.
func (r *replies) publish(out *wire.Output) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.take(out)
	if !r.sending || r.publishing {
		r.sending, r.publishing = true, false
		r.send()
	}
	for !r.hasRoom() {
		r.drained.Wait()
	}
	return !r.broken
}

// post takes out, and has another goroutine send whatever is ready.
func (r *replies) post(out *wire.Output) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.take(out); r.ready != nil && !r.sending {
		r.sending = true
		r.conn.server.replyWriters.start(&r.sendLater)
	}
}

func (r *replies) take(out *wire.Output) {
	if r.ready == nil && r.first == nil && out.Len() > 0 {
		r.ready = out
		r.backlog += out.Len()
	} else {
		r.add(out)
		freeOutput(out)
	}
}

// settled is called with mu held.
func (r *replies) settled() bool { return r.backlog == 0 }

// settle waits until everything published has been sent.
func (r *replies) settle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.backlog > 0 {
		r.drained.Wait()
	}
}

// awaitWithin waits for a condition, which is checked with mu held. It reports whether that came true in time, and
// whether the client can still be written to.
func (r *replies) awaitWithin(d time.Duration, condition func() bool) (done, open bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if condition() {
		return true, !r.broken
	}
	over := false
	defer time.AfterFunc(d, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		over = true
		r.drained.Broadcast()
	}).Stop()
	for !done && !over {
		r.drained.Wait()
		done = condition()
	}
	return done, !r.broken
}

func (r *replies) add(out *wire.Output) {
	switch {
	case out.Len() == 0:
		return
	case r.last != nil:
		r.last.following.Append(out)
		r.last.cost += out.Len()
	default:
		if r.ready == nil {
			r.ready = newOutput()
		}
		r.ready.Append(out)
	}
	r.backlog += out.Len()
	out.Rewind(wire.Mark{})
}

// hasRoom borrows in steps, so that a deep pipeline seldom touches the ledger.
func (r *replies) hasRoom() bool {
	most := maxBacklog + min(r.coordination, mostCoordination)
	switch {
	case r.backlog <= budget.Allowance:
		return true
	case r.backlog > most || r.conn.budget.Account.Recalled():
		return false
	case r.backlog <= budget.Allowance+int(r.loan):
		return true
	}
	b := &r.conn.budget
	return b.Memory.Stretch(b.Account, &r.loan, min(2*r.backlog, most)-budget.Allowance)
}

// send writes until nothing more is ready. It is called with mu held and sending set.
func (r *replies) send() {
	for r.ready != nil || r.first != nil && r.first.done {
		out, finished, broken := r.ready, r.takeFinished(), r.broken
		asked, inputs := r.awaited, r.inputs
		r.ready, r.awaited = nil, awaited{}
		r.mu.Unlock()

		if out == nil {
			out = newOutput()
		}
		cost := out.Len()
		var borrowed fair.Loan
		now := time.Now()
		for finished != nil {
			s := finished
			finished, cost = s.next, cost+s.cost
			if finished != nil && finished.forwarded != nil {
				prefetch.Value(finished.forwarded)
			}
			borrowed += s.replyLoan
			s.deliver(out, now)
		}
		if out.Len() > 0 {
			r.sentAt.Store(int64(now.Sub(r.conn.server.started)))
		}
		var stalled *time.Timer
		if out.Len() > 2*batchOutput {
			stalled = time.AfterFunc(stalledAfter, r.chargeStalled)
		}
		broken = broken || !asked.since.IsZero() && !r.vet(asked, inputs, out) || r.outlet.transmit(out, now) != nil
		if stalled != nil {
			stalled.Stop()
		}
		freeOutput(out)
		r.conn.budget.Cover(&borrowed, 0)

		r.mu.Lock()
		if r.broken = r.broken || broken; !r.awaited.since.IsZero() {
			r.awaited.since = time.Now() // Until now the client had an earlier reply to read.
		}
		if r.backlog -= cost; r.backlog <= budget.Allowance {
			r.conn.budget.Cover(&r.loan, 0)
		}
		r.drained.Broadcast()
	}
	r.sending = false
	r.offerTurn()
}

// transmit writes some whole replies to the socket.
func (r *replies) transmit(out *wire.Output, now time.Time) error {
	r.socketMu.Lock()
	defer r.socketMu.Unlock()
	r.allowTime(now)
	since := int64(now.Sub(r.conn.server.started))
	if r.tookAt.Store(since); out.Len() > 0 {
		r.sentAt.Store(since)
	}
	r.writing.Store(true)
	defer r.writing.Store(false)
	return out.Send(r)
}

// takeFinished unlinks the finished requests at the head of the line.
func (r *replies) takeFinished() *submitted {
	var head *submitted
	tail := &head
	for r.first != nil && r.first.done {
		*tail, tail, r.first = r.first, &r.first.next, r.first.next
	}
	*tail = nil
	if r.first == nil {
		r.last = nil
	}
	return head
}

// allowTime gives the client its patience for what is about to be sent. One deadline covers all
// the writes that this takes, or a client could keep a large reply for days by sipping at it.
func (r *replies) allowTime(now time.Time) {
	if patience := r.conn.server.Patience; now.Sub(r.deadlineSet) > patience/8 {
		r.deadlineSet = now
		r.conn.socket.SetWriteDeadline(now.Add(patience))
	}
	if r.conn.budget.Evicted() {
		r.conn.socket.SetWriteDeadline(now.Add(linger))
	}
}

// Write sends to the client, and hangs up on one that has stopped reading.
func (r *replies) Write(b []byte) (int, error) {
	c := r.conn
	n, err := c.socket.Write(b)
	if len(b) >= batchOutput { // More may follow.
		r.tookAt.Store(int64(time.Since(c.server.started)))
	}
	if err != nil {
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.counters.Dropped.Store(true)
		}
		c.executor.cutOff()
		c.socket.Close()
	}
	return n, err
}
