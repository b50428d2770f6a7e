package store

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/codec"
)

const (
	formatVersion = 3
	// The file formatName has the version, the salt, and their checksum. A new store writes it last.
	formatName    = "FORMAT"
	temporaryName = "FORMAT.tmp"
	lockName      = "LOCK"
)

// directory is where a store's files are.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) openForWrites(name string) (vfs.File, error) {
	return d.fs.OpenReadWrite(d.join(name), vfs.WriteCategoryUnspecified)
}

// directFile is a file of the operating system's that bypasses the cache. Only such a one can be written through a queue.
type directFile struct {
	vfs.File
	path string
	// size is no more than the file's.
	size int
}

// uncached returns an open file, which from now on bypasses the cache if it can.
func (d directory) uncached(file vfs.File, name string) vfs.File {
	if !bypassCache(file) || d.fs != vfs.Default {
		return file
	}
	if info, err := file.Stat(); err == nil {
		return &directFile{file, d.join(name), int(info.Size())}
	}
	return file
}

// reopen is openForWrites for a file that must be there. One that was made anew would have no blocks, and no name after a power cut.
func (d directory) reopen(name string) (vfs.File, error) {
	if _, err := d.fs.Stat(d.join(name)); err != nil {
		return nil, err
	}
	return d.openForWrites(name)
}

// make syncs every parent, or a power cut could take the new directory and all that is in it.
func (d directory) make() error {
	parent := directory{d.fs, d.fs.PathDir(d.path)}
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) || parent.path == d.path {
		return err
	}
	if err := parent.make(); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (d directory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// remove removes the files whose names pass a test.
func (d directory) remove(test func(name string) bool) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if test(name) {
			err = errors.Join(err, d.fs.Remove(d.join(name)))
		}
	}
	return err
}

func (d directory) writeFormat(salt uint64) error {
	b := codec.AppendFixed(codec.AppendUint(nil, formatVersion), salt)
	file, err := d.fs.Create(d.join(temporaryName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(file, codec.AppendFixed(b, uint64(checksum(b))), 0), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(d.join(temporaryName), d.join(formatName)); err != nil {
		return err
	}
	return d.sync()
}

func (d directory) readFormat() (salt uint64, err error) {
	file, err := d.fs.Open(d.join(formatName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	b, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	const checksumBytes = 8
	body := b[:max(len(b)-checksumBytes, 0)]
	if sum := codec.NewReader(b[len(body):]); sum.Fixed() != uint64(checksum(body)) || len(body) == 0 {
		return 0, errors.New("its file " + formatName + " fails its checksum")
	}
	r := codec.NewReader(body)
	if r.Uint() != formatVersion {
		return 0, ErrFormat
	}
	return r.Fixed(), r.Finish()
}
