package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Many libraries write a whole pipeline before they read any reply. If a gateway only waited for such a client to take its
// replies, each would wait for the other. So while a client takes none, its input is read ahead, to be run later.

const (
	// maxAhead is how much a client may send while it takes no reply.
	maxAhead = 64 << 20
	// maxDiscarded is how much more is read only so that the client gets to its replies.
	maxDiscarded = 16 * maxAhead
	// A write to the client that has lasted for blockedAfter starts the reading. One that has lasted for deadlockedAfter, with
	// no room for more input, ends the pipeline.
	blockedAfter, deadlockedAfter = 10 * time.Millisecond, time.Second
	longestChunk                  = 256 << 10
)

var errOverrun = wire.Errorf(wire.TryAgain, "too much of this pipeline was sent before any reply was read, so the rest is not run, "+
	"and the connection will close; the limit is %d MiB, or less while memory is short", maxAhead>>20)

// readAhead is input that comes after the inbox's own.
type readAhead struct {
	chunks [][]byte
	size   int // the sum of their capacities
	loan   fair.Loan
	// taken is how much of the first has been passed on.
	taken int
	// end is the error that follows them, if any.
	end error
	// overrun is nil until the client has sent too much. From then on there are no chunks.
	overrun *overrun
}

// receive is the socket's Read, with what has been read ahead coming first.
func (in *inbox) receive(into []byte) (int, error) {
	a := &in.ahead
	if len(a.chunks) == 0 {
		if a.end != nil {
			return 0, a.end
		}
		return in.conn.socket.Read(into)
	}
	first := a.chunks[0]
	n := copy(into, first[a.taken:])
	if a.taken += n; a.taken == len(first) {
		a.chunks[0] = nil
		a.chunks, a.size, a.taken = a.chunks[1:], a.size-cap(first), 0
		in.conn.budget.Cover(&a.loan, a.size)
	}
	return n, nil
}

func (a *readAhead) release(b *budget.Budget) {
	a.chunks, a.size, a.taken = nil, 0, 0
	b.Cover(&a.loan, 0)
}

// awaitReplies waits for a condition on the replies, and reports whether the client can still be written to.
func (c *conn) awaitReplies(condition func() bool) (open bool) {
	const longestPause = deadlockedAfter / 4
	for pause := blockedAfter; ; pause = min(2*pause, longestPause) {
		if done, open := c.replies.awaitWithin(pause, condition); done {
			return open
		}
		for c.catchUp(); !c.server.isNode() && c.replies.blockedFor() >= blockedAfter && c.readAheadUntil(time.Now().Add(blockedAfter)); {
			pause = blockedAfter / 2
		}
	}
}

// readAheadUntil reads once, and reports whether any input came by the deadline.
func (in *inbox) readAheadUntil(deadline time.Time) bool {
	c, a := in.conn, &in.ahead
	if a.end != nil || c.visit != nil {
		return false
	}
	room := in.roomAhead()
	if room == nil {
		return false
	}
	// Shutdown and evict set a flag and then a deadline, so one of the two is noticed.
	c.socket.SetReadDeadline(deadline)
	defer in.setDeadline()
	if c.ending() {
		return false
	}
	n, err := c.socket.Read(room)
	in.keepAhead(room, n, err)
	return n > 0
}

// catchUp is for Sender. The kernel can be asked about a hang-up at any time, but TLS can close without closing the socket, and
// only reading up to that shows it. This reads only what needs no loan, since a bulk loader could be evicted for one.
func (in *inbox) catchUp() {
	c, a := in.conn, &in.ahead
	if _, secured := c.socket.(*tls.Conn); !secured || c.server.isNode() || c.visit != nil || a.overrun != nil {
		return
	}
	const most = budget.Allowance / 2 // Each new chunk doubles the size.
	if unread := direct.Unread(c.socket); unread > most || unread == 0 && !in.filled && len(a.chunks) == 0 {
		return // TLS keeps nothing back unless the last read had too little room.
	}
	for n := 1; n > 0 && a.size <= most && a.end == nil; {
		room, closed := in.roomAhead(), false
		if room == nil {
			return
		}
		if n, closed = direct.ReadRest(c.socket, room); closed {
			in.keepAhead(room, n, io.EOF)
		} else {
			in.keepAhead(room, n, nil)
		}
	}
}

// keepAhead follows a read into what roomAhead has returned.
func (in *inbox) keepAhead(room []byte, n int, err error) {
	c, a := in.conn, &in.ahead
	c.budget.Member.Charge(time.Duration(n) * budget.PerInputByte)
	if a.overrun != nil {
		if a.overrun.count(room[:n]); a.overrun.bytes > maxDiscarded {
			c.cutOff()
		}
	} else if last := &a.chunks[len(a.chunks)-1]; n > 0 || len(*last) > 0 {
		*last = (*last)[:len(*last)+n]
	} else {
		a.chunks, a.size = a.chunks[:len(a.chunks)-1], a.size-cap(*last)
		c.budget.Cover(&a.loan, a.size)
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		a.end = err
		c.sender.Leave()
	}
}

// roomAhead returns where to read more, or nil if there is no room for now.
func (in *inbox) roomAhead() []byte {
	c, a := in.conn, &in.ahead
	if a.overrun != nil {
		return a.overrun.room
	}
	if len(a.chunks) > 0 {
		if last := a.chunks[len(a.chunks)-1]; len(last) < cap(last) {
			return last[len(last):cap(last)]
		}
	}
	size := min(max(a.size, idleInput), longestChunk)
	if b := &c.budget; a.size+size <= maxAhead && b.Memory.Stretch(b.Account, &a.loan, max(a.size+size-budget.Allowance, 0)) {
		a.chunks, a.size = append(a.chunks, make([]byte, 0, size)), a.size+size
		return a.chunks[len(a.chunks)-1][:size]
	}
	if c.replies.blockedFor() < deadlockedAfter {
		return nil // A client that is only slow loses nothing by waiting.
	}
	in.giveUpAhead()
	return a.overrun.room
}

// giveUpAhead keeps only the number of the requests that have been read ahead. The whole ones in the inbox still run.
func (in *inbox) giveUpAhead() {
	a, o := &in.ahead, &overrun{room: make([]byte, budget.Allowance)}
	o.parse(in.input)
	o.unanswered = 0
	for _, chunk := range a.chunks {
		o.count(chunk[a.taken:])
		a.taken = 0
	}
	a.release(&in.conn.budget)
	a.overrun = o
}

// refuseOverrun answers the requests that were given up, until the client falls silent.
func (c *conn) refuseOverrun() {
	c.counters.Dropped.Store(true)
	for o := c.ahead.overrun; !c.quitting && (o.unanswered > 0 || c.readAheadUntil(time.Now().Add(linger))); {
		c.beginBatch()
		for ; o.unanswered > 0 && c.out.Len() < batchOutput; o.unanswered-- {
			c.fail(errOverrun)
		}
		c.endBatch()
	}
}

// overrun counts requests without keeping them. A wrong count, as after malformed input, runs nothing that should not run.
type overrun struct {
	parser wire.Parser
	// rest is the start of a request, and room is for reading.
	rest, room        []byte
	bytes, unanswered int
}

func (o *overrun) count(input []byte) {
	o.bytes += len(input)
	o.parse(input)
	if _, abandoned := o.parser.Abandon(o.rest, memberLimits); abandoned {
		o.unanswered++
		o.parse(nil)
	}
}

func (o *overrun) parse(input []byte) {
	rest := append(o.rest, input...)
	for {
		args, n, malformed := o.parser.Parse(rest, memberLimits)
		if malformed != nil {
			o.parser, rest = wire.Parser{}, nil
		}
		if n == 0 {
			break
		}
		o.unanswered, rest = o.unanswered+min(len(args), 1), rest[n:]
	}
	o.parser.Release()
	o.rest = append([]byte(nil), rest...)
}
