package tcp

import (
	"net"
	"sync/atomic"
	"syscall"
)

// Underlying returns the connection beneath TLS and any other wrapper that has a NetConn method.
func Underlying(c net.Conn) net.Conn {
	for {
		wrapper, ok := c.(interface{ NetConn() net.Conn })
		if !ok {
			return c
		}
		c = wrapper.NetConn()
	}
}

// HangUpProbe returns a function that reports whether either end has closed c. TCP shows no
// difference between an end that has gone and one that has only stopped sending, so both count.
// The function never blocks, and may be called while c is being read, written or closed. It
// always reports false for a connection that is not a socket.
func HangUpProbe(c net.Conn) func() bool {
	socket, ok := Underlying(c).(syscall.Conn)
	if !ok {
		return func() bool { return false }
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return func() bool { return true }
	}
	var seen atomic.Bool
	ask := func(fd uintptr) {
		if hungUp(fd) {
			seen.Store(true)
		}
	}
	return func() bool { return raw.Control(ask) != nil || seen.Load() }
}
