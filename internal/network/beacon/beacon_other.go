//go:build !linux

package beacon

import (
	"net"
	"time"
)

// UntestedGo matters only on Linux.
const UntestedGo = false

// Beacon stays dark on this system, where only heartbeats show that a node runs.
type Beacon struct{}

// Start returns a beacon that does nothing.
func Start(time.Duration) *Beacon { return new(Beacon) }

// Add does nothing.
func (*Beacon) Add(*net.TCPConn, *Stock) (remove func(), err error) { return func() {}, nil }

// Rest reports no flashes.
func (*Beacon) Rest() (flashes int) { return 0 }

// Close does nothing.
func (*Beacon) Close() {}
