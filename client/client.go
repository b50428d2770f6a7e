// Package client is the Go client of Tutti.
//
//	c, err := client.Dial(ctx, client.Options{Addrs: []string{"127.0.0.1:7379"}})
//	...
//	var hold client.Basket
//	for _, seat := range []string{"{row7}:a", "{row9}:c"} {
//		hold.IfVersion(seat, 0).Set(seat, []byte("hold:ann-1"), 10*time.Minute)
//	}
//	_, err = c.Submit(ctx, client.Request{Key: "req:{row7}:" + rand.Text()}, &hold)
//
// A Client is safe for concurrent use, and one is enough for a process: calls made at the same
// time share connections and packets. It follows leaders as they change, and retries whatever
// is certain not to have applied until the call's deadline. A write that may have applied is sent
// again only if it names itself, as with [Client.Once] and [Client.Submit].
// Every error wraps an [Outcome], which says what became of the call.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/network/tcp"
)

// Options configure a Client. Only Addrs is required.
type Options struct {
	// Addrs is the cluster's address, NAME@HOST:PORT,HOST:PORT, whole or split at its commas. `tutti init` and
	// `tutti status` print it. One host that answers is enough. The client never uses a cluster of another name,
	// so it does not follow a restore. Only a cluster of `tutti dev` lets the name be left out.
	Addrs []string
	// Replay has the client served by keys that are closed until `tutti open`. That takes the admin password, if there
	// are any. It gains no speed, and is off because an application could sell those seats again. Set it only in the
	// program that puts sales back after a restore or a loss. See journal/names.md.
	Replay bool
	// SameCluster is for a proxy that has a client for each set of credentials. If it is set, the new
	// client uses whichever cluster that one does, and ignores Addrs.
	SameCluster *Client
	// User and Password are sent on every connection if Password is set. That takes TLS, unless
	// Dial is set, in which case its connections are trusted to be private.
	User, Password string
	// TLS, if set, encrypts every connection.
	// It is off because it needs the cluster's certificate authority, and took 17% off the nodes' peak of requests. Set it
	// if the nodes have credentials. See journal/tls.md.
	TLS *tls.Config
	// CurrentPassword and CurrentRootCAs, if set, are called for each new connection, and take the place of Password
	// and TLS.RootCAs. They let a running client follow a change of either. They must be safe for concurrent use.
	CurrentPassword func() string
	CurrentRootCAs  func() *x509.CertPool

	// Timeout limits calls that have no deadline of their own. The default is 5 s.
	Timeout time.Duration
	// StartWithin is how long a node has to start a write once it is sent, and so how long
	// the client waits before it gives up a write that is stuck on a failed leader. A leader
	// that has answered anything in that time gets up to a second. A write that arrives later
	// is refused, and sent again with twice the time. The default is 200 ms.
	StartWithin time.Duration
	// Quiet is how long a connection may owe a reply before the client holds back new work
	// and looks for another leader. Keep it above the round trip. The default is 40 ms.
	// A node that says that it is overloaded gets at least 200 ms.
	Quiet time.Duration
	// MaxPending bounds the calls that wait on one connection, and those that wait for a
	// retry. Beyond it calls fail with ErrBusy, as they do sooner if their node is falling
	// behind. The default is 262,144.
	MaxPending int
	// Connections is the most connections to a node for reads, and again for writes. A call
	// shares a connection only if none is idle. The default, 1, gives the fullest packets.
	Connections int
	// Dial, if set, opens connections. The default goes by a name's last IP addresses whenever DNS is slow or down.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

func (o Options) withDefaults() Options {
	o.Timeout = cmp.Or(o.Timeout, 5*time.Second)
	o.StartWithin = cmp.Or(o.StartWithin, 200*time.Millisecond)
	o.Quiet = cmp.Or(o.Quiet, 40*time.Millisecond)
	o.MaxPending = cmp.Or(o.MaxPending, 1<<18)
	o.Connections = cmp.Or(o.Connections, 1)
	if o.Dial == nil {
		o.Dial = func(ctx context.Context, _, addr string) (net.Conn, error) { return tcp.Dial(ctx, addr, dialEvery) }
	}
	return o
}

// instant is time on the client's monotonic clock, since the client was made.
type instant = time.Duration

const never instant = 1<<63 - 1

// Client is a set of connections to one cluster.
type Client struct {
	options Options
	born    time.Time
	life    context.Context // ends at Close
	end     context.CancelFunc

	home *home

	routes  atomic.Pointer[routes]
	poller  poller
	sweeper sweeper
	waiters sync.Pool

	waitingRooms waitingRooms
	groups       consumer.Groups
	conductors   conductors
	// detours pays for tunnels.
	detours      budget
	crowdedUntil atomic.Int64 // an instant

	mu    sync.Mutex
	nodes map[string]*node
	known []*node // never changed in place, like conns, so a copy of the slice is a snapshot
	conns []*conn
}

// Dial returns a client once one of the nodes has told it who leads what. It keeps trying until
// the deadline of ctx, or else for Options.Timeout. Later, ctx has no effect on the client.
func Dial(ctx context.Context, o Options) (*Client, error) {
	if len(o.Addrs) == 0 && o.SameCluster == nil {
		return nil, errors.New("tutti: no address given: set Options.Addrs to the cluster's")
	}
	if (o.Password != "" || o.CurrentPassword != nil) && o.TLS == nil && o.Dial == nil {
		return nil, errors.New("tutti: refusing to send a password in clear: set Options.TLS")
	}
	c := &Client{options: o.withDefaults(), born: time.Now(), nodes: map[string]*node{}}
	c.conductors.queue.window = newWindow(&c.options)
	var err error
	if o.SameCluster != nil {
		c.home = o.SameCluster.home
	} else if c.home, err = newHome(ctx, o); err != nil {
		return nil, err
	}
	c.life, c.end = context.WithCancel(context.Background())
	c.poller.init(c)
	for _, addr := range c.home.addrs() {
		c.node(addr)
	}
	c.sweeper.start(c)

	ctx, cancel := context.WithDeadline(ctx, c.born.Add(c.deadline(ctx)))
	defer cancel()
	select {
	case err = <-c.poller.first:
		if err == nil {
			tcp.ReserveDescriptors() // The first calls will dial many nodes at once.
			go c.poller.followMembers()
			return c, nil
		}
	case <-ctx.Done():
		err = cmp.Or(c.lastTrouble(), ctx.Err())
	}
	c.Close()
	return nil, fmt.Errorf("tutti: cannot use the cluster at %v: %w", c.home.given, err)
}

// Close ends all connections. Calls that are under way fail with ErrClosed. It returns, as they do, only once
// no write that was sent can still apply, which normally takes at most Options.StartWithin.
func (c *Client) Close() error {
	grace, cancel := context.WithTimeout(c.life, closingGrace)
	defer cancel()
	c.AwaitSpans(grace)
	c.tellAll(grace)
	c.end()
	<-c.sweeper.stopped
	return nil
}

// Get reads a key. If the key is absent, the item's version is zero.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	items, err := c.MGet(ctx, key)
	if err != nil {
		return Item{}, err
	}
	return items[0], nil
}

// MGet reads keys of one slot at one instant.
func (c *Client) MGet(ctx context.Context, keys ...string) ([]Item, error) {
	w := c.waiter()
	w.Get(keys...)
	if err := c.wait(ctx, w); err != nil {
		return nil, err
	}
	defer c.release(w)
	items := w.Items
	w.Items, w.values = nil, nil
	return items, nil
}

// CompareAndSet gives every key its item's value, provided that every key has its item's
// version now, and returns the version that they all have afterwards. Otherwise it changes
// nothing and returns ErrRefused. The keys must share a slot. They expire after ttl, or never
// if that is zero.
func (c *Client) CompareAndSet(ctx context.Context, ttl time.Duration, items ...Item) (Version, error) {
	w := c.waiter()
	w.CompareAndSet(ttl, items...)
	if err := c.wait(ctx, w); err != nil {
		return 0, err
	}
	defer c.release(w)
	return w.Version, nil
}

// CompareAndDelete removes the keys, provided that every key has its item's version now.
// Otherwise it changes nothing and returns ErrRefused. The keys must share a slot.
func (c *Client) CompareAndDelete(ctx context.Context, items ...Item) error {
	w := c.waiter()
	w.CompareAndDelete(items...)
	if err := c.wait(ctx, w); err != nil {
		return err
	}
	c.release(w)
	return nil
}

// Do runs any other command, such as Do(ctx, "INCR", "sold"), on the leader of its keys and
// with the same guarantees. The reply is nil, an int64, a string or a []any of these. Commands
// that change the state of a connection, such as MULTI, are rejected: connections are shared.
// So are INFO and all of SCRIPT but LOAD, which would answer for one node only. For SCAN, use [Client.Scan].
// CAS.DO, MSET, MSETNX, DEL and UNLINK may have keys in up to 64 slots, and MGET and EXISTS in any number.
func (c *Client) Do(ctx context.Context, args ...string) (any, error) {
	return c.do(ctx, nil, args)
}

// DoAt is Do on one node, for commands such as INFO. It follows no redirection.
func (c *Client) DoAt(ctx context.Context, addr string, args ...string) (any, error) {
	return c.do(ctx, c.node(addr), args)
}

func (c *Client) do(ctx context.Context, at *node, args []string) (any, error) {
	w := c.waiter()
	w.doAt(at, args)
	if err := c.wait(ctx, w); err != nil {
		return nil, err
	}
	defer c.release(w)
	return w.Reply, nil
}

// Leader returns the address of the node that the client believes to lead a key.
func (c *Client) Leader(key string) string { return c.routes.Load().of(slot.Of(key)).node.addr }

// Start begins calls and returns without waiting for the network. Each call's Done runs exactly
// once, perhaps before Start returns. Calls started together travel together, but they may take
// effect in any order.
func (c *Client) Start(calls ...*Call) {
	now := c.now()
	b := batch{client: c, now: now}
	for _, call := range calls {
		call.begin(after(now, cmp.Or(call.Timeout, c.options.Timeout)))
		c.prefetchRoute(call)
	}
	for _, call := range calls {
		b.dispatch(call)
	}
	b.flush()
}

// waiter is a Call that a goroutine waits for.
type waiter struct {
	Call
	done chan struct{}
}

func (c *Client) waiter() *waiter {
	if w, ok := c.waiters.Get().(*waiter); ok {
		return w
	}
	w := &waiter{done: make(chan struct{}, 1)}
	w.Done = func(*Call) { w.done <- struct{}{} }
	return w
}

func (c *Client) release(w *waiter) {
	if cap(w.request) <= keptBuffer && !w.cancelled.Load() {
		c.waiters.Put(w)
	}
}

// wait runs a call. After an error, w belongs to the caller no longer.
func (c *Client) wait(ctx context.Context, w *waiter) error {
	if err := ctx.Err(); err != nil {
		c.release(w)
		return failure(ErrNotApplied, err)
	}
	w.begin(c.deadline(ctx))
	b := batch{client: c, now: c.now()}
	b.dispatch(&w.Call)
	b.flush()

	select {
	case <-w.done:
	case <-ctx.Done():
		// A deadline is left to the sweeper, which alone knows when a timeout is final.
		if _, timed := ctx.Deadline(); !timed || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return c.cancel(w, ctx.Err())
		}
		<-w.done
	}
	err := w.Err
	if err != nil {
		c.release(w)
	}
	return err
}

// cancel calls off what has not been sent of a call, and waits until what has been can no longer apply.
// An answer that comes meanwhile is the call's result.
func (c *Client) cancel(w *waiter, cause error) error {
	w.cancelled.Store(true)
	c.sweeper.noteCancel()
	if w.write {
		<-w.done
		if !errors.Is(w.Err, ErrUnknown) && !errors.Is(w.Err, context.DeadlineExceeded) {
			return w.Err
		}
	}
	return failure(ErrCancelled, cause)
}

func (c *Client) now() instant { return time.Since(c.born) }

func (c *Client) deadline(ctx context.Context) instant {
	if at, ok := ctx.Deadline(); ok {
		left := time.Until(at) // at may have no monotonic reading, and the wall clock may have been set since born.
		return after(c.now(), left)
	}
	return after(c.now(), c.options.Timeout)
}

// after returns a deadline that is near enough for no sum with it to overflow.
func after(now instant, timeout time.Duration) instant {
	const decade = 10 * 365 * 24 * time.Hour
	return now + min(max(timeout, -decade), decade)
}

func (c *Client) closed() bool { return c.life.Err() != nil }

// lastTrouble returns why some node could not be used, if that is known.
func (c *Client) lastTrouble() error {
	err := c.poller.lastError()
	for _, cn := range c.allConns() {
		cn.mu.Lock()
		err = cmp.Or(err, cn.trouble)
		cn.mu.Unlock()
	}
	return err
}
