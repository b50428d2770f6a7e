package tcp

import "net"

// HangUpProbe is like the function of that name, but also sees the hang-up of a program on this machine whose FIN is
// stuck behind data that it has yet to send. A dozen small packets are enough for that, and nothing at this end shows it.
func (s *LocalSockets) HangUpProbe(conn net.Conn) func() bool {
	arrived := HangUpProbe(conn)
	socket, isTCP := Underlying(conn).(*net.TCPConn)
	if !isTCP || otherEndOf(socket) == nil {
		return arrived
	}
	otherEnd := otherEndOf(socket)
	// A socket that has been reset is not found, so this end is asked last.
	return func() bool { return s.isClosed(otherEnd) || arrived() }
}
