//go:build !linux

package tcp

import "net"

// LocalSockets knows nothing of other programs' sockets on this system.
type LocalSockets struct{}

// OpenLocalSockets never fails here.
func OpenLocalSockets() *LocalSockets { return new(LocalSockets) }

// Blind returns nil, since nobody can do anything about that here.
func (*LocalSockets) Blind(net.Addr) error { return nil }

// HangUpProbe is the function of that name.
func (*LocalSockets) HangUpProbe(conn net.Conn) func() bool { return HangUpProbe(conn) }
