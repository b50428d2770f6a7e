//go:build !linux

package tcp

import "net"

// Crowd is certain of nothing on this system, so each connection has to be asked.
type Crowd struct{}

// Member is a connection in a crowd.
type Member struct {
	// HungUp is the connection's HangUpProbe.
	HungUp func() bool
}

// NewCrowd returns a crowd without connections.
func NewCrowd() (*Crowd, error) { return new(Crowd), nil }

// Blind returns nil, since nobody can do anything about that here.
func (*Crowd) Blind() error { return nil }

// Add takes in a connection.
func (*Crowd) Add(conn net.Conn) *Member { return &Member{HangUpProbe(conn)} }

// AllThere reports whether it is certain that no member has hung up.
func (*Crowd) AllThere() bool { return false }

// InDoubt reports whether only HungUp can tell that the member is there.
func (*Member) InDoubt() bool { return true }

// Watch does nothing here.
func (*Member) Watch() {}

// Unwatch does nothing here.
func (*Member) Unwatch() {}

// CutOff does nothing here.
func (*Member) CutOff() {}

// Leave does nothing here.
func (*Member) Leave() {}
