package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tearingDisk cuts the power before each sync, in copies of itself. In each copy, the blocks that
// have been written since their file's last sync are zeroed or garbled whole, even where the
// write left their bytes as they were.
type tearingDisk struct {
	*vfs.MemFS
	t     *testing.T
	onCut func(disk *vfs.MemFS)

	mu       sync.Mutex
	random   *rand.Rand
	unsynced map[string][]int // blocks, by path
}

func (d *tearingDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(path, category)
	return &tearingFile{File: file, disk: d, path: path}, err
}

func (d *tearingDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(path, category)
	return &tearingFile{File: file, disk: d, path: path}, err
}

// Link must not overlap CrashClone, with which it deadlocks.
func (d *tearingDisk) Link(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.Link(from, to)
}

func (d *tearingDisk) cut() {
	for _, percent := range []int{100, 50} {
		after := crash(d.MemFS, 100, 0)
		for path, blocks := range d.unsynced {
			if _, err := after.Stat(path); err != nil {
				continue
			}
			rewrite(d.t, after, path, func(b []byte) []byte {
				for _, block := range blocks {
					if d.random.IntN(100) < percent {
						d.tear(b[min(len(b), block*blockBytes):min(len(b), (block+1)*blockBytes)])
					}
				}
				return b
			})
		}
		d.onCut(after)
	}
}

func (d *tearingDisk) tear(block []byte) {
	clear(block)
	if d.random.IntN(2) == 0 {
		for i := range block {
			block[i] = byte(d.random.Uint32())
		}
	}
}

type tearingFile struct {
	vfs.File
	disk   *tearingDisk
	path   string
	offset int64
}

func (f *tearingFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *tearingFile) WriteAt(b []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for block := int(at) / blockBytes; block*blockBytes < int(at)+len(b); block++ {
		f.disk.unsynced[f.path] = append(f.disk.unsynced[f.path], block)
	}
	return f.File.WriteAt(b, at)
}

func (f *tearingFile) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.cut()
	delete(f.disk.unsynced, f.path)
	return f.File.Sync()
}

func (f *tearingFile) SyncData() error { return f.Sync() }

// The commits are of many sizes, and go through checkpoints, reused logs, compactions and restarts.
func TestTornWritesSpareAcknowledgedCommits(t *testing.T) {
	sizes := []int{10, 10, 10, 900, 900, 2500, 10, 4040, 4060, 10, 9000, 10, 10}
	value := func(i int) string { return strings.Repeat(string(rune('a'+i%26)), sizes[i%len(sizes)]) }
	var acknowledged atomic.Int64
	disk := &tearingDisk{MemFS: vfs.NewCrashableMem(), t: t, random: rand.New(rand.NewPCG(1, 2)), unsynced: map[string][]int{}}
	disk.onCut = func(after *vfs.MemFS) {
		count := int(acknowledged.Load())
		got, err := load(after)
		for i := range count {
			if err != nil || got[fmt.Sprint(i)] != value(i) {
				t.Errorf("commit %d of %d is lost: %v", i, count, err)
				return
			}
		}
	}
	for range 3 {
		s := mustOpen(t, disk)
		for range 25 {
			i := int(acknowledged.Load())
			must(t, put(s, fmt.Sprint(i), value(i)))
			acknowledged.Add(1)
			if i%11 == 10 {
				must(t, checkpointNow(s))
			}
			if i%30 == 29 {
				must(t, compactNow(s, 100))
			}
		}
		must(t, s.Close())
	}
}

// A power cut has taken the witness, and a block of the log is damaged as well. Only the very
// last commit may go missing in silence, since nothing tells that from a write that was torn.
func TestDamageIsNotTakenForTheEndOfTheLog(t *testing.T) {
	for _, size := range []int{4, 1000, 5000} {
		for commits := 29; commits <= 31; commits++ {
			disk := vfs.NewCrashableMem()
			s := mustOpen(t, disk)
			for i := range commits {
				must(t, put(s, fmt.Sprint("seat", i), strings.Repeat("s", size)))
			}
			must(t, s.Close())
			rewrite(t, disk, dir+"/"+witnessName, func([]byte) []byte { return nil })
			for at := 0; at < s.current.used; at += blockBytes {
				damaged := crash(disk, 100, 0)
				rewrite(t, damaged, s.current.path, func(b []byte) []byte { clear(b[at : at+blockBytes]); return b })
				if got, err := load(damaged); !errors.Is(err, ErrCorrupt) && len(got) < commits-1 {
					t.Errorf("without the block at %d, %d of %d commits of %d bytes are left: %v", at, len(got), commits, size, err)
				}
			}
		}
	}
}

func TestWhatIsCommittedCanBeReadBack(t *testing.T) {
	longKey, longValue := bytes.Repeat([]byte{0xff}, maxKeyBytes), make([]byte, maxValueBytes+1)
	for name, fill := range map[string]func(*Batch){
		"key":   func(b *Batch) { b.Set(append(longKey, 0), nil) },
		"range": func(b *Batch) { b.DeleteRange(nil, append(longKey, 0)) },
		"value": func(b *Batch) { b.Set(nil, longValue) },
		// Nothing reads this, so it takes no memory.
		"batch": func(b *Batch) { b.bytes = make([]byte, maxBatchBytes+1) },
	} {
		disk := vfs.NewCrashableMem()
		s := mustOpen(t, disk)
		must(t, put(s, "first", "kept"))
		b := s.NewBatch()
		fill(b)
		if err := s.Commit(b); !errors.Is(err, errTooLarge) {
			t.Errorf("too large a %s: %v", name, err)
		}
		_ = s.Close()
		if got, err := load(crash(disk, 100, 0)); err != nil || !maps.Equal(got, contents{"first": "kept"}) {
			t.Errorf("after too large a %s: %d keys, %v", name, len(got), err)
		}
	}

	// The largest batch takes several GiB of memory.
	values := 1
	// So it is tried only with this variable set, which gains a test of the limit and nothing to measure. Set it after a
	// change to the log's frames. See journal/torn-writes.md.
	if os.Getenv("TUTTI_TEST_LARGE") != "" {
		values = maxBatchBytes/maxValueBytes - 1
	} else if testing.Short() {
		return
	}
	path := t.TempDir()
	s, err := Open(path, Options{})
	must(t, err)
	b := s.NewBatch()
	for i := range values {
		b.Set(append(slices.Clone(longKey[1:]), byte(i)), longValue[1:])
	}
	must(t, s.Commit(b))
	for _, step := range []func(*Store) error{checkpointNow, func(s *Store) error { return compactNow(s, 100) }, (*Store).Close} {
		must(t, s.Close())
		s, err = Open(path, Options{})
		must(t, err)
		found := 0
		must(t, s.Scan(func(key, value []byte) error {
			if len(key) == maxKeyBytes && bytes.Equal(value, longValue[1:]) {
				found++
			}
			return nil
		}))
		if found != values {
			t.Fatalf("read back %d of %d values", found, values)
		}
		must(t, step(s))
	}
}
