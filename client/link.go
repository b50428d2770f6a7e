package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// link is an open socket to a node.
type link struct {
	raw     net.Conn
	socket  net.Conn // raw, under TLS if that is used
	replies *replyReader
	// clock is the node's, as it was read at the login. The caller must note when it arrived.
	clock nodeClock
	// crowd is how many handshakes were waiting there.
	crowd int64
}

// connect returns a link to a node of the client's cluster. Any further commands go with the login, and must succeed.
func (c *Client) connect(ctx context.Context, n *node, p *path, then ...[]string) (*link, error) {
	if err := p.logins.await(ctx, c); err != nil {
		return nil, err
	}
	began := c.now()
	l, err := c.login(ctx, n, p, then...)
	if err == nil {
		p.heard.Store(int64(c.now()))
		c.noteCrowd(p, l.crowd)
	}
	if ctx.Err() == nil { // A caller that gives up says nothing of the path.
		p.logins.note(c.now(), c.now()-began-loginTrips*c.options.Quiet, err)
	}
	if incurable(err) && c.home.hasLeft(n.addr) {
		// That says nothing of the client's credentials, which are for another cluster.
		err = fmt.Errorf("the node has been removed, and what has its address says: %v", err)
	}
	return l, err
}

// login dials a node, or has the path's middle node open a tunnel to it, and then logs in and reads its clock. A frozen
// node still accepts connections, so waiting for the clock also keeps writes away from one.
func (c *Client) login(ctx context.Context, n *node, p *path, then ...[]string) (*link, error) {
	o, via := &c.options, p.via
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	first := n
	if via != nil {
		first = via
	}
	raw, err := o.Dial(ctx, "tcp", first.addr)
	if err != nil {
		return nil, dialError{err}
	}
	p.dialled.Store(int64(c.now()))
	l := &link{raw: raw, socket: direct.Conn(raw)}
	if o.TLS != nil {
		config := o.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(first.addr)
		}
		if o.CurrentRootCAs != nil {
			config.RootCAs = o.CurrentRootCAs()
		}
		l.socket = tls.Client(l.socket, config)
	}
	l.replies = &replyReader{from: l.socket}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err = l.greet(o, c.home, n, via, then)
	if !stop() {
		err = errSilent
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return l, nil
}

// errOldNode is worded as a later node's refusal would be, so that it is dealt with alike.
const errOldNode = ServerError("CLUSTERDOWN wrong release: the node is from before 0.5.0, so upgrade the cluster first; or it is not a Tutti node")

func (l *link) greet(o *Options, h *home, n, via *node, then [][]string) error {
	if via != nil {
		if _, err := l.enter(o, h, via, []string{"TUTTI.TUNNEL", n.addr}); err != nil {
			// Only the text is kept, or the calls that wait for this path would take it for their own node's verdict.
			return fmt.Errorf("through %s: %v", via.addr, err)
		}
	}
	questions := [][]string{{"TUTTI.CLOCK"}, {"TUTTI.CROWD"}}
	if o.Replay {
		questions = append(questions, []string{"TUTTI.REPLAY"})
	}
	replies, err := l.enter(o, h, n, append(questions, then...)...)
	if err != nil {
		return err
	}
	l.crowd, _ = DecodeReply(replies[1]).(int64)
	l.clock, err = parseClock(replies[0])
	return err
}

// enter names the protocol and the cluster, logs in, and returns the replies to some commands that go in the same packet.
// The name goes first, so that no other cluster judges the password.
func (l *link) enter(o *Options, h *home, n *node, commands ...[]string) ([][]byte, error) {
	hello := []string{"TUTTI.HELLO", strconv.Itoa(mux.OldestProtocol), strconv.Itoa(mux.NewestProtocol), n.addr}
	if name := h.name.Load(); name != nil {
		hello = append(hello, *name)
	}
	replies, err := l.askAll(slices.Concat([][]string{hello}, o.auth(), commands))
	if refusal, _ := err.(ServerError); len(replies) == 0 && strings.HasPrefix(string(refusal), "ERR unknown command") {
		return nil, errOldNode
	} else if err != nil {
		return nil, err
	}
	p := parser{rest: replies[0]}
	p.array(2)
	protocol, name := p.number(':'), string(p.bulk())
	if p.bad || protocol < mux.OldestProtocol || protocol > mux.NewestProtocol {
		return nil, errMalformed
	}
	return replies[len(replies)-len(commands):], h.pin(name)
}

// auth returns the commands that log in, which are none without a password.
func (o *Options) auth() [][]string {
	password := o.Password
	if o.CurrentPassword != nil {
		password = o.CurrentPassword()
	}
	switch {
	case password == "":
		return nil
	case o.User == "":
		return [][]string{{"AUTH", password}}
	}
	return [][]string{{"AUTH", o.User, password}}
}

// ask sends a command, and waits for its reply.
func (l *link) ask(args ...string) ([]byte, error) {
	replies, err := l.askAll([][]string{args})
	if err != nil {
		return nil, err
	}
	return replies[0], nil
}

// askAll is ask for several commands in one packet. The first refusal is its error, and comes with the replies before it.
func (l *link) askAll(commands [][]string) ([][]byte, error) {
	var request []byte
	for _, args := range commands {
		request = appendCommand(request, args...)
	}
	if _, err := l.socket.Write(request); err != nil {
		return nil, err
	}
	var replies [][]byte
	for {
		got, err := l.replies.read()
		for _, reply := range got {
			if refusal, ok := replyError(reply); ok {
				return replies, refusal
			}
			if replies = append(replies, bytes.Clone(reply)); len(replies) == len(commands) {
				return replies, nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
}
