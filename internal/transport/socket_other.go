//go:build !linux

package transport

import (
	"net"
	"time"
)

// Only Linux is asked: elsewhere, TCP notices a healed network at its own pace.
func failWhenUnacknowledged(*net.TCPConn, time.Duration) {}
