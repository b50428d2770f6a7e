package wire

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"sync"
)

// Output collects replies. Long values that never change are kept by reference, so a reply
// costs memory in proportion to its request, however much it returns.
type Output struct {
	// RESP3 selects the version of the protocol.
	RESP3 bool

	bytes       []byte
	shared      []insert
	sharedBytes int
}

// insert is a slice that belongs in the stream before bytes[at], and the pieces that follow it, if any.
type insert struct {
	at     int
	data   []byte
	pieces *[][]byte
}

// MaxCopy is the longest value that Value copies.
const MaxCopy = 128

// Mark is a position in an Output. The zero Mark is its start.
type Mark struct{ bytes, shared, sharedBytes int }

// Mark returns the end of what has been written so far.
func (o *Output) Mark() Mark { return Mark{len(o.bytes), len(o.shared), o.sharedBytes} }

// Since returns how much of the stream after m is held as a copy, and how much by reference.
func (o *Output) Since(m Mark) (copied, shared int) {
	return len(o.bytes) - m.bytes, o.sharedBytes - m.sharedBytes
}

// ErrorSince returns what ParseError makes of the one reply that has been written after m.
func (o *Output) ErrorSince(m Mark) *Error { return ParseError(o.bytes[m.bytes:]) }

// FirstError returns the text of the first reply, if that is an error.
func (o *Output) FirstError() string {
	if len(o.bytes) == 0 || o.bytes[0] != '-' || len(o.shared) > 0 && o.shared[0].at == 0 {
		return ""
	}
	text, _, _ := strings.Cut(string(o.bytes[1:]), "\r\n")
	return text
}

// Rewind drops everything after m.
func (o *Output) Rewind(m Mark) {
	clear(o.shared[m.shared:])
	o.bytes, o.shared, o.sharedBytes = o.bytes[:m.bytes], o.shared[:m.shared], m.sharedBytes
}

// Reset empties o for reuse, and keeps at most about the given number of bytes allocated.
func (o *Output) Reset(keep int) {
	const insertSize = 40
	o.Rewind(Mark{})
	if cap(o.bytes)+cap(o.shared)*insertSize > keep {
		o.bytes, o.shared = nil, nil
	}
}

// Use makes o, which must be empty, write into buffer until that is full.
func (o *Output) Use(buffer []byte) { o.bytes = buffer[:0] }

// Len returns the size of the stream.
func (o *Output) Len() int { return len(o.bytes) + o.sharedBytes }

// Status writes a short text that has no line breaks.
func (o *Output) Status(s string) { o.bytes = append(append(append(o.bytes, '+'), s...), "\r\n"...) }

// OK writes the usual reply to a command that has nothing to say.
func (o *Output) OK() { o.Status("OK") }

// Error writes an error. Its text may quote a client, so line breaks are blanked.
func (o *Output) Error(e *Error) {
	o.bytes = append(o.bytes, '-')
	if e.Code != Custom {
		o.bytes = append(append(o.bytes, e.Code.String()...), ' ')
	}
	// Some errors quote their request, and go-redis sends a whole pipeline again if it finds this anywhere in one.
	for _, c := range []byte(strings.ReplaceAll(e.Text, "-READONLY", "-readonly")) {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		o.bytes = append(o.bytes, c)
	}
	o.bytes = append(o.bytes, "\r\n"...)
}

// Int writes an integer.
func (o *Output) Int(n int64) { o.number(':', n) }

// Flag writes 1 or 0.
func (o *Output) Flag(set bool) {
	if set {
		o.Int(1)
	} else {
		o.Int(0)
	}
}

// Text writes a bulk string.
func (o *Output) Text(s string) { bulk(o, s) }

// Verbatim writes text that is meant to be shown as it is, which in RESP2 is a bulk string.
func (o *Output) Verbatim(s string) {
	if !o.RESP3 {
		o.Text(s)
		return
	}
	const format = "txt:"
	o.number('=', int64(len(format)+len(s)))
	o.bytes = append(append(append(o.bytes, format...), s...), "\r\n"...)
}

// Bulk writes a copy of b as a bulk string.
func (o *Output) Bulk(b []byte) { bulk(o, b) }

// Value writes b, which must never change, as a bulk string.
func (o *Output) Value(b []byte) {
	if len(b) <= MaxCopy {
		bulk(o, b)
		return
	}
	o.number('$', int64(len(b)))
	o.Encoded(b)
	o.bytes = append(o.bytes, "\r\n"...)
}

// Versioned writes an array of a value, which must never change, and its version. The value is null if that is zero.
func (o *Output) Versioned(value []byte, version int64) {
	switch {
	case version != 0:
		o.bytes = append(o.bytes, "*2\r\n"...)
		o.Value(value)
		o.Int(version)
	case o.RESP3:
		o.bytes = append(o.bytes, "*2\r\n_\r\n:0\r\n"...)
	default:
		o.bytes = append(o.bytes, "*2\r\n$-1\r\n:0\r\n"...)
	}
}

// Joined writes head and then the pieces as one bulk string. Neither they nor their list may ever change.
func (o *Output) Joined(head []byte, pieces [][]byte) {
	if len(pieces) == 0 {
		o.Value(head)
		return
	}
	size := len(head)
	for _, piece := range pieces {
		size += len(piece)
	}
	o.number('$', int64(size))
	o.shared = append(o.shared, insert{len(o.bytes), head, &pieces})
	o.sharedBytes += size
	o.bytes = append(o.bytes, "\r\n"...)
}

// Encoded writes b, which must never change, as it is.
func (o *Output) Encoded(b []byte) {
	o.shared = append(o.shared, insert{at: len(o.bytes), data: b})
	o.sharedBytes += len(b)
}

// Copy writes a copy of b, which is encoded already.
func (o *Output) Copy(b []byte) { o.bytes = append(o.bytes, b...) }

// Null writes the absence of a string.
func (o *Output) Null() { o.null('$') }

// NullArray writes the absence of an array.
func (o *Output) NullArray() { o.null('*') }

// Array starts an array of n replies.
func (o *Output) Array(n int) { o.number('*', int64(n)) }

// Push starts n elements that no request asked for.
func (o *Output) Push(n int) {
	if o.RESP3 {
		o.number('>', int64(n))
	} else {
		o.Array(n)
	}
}

// Map starts n pairs of replies.
func (o *Output) Map(n int) {
	if o.RESP3 {
		o.number('%', int64(n))
	} else {
		o.Array(2 * n)
	}
}

// Set starts n replies that have no order.
func (o *Output) Set(n int) {
	if o.RESP3 {
		o.number('~', int64(n))
	} else {
		o.Array(n)
	}
}

// Bool writes true or false, which in RESP2 are 1 and 0.
func (o *Output) Bool(b bool) {
	switch {
	case !o.RESP3:
		o.Flag(b)
	case b:
		o.bytes = append(o.bytes, "#t\r\n"...)
	default:
		o.bytes = append(o.bytes, "#f\r\n"...)
	}
}

// Double writes a number that is formatted already.
func (o *Output) Double(number string) {
	if o.RESP3 {
		o.bytes = append(append(append(o.bytes, ','), number...), "\r\n"...)
	} else {
		o.Text(number)
	}
}

// Share is Append without copying. From must never change again, and have nothing Joined.
func (o *Output) Share(from *Output) {
	shared := 0
	for _, s := range from.shared {
		o.Encoded(from.bytes[shared:s.at])
		o.Encoded(s.data)
		shared = s.at
	}
	o.Encoded(from.bytes[shared:])
}

// Append writes the replies in from.
func (o *Output) Append(from *Output) {
	for _, s := range from.shared {
		o.shared = append(o.shared, insert{len(o.bytes) + s.at, s.data, s.pieces})
	}
	o.bytes = append(o.bytes, from.bytes...)
	o.sharedBytes += from.sharedBytes
}

var stages = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// Send writes the stream to w: in one call, unless it is long.
func (o *Output) Send(w io.Writer) error {
	if len(o.shared) == 0 {
		_, err := w.Write(o.bytes)
		return err
	}
	stage := stages.Get().(*bufio.Writer)
	stage.Reset(w)
	// A bufio.Writer remembers its first error, and Flush returns it.
	sent := 0
	for _, s := range o.shared {
		stage.Write(o.bytes[sent:s.at])
		stage.Write(s.data)
		if s.pieces != nil {
			for _, piece := range *s.pieces {
				stage.Write(piece)
			}
		}
		sent = s.at
	}
	stage.Write(o.bytes[sent:])
	err := stage.Flush()
	stage.Reset(nil)
	stages.Put(stage)
	return err
}

// Encode returns what write writes, for use with Encoded.
func Encode(resp3 bool, write func(*Output)) []byte {
	out := Output{RESP3: resp3}
	write(&out)
	return out.Bytes()
}

func (o *Output) null(kind byte) {
	if o.RESP3 {
		o.bytes = append(o.bytes, "_\r\n"...)
	} else {
		o.bytes = append(o.bytes, kind, '-', '1', '\r', '\n')
	}
}

func (o *Output) number(kind byte, n int64) { o.bytes = AppendLine(o.bytes, kind, n) }

// AppendLine appends a line such as "$5\r\n".
func AppendLine(b []byte, kind byte, n int64) []byte {
	switch {
	case uint64(n) < 10:
		return append(b, kind, byte('0'+n), '\r', '\n')
	case uint64(n) < 100:
		return append(b, kind, byte('0'+n/10), byte('0'+n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(b, kind), n, 10), "\r\n"...)
}

func bulk[S string | []byte](o *Output, s S) { o.bytes = AppendBulk(o.bytes, s) }

// AppendBulk appends s as a bulk string, which is also how the arguments of a request are encoded.
func AppendBulk[S string | []byte](b []byte, s S) []byte {
	return append(append(AppendLine(b, '$', int64(len(s))), s...), "\r\n"...)
}

// AppendCommand appends a request.
func AppendCommand[S string | []byte](b []byte, args []S) []byte {
	b = AppendLine(b, '*', int64(len(args)))
	for _, arg := range args {
		b = AppendBulk(b, arg)
	}
	return b
}
