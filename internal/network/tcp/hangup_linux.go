package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungUp reports whether a FIN or a reset has arrived, even behind data that has not been read.
// The call cannot block, so Go's scheduler is not told of it.
func hungUp(fd uintptr) bool {
	// Errors and resets are reported whatever is asked for.
	question := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}
	var noWait unix.Timespec
	for {
		ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&question)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		if errno != unix.EINTR {
			return errno != 0 || ready > 0
		}
	}
}
