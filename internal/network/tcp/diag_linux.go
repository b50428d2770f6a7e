package tcp

import (
	"encoding/binary"
	"net"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketID, diagRequest and diagReply follow the structures of sock_diag(7).
type socketID struct {
	sourcePort, destinationPort [2]byte
	source, destination         [16]byte
	device                      uint32
	cookie                      [2]uint32
	// family is no part of the kernel's structure, which ignores what follows it.
	family uint8
}

type diagRequest struct {
	unix.NlMsghdr
	family, protocol, _, _ uint8
	states                 uint32
	socketID
}

type diagReply struct {
	unix.NlMsghdr
	_, state, _, _ uint8
	_              [56]byte // the socket's id, timer and unread input
	unsent         uint32
}

// otherEndOf returns the id of the socket at the other end of c, or nil if that is on another machine.
func otherEndOf(c *net.TCPConn) *socketID {
	here, _ := c.LocalAddr().(*net.TCPAddr)
	there, _ := c.RemoteAddr().(*net.TCPAddr)
	if here == nil || there == nil || !there.IP.IsLoopback() && !there.IP.Equal(here.IP) {
		return nil
	}
	id := &socketID{family: unix.AF_INET6, cookie: [2]uint32{^uint32(0), ^uint32(0)}}
	source, destination := there.AddrPort().Addr().Unmap(), here.AddrPort().Addr().Unmap()
	if source.Is4() {
		id.family = unix.AF_INET
	}
	copy(id.source[:], source.AsSlice())
	copy(id.destination[:], destination.AsSlice())
	binary.BigEndian.PutUint16(id.sourcePort[:], uint16(there.Port))
	binary.BigEndian.PutUint16(id.destinationPort[:], uint16(here.Port))
	return id
}

// localSockets asks the kernel about the sockets of other programs, as ss(8) does. That takes no privilege.
type localSockets struct {
	// err is why it cannot be asked.
	err error
	mu  sync.Mutex
	fd  int
}

func openLocalSockets() *localSockets {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	s := &localSockets{fd: fd, err: os.NewSyscallError("opening a netlink socket", err)}
	if err == nil {
		runtime.AddCleanup(s, func(fd int) { unix.Close(fd) }, fd)
	}
	return s
}

// look reports whether a socket's owner has closed it, and whether it holds data that has not arrived. Neither is so if it is not found.
func (s *localSockets) look(id *socketID) (closed, unsent bool) {
	const size = unsafe.Sizeof(diagRequest{})
	request := diagRequest{family: id.family, protocol: unix.IPPROTO_TCP, states: ^uint32(0), socketID: *id}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(size), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	var reply diagReply
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := unix.Write(s.fd, (*[size]byte)(unsafe.Pointer(&request))[:]); err != nil {
		return false, false
	}
	// The kernel has answered within the write. In place of a connection that is gone, it may describe a listener.
	_, err := unix.Read(s.fd, (*[unsafe.Sizeof(reply)]byte)(unsafe.Pointer(&reply))[:])
	if err != nil || reply.Type != unix.SOCK_DIAG_BY_FAMILY || reply.state == unix.BPF_TCP_LISTEN {
		return false, false
	}
	return reply.state != unix.BPF_TCP_ESTABLISHED, reply.unsent > 0
}
