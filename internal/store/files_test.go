package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// rationedDisk gives out a limited number of file descriptors.
type rationedDisk struct {
	vfs.FS
	// mostOpen is the limit at any one time. After opensLeft more opens, other parts of the process have them all.
	mostOpen, opensLeft int

	mu   sync.Mutex
	open int
}

type rationedFile struct {
	vfs.File
	disk *rationedDisk
}

func (d *rationedDisk) ration(path string, open func() (vfs.File, error)) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.opensLeft--; d.opensLeft < 0 || d.open == d.mostOpen {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	d.open++
	return rationedFile{file, d}, nil
}

func (d *rationedDisk) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.ration(path, func() (vfs.File, error) { return d.FS.Open(path) })
}

func (d *rationedDisk) OpenDir(path string) (vfs.File, error) {
	return d.ration(path, func() (vfs.File, error) { return d.FS.OpenDir(path) })
}

func (d *rationedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.ration(path, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

func (d *rationedDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.ration(path, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category) })
}

// Close waits on the fake clock, so that every goroutine that could open a file meanwhile does.
func (f rationedFile) Close() error {
	time.Sleep(time.Microsecond)
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.open--
	return f.File.Close()
}

func TestALogOfManySegmentsNeedsFewOpenFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// A running store has the head, the echo, the witness, and one more while it makes or changes segments.
		disk := &rationedDisk{FS: vfs.NewMem(), mostOpen: 4, opensLeft: math.MaxInt}
		s := mustOpen(t, disk)
		for len(s.log.closed) < 4*mostReaders {
			must(t, errors.Join(s.put(fmt.Sprint(len(s.want)), strings.Repeat("v", 50_000)), s.tend()))
		}
		must(t, s.Close())
		disk.mostOpen = mostReaders
		if got, err := load(disk); err != nil || !maps.Equal(got, s.want) {
			t.Errorf("a restart finds %d of %d keys: %v", len(got), len(s.want), err)
		}
		if disk.open != 0 {
			t.Errorf("%d files are left open", disk.open)
		}
	})
}

// The descriptors run out at each open in turn, of a start and of the commits after it. An operator who was told
// of damage would throw a sound directory away.
func TestRunningOutOfDescriptorsIsNotDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		value := strings.Repeat("v", 40_000)
		original := vfs.NewCrashableMem()
		first := mustOpen(t, original)
		defer first.Close()
		must(t, errors.Join(first.put("a", value), first.put("b", value)))
		for opens, ranOut := 0, true; ranOut; opens++ {
			disk := &rationedDisk{FS: crash(original, 0, 0), mostOpen: math.MaxInt, opensLeft: opens}
			acknowledged := first.want
			s, err := start(disk, dir)
			if err == nil {
				for i := 0; i < 3 && err == nil; i++ {
					if err = s.put(fmt.Sprint(i), value); err == nil {
						acknowledged, err = maps.Clone(s.want), s.tend()
					}
				}
				err = errors.Join(err, s.Close())
			}
			if ranOut = disk.opensLeft < 0; ranOut != errors.Is(err, syscall.EMFILE) || errors.Is(err, ErrCorrupt) || disk.open != 0 {
				t.Fatalf("with %d opens, %d files are left open, and the error is %v", opens, disk.open, err)
			}
			if got, err := load(disk.FS); err != nil || !maps.Equal(got, acknowledged) {
				t.Fatalf("after %d opens, a restart finds %d of %d keys: %v", opens, len(got), len(acknowledged), err)
			}
		}
	})
}

type unlockable struct {
	vfs.FS
	err error
}

func (d unlockable) Lock(string) (io.Closer, error) { return nil, d.err }

func TestOnlyALockThatIsHeldMeansInUse(t *testing.T) {
	for errno, held := range map[syscall.Errno]bool{syscall.EAGAIN: true, syscall.EACCES: true, syscall.ENOLCK: false} {
		if _, err := Open(dir, Options{FS: unlockable{vfs.NewMem(), errno}}); err == nil || errors.Is(err, ErrInUse) != held {
			t.Errorf("after %v, the error is %v", errno, err)
		}
	}
}

func TestABlockThatCannotBeReadIsDamage(t *testing.T) {
	disk, _ := killed(t)
	_, err := load(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "segment") {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("the error is %v", err)
	}
}
