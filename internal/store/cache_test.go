package store

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cachingDisk treats a failed sync as Linux does. The blocks stay in the cache, where they can be
// read, but they count as clean, so no later sync writes them.
type cachingDisk struct {
	vfs.FS
	t *testing.T

	mu sync.Mutex
	// failure is what the next sync of a log returns.
	failure error
	// full makes a write fail unless it is to a block that is only in the cache.
	full bool
	// dirty and onlyCached hold blocks of the logs.
	dirty, onlyCached map[logBlock]bool
}

type logBlock struct {
	path string
	at   int
}

type cachedFile struct {
	vfs.File
	disk *cachingDisk
	path string
}

func (d *cachingDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return &cachedFile{file, d, path}, nil
}

func (f *cachedFile) WriteAt(b []byte, at int64) (int, error) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.full && !d.onlyCached[logBlock{f.path, int(at)}] {
		return 0, errDiskFull
	}
	for i := 0; i < len(b); i += blockBytes {
		d.dirty[logBlock{f.path, int(at) + i}] = true
	}
	return f.File.WriteAt(b, at)
}

func (f *cachedFile) SyncData() error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.failure
	d.failure = nil
	for block := range d.dirty {
		if block.path == f.path {
			d.onlyCached[block] = err != nil
			delete(d.dirty, block)
		}
	}
	return err
}

func (d *cachingDisk) cutPower() {
	for block, lost := range d.onlyCached {
		if lost {
			rewrite(d.t, d.FS, block.path, func(b []byte) []byte { clear(b[block.at : block.at+blockBytes]); return b })
		}
	}
}

// A node answers for whatever it finds at a start, so all of that must outlast a power cut.
func TestACommitWhoseSyncFailedIsNotTrustedFromTheCache(t *testing.T) {
	for name, c := range map[string]struct {
		valueBytes, starts int
		full               bool
	}{
		"a small commit": {10, 1, false},
		"a large commit": {10_000, 1, false},
		"several starts": {10, 3, false},
		"a full disk":    {10_000, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := &cachingDisk{FS: vfs.NewMem(), t: t, dirty: map[logBlock]bool{}, onlyCached: map[logBlock]bool{}}
			s := mustOpen(t, disk)
			// A checkpoint would make the commit durable, but the power may fail before the next one.
			s.started.Do(func() {})
			must(t, put(s, "first", "kept"))
			disk.failure = syscall.EIO
			if err := put(s, "second", strings.Repeat("v", c.valueBytes)); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the commit returned %v", err)
			}

			disk.full = c.full
			found := contents{}
			for range c.starts {
				s = mustOpen(t, unlocked{disk})
				s.started.Do(func() {})
				must(t, s.Scan(func(key, value []byte) error { found[string(key)] = string(value); return nil }))
				must(t, s.Close())
			}
			disk.cutPower()
			if got, err := load(unlocked{disk.FS}); err != nil || !maps.Equal(got, found) {
				t.Errorf("a start found %d keys, and a power cut left %d: %v", len(found), len(got), err)
			}
		})
	}
}
