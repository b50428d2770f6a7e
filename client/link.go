package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/brightgate/tutti/internal/direct"
)

// link is an open socket to a node.
type link struct {
	raw     net.Conn
	socket  net.Conn // raw, under TLS if that is used
	replies *replyReader
	// clock is the node's, as it was read at the login. The caller must note when it arrived.
	clock nodeClock
}

// connect dials a node, or has via open a tunnel to it, and then logs in and reads its clock. A
// frozen node still accepts connections, so waiting for the clock also keeps writes away from one.
func (c *Client) connect(ctx context.Context, n, via *node) (*link, error) {
	o := &c.options
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	first := n
	if via != nil {
		first = via
	}
	raw, err := o.Dial(ctx, "tcp", first.addr)
	if err != nil {
		return nil, err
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
			return fmt.Errorf("through %s: %w", via.addr, err)
		}
	}
	reply, err := l.ask(o.User, o.Password, "TUTTI.CLOCK")
	if err == nil {
		l.clock, err = parseClock(reply)
	}
	return err
}

// ask sends a command, after a login if there is a password, and waits for its reply.
func (l *link) ask(user, password string, args ...string) ([]byte, error) {
	var request []byte
	owed := 1
	if password != "" {
		owed++
		request = appendCommand(nil, "AUTH", password)
		if user != "" {
			request = appendCommand(nil, "AUTH", user, password)
		}
	}
	if _, err := l.socket.Write(appendCommand(request, args...)); err != nil {
		return nil, err
	}
	for {
		got, err := l.replies.read()
		for _, reply := range got {
			if refusal, ok := replyError(reply); ok {
				return nil, refusal
			}
			owed--
			if owed == 0 {
				return reply, nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
}
