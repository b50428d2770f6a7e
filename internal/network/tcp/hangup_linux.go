package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungUp reports whether a FIN or a reset has arrived, even behind data that has not been read.
func hungUp(fd uintptr) bool { return poll(fd, unix.POLLRDHUP) != 0 }

// poll returns which of some events are so, and any error or reset. The call cannot block, so Go's scheduler is not told of it.
func poll(fd uintptr, events int16) int16 {
	question := unix.PollFd{Fd: int32(fd), Events: events}
	var noWait unix.Timespec
	for {
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&question)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		if errno == 0 {
			return question.Revents
		} else if errno != unix.EINTR {
			return unix.POLLERR
		}
	}
}
