package store

import (
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallDisk is a disk in memory that fills.
type smallDisk struct {
	vfs.FS
	total int64

	mu    sync.Mutex
	files map[string]*int64 // the bytes allocated to each
	// greedy stands for another program, which takes every byte as soon as it is free.
	greedy bool
	taken  int64
	// overlap is how many more of the store's writes will find no room before a greedy program stops.
	// Zero means that it does not stop.
	overlap int
}

func newSmallDisk(total int64) *smallDisk {
	return &smallDisk{FS: vfs.NewMem(), total: total, files: map[string]*int64{}}
}

func (d *smallDisk) free() int64 {
	free := d.total - d.taken
	for _, allocated := range d.files {
		free -= *allocated
	}
	if d.greedy {
		d.taken += free
		return 0
	}
	return free
}

// fill has another program take all that is free. If it is greedy, it goes on doing so.
func (d *smallDisk) fill(greedy bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := d.free()
	d.taken += free
	d.greedy = greedy
}

// fillSlowly has another program fill the disk, and not notice that it is full until the store has
// failed at some writes. Meanwhile it takes whatever the store gives up.
func (d *smallDisk) fillSlowly(failedWrites int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.greedy = true
	d.overlap = failedWrites
}

func (d *smallDisk) isFilling() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.greedy
}

func (d *smallDisk) noteFailedWrite() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.overlap == 1 {
		d.greedy = false
	}
	d.overlap = max(d.overlap-1, 0)
}

// takeBlocks leaves the rest of the head without blocks, and has another program take those. That is how a
// filesystem that copies on write treats them.
func (d *smallDisk) takeBlocks(s *Store) {
	d.mu.Lock()
	defer d.mu.Unlock()
	allocated := d.files[s.dir.join(s.log.head.name())]
	d.taken += *allocated - int64(s.log.head.used)
	*allocated = int64(s.log.head.used)
}

func (d *smallDisk) used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := d.free()
	return d.total - d.taken - free
}

func (d *smallDisk) unfill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.taken = 0
	d.greedy = false
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := d.free()
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(d.total), UsedBytes: uint64(d.total - free)}, nil
}

func (d *smallDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(path)
	return d.OpenReadWrite(path, category)
}

func (d *smallDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[path] == nil {
		d.files[path] = new(int64)
	}
	file, err := d.FS.OpenReadWrite(path, category)
	return &smallFile{File: file, disk: d, path: path, allocated: d.files[path]}, err
}

func (d *smallDisk) Remove(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.files, path)
	return d.FS.Remove(path)
}

func (d *smallDisk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[to] = d.files[from]
	delete(d.files, from)
	return d.FS.Rename(from, to)
}

type smallFile struct {
	vfs.File
	disk      *smallDisk
	path      string
	allocated *int64
	offset    int64
}

var errDiskFull = &fs.PathError{Op: "write", Err: syscall.ENOSPC}

// allocate grows the file towards an end, and returns how far it got.
func (f *smallFile) allocate(end int64) int64 {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	*f.allocated = max(*f.allocated, min(end, *f.allocated+f.disk.free()))
	return min(end, *f.allocated)
}

func (f *smallFile) Preallocate(at, length int64) error {
	if f.allocate(at+length) < at+length {
		f.disk.noteFailedWrite()
		return errDiskFull
	}
	return nil
}

func (f *smallFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

// WriteAt writes as much as fits, as a real disk does.
func (f *smallFile) WriteAt(b []byte, at int64) (int, error) {
	fits := int(max(f.allocate(at+int64(len(b)))-at, 0))
	if fits > 0 {
		if _, err := f.File.WriteAt(b[:fits], at); err != nil {
			return 0, err
		}
	}
	if fits < len(b) {
		f.disk.noteFailedWrite()
		return fits, errDiskFull
	}
	return fits, nil
}
