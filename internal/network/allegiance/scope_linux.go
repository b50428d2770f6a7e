package allegiance

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// loopbackScope names the network in which a loopback address has its meaning, since each network namespace has its own.
// The machine's first namespace is the same after a reboot. Any other has a cookie, which no other of that boot gets.
func loopbackScope() (string, error) {
	// Only the first has the settings that are the whole kernel's.
	if _, err := os.Stat("/proc/sys/net/core/netdev_max_backlog"); err == nil {
		return "", nil
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(socket)
	cookie, errCookie := unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	boot, errBoot := bootID()
	return fmt.Sprintf("%s%d", boot, cookie), errors.Join(errCookie, errBoot)
}

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
