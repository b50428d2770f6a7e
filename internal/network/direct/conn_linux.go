//go:build amd64 || arm64

package direct

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxDirect keeps a call short, since the collector cannot stop the world during one.
const maxDirect = 64 << 10

// Conn returns a connection that behaves as c does. Its NetConn method gives c back.
func Conn(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	d := &conn{TCPConn: tcp, raw: raw}
	d.read, d.readOnce, d.write, d.writeOnce = d.in.read, d.in.readOnce, d.out.write, d.out.writeOnce
	return d
}

type conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
	// These are the transfers' methods, bound once. Each reports false to wait for the socket.
	read, readOnce, write, writeOnce func(fd uintptr) bool
	// These belong to the goroutine that reads. emptied is set if the last read left nothing in the socket.
	impatient, emptied bool
}

// transfer is the state of a read or write, kept here so that one allocates nothing.
type transfer struct {
	mu     sync.Mutex
	buffer []byte
	done   int
	errno  syscall.Errno
}

func (d *conn) NetConn() net.Conn { return d.TCPConn }

func (d *conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	attempt := d.read
	if d.impatient {
		if attempt = d.readOnce; d.emptied {
			return 0, os.ErrDeadlineExceeded
		}
	}
	n, err := d.in.run("read", d.raw.Read, attempt, b)
	d.emptied = n < min(len(b), maxDirect)
	switch {
	case n == 0 && err == nil:
		return 0, io.EOF
	case errors.Is(err, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

func (d *conn) setImpatient(impatient bool) { d.impatient = impatient }

func (d *conn) noteUnread() { d.emptied = false }

func (d *conn) Write(b []byte) (int, error) {
	if len(b) == 0 || len(b) > maxDirect {
		return d.TCPConn.Write(b)
	}
	return d.out.run("write", d.raw.Write, d.write, b)
}

// TryWrite implements Trier.
func (d *conn) TryWrite(b []byte) int {
	n, _ := d.out.run("write", d.raw.Write, d.writeOnce, b)
	return n
}

func (t *transfer) run(name string, whenReady func(func(uintptr) bool) error, attempt func(uintptr) bool, b []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buffer, t.done, t.errno = b, 0, 0
	err := whenReady(attempt)
	if t.buffer = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: t.errno}
	}
	return t.done, err
}

func (t *transfer) read(fd uintptr) bool {
	t.done, t.errno = call(syscall.SYS_RECVFROM, fd, t.buffer, 0)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) readOnce(fd uintptr) bool {
	t.read(fd)
	return true
}

func (t *transfer) write(fd uintptr) bool {
	for t.errno = 0; t.errno == 0 && t.done < len(t.buffer); {
		var n int
		n, t.errno = call(syscall.SYS_SENDTO, fd, t.buffer[t.done:], syscall.MSG_NOSIGNAL)
		t.done += n
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) writeOnce(fd uintptr) bool {
	t.write(fd)
	return true
}

func call(number, fd uintptr, b []byte, flags uintptr) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall6(number, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(min(len(b), maxDirect)), flags, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
