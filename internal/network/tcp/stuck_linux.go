package tcp

import (
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// backlog is the unread input behind which a hang-up may be stuck. TCP's window closes only at several times as much.
const backlog = 4 << 10

// HangUpProbe is like the function of that name, but also sees the hang-up of a program on this machine whose FIN is
// stuck behind data that it could not send.
func (s *LocalSockets) HangUpProbe(conn net.Conn) func() bool {
	socket, isTCP := Underlying(conn).(*net.TCPConn)
	if !isTCP || otherEndOf(socket) == nil {
		return HangUpProbe(conn)
	}
	otherEnd := otherEndOf(socket)
	raw, err := socket.SyscallConn()
	var mu sync.Mutex
	gone, backlogged := err != nil, false
	ask := func(fd uintptr) {
		events := poll(fd, unix.POLLIN|unix.POLLRDHUP)
		gone = events&^unix.POLLIN != 0
		if !gone && (backlogged || events == unix.POLLIN && unread(fd) >= backlog) {
			closed, unsent := s.look(otherEnd)
			// A socket that has been reset meanwhile is not found there.
			gone, backlogged = closed || hungUp(fd), unsent || unread(fd) >= backlog
		}
	}
	return func() bool {
		mu.Lock()
		defer mu.Unlock()
		if !gone && raw.Control(ask) != nil {
			gone = true
		}
		return gone
	}
}

func unread(fd uintptr) int {
	n, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
	return n
}
