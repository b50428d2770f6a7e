package tcptest

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// Deafen makes the kernel discard every packet for a socket, until heal is called.
func Deafen(t testing.TB, socket any) (heal func()) {
	apply := func(set func(fd int) error) {
		raw, err := socket.(syscall.Conn).SyscallConn()
		if err == nil {
			raw.Control(func(fd uintptr) { err = set(int(fd)) })
		}
		if err != nil {
			t.Skip("this kernel has no socket filters:", err)
		}
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	apply(func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	return func() {
		apply(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}
