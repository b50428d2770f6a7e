package fault

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is the real filesystem, with a way to undo whatever has not been synced. Writes reach
// the kernel at once, so they outlive a killed process as they should; only a power cut
// takes them back. A file's contents are saved by syncing it, and its name by syncing its directory.
type disk struct {
	vfs.FS
	hooks *Hooks
	steps atomic.Int64

	// mu is held for every change, and for ever after a power cut.
	mu    sync.Mutex
	files map[*file]undoLog
	dirs  map[string]undoLog
}

// undoLog takes changes back, the last one first.
type undoLog []func() error

// unwind undoes all but the first keep changes.
func (u undoLog) unwind(keep int) error {
	var errs []error
	for _, undo := range slices.Backward(u[keep:]) {
		errs = append(errs, undo())
	}
	return errors.Join(errs...)
}

func newDisk(h *Hooks) *disk {
	return &disk{FS: vfs.Default, hooks: h, files: make(map[*file]undoLog), dirs: make(map[string]undoLog)}
}

// Disk returns the filesystem for the node's store.
func (h *Hooks) Disk() vfs.FS { return h.disk }

// cutPower drops everything unsynced if the seed is even. If it is odd, each file and
// directory keeps a random prefix of its changes, which may end in the middle of a write.
func (d *disk) cutPower(seed uint64) error {
	d.mu.Lock()
	random := rand.New(rand.NewPCG(seed, 0))
	keep := func(u undoLog) int { return int(seed%2) * random.IntN(len(u)+1) }
	var errs []error
	for _, u := range d.files {
		errs = append(errs, u.unwind(keep(u)))
	}
	for _, u := range d.dirs {
		// The directory may itself have been taken back.
		if err := u.unwind(keep(u)); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// ready comes before every change. It waits while the disk is stalled.
func (d *disk) ready() State {
	s, _ := d.hooks.await(context.Background(), func(s State) bool { return !s.Stalled })
	if step := d.steps.Add(1); step == s.LastStep && s.PowerCut {
		d.hooks.cutPower(uint64(step))
	} else if step == s.LastStep {
		d.mu.Lock()
		d.hooks.die()
	}
	return s
}

// rebind runs a change to what a name refers to, and notes how to undo it.
func (d *disk) rebind(name string, change func() error, undo func() error) error {
	d.ready()
	d.mu.Lock()
	defer d.mu.Unlock()
	// An open file keeps its contents after its name is gone. The collector closes it.
	old, _ := os.Open(name)
	if err := change(); err != nil {
		return err
	}
	dir := filepath.Dir(name)
	d.dirs[dir] = append(d.dirs[dir], func() error {
		if err := undo(); err != nil || old == nil {
			return err
		}
		contents, err := io.ReadAll(old)
		return errors.Join(err, os.WriteFile(name, contents, 0o600))
	})
	return nil
}

func remover(name string) func() error { return func() error { return os.RemoveAll(name) } }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	err = d.rebind(name, func() (err error) {
		f, err = d.FS.Create(name, category)
		return err
	}, remover(name))
	return d.track(name, f, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if _, err := d.Stat(name); err != nil {
		return d.Create(name, category)
	}
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return d.track(name, f, err)
}

func (d *disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(to, category)
}

func (d *disk) Rename(from, to string) error {
	if filepath.Base(to) == d.hooks.now().Irreplaceable {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EIO}
	}
	return d.rebind(to, func() error { return d.FS.Rename(from, to) }, func() error { return os.Rename(to, from) })
}

func (d *disk) Link(from, to string) error {
	return d.rebind(to, func() error { return d.FS.Link(from, to) }, remover(to))
}

func (d *disk) Remove(name string) error {
	return d.rebind(name, func() error { return d.FS.Remove(name) }, remover(name))
}

func (d *disk) MkdirAll(dir string, perm os.FileMode) error {
	if _, err := d.Stat(dir); err == nil {
		return nil
	}
	return d.rebind(dir, func() error { return d.FS.MkdirAll(dir, perm) }, remover(dir))
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, dir: filepath.Clean(name)}, nil
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.hooks.now().LowSpace {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

func (d *disk) track(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	shadow, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &file{File: f, disk: d, shadow: shadow}, nil
}

// file is a file that is open for writing, or a directory.
type file struct {
	vfs.File
	disk *disk
	dir  string
	// shadow is the same file, and stays open for undoing after the caller has closed its own.
	shadow *os.File
	offset int64
}

func (f *file) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

// WriteAt can be undone in two halves, so that a power cut can tear it.
func (f *file) WriteAt(b []byte, at int64) (int, error) {
	if f.disk.ready().Full {
		return 0, &fs.PathError{Op: "write", Path: f.shadow.Name(), Err: syscall.ENOSPC}
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	info, err := f.shadow.Stat()
	if err != nil {
		return 0, err
	}
	old := make([]byte, max(0, min(int64(len(b)), info.Size()-at)))
	if _, err := f.shadow.ReadAt(old, at); err != nil {
		return 0, err
	}
	undoFrom := func(kept int, size int64) func() error {
		return func() error {
			_, err := f.shadow.WriteAt(old[min(kept, len(old)):], at+int64(kept))
			return errors.Join(err, f.shadow.Truncate(size))
		}
	}
	half := len(b) / 2
	f.disk.files[f] = append(f.disk.files[f], undoFrom(0, info.Size()), undoFrom(half, max(info.Size(), at+int64(half))))
	return f.shadow.WriteAt(b, at)
}

// Truncate only shortens a file. Like a write, it is saved by the next sync.
func (f *file) Truncate(size int64) error {
	f.disk.ready()
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	info, err := f.shadow.Stat()
	if err != nil {
		return err
	}
	removed := make([]byte, max(0, info.Size()-size))
	if _, err := f.shadow.ReadAt(removed, size); err != nil {
		return err
	}
	f.disk.files[f] = append(f.disk.files[f], func() error {
		_, err := f.shadow.WriteAt(removed, size)
		return err
	})
	return f.shadow.Truncate(size)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo only starts writing, and promises nothing.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) sync(real func() error) error {
	d := f.disk
	time.Sleep(d.hooks.now().SyncDelay)
	fail := d.ready().FailSyncs
	if err := real(); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	unsynced := d.files[f]
	delete(d.files, f)
	if fail {
		return errors.Join(os.NewSyscallError("sync", syscall.EIO), unsynced.unwind(0))
	}
	delete(d.dirs, f.dir)
	return nil
}
