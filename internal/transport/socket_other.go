//go:build !linux

package transport

import (
	"net"
	"time"
)

// Only Linux is asked: elsewhere, TCP notices a healed network at its own pace.

func stalled(*net.TCPConn) bool { return false }

func failWhenStuck(*net.TCPConn, time.Duration) {}
