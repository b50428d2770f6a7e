package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Stalled reports whether TCP has timed out and its second try has gone unanswered as well.
// That never happens to a peer that is only paused or slow, because its kernel still answers.
func Stalled(c *net.TCPConn) (is bool) {
	control(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			waited := time.Duration(info.Last_data_sent) * time.Millisecond
			is = info.Retransmits > 1 || info.Retransmits == 1 && waited > 2*time.Duration(info.Rtt)*time.Microsecond+StallMargin
		}
	})
	return is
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
func control(c *net.TCPConn, f func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
