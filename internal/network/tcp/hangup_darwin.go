package tcp

import "golang.org/x/sys/unix"

// hungUp reports whether a FIN or a reset has arrived, even behind data that has not been read.
func hungUp(fd uintptr) bool {
	const established = 4 // TCPS_ESTABLISHED
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err != nil || info.State != established
}
