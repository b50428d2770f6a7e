package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns on direct I/O, which makes a write and its sync cheaper. A filesystem that
// refuses, or that needs larger blocks than the store's, is merely slower.
func bypassCache(file vfs.File) (direct bool) {
	fd := file.Fd()
	var stat unix.Statx_t
	if fd == vfs.InvalidFd || unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) != nil || !takesBlocksDirectly(&stat) {
		return false
	}
	flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT)
	}
	return err == nil
}

// takesBlocksDirectly must be asked, since a file takes the flag even if every write would then fail as misaligned.
// Where the alignment is not reported, as before Linux 6.1, it is at most the filesystem's block.
func takesBlocksDirectly(stat *unix.Statx_t) bool {
	suits := func(alignment uint32) bool { return alignment != 0 && blockBytes%alignment == 0 }
	if stat.Mask&unix.STATX_DIOALIGN == 0 {
		return suits(stat.Blksize)
	}
	return suits(stat.Dio_mem_align) && suits(stat.Dio_offset_align)
}

// freeFiles returns how many more files the filesystem has inodes for.
func (d directory) freeFiles() uint64 {
	var disk unix.Statfs_t
	if d.fs != vfs.Default || unix.Statfs(d.path, &disk) != nil || disk.Files == 0 {
		return math.MaxUint64
	}
	return disk.Ffree
}
