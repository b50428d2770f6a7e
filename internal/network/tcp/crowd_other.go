//go:build !linux

package tcp

import "net"

// Crowd is certain of nothing on this system, so each connection has to be asked.
type Crowd struct{}

// NewCrowd returns a crowd without connections.
func NewCrowd() (*Crowd, error) { return new(Crowd), nil }

// Add takes in a connection.
func (*Crowd) Add(net.Conn) {}

// AllThere reports whether it is certain that no connection's other end has hung up.
func (*Crowd) AllThere() bool { return false }
