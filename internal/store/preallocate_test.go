//go:build unix

package store

import (
	"errors"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// idleFile is what vfs gives outside Linux.
type idleFile struct{ vfs.File }

func (idleFile) Preallocate(_, _ int64) error { return nil }

func TestRoomThatIsSaidToBeAllocatedIsOnTheDisk(t *testing.T) {
	const bytes = 1 << 20
	for _, system := range []string{runtime.GOOS, "darwin"} {
		path := filepath.Join(t.TempDir(), "ballast")
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		defer file.Close()
		if system != runtime.GOOS {
			file = idleFile{file}
		}
		err = uninterrupted(func() error { return directory{fs: vfs.Default}.preallocate(system, file, bytes) })
		if errors.Is(err, errors.ErrUnsupported) {
			continue
		}
		var info syscall.Stat_t
		if must(t, errors.Join(err, syscall.Stat(path, &info))); info.Blocks*512 < bytes {
			t.Errorf("on %s, a ballast of %d bytes has %d blocks", system, bytes, info.Blocks)
		}
	}
}
