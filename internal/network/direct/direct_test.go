package direct

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (dialled, accepted net.Conn) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if dialled, err = net.Dial("tcp", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if accepted, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return Conn(dialled), accepted
}

func TestBytesArriveWholeAndInOrder(t *testing.T) {
	from, to := pair(t)
	sent := make([]byte, 24<<20) // more than the sockets hold
	rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer from.Close()
		for rest := sent; len(rest) > 0; {
			n := min(len(rest), rand.IntN(100_000))
			if trier, ok := from.(Trier); ok && n%2 == 0 {
				n = trier.TryWrite(rest[:n])
			} else if wrote, err := from.Write(rest[:n]); wrote != n || err != nil {
				t.Errorf("wrote %d of %d bytes: %v", wrote, n, err)
				return
			}
			rest = rest[n:]
		}
	}()
	if got, err := io.ReadAll(to); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d of %d bytes, or the wrong ones: %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndClosingEndAWait(t *testing.T) {
	c, _ := pair(t)
	b := make([]byte, 32<<10)
	c.SetDeadline(time.Now().Add(20 * time.Millisecond))
	var err error
	for err == nil {
		_, err = c.Write(b)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("writing to a full socket: %v", err)
	}
	if _, err := c.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("reading an empty socket: %v", err)
	}
	c.SetDeadline(time.Time{})
	time.AfterFunc(10*time.Millisecond, func() { c.Close() })
	if _, err := c.Read(b); !errors.Is(err, net.ErrClosed) {
		t.Errorf("reading a closed socket: %v", err)
	}
}

func TestAResetIsNotAnEnd(t *testing.T) {
	c, other := pair(t)
	other.(interface{ SetLinger(int) error }).SetLinger(0)
	other.Close()
	if _, err := c.Read(make([]byte, 1)); err == nil || err == io.EOF {
		t.Errorf("read: %v", err)
	}
	if _, err := c.Write([]byte{0}); err == nil {
		t.Error("a write succeeded")
	}
}
