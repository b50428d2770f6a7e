package client

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// Frames do not say which request they answer, so the end of the first would pass for that of the second, and so on for ever.
func TestAStreamIsAskedForAnEnsembleAgainOnlyOnceItHasLostIt(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		ended := false
		w, s := newWatcher(t.Context(), f.dial(Options{}), "{a}"), &source{stream: &stream{end: func() { ended = true }}}
		e := &w.ensembles[0]
		s.ask([]*watched{e})
		w.take(arrival{source: s, frames: []decoded{{Frame: frame.Frame{Kind: frame.Lost, ID: uint64(e.id)}}}})
		if s.ask([]*watched{e}); ended {
			t.Fatal("a stream is given up although its request was over")
		}
		if s.ask([]*watched{e}); !ended || bytes.Count(s.unsent, []byte("TUTTI.WATCH")) != 2 {
			t.Errorf("a stream has two requests open: %q", s.unsent)
		}
	})
}

func TestCloseEndsTheConnectionsOfAWatchWhoseLoopIsBlocked(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		var open atomic.Int32
		dial := c.options.Dial
		c.options.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			open.Add(1)
			return &countedConn{Conn: conn, open: &open}, err
		}
		f.nodes[0].on("TUTTI.STREAM", func() string { time.Sleep(time.Second); return "+OK" })
		for _, err := range c.Watch(t.Context(), "{a}") {
			if err != nil {
				expect(t, err, ErrNotApplied, ErrClosed)
			} else if before := open.Load(); before > 0 {
				c.Close()
				if time.Sleep(ms); open.Load() > 0 {
					t.Errorf("%d of %d connections are still open", open.Load(), before)
				}
			}
		}
		time.Sleep(time.Second)
	})
}

type countedConn struct {
	net.Conn
	open   *atomic.Int32
	closed atomic.Bool
}

func (c *countedConn) Close() error {
	if !c.closed.Swap(true) {
		c.open.Add(-1)
	}
	return c.Conn.Close()
}
