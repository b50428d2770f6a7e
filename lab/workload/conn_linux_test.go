package workload

import (
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp/tcptest"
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
	delayed := false
	r := Recorder{beforeDial: func(string, string, syscall.RawConn) error {
		time.Sleep(1100 * time.Millisecond)
		delayed = true
		return nil
	}}
	c, err := r.Connect(listen(t).Addr().String())
	if err != nil || !delayed {
		t.Fatalf("Connect gave %v; it was delayed: %v", err, delayed)
	}
	c.Close()
}

func TestAConnectionThatTookASecondTryIsAFailure(t *testing.T) {
	l := listen(t)
	hear := tcptest.Deafen(t, l)
	failure := make(chan error, 1)
	go func() {
		c, err := new(Recorder).Connect(l.Addr().String())
		if err == nil {
			c.Close()
		}
		failure <- err
	}()
	// The kernel lists a socket whose first try is unanswered by its far end and the state 02.
	unanswered := fmt.Sprintf(":%04X 02 ", l.Addr().(*net.TCPAddr).Port)
	for len(failure) == 0 {
		if sockets, _ := os.ReadFile("/proc/net/tcp"); strings.Contains(string(sockets), unanswered) {
			time.Sleep(200 * time.Millisecond)
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	hear()
	if <-failure == nil {
		t.Error("a connection that the listener ignored at first has passed")
	}
}
