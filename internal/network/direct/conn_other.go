//go:build !linux || !(amd64 || arm64)

package direct

import "net"

// Conn returns c. The calls are made directly only where their numbers are known.
func Conn(c net.Conn) net.Conn { return c }
