package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns on direct I/O, which makes a write and its sync cheaper. A filesystem that
// refuses is merely slower.
func bypassCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0); err == nil {
			_, _ = unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT)
		}
	}
}

// freeFiles returns how many more files the filesystem has inodes for.
func (d directory) freeFiles() uint64 {
	var disk unix.Statfs_t
	if d.fs != vfs.Default || unix.Statfs(d.path, &disk) != nil || disk.Files == 0 {
		return math.MaxUint64
	}
	return disk.Ffree
}
