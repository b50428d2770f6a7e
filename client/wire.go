package client

import (
	"bytes"
	"io"
	"math/bits"
	"strconv"
	"sync"

	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// longestCount is that of the line which begins a command.
	longestCount  = len("*4294967295\r\n")
	maxReplyDepth = 16
	// keptBuffer is the largest buffer that is kept for another use.
	keptBuffer = 256 << 10
)

func appendBulkNumber(b []byte, n int64) []byte {
	if uint64(n) < 10 {
		return append(b, '$', '1', '\r', '\n', byte('0'+n), '\r', '\n')
	}
	var digits [20]byte
	return wire.AppendBulk(b, strconv.AppendInt(digits[:0], n, 10))
}

func appendCommand(b []byte, args ...string) []byte { return wire.AppendCommand(b, args) }

// parser reads RESP2. After the first surprise it is bad and returns zeros; it is also short if
// the surprise was the end of the input.
type parser struct {
	rest       []byte
	bad, short bool
}

func (p *parser) fail(short bool) {
	if !p.bad {
		p.rest, p.bad, p.short = nil, true, short
	}
}

func (p *parser) peek() byte {
	if len(p.rest) == 0 {
		p.fail(true)
		return 0
	}
	return p.rest[0]
}

// line returns the text of a simple string or an error.
func (p *parser) line() []byte {
	text, rest, ok := bytes.Cut(p.rest, []byte("\r\n"))
	if !ok {
		p.fail(true)
		return nil
	}
	p.rest = rest
	return text[1:]
}

// number reads a line that starts with mark.
func (p *parser) number(mark byte) int64 {
	if p.peek() != mark {
		p.fail(false)
		return 0
	}
	b, first, sign := p.rest, 1, int64(1)
	if len(b) > 1 && b[1] == '-' {
		first, sign = 2, -1
	}
	i, n := first, int64(0)
	for ; i < len(b) && b[i]-'0' <= 9; i++ {
		n = n*10 + int64(b[i]-'0')
	}
	if i+2 > len(b) || i == first || b[i] != '\r' || b[i+1] != '\n' {
		p.fail(i+2 > len(b))
		return 0
	}
	p.rest = b[i+2:]
	return sign * n
}

// bulk returns nil for a null, and otherwise aliases the input.
func (p *parser) bulk() []byte {
	n := p.number('$')
	if n < 0 || p.bad {
		return nil
	}
	if n > int64(len(p.rest))-2 {
		p.fail(n <= mux.MaxReply)
		return nil
	}
	s := p.rest[:n:n]
	p.rest = p.rest[n+2:]
	return s
}

func (p *parser) array(length int) {
	if p.number('*') != int64(length) {
		p.fail(false)
	}
}

func (p *parser) null() bool {
	return bytes.HasPrefix(p.rest, []byte("$-1")) || bytes.HasPrefix(p.rest, []byte("*-1"))
}

// absentKey passes over what CAS.GET says of a key that is absent, if that comes next. It is most of what a sale reads.
func (p *parser) absentKey() bool {
	const text = "*2\r\n$-1\r\n:0\r\n"
	if len(p.rest) < len(text) || string(p.rest[:len(text)]) != text {
		return false
	}
	p.rest = p.rest[len(text):]
	return true
}

// skip passes over one value of any type.
func (p *parser) skip(depth int) {
	switch mark := p.peek(); {
	case mark == '$':
		p.bulk()
	case mark == ':':
		p.number(':')
	case mark == '*' && depth < maxReplyDepth:
		for n := p.number(mark); n > 0 && !p.bad; n-- {
			p.skip(depth + 1)
		}
	case mark == '+' || mark == '-':
		p.line()
	default:
		p.fail(false)
	}
}

// checkedValue reads a value of any type.
func (p *parser) checkedValue() any {
	whole := *p
	if p.skip(0); p.bad {
		return nil
	}
	return whole.value()
}

// value reads a value of any type, which skip has already found well formed.
func (p *parser) value() any {
	switch p.peek() {
	case '$':
		if s := p.bulk(); s != nil {
			return string(s)
		}
	case ':':
		return p.number(':')
	case '*':
		if n := p.number('*'); n >= 0 {
			values := make([]any, n)
			for i := range values {
				values[i] = p.value()
			}
			return values
		}
	case '+':
		return string(p.line())
	case '-':
		return ServerError(p.line())
	}
	return nil
}

// replyError returns the error that a whole reply holds, if it is one.
func replyError(reply []byte) (ServerError, bool) {
	if reply[0] != '-' {
		return "", false
	}
	return ServerError(reply[1 : len(reply)-2]), true
}

// replyReader cuts a stream into whole replies.
type replyReader struct {
	from    io.Reader
	buf     []byte
	used    int // bytes of buf that earlier replies took
	replies [][]byte
	frames  []mux.Reply
	// mayResize, unless nil, is asked before buf gets another size.
	mayResize func(size int) bool
}

// read reads once, and returns the replies that this completed, perhaps none. They are valid
// until the next read, and come even with an error.
func (r *replyReader) read() ([][]byte, error) {
	// The read may wait for ever, and the last replies must not keep a buffer that has been replaced.
	clear(r.replies)
	r.replies = r.replies[:0]
	err := r.fill()
	for r.used < len(r.buf) {
		p := parser{rest: r.buf[r.used:]}
		if p.skip(0); p.bad {
			if !p.short || len(r.buf) > mux.MaxReply {
				err = errMalformed
			}
			break
		}
		end := len(r.buf) - len(p.rest)
		r.replies = append(r.replies, r.buf[r.used:end])
		r.used = end
	}
	return r.replies, err
}

// readFrames is read for a connection that speaks in frames.
func (r *replyReader) readFrames() ([]mux.Reply, error) {
	clear(r.frames)
	r.frames = r.frames[:0]
	for err := r.fill(); ; {
		reply, size, malformed := mux.ReadReply(r.buf[r.used:])
		if malformed != nil {
			return r.frames, errMalformed
		} else if size == 0 {
			return r.frames, err
		}
		r.frames, r.used = append(r.frames, reply), r.used+size
	}
}

func (r *replyReader) fill() error {
	if !r.makeRoom() {
		return errNoRoom
	}
	n, err := r.from.Read(r.buf[len(r.buf):cap(r.buf)])
	r.buf = r.buf[:len(r.buf)+n]
	return err
}

// makeRoom drops what has been used. The buffer starts small, since a client may have thousands,
// grows whenever a read fills it, and starts small again after a large reply.
func (r *replyReader) makeRoom() bool {
	const smallest = 2 << 10
	rest, size := r.buf[r.used:], cap(r.buf)
	switch {
	case len(r.buf) == size && (size < keptBuffer || len(rest) > size/2):
		return r.moveTo(max(smallest, 2*size))
	case size > keptBuffer && len(rest) == 0:
		return r.moveTo(smallest)
	case r.used > 0:
		r.buf, r.used = append(r.buf[:0], rest...), 0
	}
	return true
}

// spareBuffers has a pool for each power of two. A large reply would
// otherwise leave several times its size as garbage.
var spareBuffers [bits.UintSize]sync.Pool

// largestSpare holds one value of the largest size. Longer replies are too rare to keep memory for.
const largestSpare = 2 << 20

func sparesOf(size int) *sync.Pool { return &spareBuffers[bits.Len(uint(size))] }

// moveTo puts the unused bytes in a buffer of the given size, which is a power of two, and gives up the old one.
// It reports false if that is not allowed.
func (r *replyReader) moveTo(size int) bool {
	if r.mayResize != nil && !r.mayResize(size) {
		return false
	}
	old := r.buf
	if spare, ok := sparesOf(size).Get().(*[]byte); ok {
		r.buf = *spare
	} else {
		r.buf = make([]byte, 0, size)
	}
	r.buf, r.used = append(r.buf[:0], old[r.used:]...), 0
	if old != nil && cap(old) <= largestSpare {
		sparesOf(cap(old)).Put(&old)
	}
	return true
}
