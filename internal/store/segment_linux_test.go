package store

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheCacheIsBypassedOnlyWhereTheStoresBlocksAreAligned(t *testing.T) {
	const reported = unix.STATX_DIOALIGN
	for disk, c := range map[string]struct {
		stat unix.Statx_t
		want bool
	}{
		"sectors of 512 bytes":         {unix.Statx_t{Mask: reported, Dio_mem_align: 4, Dio_offset_align: 512, Blksize: 64 << 10}, true},
		"sectors of 16 KiB":            {unix.Statx_t{Mask: reported, Dio_mem_align: 512, Dio_offset_align: 16 << 10, Blksize: 4 << 10}, false},
		"no direct I/O":                {unix.Statx_t{Mask: reported, Blksize: 4 << 10}, false},
		"an old kernel":                {unix.Statx_t{Blksize: 4 << 10}, true},
		"an old kernel, large records": {unix.Statx_t{Blksize: 128 << 10}, false},
	} {
		if got := takesBlocksDirectly(&c.stat); got != c.want {
			t.Errorf("%s: %v", disk, got)
		}
	}
}
