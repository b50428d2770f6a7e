//go:build !linux

package store

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func bypassCache(vfs.File) {}

func (directory) freeFiles() uint64 { return math.MaxUint64 }

// preallocate does not believe the real filesystem, for which vfs reports success here and does nothing.
func (d directory) preallocate(file vfs.File, bytes int) error {
	if vfs.Root(d.fs) == vfs.Default {
		return errors.ErrUnsupported
	}
	return file.Preallocate(0, int64(bytes))
}
