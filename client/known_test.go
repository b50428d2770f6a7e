package client

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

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
