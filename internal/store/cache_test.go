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

	"github.com/brightgate/tutti/internal/store/witness"
)

// cachingDisk treats a failed sync as Linux does. The blocks stay in the cache, where they can be
// read, but they count as clean, so no later sync writes them.
type cachingDisk struct {
	vfs.FS
	t *testing.T

	mu sync.Mutex
	// failure is what the next sync of a log returns.
	failure error
	// spared is how many syncs succeed first.
	spared int
	// full makes a write fail unless it is over the last one that did not, which is at lastWrite.
	full      bool
	lastWrite logBlock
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
	if err != nil || !strings.Contains(path, "segment") {
		return file, err
	}
	return &cachedFile{file, d, path}, nil
}

func (f *cachedFile) WriteAt(b []byte, at int64) (int, error) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.full && d.lastWrite != (logBlock{f.path, int(at)}) {
		return 0, errDiskFull
	}
	d.lastWrite = logBlock{f.path, int(at)}
	for i := 0; i < len(b); i += blockBytes {
		d.dirty[logBlock{f.path, int(at) + i}] = true
	}
	return f.File.WriteAt(b, at)
}

func (f *cachedFile) SyncData() error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	var err error
	if d.spared--; d.spared < 0 {
		err, d.failure = d.failure, nil
	}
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
		"a small commit":    {10, 1, false},
		"a large commit":    {10_000, 1, false},
		"several starts":    {10, 3, false},
		"a commit in parts": {100_000, 1, false},
		"a full disk":       {10_000, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newCachingDisk(t)
			s := mustOpen(t, disk)
			must(t, s.put("first", "kept"))
			b := s.NewBatch()
			s.save(b, "second", strings.Repeat("v", c.valueBytes))
			disk.failure, disk.spared = syscall.EIO, c.valueBytes/minUnitBytes
			if err := s.Commit(b); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the commit returned %v", err)
			}

			disk.full = c.full
			if c.full {
				if _, err := Open(dir, Options{FS: smallUnits{unlocked{disk}}}); !isNoRoom(err) || errors.Is(err, ErrCorrupt) {
					t.Fatalf("a start that cannot make sure of the commit returned %v", err)
				}
				disk.full = false
			}
			found := contents{}
			for range c.starts {
				s = mustOpen(t, unlocked{disk})
				maps.Copy(found, s.want)
				must(t, s.Close())
			}
			disk.cutPower()
			if got, err := load(unlocked{disk.FS}); err != nil || !maps.Equal(got, found) {
				t.Errorf("a start found %d keys, and a power cut left %d: %v", len(found), len(got), err)
			}
		})
	}
}

func newCachingDisk(t *testing.T) *cachingDisk {
	return &cachingDisk{FS: vfs.NewMem(), t: t, dirty: map[logBlock]bool{}, onlyCached: map[logBlock]bool{}}
}

// CIFS and FUSE can interrupt a sync, and nothing says that they keep what it was to write.
func TestAnInterruptedSyncIsMadeAgainFromTheStart(t *testing.T) {
	disk := newCachingDisk(t)
	s := mustOpen(t, disk)
	disk.failure = syscall.EINTR
	must(t, errors.Join(s.put("seat", "sold"), s.Close()))
	disk.cutPower()
	if got, err := load(disk.FS); err != nil || !maps.Equal(got, s.want) {
		t.Errorf("a power cut left %q: %v", got, err)
	}
}

// A write that finds no room may be whole on the disk all the same. Meanwhile the store may change its mind about packing.
func TestNoTwoDifferentFramesGetOneNumber(t *testing.T) {
	disk := newCachingDisk(t)
	s := mustOpen(t, disk)
	b := s.NewBatch()
	s.save(b, "first", strings.Repeat("v", minUnitBytes-2*blockBytes))
	must(t, s.Commit(b))
	b = s.NewBatch()
	s.save(b, "second", strings.Repeat("v", 2*blockBytes))
	disk.failure = syscall.ENOSPC
	if err := s.log.append(b, true); !isNoRoom(err) {
		t.Fatalf("the write returned %v", err)
	}
	must(t, errors.Join(s.log.append(b, false), s.Close()))
	frames := map[uint64]header{}
	_, found, err := s.survey()
	must(t, err)
	for _, f := range found {
		if other, seen := frames[f.last]; seen && other != f.header {
			t.Errorf("a start has to choose between %+v and %+v", f.header, other)
		}
		frames[f.last] = f.header
	}
}

// The commit whose sync failed would have freed a segment. Until it is durable, that segment is all that holds some keys.
func TestTheCopyOfACommitSparesWhatThatCommitFrees(t *testing.T) {
	disk := newCachingDisk(t)
	s := mustOpen(t, disk)
	b := s.NewBatch()
	s.save(b, "sold", strings.Repeat("v", 40_000))
	must(t, s.Commit(b))
	for len(s.log.closed) == 0 {
		b = s.NewBatch()
		s.delete(b, strings.Repeat("p", 3000))
		must(t, s.Commit(b))
	}
	disk.failure = syscall.EIO
	if s.snapshotSlice(1<<20) == nil {
		t.Fatal("the sync did not fail")
	}

	// The head has no room for the copy, and the sync of that fails too.
	disk.failure = syscall.EIO
	if _, err := load(unlocked{disk}); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the start returned %v", err)
	}
	disk.cutPower()
	if got, err := load(unlocked{disk.FS}); err != nil || !maps.Equal(got, s.want) {
		t.Errorf("a power cut left %d keys: %v", len(got), err)
	}
}

// One power cut takes the witness's word for the last commit, and another comes during the next start.
func TestASecondPowerCutOnAFullDiskTearsNoCommit(t *testing.T) {
	const valueBytes = 10_000
	for name, c := range map[string]struct {
		setAside int64
		// hollow takes the blocks from the ballast's segments, as in a copy of the directory, and leaves a little free.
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
			must(t, s.put("sold", strings.Repeat("v", valueBytes)))
			must(t, s.Close())
			want, err := load(unlocked{crash(memory, 100, 0)})
			must(t, err)

			rewrite(t, memory, disk.PathJoin(dir, witness.Name), func(b []byte) []byte { clear(b); return b })
			head := &s.log.head
			rewrite(t, memory, s.dir.join(head.name()), func(b []byte) []byte { return b[:head.used] })
			*disk.files[s.dir.join(head.name())] = int64(head.used) + c.setAside
			if !c.ballast {
				s.ballast.shrink(0)
			}
			if c.hollow {
				for _, segment := range s.ballast.spare {
					*disk.files[s.dir.join(segment.name())] = 0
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
			s, err = start(disk, dir)
			if !c.starts && err != nil {
				if !isNoRoom(err) || errors.Is(err, ErrCorrupt) {
					t.Fatalf("the start is refused for the wrong reason: %v", err)
				}
				disk.unfill()
				s, err = start(disk, dir)
			}
			must(t, err)
			must(t, s.Close())
		})
	}
}
