package tcp

import (
	"net"
	"testing"
)

// connected returns the two ends of a connection.
func connected(t *testing.T) (near, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if far, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)); err == nil {
		near, err = l.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

// The kernel puts packets aside while a thread is using their socket, which hides about one hang-up in ten from a plain poll.
// A busy machine can also delay a FIN before it reaches the socket, so this asks only for a long series without a miss.
func TestAHangUpIsSeenWhileTheSocketIsBeingWritten(t *testing.T) {
	for series, misses := 0, 0; series < 200; series++ {
		near, far := connected(t)
		hungUp := HangUpProbe(near)
		go func() {
			for err := error(nil); err == nil; {
				_, err = near.Write([]byte("x"))
			}
		}()
		far.Read(make([]byte, 1))
		if far.CloseWrite(); !hungUp() {
			series, misses = 0, misses+1
		}
		near.Close()
		if far.Close(); misses == 30 {
			t.Fatal("hang-ups that have arrived are overlooked again and again")
		}
	}
}
