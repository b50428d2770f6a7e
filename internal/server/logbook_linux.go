package server

import (
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// logbooks is the contents of a file that all of a user's nodes share, so that those which are gone leave nothing
// behind. Two that get the same place spoil each other's stamps, which only makes their timers stand still at a restart.
type logbooks [1 << 16]core.Logbook

// openLogbook returns a node's logbook, which stays mapped until the process ends. It prefers the runtime directory,
// since that can outlive a container. Unlike a token, a logbook that is rolled back does no harm, so it needs no such directory.
func openLogbook(runtimeDir string, owner quorum.NodeID) (*core.Logbook, error) {
	dir := sharedMemory
	if in, _ := inMemory(runtimeDir); in {
		dir = runtimeDir
	}
	f, _, err := openOwn(filepath.Join(dir, fmt.Sprint("tutti-logbooks-", os.Geteuid())))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	const size = int64(unsafe.Sizeof(core.Logbook{}))
	place := int64(uint64(owner) % uint64(len(logbooks{})))
	// This claims the memory, so that a full tmpfs is an error here and not a fault later.
	if err := unix.Fallocate(int(f.Fd()), 0, place*size, size); err != nil {
		return nil, &os.PathError{Op: "fallocate", Path: f.Name(), Err: err}
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, int(unsafe.Sizeof(logbooks{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*core.Logbook)(unsafe.Pointer(&memory[place*size])), nil
}
