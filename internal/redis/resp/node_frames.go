package resp

import (
	"cmp"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a node's end of package mux. A frame's command is run as any other, on the terms that came with it.

// framing is what a connection needs once it speaks in frames.
type framing struct {
	// out has the batch's replies, as frames. The connection's own then has only the reply in hand, which gets id and status.
	out    *wire.Output
	id     mux.ID
	status mux.Status
	// chained is set if the last request that was run had mux.More, and parsedMore if the last that was parsed had.
	chained, parsedMore bool
	// refusal, unless nil, answers the frame that is half read. skipping is how much of such a frame is still to come.
	refusal  *wire.Error
	skipping int
	// connection is the kv.Pass.Connection of a request that does not wait for marks.
	connection uint32
	// workers is nil in a worker, and began is when that was started, on the ledger's clock.
	workers *workers
	began   time.Duration
}

func (f *framing) isWorker() bool { return f.workers == nil }

// terms are the conditions on which a frame's command runs. The zero terms change nothing.
type terms struct {
	mux.Link
	// replyLimit, unless zero, is the longest reply for which the gateway has room.
	replyLimit int
	// shared is set if other callers' commands may be waiting behind this one. If it is not an ordinary one, it then gets errCostly.
	shared bool
	// waits is set if its chain may wait for marks.
	waits bool
}

// crowdedAfter is how long a batch may take, with its waits for a turn and for locks, before its connection counts as crowded.
const crowdedAfter = 10 * time.Millisecond

// mostWaiting keeps the requests that wait for marks from taking all of a connection's backlog.
const mostWaiting = maxBacklog / submittedBytes / 2

var (
	errCostly       = wire.Errorf(wire.TryAgain, "the request needs more time than one on a shared connection may have")
	errEarlierFirst = wire.Errorf(wire.TryAgain, "an earlier command was not applied, and this one must follow it")
	errStateful     = wire.Errorf(wire.Err, "a command that changes its connection cannot come in a frame")
	errBehindFrames = wire.Errorf(wire.Err, "Protocol error: nothing may follow TUTTI.FRAMES before its reply")
	errFrame        = wire.Errorf(wire.Err, "Protocol error: %v", mux.ErrMalformed)
	errBody         = wire.Errorf(wire.Err, "Protocol error: a frame must hold exactly one command")
)

// askForFrames serves TUTTI.FRAMES. Nothing runs behind it, so the session stays as it is now, and workers can copy it.
func (l *local) askForFrames(command.Args) *wire.Error {
	l.conn.wantsFrames = true
	return wire.Confirm(l.conn.out, nil)
}

func (c *conn) beginFrames() {
	c.awaitReplies(c.replies.settled)
	c.wantsFrames, c.replies.anyOrder, c.parser = false, true, wire.Parser{}
	c.replies.tap.User = c.chargedAs.User
	c.frames = &framing{connection: c.local.tx.Pass.Connection, workers: &workers{conn: c, payers: map[uint32]*payer{}, callers: map[uint32]callerAtWork{}}}
}

// endFrames returns when all that has started has been answered.
func (c *conn) endFrames() {
	c.frames.workers.close()
	c.awaitReplies(c.replies.settled)
	c.frames.id = 0
}

// parseFrames is parseCommands for frames. It leaves costly chains to workers.
func (c *conn) parseFrames(a *lookahead, input []byte) (size int, err *wire.Error) {
	f := c.frames
	for room, left := true, aheadRequests; room && left > 0 && size < len(input); left-- {
		rest := input[size:]
		if f.skipping > 0 {
			n := min(f.skipping, len(rest))
			size, f.skipping = size+n, f.skipping-n
			continue
		}
		p := a.next()
		n, malformed := mux.ReadRequest(rest, &p.frame)
		c.profile.relays = c.profile.relays || p.frame.Flags&mux.Relayed != 0
		// A chain starts only once it is whole, so that the end of a connection does not part it.
		if flags := p.frame.Flags; n > 0 && flags&(mux.More|mux.Costly) != 0 && !f.parsedMore && f.refusal == nil {
			var chain int
			switch chain, malformed = chainSize(rest); {
			case chain == 0:
				n = 0
			case flags&mux.Costly == 0 || f.isWorker():
			case f.workers.start(p.frame.Terms, rest[:chain]):
				size, c.activity.completed = size+chain, true
				a.dropLast()
				continue
			default:
				f.refusal = budget.ErrNoBuffer
			}
		}
		switch {
		case malformed != nil:
			a.dropLast()
			return size, errFrame
		case n == 0 || n > len(rest) && f.refusal == nil:
			a.dropLast()
			return size, nil
		case f.refusal != nil:
			p.refusal, f.refusal, f.skipping = f.refusal, nil, n
		default:
			size += n
			room = c.parseBody(a, p)
		}
		if f.parsedMore || p.frame.Place != 0 {
			p.listing = 0
		}
		f.parsedMore, c.activity.completed = p.frame.Flags&mux.More != 0, true
	}
	return size, nil
}

// chainSize returns that of the chain at the start of some input, or zero if it is incomplete.
func chainSize(input []byte) (size int, err error) {
	for r, requests := (mux.Request{Flags: mux.More}), 0; r.Flags&mux.More != 0; requests++ {
		n, err := mux.ReadRequest(input[size:], &r)
		if size += n; err != nil || requests == mux.MaxGroup || size > mux.LongestHeader+mux.MaxRequest {
			return 0, mux.ErrMalformed
		}
		if n == 0 || size > len(input) {
			return 0, nil
		}
	}
	return size, nil
}

// parseBody reports whether the lookahead has room for another request.
func (c *conn) parseBody(a *lookahead, p *parsed) (room bool) {
	args, n, err := c.parser.Parse(p.frame.Body, memberLimits)
	if len(args) == 0 || n < len(p.frame.Body) {
		p.refusal, c.parser = cmp.Or(err, errBody), wire.Parser{}
		return true
	}
	return c.keep(a, p, args)
}

// handleFrame is handle for a request that came in a frame.
func (c *conn) handleFrame(a *lookahead, p *parsed) {
	f, r, pass := c.frames, &p.frame, &c.local.tx.Pass
	if f.chained {
		c.terms.Link = c.terms.Next()
	} else {
		c.terms.Link, c.terms.waits = mux.Link{}, r.Flags&mux.Waits != 0 && r.Place != 0 && !c.replies.awaits(mostWaiting)
		if r.Flags&mux.More != 0 {
			c.terms.Link = mux.NewChain()
		}
		// Only the first of a chain is sure to come again with its place.
		if pass.Place, pass.Connection = r.Place, f.connection; c.terms.waits {
			pass.Connection = r.Place
		}
	}
	c.terms.replyLimit, c.terms.shared = int(min(r.ReplyLimit, maxReply)), r.Flags&mux.Relayed != 0 && !f.isWorker()
	f.id, f.status, f.chained = r.ID, mux.Answered, r.Flags&mux.More != 0
	c.startBy, pass.Caller = r.StartBy, r.Caller
	if r.StartBy != 0 {
		c.budget.Member.Backlog = int(r.Backlog)
	}
	c.resp3 = r.Flags&mux.RESP3 != 0
	c.out.RESP3, c.queued = c.resp3, false
	switch {
	case c.terms.IsBroken():
		c.refuseFrame(errEarlierFirst)
	case p.args == nil:
		c.refuseFrame(p.refusal)
	default:
		c.handle(a, p)
	}
	c.sealFrame()
	if pass.Place != 0 {
		c.local.endPlace()
	}
	if f.chained && f.isWorker() && c.budget.Ledger.Now()-f.began > longestChain {
		c.terms.Break()
	}
}

func (c *conn) refuseFrame(err *wire.Error) {
	if c.slot = command.NoSlot; statusOf(err).TurnedDown() {
		c.terms.Break()
	}
	c.fail(err)
	c.answered[monitor.Other]++
}

// endPlace follows the command that has a place. If that was answered without its leader, as a costly script is, its
// keys would otherwise be kept for it.
func (l *local) endPlace() {
	if c := l.conn; !c.queued && c.slot != command.NoSlot {
		l.tx.MayPass = true
		c.server.Backend.Read(c.slot, &l.tx, &survey{read: func(*kv.Txn) {}})
	}
	l.tx.Pass.Place = 0
}

// sealFrame moves the reply in hand, if there is one, into a frame.
func (c *conn) sealFrame() {
	if f, reply := c.frames, c.out; reply.Len() > 0 {
		c.replies.writeHeader(f.out, f.id, f.status, reply.Len())
		f.out.Append(reply)
		reply.Rewind(wire.Mark{})
	}
}

func (r *replies) writeHeader(out *wire.Output, id mux.ID, status mux.Status, length int) {
	var header [mux.LongestReplyHeader]byte
	out.Copy(mux.AppendReplyHeader(header[:0], mux.Reply{ID: id, Status: status, Crowded: r.crowded.Load(), Gap: r.outlet.conn.gap()}, length))
}

// statusOf returns that of a request which has ended with an error.
func statusOf(err *wire.Error) mux.Status {
	switch {
	case err == errCostly:
		return mux.MustWait
	case err == failures[kv.Late]:
		return mux.Late
	case err == failures[kv.Undecided]:
		return mux.Contended
	case err.Code == wire.Moved:
		return mux.Moved
	case err.Code == wire.ClusterDown:
		return mux.Down
	}
	return statusByVerdict[err.Verdict()]
}

var statusByVerdict = [...]mux.Status{
	wire.Answered: mux.Answered, wire.Barred: mux.Barred, wire.Passing: mux.Unavailable, wire.Cramped: mux.TooBig, wire.Unknown: mux.Unknown,
}
