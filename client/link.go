package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"github.com/brightgate/tutti/internal/network/direct"
)

// link is an open socket to a node.
type link struct {
	raw     net.Conn
	socket  net.Conn // raw, under TLS if that is used
	replies *replyReader
	// clock is the node's, as it was read at the login. The caller must note when it arrived.
	clock   nodeClock
	cluster identity
}

// connect returns a link to a node of the client's cluster.
func (c *Client) connect(ctx context.Context, n *node, p *path) (*link, error) {
	if err := p.redials.await(ctx); err != nil {
		return nil, err
	}
	l, err := c.login(ctx, n, p.via, c.admit)
	if err == nil {
		p.heard.Store(int64(c.now()))
	}
	if ctx.Err() == nil { // A caller that gives up says nothing of the path.
		p.redials.note(err)
	}
	if incurable(err) && c.home.hasLeft(n.addr) {
		// That says nothing of the client's credentials, which are for another cluster.
		err = fmt.Errorf("the node has been removed, and what has its address says: %v", err)
	}
	return l, err
}

// login dials a node, or has via open a tunnel to it, and then logs in and reads its clock. A frozen
// node still accepts connections, so waiting for the clock also keeps writes away from one. Unless it is
// nil, admit has the last word.
func (c *Client) login(ctx context.Context, n, via *node, admit func(context.Context, *node, *link) error) (*link, error) {
	o := &c.options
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
	l := &link{raw: raw, socket: direct.Conn(raw)}
	if o.TLS != nil {
		config := o.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(first.addr)
		}
		l.socket = tls.Client(l.socket, config)
	}
	l.replies = &replyReader{from: l.socket}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err = l.greet(o, n, via)
	if err == nil && admit != nil {
		err = admit(ctx, n, l)
	}
	if !stop() {
		err = errSilent
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return l, nil
}

func (l *link) greet(o *Options, n, via *node) error {
	if via != nil {
		if _, err := l.ask(o.User, o.Password, "TUTTI.TUNNEL", n.addr); err != nil {
			// Only the text is kept, or the calls that wait for this path would take it for their own node's verdict.
			return fmt.Errorf("through %s: %v", via.addr, err)
		}
	}
	replies, err := l.askAll(o.User, o.Password, []string{"TUTTI.CLUSTER"}, []string{"TUTTI.CLOCK"})
	if refusal, ok := err.(ServerError); ok && strings.HasPrefix(string(refusal), "ERR unknown command") {
		return fmt.Errorf("it does not say which cluster it belongs to, so it is not a Tutti node, or one that must be upgraded first: %w", err)
	}
	if err == nil {
		l.cluster, err = parseIdentity(replies[0])
	}
	if err == nil {
		l.clock, err = parseClock(replies[1])
	}
	return err
}

// ask sends a command, after a login if there is a password, and waits for its reply.
func (l *link) ask(user, password string, args ...string) ([]byte, error) {
	replies, err := l.askAll(user, password, args)
	if err != nil {
		return nil, err
	}
	return replies[0], nil
}

// askAll is ask for several commands in one packet. The first refusal is its error.
func (l *link) askAll(user, password string, commands ...[]string) ([][]byte, error) {
	var request []byte
	owed := len(commands)
	if password != "" {
		owed++
		request = appendCommand(nil, "AUTH", password)
		if user != "" {
			request = appendCommand(nil, "AUTH", user, password)
		}
	}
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
				return nil, refusal
			}
			if replies = append(replies, bytes.Clone(reply)); len(replies) == owed {
				return replies[owed-len(commands):], nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
}
