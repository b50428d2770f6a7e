package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// failWhenUnacknowledged has the kernel end a connection whose packets vanish, and until then
// repeat them at a steady pace, where it can. Otherwise TCP doubles its pauses for minutes,
// and a healed network goes unnoticed. The kernel of a paused process still acknowledges, so
// that connection lasts until its buffers are full. A kernel that refuses is merely slower.
func failWhenUnacknowledged(c *net.TCPConn, after time.Duration) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(after.Milliseconds()))
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		})
	}
}
