package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp/tcptest"
)

// onLoopback serves a fake cluster's leader on a real socket, in real time, and returns a client
// that has used it.
func onLoopback(t testing.TB) (*Client, *fakeNode, net.Listener) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &fakeNode{addr: l.Addr().String(), rate: 1, epoch: 1, boot: time.Now(), seen: map[string]int{}}
	n.cluster = &fakeCluster{t: t, nodes: []*fakeNode{n, n, n}}
	t.Cleanup(func() { l.Close(); n.kill() })
	go func() {
		for socket, err := l.Accept(); err == nil; socket, err = l.Accept() {
			n.cluster.with(func() { n.sockets = append(n.sockets, socket) })
			go n.serve(socket, true)
		}
	}()
	c, err := Dial(t.Context(), Options{Addrs: []string{n.addr}, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	if _, err := c.Get(t.Context(), "warm"); err != nil {
		t.Fatal(err)
	}
	return c, n, l
}

// deafen loses all that arrives on the node's present connections.
func (n *fakeNode) deafen() (heals []func()) {
	n.cluster.with(func() {
		for _, socket := range n.sockets {
			heals = append(heals, tcptest.Deafen(n.cluster.t, socket))
		}
	})
	return heals
}

func TestAConnectionThatLosesEverythingIsReplacedBeforeASilentOne(t *testing.T) {
	c, n, _ := onLoopback(t)
	n.deafen()
	ctx, cancel := context.WithTimeout(t.Context(), giveUpAfter)
	defer cancel()
	if _, err := c.Get(ctx, "seat"); err != nil {
		t.Error(err)
	}
}

func TestASlowNodeKeepsItsConnection(t *testing.T) {
	c, n, _ := onLoopback(t)
	n.on("CAS.GET", func() string { time.Sleep(cutOffAfter + 200*ms); return "" })
	if _, err := c.Get(t.Context(), "seat"); err != nil || n.cluster.count("CAS.GET", 0) != 2 {
		t.Errorf("%d reads were sent: %v", n.cluster.count("CAS.GET", 0), err)
	}
}

// BenchmarkHeal measures from the end of a partition to the answer to a read that was made at its
// start, over partitions of 0.3 to 6 s. Run it with -benchtime 20x.
func BenchmarkHeal(b *testing.B) {
	var total, worst time.Duration
	for i := 0; b.Loop(); i++ {
		c, n, l := onLoopback(b)
		heals, length := append(n.deafen(), tcptest.Deafen(b, l)), time.Duration(1+i%20)*303*ms
		healed := time.Now().Add(length)
		time.AfterFunc(length, func() {
			for _, heal := range heals {
				heal()
			}
		})
		if _, err := c.Get(b.Context(), "seat"); err != nil {
			b.Fatal(err)
		}
		took := time.Since(healed)
		total, worst = total+took, max(worst, took)
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "mean-ms")
	b.ReportMetric(worst.Seconds()*1000, "max-ms")
}
