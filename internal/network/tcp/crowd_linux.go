package tcp

import (
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Crowd answers for many connections, in one system call, what HangUpProbe does for one. A connection
// leaves it by being closed. Its methods may be called on any goroutine.
type Crowd struct {
	// epoll reports nothing but hang-ups, for as long as they last.
	epoll int
	// incomplete is set once the kernel has had no room for a connection.
	incomplete atomic.Bool
}

// NewCrowd returns a crowd without connections.
func NewCrowd() (*Crowd, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	c := &Crowd{epoll: fd}
	runtime.AddCleanup(c, func(fd int) { unix.Close(fd) }, fd)
	return c, nil
}

// Add takes in a connection, which may be wrapped in TLS.
func (c *Crowd) Add(conn net.Conn) {
	defer runtime.KeepAlive(c)
	socket, ok := Underlying(conn).(syscall.Conn)
	if !ok {
		return
	}
	added := false
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			added = unix.EpollCtl(c.epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLRDHUP}) == nil
		})
	}
	if !added {
		c.incomplete.Store(true)
	}
}

// AllThere reports whether it is certain that no connection's other end has hung up. It does not block.
func (c *Crowd) AllThere() bool {
	defer runtime.KeepAlive(c)
	var event unix.EpollEvent
	ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(c.epoll), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return errno == 0 && ready == 0 && !c.incomplete.Load()
}
