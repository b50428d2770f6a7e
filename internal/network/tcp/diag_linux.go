package tcp

import (
	"cmp"
	"encoding/binary"
	"errors"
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
}

// otherEndOf returns the id of the socket at the other end of c, or nil if that is on another machine.
func otherEndOf(c *net.TCPConn) *socketID {
	here, _ := c.LocalAddr().(*net.TCPAddr)
	there, _ := c.RemoteAddr().(*net.TCPAddr)
	if here == nil || there == nil || !there.IP.IsLoopback() && !there.IP.Equal(here.IP) {
		return nil
	}
	return idOf(there, here)
}

// idOf names a socket by its own address and its peer's.
func idOf(own, peer *net.TCPAddr) *socketID {
	id := &socketID{family: unix.AF_INET6, cookie: [2]uint32{^uint32(0), ^uint32(0)}}
	source, destination := own.AddrPort().Addr().Unmap(), peer.AddrPort().Addr().Unmap()
	if source.Is4() {
		id.family = unix.AF_INET
	}
	copy(id.source[:], source.AsSlice())
	copy(id.destination[:], destination.AsSlice())
	binary.BigEndian.PutUint16(id.sourcePort[:], uint16(own.Port))
	binary.BigEndian.PutUint16(id.destinationPort[:], uint16(peer.Port))
	return id
}

// LocalSockets asks the kernel about the sockets of other programs, as ss(8) does. That takes no privilege.
type LocalSockets struct {
	// err is why it cannot be asked.
	err error
	mu  sync.Mutex
	fd  int
}

// OpenLocalSockets returns one that may be Blind.
func OpenLocalSockets() *LocalSockets {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	s := &LocalSockets{fd: fd, err: os.NewSyscallError("opening a netlink socket", err)}
	if err == nil {
		runtime.AddCleanup(s, func(fd int) { unix.Close(fd) }, fd)
	}
	return s
}

// isClosed reports whether a socket's owner has closed it. That is not so if it is not found.
func (s *LocalSockets) isClosed(id *socketID) bool {
	// In place of a connection that is gone, the kernel may describe a listener.
	reply, found := s.describe(id)
	return found && reply.state != unix.BPF_TCP_LISTEN && reply.state != unix.BPF_TCP_ESTABLISHED
}

// Blind returns why hang-ups that are stuck cannot be seen at a listener of this process, or nil. A kernel may give
// the socket for the questions and yet answer none, so this asks it about that listener.
func (s *LocalSockets) Blind(listener net.Addr) error {
	own, isTCP := listener.(*net.TCPAddr)
	if !isTCP {
		return nil
	}
	if _, found := s.describe(idOf(own, &net.TCPAddr{IP: own.IP})); !found {
		return cmp.Or(s.err, errors.New("the kernel does not describe TCP sockets; it may lack tcp_diag"))
	}
	return nil
}

func (s *LocalSockets) describe(id *socketID) (reply diagReply, found bool) {
	const size = unsafe.Sizeof(diagRequest{})
	request := diagRequest{family: id.family, protocol: unix.IPPROTO_TCP, states: ^uint32(0), socketID: *id}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(size), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The kernel answers within the write, so neither call waits. After an ordinary one, the lock's holder may have to queue for a processor.
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(s.fd), uintptr(unsafe.Pointer(&request)), size); errno != 0 {
		return reply, false
	}
	_, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(s.fd), uintptr(unsafe.Pointer(&reply)), unsafe.Sizeof(reply))
	return reply, errno == 0 && reply.Type == unix.SOCK_DIAG_BY_FAMILY
}
