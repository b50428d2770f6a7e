//go:build !linux

package tcp

import (
	"net"
	"time"
)

// Stalled asks only Linux: elsewhere, TCP notices a healed network at its own pace.
func Stalled(*net.TCPConn) bool { return false }

// Packets cannot tell on this system, where lost packets show only as delay.
func Packets(*net.TCPConn) (sent, repeated uint32) { return 0, 0 }

// FailWhenStuck does nothing here.
func FailWhenStuck(*net.TCPConn, time.Duration) {}

// Backlogged cannot tell on this system.
func Backlogged(net.Listener) bool { return false }

// Silence cannot tell on this system.
func Silence(*net.TCPConn) (silence time.Duration, known bool) { return 0, false }

// Drained cannot tell on this system.
func Drained(*net.TCPConn) bool { return false }

// Unread cannot tell on this system.
func Unread(net.Conn) int { return 0 }

// HasUnsent cannot tell on this system.
func HasUnsent(net.Conn) bool { return false }
