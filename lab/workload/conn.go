package workload

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/lab/history"
)

// Conn is a plain connection to one node, as a stock client would have: no deadlines on the
// node's clock, no redirection and no retries. One goroutine may send while another receives.
type Conn struct {
	net.Conn
	recorder   *Recorder
	who        int
	in         *bufio.Reader
	viaGateway bool
	// brokeAt is when a reply first failed and the connection was closed, or zero.
	brokeAt time.Duration
	// unanswered has a key of each command that a gateway left without a reply.
	unanswered []string

	// watcher is nil until the first watched transaction.
	watcher  *Conn
	redial   func() (*Conn, error)
	deadline time.Time
}

// FirstPlainClient is where the history's numbers for plain connections start.
const FirstPlainClient = 100

// Sent is a command that awaits its reply.
type Sent struct {
	command Command
	op      *history.Op
}

// Connect opens a plain connection. A frozen node's kernel still accepts it.
func (r *Recorder) Connect(addr string) (*Conn, error) {
	return r.connect(r.dialAtFirstTry, addr)
}

// dialAtFirstTry fails unless the connection is made within a second, which is when the kernel would try
// again. It asks the kernel whether it had to. A deadline would also count the time for which this
// goroutine has waited for a processor, with the connection long made.
func (r *Recorder) dialAtFirstTry(_ context.Context, network, addr string) (net.Conn, error) {
	const hung = 20 * time.Second
	dialer := net.Dialer{Timeout: hung, Control: r.beforeDial}
	conn, err := dialer.Dial(network, addr)
	if err != nil {
		return nil, err
	}
	if _, repeated := tcp.Packets(conn.(*net.TCPConn)); repeated > 0 {
		conn.Close()
		return nil, fmt.Errorf("%s did not accept a connection within a second", addr)
	}
	return conn, nil
}

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

func (r *Recorder) connect(dial dialer, addr string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	redial := func() (*Conn, error) { return r.connect(dial, addr) }
	return &Conn{Conn: conn, recorder: r, redial: redial, who: FirstPlainClient + int(r.counter.Add(1)), in: bufio.NewReader(conn)}, nil
}

// DeclineForwarding opens as the Go client does, so that the node answers by itself or refuses. It must come first.
func (c *Conn) DeclineForwarding() error {
	return errors.Join(c.call("TUTTI.CLUSTER"), c.call("TUTTI.CLOCK"))
}

// Send writes a command. It enters the history only through Receive, which must follow.
func (c *Conn) Send(command Command) Sent {
	sent := Sent{command, command.Begin(c.who, c.recorder.Now())}
	sent.op.InOrder = true
	c.write(command.args...)
	return sent
}

// Receive reads and records the reply to the oldest command that has none yet.
func (c *Conn) Receive(s Sent) *history.Op {
	reply, err := c.reply()
	if c.viaGateway {
		err = c.gatewayError(err)
		if errors.Is(err, client.ErrUnknown) {
			c.unanswered = append(c.unanswered, s.command.keys[0].Key)
		}
	}
	return c.recorder.finish(s.op, s.command, reply, err)
}

// Do sends a command and waits for its reply.
func (c *Conn) Do(command Command) *history.Op { return c.Receive(c.Send(command)) }

// call is for commands that touch no key.
func (c *Conn) call(args ...string) error {
	c.write(args...)
	_, err := c.reply()
	return err
}

func (c *Conn) write(args ...string) {
	b := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(arg), arg)
	}
	if _, err := c.Write(b); err != nil {
		c.Close() // so that the reply fails too
	}
}

// reply returns values in the forms that client.Do does.
func (c *Conn) reply() (any, error) {
	reply, err := ReadReply(c.in)
	if err != nil {
		// Or a late reply would be taken for the next one.
		c.Close()
		c.in.Reset(c.Conn)
		c.brokeAt = cmp.Or(c.brokeAt, c.recorder.Now())
		return nil, err
	}
	if refusal, ok := reply.(client.ServerError); ok {
		return nil, refusal
	}
	return reply, nil
}

// ReadReply is deliberately not the Go client's parser, so that the two check each other.
func ReadReply(in *bufio.Reader) (any, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := strings.TrimSuffix(line[1:], "\r\n")
	n, err := strconv.ParseInt(text, 10, 64)
	switch mark := line[0]; {
	case mark == '+':
		return text, nil
	case mark == '-':
		return client.ServerError(text), nil
	case err != nil:
		return nil, fmt.Errorf("malformed reply %q", line)
	case mark == ':':
		return n, nil
	case n < 0:
		return nil, nil
	case mark == '$':
		b := make([]byte, n+2)
		_, err := io.ReadFull(in, b)
		return string(b[:n]), err
	}
	values := make([]any, n)
	for i := 0; i < len(values) && err == nil; i++ {
		values[i], err = ReadReply(in)
	}
	return values, err
}

// transact is the optimistic transaction of a stock client: it watches and reads the keys, then
// sets them all and counts that, unless any has changed. It returns the last request that it recorded.
func (c *Conn) transact(keys []string, counter string) *history.Op {
	return c.transactAs("EXEC", func(plain Command) Command { return plain }, keys, counter)
}

// transactAs is transact with each queued command put in another form. A connection that may watch can write
// nothing else, so the transaction takes a second one. The two fail together.
func (c *Conn) transactAs(name string, form func(Command) Command, keys []string, counter string) *history.Op {
	// Only a read shows where the row has moved, since WATCH is never redirected.
	read := c.Do(Read(counter))
	if !read.Answered() || c.openWatcher() != nil {
		return read
	}
	w := c.watcher
	op := w.transactWatched(name, form, keys, counter)
	if w.brokeAt != 0 {
		c.brokeAt, c.unanswered = cmp.Or(c.brokeAt, w.brokeAt), append(c.unanswered, w.unanswered...)
		c.Close()
	}
	return op
}

func (c *Conn) openWatcher() error {
	if c.watcher != nil {
		return c.watcher.SetDeadline(c.deadline)
	}
	w, err := c.redial()
	if err != nil {
		return err
	}
	w.who, w.viaGateway = c.who, c.viaGateway
	if err := errors.Join(w.SetDeadline(c.deadline), w.call("HELLO", "2", "SETNAME", "keeps-watch"), w.call("CLIENT", "SETINFO", "LIB-NAME", "workload")); err != nil {
		w.Close()
		return err
	}
	c.watcher = w
	return nil
}

// SetDeadline also covers the transactions that follow.
func (c *Conn) SetDeadline(at time.Time) error {
	c.deadline = at
	return c.Conn.SetDeadline(at)
}

// Close also closes the connection for transactions.
func (c *Conn) Close() error {
	if c.watcher != nil {
		c.watcher.Close()
	}
	return c.Conn.Close()
}

func (c *Conn) transactWatched(name string, form func(Command) Command, keys []string, counter string) *history.Op {
	watching := c.call(append([]string{"WATCH", counter}, keys...)...) == nil
	read := c.Do(Read(keys...))
	if !watching || !read.Answered() || c.call("MULTI") != nil {
		_ = c.call("UNWATCH")
		return read
	}
	value, count := c.recorder.Unique("tx"), add(counter, 1)
	exec := Command{
		name: name,
		args: []string{"EXEC"},
		keys: append(Swap(value, 0, Seats(read)...).keys, count.keys...),
		read: func(op *history.Op, reply any) bool {
			if reply == nil {
				// WATCH may abort when nothing has changed, so this says nothing of the keys.
				op.Outcome = history.NotApplied
				return true
			}
			replies, _ := reply.([]any)
			return len(replies) == len(op.Keys) && count.read(op, replies[len(keys)])
		},
	}
	// A command that cannot be queued makes EXEC fail, which is recorded.
	for _, key := range keys {
		_ = c.call(form(set(history.Access{Key: key, Value: value})).args...)
	}
	_ = c.call(form(count).args...)
	return c.Do(exec)
}
