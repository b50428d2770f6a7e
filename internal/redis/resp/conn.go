package resp

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// idleInput is the input buffer of a connection that is idle or does not pipeline.
	idleInput = 1 << 10
	// busyInput is how far the buffer grows merely because reads keep filling it.
	busyInput = 64 << 10
	// batchOutput is how much of a batch's replies is collected before it is sent.
	batchOutput = 32 << 10
	// linger is how long a closing connection waits for the client to read its last replies.
	linger = 250 * time.Millisecond
)

var (
	memberLimits   = wire.MemberLimits
	strangerLimits = wire.Limits{Args: 10, Bytes: idleInput}

	errEvicted = wire.Errorf(wire.Goodbye, "memory or connections are short, and this client had the most, so nothing more will be run from this connection")
	errGoodbye = wire.Errorf(wire.Goodbye, "this node is shutting down, and will run nothing more from this connection")
)

// conn is one client. Apart from budget, replies, counters, sender, outstanding, its other atomic fields
// and a forwarder's overdue, it belongs to the goroutine in serve.
type conn struct {
	server      *Server
	socket      net.Conn
	address     netip.Addr
	chargedAs   fair.ClientID
	budget      budget.Budget
	replies     replies
	counters    *monitor.Counters
	sender      Sender
	outstanding outstanding
	profile

	executors

	inbox
	delays

	// visit is nil exactly while the connection has a role, and has finished its TLS handshake.
	visit          *visit
	wrongPasswords int

	// frames is nil unless the connection speaks in frames.
	frames *framing

	// tunnel is nil unless this client has opened one.
	tunnel *openedTunnel
	// tunnelled is set if this connection is itself the other end of a tunnel.
	tunnelled atomic.Bool

	// cutShort is the digest of the last script, if that ran out of time after it had begun.
	cutShort string
	// endWait, unless nil, ends the CAS.WAIT in hand, which has borrowed memory.
	endWait atomic.Pointer[context.CancelFunc]

	// stream is nil until TUTTI.STREAM.
	stream        *stream
	subscriptions subscriptions

	batch
	request
	session
}

// outstanding counts a connection's requests that are submitted and not finished, by class of slot.
type outstanding [32]atomic.Int32

func (o *outstanding) near(slot int) *atomic.Int32 { return &o[slot%len(o)] }

// request is the request in hand. It is part of its connection, so that passing it on allocates nothing.
type request struct {
	// parsed is nil between requests.
	parsed    *parsed
	call      command.Call
	slot      int
	op        operation
	startBy   mono.Time
	terms     terms
	kind      monitor.Kind
	replyLoan fair.Loan // for a large reply that was made on the spot
	queued    bool      // it was submitted, and will be counted when it finishes
	// replyFirst is set if its reply must be sent before the next request runs. During a long wait, a hang-up
	// may have got stuck behind unread requests, and only a reply brings it to light.
	replyFirst bool
}

// session is what a client has told the server about itself.
type session struct {
	role     auth.Role
	identity identity
	name     string
	resp3    bool
	caching  bool // it means to cache the next reply
	quitting bool
	multi    *transaction
	lasting
}

// lasting is the part of a session that RESET leaves alone.
type lasting struct {
	// greeted is set on a node once TUTTI.HELLO has succeeded, so that the caller is a gateway or a Go client of this cluster.
	greeted bool
	// hasMore is set if another request had begun to come with the last that were parsed.
	hasMore bool
	// takesGaps is set if its protocol has them.
	takesGaps bool
	// wantsFrames is set from TUTTI.FRAMES to the end of its batch.
	wantsFrames bool
	signs       librarySigns
	// refusedWatch is set by a WATCH. Any later transaction may be that of a caller who has overlooked the error.
	refusedWatch bool
}

func newConn(s *Server, socket net.Conn, id uint64) *conn {
	c := &conn{server: s, socket: socket, counters: new(monitor.Counters)}
	c.inbox = inbox{conn: c, input: make([]byte, 0, idleInput)}
	c.delays.sent = &c.replies
	c.address = auth.Source(socket.RemoteAddr().String())
	c.profile.init(id, socket.RemoteAddr().String())
	c.budget.Shared = s.resources
	c.budget.Life, c.budget.End = context.WithCancel(context.Background())
	c.chargedAs.Address = c.address
	c.budget.Account = s.Ledger.Open(c.chargedAs, c.recall)
	c.budget.Member = c.budget.Rota.Join(c.chargedAs)
	c.replies.init(c)
	c.role = s.firstRole()
	if s.Gateway != nil {
		c.sender.HungUp, c.sender.CatchUp = s.Sockets.HangUpProbe(socket), c.catchUp
		upstream := s.Gateway.Open(socket, &c.sender, c.budget.Account)
		c.forwarder = &forwarder{conn: c, upstream: upstream}
		c.executor = c.forwarder
	} else {
		c.local = newLocal(c, id)
		c.executor = c.local
	}
	return c
}

// drop closes the connection for the client's fault, after the reply in hand.
func (c *conn) drop() {
	c.counters.Dropped.Store(true)
	c.quitting = true
}

// cutOff closes the socket at once, without a word. It may be called on any goroutine.
func (c *conn) cutOff() {
	c.counters.Dropped.Store(true)
	c.executor.cutOff()
	tcp.Underlying(c.socket).Close()
}

// evict ends the connection as a shutdown would: whatever has started gets its true reply, if the client
// takes that promptly, and nothing more is run. It may be called on any goroutine.
func (c *conn) evict() {
	c.counters.Dropped.Store(true)
	c.budget.End()
	c.socket.SetReadDeadline(time.Now())
	c.socket.SetWriteDeadline(time.Now().Add(linger))
}

// evictionNotice returns the last reply. Only the Go client understands GOODBYE. Any other takes this
// for the reply to its next request.
func (s *session) evictionNotice() *wire.Error {
	switch {
	case s.identity.revoked() && s.greeted:
		return errRevokedGoodbye
	case s.identity.revoked():
		return errRevoked
	case s.greeted:
		return errEvicted
	}
	return budget.ErrNoBuffer
}

// outlet is what a goroutine other than the connection's needs, to send what no request is waiting for.
type outlet struct {
	budget  *budget.Budget
	replies *replies
	cutOff  func()
}

func (c *conn) outlet() outlet { return outlet{&c.budget, &c.replies, c.cutOff} }

// ending reports whether the connection must read nothing more.
func (c *conn) ending() bool {
	return c.server.closing.Load() || c.budget.Evicted()
}

func (c *conn) serve() {
	defer c.budget.Account.Close()
	defer c.budget.End()
	defer c.budget.Member.Leave()
	defer c.identity.forget()
	c.setDeadline()
	if c.visit != nil {
		c.visit.shakeHands(c)
	}
	// From here on, all but waiting counts as work, whether or not a command comes of it.
	c.budget.Member.Start()
	var fatal *wire.Error
	for fatal == nil && !c.quitting && !c.ending() && c.ahead.overrun == nil {
		if fatal = c.read(); fatal == nil {
			began := c.budget.Ledger.Now()
			if c.budget.Member.Due() {
				c.takeTurn(keepBatch)
			}
			if fatal = c.runBatch(); c.frames != nil {
				c.replies.crowded.Store(c.budget.Ledger.Now()-began > crowdedAfter)
			}
			if c.wantsFrames {
				c.beginFrames()
			}
		}
	}
	if fatal == nil && c.ahead.overrun != nil {
		c.refuseOverrun()
	}
	if c.stream != nil {
		c.stream.close()
	}
	c.subscriptions.endAll(c.executor)
	if c.frames != nil {
		c.endFrames()
	}
	if fatal == nil && c.tunnel == nil && c.budget.Evicted() {
		fatal = c.blameOperator(c.evictionNotice())
	}
	if fatal != nil {
		c.counters.Dropped.Store(true)
		c.server.Log.Debug("dropping a client", "client", c.socket.RemoteAddr(), "reason", fatal.Text)
		c.sayLast(fatal)
	} else if c.greeted && c.tunnel == nil && (c.server.closing.Load() || c.tunnelled.Load()) {
		// A closed socket looks like a crash. This tells the Go client that the writes which
		// crossed the close were never read, so that it may send them elsewhere.
		// A tunnel also ends when the node in the middle shuts down.
		c.sayLast(errGoodbye)
	}
	c.awaitReplies(c.replies.settled)
	c.ahead.release(&c.budget)
	c.executor.close()
	c.endTransaction()
	// A timer that has been stopped can keep the connection alive for a while.
	c.input, c.parser, c.call, c.op = nil, wire.Parser{}, command.Call{}, operation{}
	c.budget.Cover(&c.inputLoan, 0)
	c.budget.Cover(&c.argsLoan, 0)
	if c.tunnel != nil {
		c.tunnel.Splice(c.server.life)
		c.server.releaseTunnel(c.tunnel)
	}
	hangUp(c.socket, c.server.closing.Load())
}

// sayLast sends the connection's last reply.
func (c *conn) sayLast(err *wire.Error) {
	c.beginBatch()
	if c.fail(err); c.frames != nil {
		c.frames.status = mux.Goodbye
	}
	c.endBatch()
}

// hangUp closes the socket gently. Closing it with input unread would reset the connection,
// and the client could lose replies that it has not read yet.
// A shutdown has a deadline of its own, so then this waits until the last reply has left.
func hangUp(socket net.Conn, inShutdown bool) {
	defer socket.Close()
	if half, ok := socket.(interface{ CloseWrite() error }); !ok || half.CloseWrite() != nil {
		return
	}
	for waits := true; waits; {
		socket.SetReadDeadline(time.Now().Add(linger))
		_, err := io.Copy(io.Discard, socket)
		waits = inShutdown && errors.Is(err, os.ErrDeadlineExceeded) && tcp.HasUnsent(socket)
	}
}
