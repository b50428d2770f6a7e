package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// inbox reads a connection's input, and keeps the memory that it has borrowed for that.
type inbox struct {
	conn      *conn
	input     []byte // read and not yet parsed; its capacity is the buffer
	inputLoan fair.Loan
	parser    wire.Parser
	argsLoan  fair.Loan // for the parser's list
	filled    bool      // the last read filled the buffer
	streaming bool      // the last read, under TLS, was large
	activity  activity
	ahead     readAhead
}

// resize replaces the buffer, if the budget allows.
func (in *inbox) resize(size int) bool {
	if !in.conn.budget.Cover(&in.inputLoan, size) {
		return false
	}
	in.input = append(make([]byte, 0, size), in.input...)
	return true
}

// shrink leaves little more room than the unparsed input takes.
func (in *inbox) shrink() {
	in.resize(min(len(in.input)+idleInput-len(in.input)%idleInput, cap(in.input)))
}

// slim lets go of what an unusually large request left behind.
func (in *inbox) slim() {
	in.parser.Release()
	in.conn.budget.Cover(&in.argsLoan, 0)
	if cap(in.input) > busyInput && len(in.input) < busyInput {
		in.resize(busyInput)
	}
}

// read waits for more input. It returns an error only if the client is to be dropped.
func (in *inbox) read() *wire.Error {
	c := in.conn
	if c.budget.Account.Recalled() && in.giveBack() {
		return nil
	}
	c.countReading(in, c.arrived)
	size, full := cap(in.input), len(in.input) == cap(in.input)
	if full || in.filled && size < busyInput {
		size = min(2*size, memberLimits.Bytes+idleInput)
		var refusal *wire.Error
		if !in.paceInput(size) {
			refusal = budget.ErrNoTime
		} else if !in.resize(size) {
			refusal = budget.ErrNoBuffer
		}
		if refusal != nil && full && !c.ending() {
			in.refuseUnread(refusal)
			return nil
		}
	}
	if !in.activity.scheduled && c.visit == nil && in.holdsMemory() {
		in.setDeadline()
	}
	// Shutdown and evict set a flag and then a deadline, so one of the two is noticed.
	if c.ending() {
		return nil
	}
	c.budget.Member.Stop()
	n, err := in.receive(in.input[len(in.input):cap(in.input)])
	c.budget.Member.Start()
	c.budget.Member.Charge(budget.PerWaking + time.Duration(n)*budget.PerInputByte)
	closed := err == io.EOF
	if err == nil && len(in.ahead.chunks) == 0 {
		n, closed = in.readRest(n)
	}
	if closed {
		// TLS can say so without closing the socket, and together with the last requests. Those must not start.
		c.sender.Leave()
	}
	if n > 0 && c.ending() {
		// This input arrived between the flag and the deadline, which is too late to be run.
		return nil
	}
	c.countReading(in, c.arrived)
	in.input = in.input[:len(in.input)+n]
	in.filled = len(in.input) == cap(in.input) && c.role != auth.None
	in.activity.longestInput = max(in.activity.longestInput, len(in.input))
	if c.visit != nil {
		c.visit.bytes += n
	}
	switch {
	case c.visit != nil && c.visit.bytes > maxStrangerBytes:
		return errTalkative
	case err == nil || n > 0:
	case !errors.Is(err, os.ErrDeadlineExceeded):
		c.sender.Leave()
		c.quitting = true
	case c.ending():
		c.quitting = true
	case c.role == auth.None:
		return errSilent
	default:
		return in.review()
	}
	return nil
}

// readRest adds what TLS has left unread to the n bytes that follow the input, and reports whether the client has closed
// behind that. Only reading up to such a close shows it, so the buffer grows now, and not after its requests have run.
// It takes all that has arrived, unless the last input was large too: a stream would then keep megabytes for as long as it lasted.
func (in *inbox) readRest(n int) (_ int, closed bool) {
	c, before := in.conn, len(in.input)
	if _, secured := c.socket.(*tls.Conn); !secured {
		return n, false
	}
	most := busyInput
	for {
		more := 0
		more, closed = direct.ReadRest(c.socket, in.input[before+n:cap(in.input)])
		n += more
		size, full := cap(in.input), before+n == cap(in.input)
		if full && size >= most && !in.streaming && !c.budget.Memory.Scarce() {
			in.streaming, most = true, min(size+tcp.Unread(c.socket)+busyInput, memberLimits.Bytes) // TLS has buffers of its own.
		}
		in.input = in.input[:before+n]
		goesOn := !closed && (more > 0 && !full || full && size < most && c.role != auth.None && in.resize(min(2*size, most)))
		if in.input = in.input[:before]; !goesOn {
			in.streaming = n >= busyInput/2
			return n, closed
		}
		if c.budget.Member.Due() {
			c.awaitTurn(keepBatch)
		}
	}
}

// refuseUnread answers the unfinished request in the input, and has the rest of it thrown away as it comes.
// Closing the connection would make stock clients send again the writes that came before it.
func (in *inbox) refuseUnread(err *wire.Error) {
	c := in.conn
	if c.frames != nil {
		c.frames.refusal = err
		return
	}
	args, abandoned := in.parser.Abandon(in.input, memberLimits)
	if !abandoned {
		c.evict()
		return
	}
	c.beginBatch()
	if len(args) > 0 && lookup(args[0]) == watchHandler {
		err = c.refuseWatch(args)
	}
	if c.inMulti() {
		c.multi.fail()
	}
	c.fail(err)
	c.answered[monitor.Other]++
	c.endBatch()
}

// paceInput reports, within inputPatience, whether the input buffer may grow to the given size. When memory
// is scarce, a large request is read no faster than the store could take it. Otherwise a crowd that
// uploads, is evicted and reconnects would keep the process busy with requests that never run.
func (in *inbox) paceInput(size int) bool {
	c := in.conn
	b := &c.budget
	if size <= busyInput || !b.Memory.Scarce() {
		return true
	}
	cost := budget.PriceOf(size/2, 0, budget.PerWrittenByte)
	return b.Uploads.TryEnter(b.Account, cost) || c.await(b.Uploads, cost, func() time.Duration { return inputPatience - c.waited() })
}
