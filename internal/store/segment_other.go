//go:build !linux

package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func bypassCache(vfs.File) (direct bool) { return false }

func (directory) freeFiles() uint64 { return math.MaxUint64 }
