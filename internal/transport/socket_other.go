//go:build !linux

package transport

import "syscall"

func writeNow(syscall.RawConn, []byte) int { return 0 }
