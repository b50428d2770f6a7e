package store

import (
	"errors"
	"maps"
	"math/rand/v2"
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
			if c.full {
				if _, err := Open(dir, Options{FS: unlocked{disk}}); !isNoRoom(err) || errors.Is(err, ErrCorrupt) {
					t.Fatalf("a start that cannot make sure of the commit returned %v", err)
				}
				disk.full = false
			}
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

// One power cut takes the witness's word for the last commit, and another comes during the next start.
func TestASecondPowerCutOnAFullDiskTearsNoCommit(t *testing.T) {
	const valueBytes = 10_000
	for name, c := range map[string]struct {
		setAside int64
		// hollow takes the blocks from the ballast's pieces, as in a copy of the directory, and leaves a little free.
		ballast, hollow, starts bool
	}{
		"the log has just enough set aside": {setAside: int64(wholeBlocks(valueBytes)), starts: true},
		"only the ballast is left":          {ballast: true, starts: true},
		"the ballast has no blocks":         {ballast: true, hollow: true, starts: true},
		"nothing is left":                   {},
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewCrashableMem()
			disk := newSmallDisk(32 << 20)
			disk.FS = memory
			s := mustOpen(t, disk)
			s.started.Do(func() {})
			must(t, put(s, "sold", strings.Repeat("v", valueBytes)))
			must(t, s.Close())
			want, err := load(unlocked{crash(memory, 100, 0)})
			must(t, err)

			rewrite(t, memory, disk.PathJoin(dir, witnessName), func(b []byte) []byte { clear(b); return b })
			for _, l := range []*logFile{s.current, s.other} {
				rewrite(t, memory, l.path, func(b []byte) []byte { return b[:l.used] })
				*disk.files[l.path] = int64(l.used) + c.setAside
			}
			if !c.ballast {
				s.ballast.shrink(0)
			}
			if c.hollow {
				for i := range s.ballast.pieces {
					*disk.files[s.ballast.path(i)] = 0
				}
			}
			disk.fill(false)
			if c.hollow {
				disk.taken -= int64(wholeBlocks(valueBytes))
			}
			disk.FS = &tearingDisk{MemFS: memory, t: t, random: rand.New(rand.NewPCG(1, 1)), unsynced: map[string][]int{},
				onCut: func(after *vfs.MemFS) {
					if got, err := load(unlocked{after}); err != nil || !maps.Equal(got, want) {
						t.Errorf("a power cut left %d of %d keys: %v", len(got), len(want), err)
					}
				}}
			s, err = Open(dir, Options{FS: disk})
			if !c.starts && err != nil {
				if !isNoRoom(err) || errors.Is(err, ErrCorrupt) {
					t.Fatalf("the start is refused for the wrong reason: %v", err)
				}
				disk.unfill()
				s, err = Open(dir, Options{FS: disk})
			}
			must(t, err)
			must(t, s.Close())
		})
	}
}
