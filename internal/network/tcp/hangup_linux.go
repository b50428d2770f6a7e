package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungUp reports whether a FIN or a reset has arrived, even behind data that has not been read.
func hungUp(fd uintptr) bool { return poll(fd, unix.POLLRDHUP) != 0 }

// unread returns how many bytes are waiting in a socket.
func unread(fd uintptr) int {
	var bytes int32
	unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&bytes)))
	return int(bytes)
}

// poll returns which of some events are so, and any error or reset. Its calls never wait for the network, so Go's scheduler is not told of them.
func poll(fd uintptr, events int16) int16 {
	// While another thread reads or writes the socket, the kernel puts its packets aside, where ppoll does not look.
	// This call takes the socket's lock, and so returns only when those have been dealt with.
	unread(fd)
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
