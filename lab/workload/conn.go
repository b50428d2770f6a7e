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

// Conn is a plain connection to a gateway or to one node: no deadlines on the node's clock, no redirection and
// no retries. One goroutine may send while another receives.
type Conn struct {
	net.Conn
	recorder *Recorder
	who      int
	in       *bufio.Reader
	// greeted is set while the reply to the greeting is yet to be read.
	greeted bool
	// viaGateway is set for a connection to a gateway, and prompt if a hang-up is sure to get there at once.
	viaGateway, prompt bool
	// brokeAt is when a reply first failed and the connection was closed, or zero.
	brokeAt time.Duration
	// unanswered has a key of each command that a gateway left without a reply.
	unanswered []string
}

// FirstPlainClient is where the history's numbers for plain connections start.
const FirstPlainClient = 100

// Sent is a command that awaits its reply.
type Sent struct {
	command Command
	op      *history.Op
}

// Connect opens a connection to one node, which answers by itself or refuses. It names the cluster as the Go client
// does, but does not wait for the reply, so it works on a frozen node too.
func (r *Recorder) Connect(addr string) (*Conn, error) {
	c, err := r.connect(r.dialAtFirstTry, addr)
	if err != nil {
		return nil, err
	}
	c.write(greeting(addr, r.name.String())...)
	c.greeted = true
	return c, nil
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
	return &Conn{Conn: conn, recorder: r, who: FirstPlainClient + int(r.counter.Add(1)), in: bufio.NewReader(conn)}, nil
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

func encode(args []string) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(arg), arg)
	}
	return b
}

func (c *Conn) write(args ...string) {
	if _, err := c.Write(encode(args)); err != nil {
		c.Close() // so that the reply fails too
	}
}

// reply returns values in the forms that client.Do does.
func (c *Conn) reply() (any, error) {
	reply, err := c.nextReply()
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

// nextReply takes a refusal of the greeting, and a node's GOODBYE, for the end of the connection.
func (c *Conn) nextReply() (any, error) {
	if c.greeted {
		c.greeted = false
		if err := readGreeting(c.in); err != nil {
			return nil, err
		}
	}
	reply, err := ReadReply(c.in)
	if refusal, _ := reply.(client.ServerError); refusal.Code() == "GOODBYE" && !c.viaGateway {
		return nil, io.EOF
	}
	return reply, err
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
