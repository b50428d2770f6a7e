package clients

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/devtest"
)

// brittlePath is an address that leads to another, and whose connections break as they would in a crash.
type brittlePath struct {
	addr string
	to   atomic.Pointer[string]
	// fatal, unless nil, is a word in lower case. The next message that has it is lost, with its connection.
	fatal atomic.Pointer[string]
	// last, unless nil, is a text. The next reply that has it is passed on only up to its end, and its connection is reset.
	last atomic.Pointer[string]
	open sync.Map
}

func newBrittlePath(t *testing.T, to string) *brittlePath {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	devtest.Must(t, err)
	p := &brittlePath{addr: l.Addr().String()}
	p.to.Store(&to)
	t.Cleanup(func() {
		l.Close()
		p.snap()
	})
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", *p.to.Load())
			if err != nil {
				near.Close()
				continue
			}
			p.open.Store(near, nil)
			go p.pour(far, near, new(atomic.Pointer[string]))
			go p.pour(near, far, &p.last)
		}
	}()
	return p
}

func (p *brittlePath) pour(dst, src net.Conn, last *atomic.Pointer[string]) {
	defer dst.Close()
	defer src.Close()
	for buf := make([]byte, 1<<16); ; {
		n, err := src.Read(buf)
		word := p.fatal.Load()
		if err != nil || word != nil && bytes.Contains(bytes.ToLower(buf[:n]), []byte(*word)) && p.fatal.CompareAndSwap(word, nil) {
			return
		}
		if text := last.Load(); text != nil && bytes.Contains(buf[:n], []byte(*text)) && last.CompareAndSwap(text, nil) {
			dst.Write(buf[:bytes.Index(buf, []byte(*text))+len(*text)])
			time.Sleep(50 * time.Millisecond) // The reset would discard what has not been read.
			dst.(*net.TCPConn).SetLinger(0)
			return
		}
		dst.Write(buf[:n])
	}
}

// snap breaks all connections.
func (p *brittlePath) snap() {
	for near := range p.open.Range {
		near.(net.Conn).Close()
	}
}
