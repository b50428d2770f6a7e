package fault

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// ClientLink is the condition of the network between some clients and one node. The zero value is health.
type ClientLink struct {
	// Requests and Replies are the two directions. Loss is not used: a stream is held or reset.
	Requests, Replies Link
	// ResetOdds is the chance that a connection is reset instead of passing on what it has just read.
	ResetOdds float64
	// Refused links turn new connections away, as a firewall may.
	Refused bool
}

// Relay carries clients' connections through sockets of its own, so that it can spoil them. It runs
// in the clients' process, and nodes know nothing of it. The zero value is ready.
type Relay struct {
	mu    sync.Mutex
	links map[string]ClientLink
}

// Set changes the link to an address, for open connections too.
func (r *Relay) Set(addr string, link ClientLink) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links == nil {
		r.links = make(map[string]ClientLink)
	}
	r.links[addr] = link
}

func (r *Relay) link(addr string) ClientLink {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.links[addr]
}

// heldPoll is how often something that is held looks whether it may go on.
const heldPoll = 5 * time.Millisecond

// Dial opens a connection through the relay. A handshake needs both directions.
func (r *Relay) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if r.link(addr).Refused {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	for link := r.link(addr); link.Requests.Held || link.Replies.Held; link = r.link(addr) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(heldPoll):
		}
	}
	node, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	outer, inner, err := tcpPair()
	if err != nil {
		node.Close()
		return nil, err
	}
	go r.carry(addr, inner, node.(*net.TCPConn))
	return outer, nil
}

// tcpPair returns the two ends of a real connection, since the Go client asks the kernel about its sockets.
func tcpPair() (outer net.Conn, inner *net.TCPConn, err error) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	outer, err = net.Dial("tcp", l.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	inner, err = l.AcceptTCP()
	if err != nil {
		outer.Close()
		return nil, nil, err
	}
	return outer, inner, nil
}

// carry passes both directions on until both have ended.
func (r *Relay) carry(addr string, client, node *net.TCPConn) {
	reset := func() {
		for _, c := range []*net.TCPConn{client, node} {
			_ = c.SetLinger(0)
			c.Close()
		}
	}
	var directions sync.WaitGroup
	directions.Go(func() { r.pump(addr, client, node, func(l ClientLink) Link { return l.Requests }, reset) })
	directions.Go(func() { r.pump(addr, node, client, func(l ClientLink) Link { return l.Replies }, reset) })
	directions.Wait()
	client.Close()
	node.Close()
}

// pump passes one direction on. The end of the stream waits its turn, as a FIN would, so a request
// can reach a node long after its client has hung up.
func (r *Relay) pump(addr string, from, to *net.TCPConn, direction func(ClientLink) Link, reset func()) {
	const maxChunks, chunkBytes = 1024, 16 << 10
	chunks := make(chan frame, maxChunks)
	go func() {
		defer close(chunks)
		for buf := make([]byte, chunkBytes); ; {
			n, err := from.Read(buf)
			link := direction(r.link(addr))
			chunks <- frame{due: time.Now().Add(link.delay()), payload: append([]byte(nil), buf[:n]...)}
			if err != nil {
				return
			}
		}
	}()
	for chunk := range chunks {
		time.Sleep(time.Until(chunk.due))
		throttle(context.Background(), len(chunk.payload), func() Link { return direction(r.link(addr)) })
		for direction(r.link(addr)).Held {
			time.Sleep(heldPoll)
		}
		if rand.Float64() < r.link(addr).ResetOdds {
			reset()
		}
		if _, err := to.Write(chunk.payload); err != nil {
			reset()
		}
	}
	_ = to.CloseWrite()
}
