package tcp

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBackloggedSeesTheQueueOfAListener(t *testing.T) {
	const queue = 8
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	control(l.(*net.TCPListener), func(fd int) { err = unix.Listen(fd, queue) })
	if err != nil || Backlogged(l) {
		t.Fatalf("an empty queue is backlogged, or: %v", err)
	}
	for range queue - 1 {
		c, err := net.DialTimeout("tcp", l.Addr().String(), 10*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
	}
	if !Backlogged(l) {
		t.Error("a queue that is nearly full is not backlogged")
	}
}
