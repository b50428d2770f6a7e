package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp/tcptest"
)

func TestAHangUpIsSeenThoughItIsStuckBehindUnsentData(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	sockets := OpenLocalSockets()
	if err := sockets.Blind(l.Addr()); err != nil {
		t.Fatal(err)
	}
	far, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	hungUp := sockets.HangUpProbe(near)
	for err == nil {
		far.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		_, err = far.Write(make([]byte, 64<<10))
	}
	if hungUp() {
		t.Error("a program that is still there is taken to have gone")
	}
	if far.Close(); !hungUp() {
		t.Error("the hang-up is overlooked")
	}
	if l.Close(); sockets.Blind(l.Addr()) == nil {
		t.Error("a question that gets no answer is taken for a sign that the kernel gives them")
	}
}

// TCP holds a FIN back until earlier packets have been acknowledged, though little or nothing is waiting to be read.
func TestAHangUpIsSeenThoughNothingOfItHasArrived(t *testing.T) {
	near, far := connected(t)
	hungUp := OpenLocalSockets().HangUpProbe(near)
	tcptest.Deafen(t, near)
	if far.Close(); !hungUp() {
		t.Error("the hang-up is overlooked")
	}
}
