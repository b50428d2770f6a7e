// Package transport carries payloads between the nodes of a cluster, over TCP.
//
// Payloads may be lost, but arrive whole, at most once, and in order while a connection
// lasts. Nothing is sent again here: the protocol above knows what is still worth sending.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/beacon"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Lane picks one of the connections between two nodes.
type Lane uint8

const (
	// Control is for heartbeats and other small messages that must not wait behind data.
	Control Lane = iota
	// Data is for the rest.
	Data
	// flashes is the beacon's.
	flashes
)

func (l Lane) String() string { return [...]string{"control", "data", "flashes"}[l] }

// Config ties a Transport to its node. The functions are called on many goroutines, never
// from Send or Flush, and must not call Close.
type Config struct {
	Self    quorum.NodeID
	Cluster meta.ClusterID
	// Meta gives addresses, and says who has been removed. It is called for every frame.
	Meta func() *meta.State
	// Receive is given one or more payloads, joined. They are valid during the call.
	Receive func(from quorum.NodeID, payload []byte)
	// InUse is asked as each frame leaves, so after its payloads were made. The receiver drops it unless MayRead agrees.
	InUse   func() compat.Version
	MayRead func(needs compat.Version) bool
	// Refused is called, once, if a node of this cluster says that this one has been removed or excluded.
	Refused func(error)
	// FlashAfter is how long the Beacon may go without a Rest before it flashes.
	FlashAfter time.Duration
	// TLS is for dialling; nil means plain TCP.
	TLS *tls.Config
	Log *slog.Logger
}

// Stats counts what has happened since New.
type Stats struct {
	// Bytes include the frames' headers.
	SentBytes, ReceivedBytes   uint64
	SentFrames, ReceivedFrames uint64
	// Dropped counts payloads that found a full queue, no connection or a failing one.
	Dropped uint64
	// Dials counts attempts to connect, and Damaged the frames that failed their checksum.
	Dials, Damaged uint64
	// Connections is how many are open now.
	Connections int
}

// Transport is one node's end of all its connections. It is safe for concurrent use.
type Transport struct {
	cfg    Config
	beacon *beacon.Beacon
	// idleAfter is how often a connection is checked, and closed if it has carried nothing.
	idleAfter time.Duration

	ctx     context.Context
	cancel  context.CancelFunc
	closing sync.RWMutex // orders the start of workers before Close
	workers sync.WaitGroup

	// links has a *link for each route. It is not under the lock, for which heartbeats must not wait.
	links sync.Map

	mu        sync.Mutex
	unflushed *link // a list, through link.next

	refused     sync.Once
	lastRefusal atomic.Int64 // when one was last logged, in Unix seconds

	sentBytes, receivedBytes, sentFrames, receivedFrames atomic.Uint64
	dropped, dials, damaged                              atomic.Uint64
	connections                                          atomic.Int64
}

type route struct {
	peer quorum.NodeID
	lane Lane
}

// New returns a Transport that dials when it first has something to send.
func New(cfg Config) *Transport {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	t := &Transport{cfg: cfg, idleAfter: time.Minute}
	t.beacon = beacon.Start(cfg.FlashAfter)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	if cfg.TLS != nil {
		t.spawn(t.renewLanes)
	}
	return t
}

// Send queues a copy of payload until the next Flush, or drops it if too much is queued.
// It makes no system call, except on the control lane, where the payload leaves at once.
func (t *Transport) Send(to quorum.NodeID, lane Lane, payload []byte) {
	t.send(route{to, lane}, payload, 1)
}

// send is Send for a number of payloads, joined.
func (t *Transport) send(r route, joined []byte, payloads int) {
	l := t.link(r)
	switch {
	case !l.enqueue(joined, payloads):
	case r.lane != Data:
		l.flush()
	default:
		t.mu.Lock()
		l.next, t.unflushed = t.unflushed, l
		t.mu.Unlock()
	}
}

// Flush starts what is queued on its way. It does not wait.
func (t *Transport) Flush() {
	t.mu.Lock()
	l := t.unflushed
	t.unflushed = nil
	t.mu.Unlock()
	for l != nil {
		next := l.next // once it drains, l may be listed again
		l.flush()
		l = next
	}
}

// Serve accepts connections until l or the Transport is closed.
func (t *Transport) Serve(l net.Listener) {
	defer context.AfterFunc(t.ctx, func() { l.Close() })()
	acceptAll(l, func(c net.Conn) {
		if !t.spawn(func() { t.answer(c) }) {
			c.Close()
		}
	})
}

// Loss returns what share of the packets for a node, since the last call, had to be sent again.
func (t *Transport) Loss(to quorum.NodeID) float64 {
	var allSent, allRepeated uint32
	for _, lane := range []Lane{Control, Data} {
		c := t.link(route{to, lane}).current()
		if c == nil {
			continue
		}
		s, ok := socket(c.stream).(*net.TCPConn)
		if !ok {
			continue
		}
		if sent, repeated := tcp.Packets(s); sent != 0 {
			allSent += sent - c.sent.Swap(sent)
			allRepeated += repeated - c.repeated.Swap(repeated)
		}
	}
	return min(float64(allRepeated)/float64(max(allSent, 1)), 1)
}

// Stats returns the counters.
func (t *Transport) Stats() Stats {
	return Stats{
		SentBytes: t.sentBytes.Load(), ReceivedBytes: t.receivedBytes.Load(),
		SentFrames: t.sentFrames.Load(), ReceivedFrames: t.receivedFrames.Load(),
		Dropped: t.dropped.Load(), Dials: t.dials.Load(), Damaged: t.damaged.Load(),
		Connections: int(t.connections.Load()),
	}
}

// Close drops what is queued and ends every connection. When it returns, so has every call
// of Receive.
func (t *Transport) Close() {
	t.closing.Lock()
	t.cancel()
	t.closing.Unlock()
	t.workers.Wait()
	t.beacon.Close()
}

// spawn runs work on a goroutine that Close waits for, unless it is too late.
func (t *Transport) spawn(work func()) bool {
	t.closing.RLock()
	defer t.closing.RUnlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.workers.Go(work)
	return true
}

func (t *Transport) link(r route) *link {
	l, ok := t.links.Load(r)
	if !ok {
		l, _ = t.links.LoadOrStore(r, &link{t: t, route: r})
	}
	return l.(*link)
}

// patience is how long the network may swallow packets before a connection is given up.
// A cluster on a slow network has a long lease.
func (t *Transport) patience() time.Duration {
	if c := t.cfg.Meta().Cluster; c != nil {
		return max(time.Second, 2*c.Lease)
	}
	return time.Second
}

func (t *Transport) isRemoved(id quorum.NodeID) bool {
	n := t.cfg.Meta().Node(id)
	return n != nil && n.State == meta.Removed
}

// acceptAll outlasts errors such as running out of file descriptors.
func acceptAll(l net.Listener, handle func(net.Conn)) {
	for {
		switch c, err := l.Accept(); {
		case err == nil:
			handle(c)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(redialAfter)
		}
	}
}
