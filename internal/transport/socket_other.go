//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// Only Linux is asked: elsewhere, TCP notices a healed network at its own pace.

func stalled(*net.TCPConn) bool { return false }

func failWhenStuck(*net.TCPConn, time.Duration) {}

func writeNow(syscall.RawConn, []byte) int { return 0 }
