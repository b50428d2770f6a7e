package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// writeNow writes what the socket has room for. An error shows again in the write of the rest.
func writeNow(raw syscall.RawConn, b []byte) (n int) {
	_ = raw.Write(func(fd uintptr) bool {
		n, _ = unix.Write(int(fd), b)
		return true
	})
	return max(n, 0)
}
