package store

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hanging is a disk that cannot be measured while it is locked.
type hanging struct {
	vfs.FS
	hung sync.Mutex
}

func (d *hanging) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	d.hung.Lock()
	defer d.hung.Unlock()
	return d.FS.GetDiskUsage(path)
}

func TestTheFreeBytesAreToldWhileTheDiskHangs(t *testing.T) {
	disk := &hanging{FS: newSmallDisk(64 << 20)}
	s := mustOpen(t, disk)
	defer s.Close()
	disk.hung.Lock()
	defer disk.hung.Unlock()
	told := make(chan uint64, 1)
	go func() {
		free, _ := s.FreeBytes()
		told <- free
	}()
	select {
	case free := <-told:
		if free == 0 || free > 64<<20 {
			t.Errorf("%d bytes are said to be free", free)
		}
	case <-time.After(10 * time.Second):
		t.Error("the answer waits for the disk")
	}
}
