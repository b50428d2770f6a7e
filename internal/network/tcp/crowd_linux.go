package tcp

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// backlog is the unread input behind which a hang-up may be stuck. TCP's window closes only at several times as much.
const backlog = 4 << 10

// Crowd answers for many connections, in one system call, whether any may have hung up. Unlike HangUpProbe, it
// also sees the hang-up of a program on this machine whose FIN is stuck behind data that it could not send.
// Its methods, and those of its members, may be called on any goroutine.
type Crowd struct {
	// epoll reports each arrival and each hang-up once.
	epoll   int
	sockets *localSockets
	// doubts counts the members that are in doubt.
	doubts atomic.Int32

	// mu is held from the taking of an event until it has been acted on, so that nobody overlooks it in between.
	mu      sync.Mutex
	members map[int32]*Member // by descriptor
	events  [64]unix.EpollEvent
}

// Member is a connection in a crowd.
type Member struct {
	crowd *Crowd
	// raw is nil if the connection is not a socket.
	raw syscall.RawConn
	fd  int32
	// otherEnd is nil unless that is on this machine.
	otherEnd *socketID
	watches  atomic.Int32
	// inDoubt changes under mu.
	inDoubt atomic.Bool

	mu sync.Mutex
	// unlisted is set if epoll has had no room for it. It is then in doubt for good, as is one that is gone.
	unlisted, gone, left bool
}

// NewCrowd returns a crowd without connections.
func NewCrowd() (*Crowd, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	c := &Crowd{epoll: fd, sockets: openLocalSockets(), members: map[int32]*Member{}}
	runtime.AddCleanup(c, func(fd int) { unix.Close(fd) }, fd)
	return c, nil
}

// Blind returns why the crowd cannot see hang-ups that are stuck, or nil.
func (c *Crowd) Blind() error { return c.sockets.err }

// Add takes in a connection, which may be wrapped in TLS. It must Leave in the end.
func (c *Crowd) Add(conn net.Conn) *Member {
	m := &Member{crowd: c}
	socket, ok := Underlying(conn).(*net.TCPConn)
	if !ok {
		return m
	}
	m.raw, _ = socket.SyscallConn()
	m.otherEnd = otherEndOf(socket)
	events := uint32(unix.EPOLLET | unix.EPOLLRDHUP)
	if m.otherEnd != nil {
		events |= unix.EPOLLIN
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var listing error
	err := m.raw.Control(func(fd uintptr) {
		m.fd = int32(fd)
		c.members[m.fd] = m
		listing = unix.EpollCtl(c.epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: events, Fd: m.fd})
	})
	m.unlisted = errors.Join(err, listing) != nil
	m.doubt(false)
	return m
}

// AllThere reports whether it is certain that no member has hung up while it was watched. If not, those that may
// have are InDoubt. It does not block.
func (c *Crowd) AllThere() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(c.epoll), uintptr(unsafe.Pointer(&c.events)), uintptr(len(c.events)), 0, 0, 0)
		if errno != 0 {
			continue // With these arguments, only a signal can fail it.
		}
		for _, event := range c.events[:ready] {
			// A caller that waits for each reply sends nothing while it is watched, and so is never asked here.
			if m := c.members[event.Fd]; m != nil && m.watches.Load() > 0 {
				m.HungUp()
			}
		}
		if int(ready) < len(c.events) {
			return c.doubts.Load() == 0
		}
	}
}

// Watch makes AllThere answer for the member, from its next HungUp until a matching Unwatch.
func (m *Member) Watch() { m.watches.Add(1) }

// Unwatch undoes one Watch.
func (m *Member) Unwatch() { m.watches.Add(-1) }

// InDoubt reports whether only HungUp can tell that a watched member is there, as of the last AllThere.
func (m *Member) InDoubt() bool { return m.inDoubt.Load() }

// HungUp reports whether either end has closed the connection. It does not block.
func (m *Member) HungUp() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.raw != nil && !m.gone && m.raw.Control(m.ask) != nil {
		m.gone = true
		m.doubt(true)
	}
	return m.gone
}

func (m *Member) ask(fd uintptr) {
	events := poll(fd, unix.POLLIN|unix.POLLRDHUP)
	m.gone = events&^unix.POLLIN != 0
	backlogged := m.otherEnd != nil && events == unix.POLLIN && unread(fd) >= backlog
	if !m.gone && (backlogged || m.otherEnd != nil && m.InDoubt()) {
		// The doubt comes first, since a hang-up that follows the question may raise no event.
		m.doubt(true)
		closed, unsent := m.crowd.sockets.look(m.otherEnd)
		// A socket that has been reset meanwhile is not found there.
		m.gone = closed || hungUp(fd)
		backlogged = unsent || unread(fd) >= backlog
	}
	m.doubt(backlogged)
}

// doubt puts the member in doubt or, unless that is for good, out of it.
func (m *Member) doubt(in bool) {
	in = (in || m.gone || m.unlisted) && !m.left
	if m.InDoubt() == in {
		return
	}
	if m.inDoubt.Store(in); in {
		m.crowd.doubts.Add(1)
	} else {
		m.crowd.doubts.Add(-1)
	}
}

// CutOff must come before this end closes a connection that may be watched, since that raises no event.
func (m *Member) CutOff() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gone = true
	m.doubt(true)
}

// Leave takes a member that is no longer watched out of its crowd.
func (m *Member) Leave() {
	c := m.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.members[m.fd] == m {
		delete(c.members, m.fd)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.left = true
	m.doubt(false)
}

func unread(fd uintptr) int {
	n, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
	return n
}
