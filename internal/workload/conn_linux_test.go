package workload

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/tcp/tcptest"
)

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// The delay stands for a goroutine that waits for a processor until the dial's second is over.
func TestADialDoesNotCountTheDiallersOwnDelay(t *testing.T) {
	addr := listen(t).Addr().String()
	late := func(ctx context.Context, network, addr string) (net.Conn, error) {
		<-ctx.Done()
		return dialAtFirstTry(ctx, network, addr)
	}
	c, err := new(Recorder).connect(late, addr)
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
}

func TestAConnectionThatTookASecondTryIsAFailure(t *testing.T) {
	l := listen(t)
	hear := tcptest.Deafen(t, l)
	// The listener hears again long after the first try, however late this goroutine runs, and in time for a later one.
	defer time.AfterFunc(2500*time.Millisecond, hear).Stop()
	if c, err := new(Recorder).Connect(l.Addr().String()); err == nil {
		c.Close()
		t.Error("a connection that the listener ignored at first has passed")
	}
}
