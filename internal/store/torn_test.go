package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/store/witness"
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

// The commits are of many sizes, and go through rounds of the snapshot, reused segments and restarts.
func TestTornWritesSpareAcknowledgedCommits(t *testing.T) {
	t.Parallel()
	sizes := []int{10, 10, 10, 900, 900, 2500, 10, 4040, 4060, 10, 9000, 10, 10, 4016, 4036, 70_000}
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
			must(t, s.put(fmt.Sprint(i), value(i)))
			acknowledged.Add(1)
			if i%11 == 10 {
				must(t, s.snapshotRound())
			}
			if i%30 == 29 {
				must(t, s.tend())
			}
		}
		must(t, s.Close())
	}
}

// A power cut has taken the witness, the echo is lost, and a block of the log is damaged as well. Only the very
// last commit may go missing in silence, since nothing tells that from a write that was torn.
func TestDamageIsNotTakenForTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 1000, 5000} {
		for commits := 29; commits <= 31; commits++ {
			disk := vfs.NewCrashableMem()
			s := mustOpen(t, disk)
			for i := range commits {
				must(t, s.put(fmt.Sprint("seat", i), strings.Repeat("s", size)))
			}
			must(t, s.Close())
			rewrite(t, disk, dir+"/"+witness.Name, func([]byte) []byte { return nil })
			rewrite(t, disk, s.dir.join(echoName), func([]byte) []byte { return nil })
			for _, segment := range append(s.log.closed, s.log.head.segment) {
				for at := 0; at < segment.size; at += blockBytes {
					damaged := crash(disk, 100, 0)
					rewrite(t, damaged, s.dir.join(segment.name()), func(b []byte) []byte { clear(b[at : at+blockBytes]); return b })
					if got, err := load(damaged); !errors.Is(err, ErrCorrupt) && len(got) < commits-1 {
						t.Errorf("without the block at %d, %d of %d commits of %d bytes are left: %v", at, len(got), commits, size, err)
					}
				}
			}
		}
	}
}

// No frame is larger than a segment, so no length can overflow, and a batch or a record may have any size.
func TestWhatIsCommittedCanBeReadBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 200 MiB")
	}
	t.Parallel()
	path := t.TempDir()
	s, err := start(vfs.Default, path)
	must(t, err)
	must(t, s.put(strings.Repeat("\xff", 64<<10), strings.Repeat("v", 64<<20)))
	want := s.want
	for _, step := range []func(*user) error{(*user).snapshotRound, (*user).tend, (*user).Close} {
		must(t, s.Close())
		s, err = start(vfs.Default, path)
		must(t, err)
		if !maps.Equal(s.want, want) {
			t.Fatalf("read back %d keys, and not the one that was written", len(s.want))
		}
		must(t, step(s))
	}
}
