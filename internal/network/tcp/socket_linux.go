package tcp

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stalled reports whether TCP has timed out and its second try has gone unanswered as well.
// That never happens to a peer that is only paused or slow, because its kernel still answers.
func Stalled(c *net.TCPConn) bool {
	info, _ := infoOf(c)
	waited := time.Duration(info.Last_data_sent) * time.Millisecond
	return info.Retransmits > 1 || info.Retransmits == 1 && waited > 2*time.Duration(info.Rtt)*time.Microsecond+StallMargin
}

// Packets returns how many packets of data a connection has sent, and how many of those were repeats.
func Packets(c *net.TCPConn) (sent, repeated uint32) {
	info, _ := infoOf(c)
	return info.Data_segs_out, info.Total_retrans
}

// FailWhenStuck has the kernel end a connection on which nothing moves. It frees a write that
// waits behind full buffers, which no check before writing can.
func FailWhenStuck(c *net.TCPConn, after time.Duration) {
	control(c, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(after.Milliseconds()))
	})
}

// control ignores errors: a socket that is closed needs no help, and one that refuses an
// option is merely slower to recover.
func control(c syscall.Conn, f func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// Backlogged reports whether the kernel's queue of connections for l to accept is over half
// full. Once it is full, the kernel ignores callers, whoever they are.
func Backlogged(l net.Listener) (backlogged bool) {
	socket, ok := l.(syscall.Conn)
	if !ok {
		return false
	}
	control(socket, func(fd int) {
		// For a listener, these two fields hold the queue's length and its limit.
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		backlogged = err == nil && info.Unacked > info.Sacked/2
	})
	return backlogged
}

// Silence returns how long ago a connection last received data, whether or not that has been read.
func Silence(c *net.TCPConn) (silence time.Duration, known bool) {
	info, known := infoOf(c)
	return time.Duration(info.Last_data_recv) * time.Millisecond, known
}

// Drained reports whether so little is under way on a connection that a small write cannot block, and none of it is overdue.
func Drained(c *net.TCPConn) bool {
	info, known := infoOf(c)
	return known && info.Retransmits == 0 && info.Notsent_bytes == 0 && info.Unacked < 4
}

// HasUnsent reports whether the kernel still holds data for a connection, which may be wrapped in TLS.
func HasUnsent(c net.Conn) bool {
	socket, ok := Underlying(c).(*net.TCPConn)
	if !ok {
		return false
	}
	info, _ := infoOf(socket)
	return info.Notsent_bytes > 1 // A FIN counts as one.
}

// Unread returns how many bytes have arrived for a connection, which may be wrapped in TLS, and are still in the kernel.
func Unread(c net.Conn) (bytes int) {
	if socket, ok := Underlying(c).(syscall.Conn); ok {
		control(socket, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	}
	return bytes
}

// infoOf makes a raw call, which cannot block. After an ordinary one, the goroutine may have to queue for a processor.
func infoOf(c syscall.Conn) (info unix.TCPInfo, known bool) {
	control(c, func(fd int) {
		size := uint32(unsafe.Sizeof(info))
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		known = errno == 0
	})
	return info, known
}
