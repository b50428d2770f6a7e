package resp

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/auth"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/prefetch"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/resp/command"
	"github.com/brightgate/tutti/internal/resp/wire"
)

// This file is what a Server does in a gateway. Sessions, transactions, limits and the order of
// replies work as on a node, but a command that names keys is forwarded instead of being run.
// relayed.go is the node's end.

// Gateway stands in for the Backend.
type Gateway interface {
	// Open returns the way to the cluster for a new connection.
	Open(sender *kv.Sender, charged *fair.Account) Upstream
	// ChecksPasswords reports whether the cluster does, so that callers must log in.
	ChecksPasswords() bool
	// Address returns where a cluster client on this socket should connect.
	Address(socket net.Conn) (host string, port int)
}

// Upstream carries one connection's commands to the cluster, with that connection's credentials
// and no others. Only the connection's goroutine calls it. Times are those of arrival, from which
// the Upstream reckons its deadlines.
type Upstream interface {
	// Forward starts requests. Those of one slot take effect in order. It keeps no reference to the slice.
	Forward(requests []*Forwarded)
	// MayWrite reports whether the cluster lets these credentials write.
	MayWrite() (bool, *wire.Error)

	// The other methods are called only when every request has finished.

	// Login has the cluster check credentials, and uses them from then on.
	Login(arrived time.Time, remoteAddr, user, password string) *wire.Error
	// Logout gives up the credentials, if any. It is also called when the connection ends.
	Logout()
	// Wait returns the keys' values and versions as soon as one differs, or nil if none does at the end.
	Wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]kv.Entry, *wire.Error)
	// Subscribe starts a watch. What waits for the caller is borrowed by setting the size of one loan.
	Subscribe(prefix string, borrow func(bytes int) bool) (Subscription, *wire.Error)
	// Count returns the number of keys in the cluster.
	Count(arrived time.Time) (int, *wire.Error)
	// Scan continues a SCAN of the cluster, and tries to find count keys. Options are SCAN's own.
	Scan(arrived time.Time, cursor uint64, count int, options command.Args) (next uint64, keys [][]byte, err *wire.Error)
}

// Forwarded is a command on its way through a gateway. It must be ended by one call of Reply or
// Fail, on any goroutine, and not be used afterwards.
type Forwarded struct {
	Slot   int
	Writes bool
	RESP3  bool
	// Scripted is set if it has a script, which is never an ordinary command.
	Scripted bool
	// Encoded is the command as TUTTI.RELAY takes it, in Args bulk strings.
	Encoded []byte
	Args    int
	// ReplyLimit is the longest reply for which there is room. Reserve raises it.
	ReplyLimit int
	// Received is when the command was read from its socket. Arrived is later if it then had to wait
	// for room, or for the answer to a command such as WATCH.
	Received, Arrived time.Time

	// watch, unless nil, takes the reply, and the client is told OK.
	watch *command.Watch
	// onTurn, unless nil, is started once all earlier replies have been sent. It belongs to replies.
	onTurn func()

	// A busy gateway mostly waits for memory. So all that an ordinary command needs is in one piece,
	// which can be fetched at once.
	request       submitted
	usualEncoding [192]byte
	usualReply    [192]byte
}

var spareForwarded = sync.Pool{New: func() any {
	f := new(Forwarded)
	f.request.init()
	f.request.forwarded = f
	return f
}}

func newForwarded() *Forwarded {
	f := spareForwarded.Get().(*Forwarded)
	prefetch.Value(f)
	f.Encoded = f.usualEncoding[:0]
	f.Args = 0
	f.request.reply.Use(f.usualReply[:])
	return f
}

func (f *Forwarded) recycle() {
	f.Encoded = nil
	f.watch = nil
	spareForwarded.Put(f)
}

// smallReply is the room that any forwarded command has for its reply, besides its own cost.
const smallReply = 4 << 10

// forwardedLimits leave room within memberLimits for what a gateway puts before a command. A node
// would close the connection that carried a larger one, and with it other callers' commands.
var forwardedLimits = wire.Limits{Args: memberLimits.Args - 16, Bytes: memberLimits.Bytes - 1<<10}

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
	case f.watch != nil:
		_, stamps, _ := bytes.Cut(reply, []byte("\n"))
		f.watch.SetStamps(stamps)
		s.reply.OK()
	case len(reply) > smallReply:
		s.reply.Encoded(bytes.Clone(reply))
		if s.replyLoan > 0 {
			s.conn.budget.cover(&s.replyLoan, len(reply))
		}
	default:
		s.reply.Copy(reply)
	}
	s.op.changed = f.Writes
	s.Finish(kv.Done, 0)
}

// Fail ends the command with an error of the gateway's own.
func (f *Forwarded) Fail(err *wire.Error) {
	s := &f.request
	s.op.err = err
	s.conn.overdue.Store(true)
	s.Finish(kv.Done, 0)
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
		f.ReplyLimit = max(f.ReplyLimit, size)
		go done(false, nil)
		return
	}
	waits := r.sending || r.first != s
	f.onTurn = func() {
		// Until Reply has copied it, a reply is held twice. Up to burst, the Go client reuses its buffers.
		if !s.conn.budget.cover(&s.replyLoan, size+max(size-burst, 0)) {
			done(waits, errNoBuffer)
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

// encode fills in s.forwarded with the command that s stands for.
func (c *conn) encode(s *submitted) {
	f := s.forwarded
	f.Slot = s.Slot
	f.Writes = s.op.writes
	f.RESP3 = c.resp3
	f.ReplyLimit = smallReply + s.cost
	f.Received, f.Arrived = c.received, c.arrival()
	switch body := s.op.body.(type) {
	case *command.Call:
		f.Scripted = isScript(body)
		f.addCommand(body.Args)
	case *command.Watch:
		f.watch = body
		f.addCommand(body.Command("TUTTI.STAMP"))
	case *transaction:
		f.Scripted = body.scripted
		f.addTransaction(body)
	}
	s.op.body = nil
}

func (f *Forwarded) addCommand(args command.Args) {
	if len(args) > freeArgs {
		// Growing step by step would leave several times as much garbage.
		const usualFraming = len("$99\r\n\r\n")
		call := command.Call{Args: args}
		f.Encoded = slices.Grow(f.Encoded, call.Bytes()+usualFraming*len(args))
	}
	f.Encoded = wire.AppendBulkInt(f.Encoded, len(args))
	for _, arg := range args {
		f.Encoded = wire.AppendBulk(f.Encoded, arg)
	}
	f.Args += 1 + len(args)
}

func (f *Forwarded) addTransaction(t *transaction) {
	var stamps []byte
	var commands []command.Args
	for _, w := range t.Watches {
		stamps = w.AppendStamps(stamps)
		commands = append(commands, w.Command("WATCH"))
	}
	for _, call := range t.Calls {
		commands = append(commands, call.Args)
	}
	args := command.Args{[]byte("TUTTI.EXEC"), stamps}
	for _, queued := range commands {
		args = append(args, []byte(strconv.Itoa(len(queued))))
		args = append(args, queued...)
	}
	f.addCommand(args)
}

// forwardUnsent is submitUnsent in a gateway.
func (c *conn) forwardUnsent() {
	c.upstream.Forward(c.unforwarded)
	c.unsentCost = 0
	c.unforwarded = slices.Delete(c.unforwarded, 0, len(c.unforwarded))
}

// forward is the part of submit that is special to a gateway. The reply's place is kept already.
func (c *conn) forward(s *submitted) {
	f := s.forwarded
	if f.Args > forwardedLimits.Args || len(f.Encoded) > forwardedLimits.Bytes {
		f.Fail(errForwardSize)
		return
	}
	c.unforwarded = append(c.unforwarded, f)
}

// arrival returns when the command in hand counts as having arrived. Waiting for earlier commands
// starts its clock afresh, unless one of them failed: a pipeline must not take timeout after timeout.
func (c *conn) arrival() time.Time {
	if c.overdue.Load() {
		return c.received
	}
	return c.arrived
}

// loginUpstream returns the role of a caller who logs in to a gateway. The cluster decides what the
// caller may do, command by command, so any caller that it accepts passes the checks here.
func (c *conn) loginUpstream(user, password string) (auth.Role, *wire.Error) {
	err := c.upstream.Login(c.arrival(), c.socket.RemoteAddr().String(), user, password)
	if err != nil {
		// This counts as a wrong guess even if the cluster could not be asked. Known passwords are
		// accepted meanwhile, so others could otherwise be tried at full speed.
		c.overdue.Store(true)
		return auth.None, err
	}
	return auth.Admin, nil
}

func (c *conn) countUpstream() *wire.Error {
	keys, err := c.upstream.Count(c.arrival())
	if err != nil {
		c.overdue.Store(true)
		return err
	}
	c.out.Int(int64(keys))
	return nil
}

func (c *conn) scanUpstream(cursor uint64, count int, options command.Args) *wire.Error {
	// The options are passed on as they are. No sensible ones come near these bounds.
	const mostOptions, longestOption = 64, kv.MaxKeyBytes
	tooLong := func(option []byte) bool { return len(option) > longestOption }
	if len(options) > mostOptions || slices.ContainsFunc(options, tooLong) {
		return errForwardSize
	}
	next, keys, err := c.upstream.Scan(c.arrival(), cursor, count, options)
	if err != nil {
		c.overdue.Store(true)
		return err
	}
	return c.writeScan(next, keys)
}

// gatewayID is the name of the one node that a gateway shows. Gateways are interchangeable, so they
// all have the same.
const gatewayID = 1

// topology returns the cluster as this client should see it. A gateway is a cluster of one node.
func (c *conn) topology() *topology {
	if c.upstream == nil {
		return c.server.currentTopology()
	}
	host, port := c.server.Gateway.Address(c.socket)
	only := &master{Node: &meta.Node{ID: gatewayID}, id: redisID(gatewayID), host: host, port: port}
	return newTopology(&meta.Routes{Leaders: make([]meta.Route, 1)}, gatewayID, []*master{only})
}
