package client

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// lengthening is a wire that becomes long.
type lengthening struct {
	delayed
	long *atomic.Bool
}

func (l *lengthening) Write(b []byte) (int, error) {
	if l.long.Load() {
		l.by = 150 * ms
	}
	return l.delayed.Write(b)
}

// A connection learns its round trip only downwards, since a rise looks just like a queue at the node.
func TestKnownA20ARoundTripThatGrowsIsTakenForOverload(t *testing.T) {
	const perMs, span = 4, 2000
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		var long atomic.Bool
		o := f.options(Options{Quiet: 200 * ms})
		o.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := f.connect(ctx, network, addr)
			return &lengthening{delayed{Conn: socket}, &long}, err
		}
		c, err := Dial(t.Context(), o)
		expect(t, err)
		defer c.Close()
		offer(c, perMs, 0, 10*ms)
		long.Store(true)
		var refused error
		if reads, _ := offer(c, perMs, 0, span*ms); reads.refusedAtOnce > 0 {
			refused = fmt.Errorf("from an idle node: %+v", *reads)
		}
		knownbug.Expect(t, "A20", refused)
	})
}

// The first window is sent before any answer has shown the node's rate.
func TestKnownL25TheOnsetOfAFloodAtASlowNodeLeavesWritesUnknown(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.SET", func() string { time.Sleep(2 * ms); return ":1" })
		var unknown error
		if _, writes := offer(c, 0, 4, time.Second); writes.unknown > 0 {
			unknown = fmt.Errorf("at eight times the capacity: %+v", *writes)
		}
		knownbug.Expect(t, "L25", unknown)
	})
}

// admit.TestIdleStrangersAreNoCrowd shows that a node counts idle strangers while others are logging in.
func TestKnownL27TheReportOfACrowdSlowsAFailover(t *testing.T) {
	failover := func(crowd int) (took time.Duration) {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			for _, n := range f.nodes {
				n.crowd = crowd
			}
			c := f.withOneConnection()
			f.nodes[0].freeze()
			time.AfterFunc(300*ms, func() { f.elect(1, 2, 1, 2) })
			took = insist(t, c, "seat")
		})
		return took
	}
	var slow error
	if usual, crowded := failover(0), failover(500); crowded > 2*usual {
		slow = fmt.Errorf("a write took %v, and %v without the report", crowded, usual)
	}
	knownbug.Expect(t, "L27", slow)
}
