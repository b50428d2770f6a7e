package resp

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/streams"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is what a Server does in a gateway. Sessions, transactions, limits and the order of
// replies work as on a node, but a command that names keys is forwarded instead of being run.
// node_relayed.go is the node's end.

// Gateway stands in for the Backend.
type Gateway interface {
	// Open returns the way to the cluster for a new connection.
	Open(socket net.Conn, sender *Sender, charged *fair.Account) Upstream
	// ChecksPasswords reports whether the cluster does, so that callers must log in.
	ChecksPasswords() bool
	// Address returns where a cluster client on this socket should connect.
	Address(socket net.Conn) (host string, port int)
	// Stalled returns for how long input that is read now may have waited, because the process has stood still.
	Stalled(now time.Time) time.Duration
}

// Upstream carries one connection's commands to the cluster, with that connection's credentials and no others. Only the
// connection's goroutine calls it. Times are those of arrival, from which the Upstream reckons its deadlines.
type Upstream interface {
	// Forward starts the bundled reads, and then some requests. It keeps no reference to the slice.
	// Requests that share a key take effect in the order in which it, Bundle and Span were given them.
	Forward(requests []*Forwarded)
	// Bundle reports whether a read can go by the short path, and if so keeps it for the next Forward. No request
	// of its slot may be waiting for that call.
	Bundle(read *Pipelined) bool
	// Span starts a request whose keys are in several slots, and has no Encoded. It keeps the request.
	Span(f *Forwarded, request *basket.Request, several basket.Several)
	// Expect says whether the input in hand has only reads, as far as it has been parsed. It returns how long those must wait.
	Expect(onlyReads bool) time.Duration
	// TimeOfDay returns the fleet's.
	TimeOfDay(arrived time.Time) (table.Wall, *wire.Error)
	// CutOff comes before the socket is closed with requests unfinished. It alone may be called on any goroutine.
	CutOff()

	// The other methods are called only when every request has finished.

	// Login has the cluster check credentials, and uses them from then on.
	Login(arrived time.Time, remoteAddr, user, password string) (*auth.Grant, *wire.Error)
	// Logout gives up the credentials, if any.
	Logout()
	// Subscribe returns a watch, which must end before the next Login or Logout. What waits for the caller is borrowed by setting the size of one loan.
	Subscribe(prefix string, borrow func(bytes int) bool) Subscription
	// Count returns the number of keys in the cluster.
	Count(arrived time.Time) (int, *wire.Error)
	// Flush empties the cluster.
	Flush(arrived time.Time) *wire.Error
	// Scan continues a SCAN of the cluster, and tries to find count keys. Options are SCAN's own, and slot is as in Span.
	Scan(arrived time.Time, cursor uint64, count, slot int, options command.Args) (next uint64, keys [][]byte, err *wire.Error)
	// Wait returns the keys' values and versions as soon as one differs, or nil if none does at the end.
	Wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]table.Entry, *wire.Error)
	// UseGroup calls use with a group of a feed, and words its error.
	UseGroup(ctx context.Context, feed, name string, use func(*consumer.Group) error) *wire.Error
	// Close is called when the connection ends.
	Close()
}

// Forwarded is a command on its way through a gateway. It must be ended by one call of Reply or
// Fail, on any goroutine, and not be used afterwards.
type Forwarded struct {
	Slot   int
	Writes bool
	RESP3  bool
	// Scripted is set if it has a script, whose cost cannot be told beforehand.
	Scripted bool
	Doubt    admission.RetryState
	// Encoded is the command as the body of a frame.
	Encoded []byte
	// ReplyLimit is the longest reply for which there is room. Reserve raises it.
	ReplyLimit int
	// Received is when the command was read from its socket, or would have been without pacing. Arrived is later if it then had to wait
	// for room, or for the answer to a command such as DBSIZE.
	Received, Arrived time.Time
	// Uses is all that it may read and write. Permit and Place are the Upstream's.
	Uses   admission.Footprint
	Permit *admission.Permit
	Place  *admission.Place

	// args counts those in Encoded.
	args int
	// reserved is the part of its cost that is for its reply.
	reserved int
	// coordination is the part that a request across slots needs only until it has its reply.
	coordination int
	// onTurn, unless nil, is started once all earlier replies have been sent. It belongs to replies.
	onTurn     func()
	replyBatch *replyBatch // or nil

	// A busy gateway mostly waits for memory. So all that an ordinary command needs is in one piece,
	// which can be fetched at once.
	request       submitted
	usualEncoding [usualBytes]byte
	usualReply    [usualBytes]byte
	usualUses     [2]admission.Use
	// PermitRoom is for the Upstream's Permit.
	PermitRoom admission.Permit
}

// usualBytes is room for most commands, and for most replies.
const usualBytes = 192

var spareForwarded sync.Pool

func newForwarded() *Forwarded {
	f, reused := spareForwarded.Get().(*Forwarded)
	if !reused {
		f = new(Forwarded)
		f.request.init()
		f.request.forwarded = f
	}
	prefetch.Value(f)
	f.Encoded, f.Uses = f.usualEncoding[:0], f.usualUses[:0]
	f.args, f.Writes, f.Scripted = 0, false, false
	f.request.reply.Use(f.usualReply[:])
	return f
}

func (f *Forwarded) recycle() {
	f.Encoded, f.Permit = nil, nil
	f.reserved, f.coordination = 0, 0
	f.Doubt = admission.RetryState{}
	spareForwarded.Put(f)
}

// smallReply is the room that any forwarded command has for its reply, besides its own cost.
const smallReply = 4 << 10

var (
	errForwardSize = wire.Errorf(wire.Err, "the request is too large")
	errNodesOnly   = wire.Errorf(wire.Err, "this is a gateway, which is for Redis clients: give the Go client the nodes' addresses")
)

// Reply passes on a node's reply, which it copies.
func (f *Forwarded) Reply(reply []byte) {
	s := &f.request
	switch {
	case reply[0] == '-':
		s.op.err = wire.ParseError(reply)
		if s.op.err == nil {
			s.reply.Copy(reply)
		}
	case len(reply) > smallReply:
		s.reply.Encoded(bytes.Clone(reply))
		s.conn.forwarder.lengths.note(len(reply))
		if s.replyLoan > 0 {
			s.conn.budget.Cover(&s.replyLoan, len(reply))
		}
	default:
		s.reply.Copy(reply)
	}
	s.op.changed = f.Writes
	f.finish()
}

// Prefetch has the memory loaded that Reply will need.
func (f *Forwarded) Prefetch() { prefetch.Value(f) }

// Fail ends the command with an error of the gateway's own.
func (f *Forwarded) Fail(err *wire.Error) {
	s := &f.request
	if s.op.err = err; f.Doubt.Conclude(admission.Barred) == admission.Unknown {
		s.op.err = ErrUnknown
	}
	s.conn.forwarder.overdue.Store(true)
	f.finish()
}

// Unheard reports whether the caller's socket has failed, so that every reply will be discarded.
// A caller that has only closed its own side may still be reading.
func (f *Forwarded) Unheard() bool {
	r := &f.request.conn.replies
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.broken
}

// Reserve makes room for a reply of the given size, and then calls done on a goroutine of its own.
// If the connection has much waiting already, that is only when all earlier replies have been sent.
// So a caller that does not read its replies holds up nobody else, and holds little memory.
// done is told whether it had to wait for such replies.
func (f *Forwarded) Reserve(size int, done func(waited bool, err *wire.Error)) {
	s := &f.request
	r := &s.conn.replies
	r.mu.Lock()
	defer r.mu.Unlock()
	more := size - f.ReplyLimit
	if more <= 0 || r.tryCharge(s, more) {
		f.reserved += max(more, 0)
		f.ReplyLimit = max(f.ReplyLimit, size)
		go done(false, nil)
		return
	}
	waits := r.sending || r.first != s
	f.onTurn = func() {
		// Until Reply has copied it, a reply is held twice. Up to burst, the Go client reuses its buffers.
		if !s.conn.budget.Cover(&s.replyLoan, size+max(size-budget.Burst, 0)) {
			done(waits, budget.ErrNoBuffer)
			return
		}
		f.ReplyLimit = size
		done(waits, nil)
	}
	if !r.sending {
		r.offerTurn()
	}
}

// tryCharge adds to the cost of a request, if there is room. It is called with mu held.
func (r *replies) tryCharge(s *submitted, more int) bool {
	r.backlog += more
	if !r.hasRoom() {
		r.backlog -= more
		return false
	}
	s.cost += more
	return true
}

// offerTurn starts the request that is first in line, if it has been waiting for that. It is called
// with mu held, when nothing is being sent.
func (r *replies) offerTurn() {
	if r.first == nil || r.first.forwarded == nil || r.first.forwarded.onTurn == nil {
		return
	}
	go r.first.forwarded.onTurn()
	r.first.forwarded.onTurn = nil
}

// forwarder is the executor of a gateway.
type forwarder struct {
	conn     *conn
	upstream Upstream
	// unsent is the requests that upstream has not been given yet, and unsentSlots has their slots.
	unsent      []*Forwarded
	unsentCost  int
	unsentSlots slotSet
	// bundled counts the reads that upstream has taken and not started. filling is their latest batch, or nil if a request has followed it.
	bundled int
	filling *readBatch
	// pipelines is set if the input in hand has several requests, and writes if one of them may write.
	pipelines, writes bool
	lengths           replyLengths
	// received is when input was last read, and overdue is set, on any goroutine, if a request has failed since.
	received time.Time
	overdue  atomic.Bool
	// pacedUntil is when pace last returned.
	pacedUntil time.Time
	// readUses backs the Uses of a Pipelined.
	readUses [2]admission.Use
	// ahead is the requests that have been parsed together.
	ahead   []parsed
	streams streams.Session
}

func (g *forwarder) noteInput() {
	g.received = g.conn.arrived.Add(-g.conn.waited())
	g.overdue.Store(false)
	g.pipelines, g.writes = false, false
}

func (g *forwarder) prepare(a *lookahead) {
	g.ahead, g.streams = a.requests, streams.Session{Connection: g}
	g.pipelines = g.pipelines || len(a.requests) > 1
	for i := range a.requests {
		if spec := a.requests[i].call.Spec; spec != nil && (spec.Writes || spec.Name == "exec") {
			g.writes = true
		}
	}
	if wait := g.upstream.Expect(!g.writes); wait > 0 {
		g.conn.betweenBatches(func() { time.Sleep(wait) })
	}
}

// A gateway has no transaction of the store's, and no scripts that wait for a commit.
func (*forwarder) slim()            {}
func (*forwarder) releaseHeldBack() {}

func (g *forwarder) try(slot int, body command.Body, writes bool) (done bool, err *wire.Error) {
	if slot != command.NoSlot {
		return false, nil
	}
	return true, g.conn.runKeyless(body, writes)
}

func (g *forwarder) submit(j job) {
	bundled, room := g.batchRead(j)
	if bundled {
		g.bundled++
	} else {
		room = g.lineUp(g.encode(j))
	}
	if !room {
		g.conn.breakBatch()
	} else if fillsBatch(len(g.unsent), g.unsentCost) || g.bundled == mostBundled {
		g.submitUnsent()
	}
}

// mostBundled is how many reads may start together.
const mostBundled = 4 * batchReads

// lineUp keeps a place for a command, and reports whether there is room for more.
func (g *forwarder) lineUp(f *Forwarded) (room bool) {
	g.filling = nil
	g.unsentCost += f.request.cost
	room = g.conn.keepPlace(&f.request)
	if f.tooLarge() {
		f.Fail(errForwardSize)
	} else {
		g.unsent = append(g.unsent, f)
		g.unsentSlots.add(f.Slot)
	}
	return room
}

// encode returns a job in the form that a node takes. The result keeps no reference to the input buffer.
func (g *forwarder) encode(j job) *Forwarded {
	f := newForwarded()
	f.request.fill(g.conn, j)
	if !j.writes {
		f.reserved = g.lengths.next()
		f.request.cost += f.reserved
	}
	f.Received, f.Arrived = g.received, g.arrival()
	f.describe(j, g.conn.resp3)
	f.request.cost += f.Uses.Bytes()
	f.request.op.body = nil
	return f
}

// describe fills in what the Upstream needs to know of a job, apart from its times.
func (f *Forwarded) describe(j job, resp3 bool) {
	f.Slot, f.Writes, f.RESP3 = j.slot, j.writes, resp3
	f.ReplyLimit = smallReply + j.cost + f.reserved
	switch body := j.body.(type) {
	case *command.Call:
		f.Scripted, f.Doubt.Keep = body.HasScript(), body.Keep()
		f.addCommand(body.Args)
		body.AddTo(&f.Uses)
	case *transaction:
		f.Scripted = body.scripted
		f.addTransaction(body)
		body.AddTo(&f.Uses)
	}
}

func (f *Forwarded) tooLarge() bool { return len(f.Encoded) > mux.MaxRequest || f.args > mux.MaxArgs }

func (f *Forwarded) addCommand(args command.Args) {
	if len(args) > budget.FreeArgs {
		// Growing step by step would leave several times as much garbage.
		const usualFraming = len("$99\r\n\r\n")
		call := command.Call{Args: args}
		f.Encoded = slices.Grow(f.Encoded, call.Bytes()+usualFraming*len(args))
	}
	f.Encoded, f.args = wire.AppendCommand(f.Encoded, args), len(args)
}

func (f *Forwarded) addTransaction(t *transaction) {
	args := command.Args{[]byte("TUTTI.EXEC")}
	for _, queued := range t.Calls {
		args = append(args, []byte(strconv.Itoa(len(queued.Args))))
		args = append(args, queued.Args...)
	}
	f.addCommand(args)
}

// Most of a gateway's work is done on other goroutines than the caller's, so it cannot be timed. It takes about this long.
const perReplyPacket, perForwarded = 10 * time.Microsecond, time.Microsecond

func (g *forwarder) submitUnsent() {
	if commands := len(g.unsent) + g.bundled; commands > 0 {
		g.conn.budget.Member.Charge(perReplyPacket + time.Duration(commands)*perForwarded)
		g.countWrites(commands)
		batchReplies(g.unsent)
		g.upstream.Forward(g.unsent)
		g.unsent = slices.Delete(g.unsent, 0, len(g.unsent))
		g.unsentSlots, g.bundled, g.filling = slotSet{}, 0, nil
	}
	g.unsentCost = 0
}

// countWrites tells the brake of the unsent commands, of which there are so many.
func (g *forwarder) countWrites(commands int) {
	b := &g.conn.budget
	for _, f := range g.unsent {
		if f.Writes {
			f.request.underWay = b.Brake.Begin(b.Member, 1)
			commands--
		}
	}
	b.Member.CountReads(commands)
}

// longestPace keeps a slot that is down, or a caller that is slow to read, from stopping the rest of a pipeline.
const longestPace = 400 * time.Millisecond

// pace lets the commands so far be answered before more are taken in.
func (g *forwarder) pace() {
	g.conn.betweenBatches(func() { g.conn.replies.awaitWithin(longestPace, g.conn.replies.settled) })
	g.pacedUntil = g.conn.arrived
}

// arrival returns when the command in hand counts as having arrived. Waiting for earlier commands
// starts its clock afresh, unless one of them failed: a pipeline must not take timeout after timeout.
// Waiting in the gateway's own queues does not.
func (g *forwarder) arrival() time.Time {
	if g.overdue.Load() {
		if g.pacedUntil.After(g.received) {
			return g.pacedUntil
		}
		return g.received
	}
	c := g.conn
	if c.heldUntil.After(c.arrived) {
		return c.heldUntil.Add(-c.waited())
	}
	return c.arrived.Add(-c.waited())
}

// prepareLogin waits for earlier commands, since they must run with the credentials that they came under.
func (g *forwarder) prepareLogin(user, password string) func() (*auth.Grant, *wire.Error) {
	g.conn.settle()
	return func() (*auth.Grant, *wire.Error) { return g.login(user, password) }
}

func (g *forwarder) login(user, password string) (*auth.Grant, *wire.Error) {
	grant, err := g.upstream.Login(g.arrival(), g.conn.socket.RemoteAddr().String(), user, password)
	if err != nil {
		// This counts as a wrong guess even if the cluster could not be asked. Known passwords are
		// accepted meanwhile, so others could otherwise be tried at full speed.
		g.overdue.Store(true)
	}
	return grant, err
}

func (g *forwarder) logout() {
	g.conn.settle()
	g.upstream.Logout()
}

func (g *forwarder) cutOff() { g.upstream.CutOff() }
func (g *forwarder) close()  { g.upstream.Close() }

// dbsize serves DBSIZE.
func (g *forwarder) dbsize(command.Args) *wire.Error {
	g.conn.settle()
	keys, err := g.upstream.Count(g.arrival())
	if err != nil {
		g.overdue.Store(true)
		return err
	}
	g.conn.out.Int(int64(keys))
	return nil
}

// scan serves SCAN.
func (g *forwarder) scan(args command.Args) *wire.Error {
	cursor, o, err := scan.Parse(args)
	if err != nil {
		return err
	}
	g.conn.settle()
	options := args[2:]
	// The options are passed on as they are. No sensible ones come near these bounds.
	const mostOptions, longestOption = 64, table.MaxKeyBytes
	tooLong := func(option []byte) bool { return len(option) > longestOption }
	if len(options) > mostOptions || slices.ContainsFunc(options, tooLong) {
		return errForwardSize
	}
	next, keys, err := g.upstream.Scan(g.arrival(), cursor, o.Count, o.Slot, options)
	if err != nil {
		g.overdue.Store(true)
		return err
	}
	return g.conn.writeScan(next, keys)
}

// flushAll serves FLUSHALL and FLUSHDB.
func (g *forwarder) flushAll(args command.Args) *wire.Error {
	if len(args) > 2 || len(args) == 2 && !wire.Is(args[1], "sync") && !wire.Is(args[1], "async") {
		return command.ErrSyntax
	}
	g.conn.settle()
	err := g.upstream.Flush(g.arrival())
	return wire.Confirm(g.conn.out, err)
}
