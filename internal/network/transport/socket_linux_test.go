package transport

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp/tcptest"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// partition connects two nodes and then drops everything that a sends to b.
func partition(t testing.TB) (a, b *node, heal func()) {
	a, b = newPair(t)
	serve(b)
	a.reach(t, b, "before")
	l := b.link(route{a.id, Control})
	l.mu.Lock()
	defer l.mu.Unlock()
	healConn, healListener := tcptest.Deafen(t, l.conn.stream), tcptest.Deafen(t, b.listener)
	return a, b, func() { healConn(); healListener() }
}

func TestABlackHoledConnectionIsReplaced(t *testing.T) {
	a, b, heal := partition(t)
	eventually(t, "a second dial", func() bool {
		a.say(b.id, "lost")
		return a.Stats().Dials > 1
	})
	heal()
	a.reach(t, b, "after")
	b.reach(t, a, "answer")
	eventually(t, "the old connection to close", func() bool { return b.Stats().Connections == 1 })
}

func TestAPausedPeerKeepsItsConnection(t *testing.T) {
	a, b := newPair(t)
	resume := make(chan struct{})
	b.cfg.Receive = func(_ quorum.NodeID, payload []byte) {
		<-resume
		b.received.Write(payload)
	}
	serve(b)
	for range 100 {
		a.say(b.id, "x")
		time.Sleep(15 * time.Millisecond)
	}
	close(resume)
	eventually(t, "everything sent during the pause", func() bool { return b.received.count("x") == 100 })
	if s := a.Stats(); s.Dials != 1 {
		t.Errorf("%+v", s)
	}
}

// BenchmarkHeal measures from the end of a partition to the first payload through, over
// partitions of 0.1 to 3 s. Run it with -benchtime 30x.
func BenchmarkHeal(b *testing.B) {
	var total, worst time.Duration
	for i := 0; b.Loop(); i++ {
		near, far, heal := partition(b)
		end := time.Now().Add(time.Duration(1+i%30) * 103 * time.Millisecond)
		for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			near.say(far.id, "lost")
		}
		heal()
		healed := time.Now()
		near.reach(b, far, "after")
		took := time.Since(healed)
		total, worst = total+took, max(worst, took)
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "mean-ms")
	b.ReportMetric(worst.Seconds()*1000, "max-ms")
}
