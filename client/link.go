package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/direct"
)

// link is an open socket to a node.
type link struct {
	raw     net.Conn
	socket  net.Conn // raw, under TLS if that is used
	replies *replyReader
	// clock is the node's, as it was read at the login. The caller must note when it arrived.
	clock nodeClock
	// roundTrip is how long the node took to answer the login.
	roundTrip time.Duration
	// crowd is how many handshakes were waiting there.
	crowd int64
}

// connect returns a link to a node of the client's cluster.
func (c *Client) connect(ctx context.Context, n *node, p *path) (*link, error) {
	if err := p.logins.await(ctx, c); err != nil {
		return nil, err
	}
	began := c.now()
	l, err := c.login(ctx, n, p)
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
func (c *Client) login(ctx context.Context, n *node, p *path) (*link, error) {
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
	err = l.greet(o, c.home, n, via)
	if !stop() {
		err = errSilent
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return l, nil
}

func (l *link) greet(o *Options, h *home, n, via *node) error {
	login := o.auth()
	if via != nil {
		if _, err := l.askAll(append(login, []string{"TUTTI.TUNNEL", n.addr})); err != nil {
			// Only the text is kept, or the calls that wait for this path would take it for their own node's verdict.
			return fmt.Errorf("through %s: %v", via.addr, err)
		}
	}
	// The name goes first, so that no other cluster judges the password. Only a login may ask what it is.
	commands, nameAt := append(login, []string{"TUTTI.CLUSTER", n.addr}), len(login)
	if name := h.name.Load(); name != nil {
		commands, nameAt = append([][]string{{"TUTTI.CLUSTER", n.addr, *name}}, login...), 0
	}
	if o.Replay {
		commands = append(commands, []string{"TUTTI.REPLAY"})
	}
	asked := time.Now()
	clockAt := len(commands)
	replies, err := l.askAll(append(commands, []string{"TUTTI.CLOCK"}, []string{"TUTTI.CROWD"}))
	l.roundTrip = time.Since(asked)
	if refusal, ok := err.(ServerError); ok && refusal.Code() == "ERR" && len(replies) > clockAt {
		err = nil // The last reply is only advice.
	} else if err == nil {
		l.crowd, _ = DecodeReply(replies[clockAt+1]).(int64)
	}
	if refusal, ok := err.(ServerError); ok && refusal.Code() == "ERR" && len(replies) == nameAt {
		return fmt.Errorf("it does not check the cluster's name, so it is not a Tutti node, or one that must be upgraded first: %v", err)
	} else if err != nil {
		return err
	}
	p := parser{rest: replies[nameAt]}
	p.array(3)
	p.bulk()
	name := string(p.bulk())
	if l.clock, err = parseClock(replies[clockAt]); err != nil || p.bad {
		return errMalformed
	}
	return h.pin(name, l.runsOldRelease)
}

// runsOldRelease reports whether the node lacks a command that came with release 0.4. Without arguments, that does nothing.
func (l *link) runsOldRelease() bool {
	_, err := l.askAll([][]string{{"TUTTI.AGAIN"}})
	refusal, answered := err.(ServerError)
	return answered && strings.Contains(refusal.Error(), "unknown command")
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
