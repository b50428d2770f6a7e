package beacon

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Beacon is one thread and its sockets. It is safe for concurrent use.
type Beacon struct {
	mu sync.Mutex
	// flashesSeen is thread.flashes as of the last Rest.
	flashesSeen uint32
	thread      thread
}

// thread is what the thread shares with the rest.
type thread struct {
	nap syscall.Timespec
	// Only the thread changes flashes, and only the rest change the others.
	rests, flashes, used, closed uint32
	// sockets has, in its first used places, zero or a descriptor of the thread's own plus one. The thread closes
	// one that has endedBit, and frees its place. So it never writes to a number that has come to mean another connection.
	sockets [mostSockets]uint32
	// stocks has what to send on each socket, or nil for a bare byte. It is written only while that place is free, and read only while it is not.
	stocks [mostSockets]*Stock
	flash  byte
}

const endedBit = 1 << 31

// mostSockets is far more than a node has neighbours. Any further ones get no flashes.
const mostSockets = 1024

// Start starts a beacon that flashes after each nap in which Rest was not called.
func Start(nap time.Duration) *Beacon {
	b := &Beacon{thread: thread{nap: syscall.NsecToTimespec(int64(nap))}}
	go b.thread.run()
	return b
}

// Add has the beacon flash on a connection, until remove is called. That also ends the connection.
// If there is a stock, the flashes come from it, and nothing else may be written to c.
func (b *Beacon) Add(c *net.TCPConn, stock *Stock) (remove func(), err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	t, free := &b.thread, uint32(0)
	for free < t.used && atomic.LoadUint32(&t.sockets[free]) != 0 {
		free++
	}
	if t.closed != 0 || free == mostSockets {
		return func() {}, nil
	}
	fd, err := 0, net.ErrClosed
	_ = raw.Control(func(theirs uintptr) { fd, err = unix.FcntlInt(theirs, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return nil, err
	}
	t.stocks[free] = stock
	atomic.StoreUint32(&t.sockets[free], uint32(fd+1))
	atomic.StoreUint32(&t.used, max(t.used, free+1))
	return sync.OnceFunc(func() {
		_ = c.CloseWrite() // The thread's descriptor would keep it open for another nap.
		atomic.CompareAndSwapUint32(&t.sockets[free], uint32(fd+1), uint32(fd+1)|endedBit)
	}), nil
}

// Rest puts the next flash off, and returns how many there have been since the last call. Calls must not overlap.
func (b *Beacon) Rest() (flashes int) {
	atomic.AddUint32(&b.thread.rests, 1)
	before := b.flashesSeen
	b.flashesSeen = atomic.LoadUint32(&b.thread.flashes)
	return int(b.flashesSeen - before)
}

// Close ends the thread after its present nap.
func (b *Beacon) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	atomic.StoreUint32(&b.thread.closed, 1)
}

const sendFlags = syscall.MSG_NOSIGNAL | syscall.MSG_DONTWAIT

// loop must not allocate, grow its stack, store a pointer or panic.
//
//go:nosplit
//go:norace
//go:noinline
func (t *thread) loop() {
	for closed := false; !closed; {
		rests := load(&t.rests)
		due := t.sleep() && load(&t.rests) == rests
		if due {
			store(&t.flashes, t.flashes+1)
		}
		closed = load(&t.closed) != 0
		for i := range min(load(&t.used), mostSockets) {
			socket := load(&t.sockets[i])
			if socket == 0 {
				continue
			}
			switch fd, s := uintptr(socket&^endedBit-1), t.stocks[i]; {
			case socket&endedBit != 0 || closed:
				store(&t.sockets[i], 0)
				syscall.RawSyscall6(syscall.SYS_CLOSE, fd, 0, 0, 0, 0, 0)
			case s != nil:
				asked := load(&s.asked)
				if !due && asked == s.obeyed {
					continue
				}
				s.obeyed = asked
				// A flash takes two calls at the end of the ring.
				for left := min(load(&s.filled)-s.sent, load(&s.flashBytes)); left > 0; {
					at := s.sent % stockBytes
					n, _, failed := syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&s.ring[at])), uintptr(min(left, stockBytes-at)), sendFlags, 0, 0)
					if failed != 0 {
						break
					}
					store(&s.sent, s.sent+uint32(n))
					left -= uint32(n)
				}
			case due:
				syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&t.flash)), 1, sendFlags, 0, 0)
			}
		}
	}
}
