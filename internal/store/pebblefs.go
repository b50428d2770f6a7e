package store

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleFS is the filesystem as Pebble sees it. The store writes every table itself, so Pebble
// writes only small files, chiefly the manifest: its list of tables.
//
// Pebble appends to the manifest, which rewrites the block that holds the entries before, and it
// cannot survive a write that fails. So here its files are kept in memory, and each sync replaces
// the file on disk with a new one. That cannot tear, and can safely be tried again.
type pebbleFS struct {
	vfs.FS
	// persist repeats a change until the disk has room for it. If it returns, the change is made.
	persist func(change func() error)
	// mu guards the one temporary file.
	mu sync.Mutex
}

const replacementName = "replacement.tmp"

func (fs *pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inert, err := vfs.NewMem().Create("file", category)
	// Pebble makes a log of its own even when that is turned off. Nothing is ever in it.
	if err != nil || strings.HasSuffix(name, ".log") {
		return inert, err
	}
	return &wholeFile{File: inert, fs: fs, name: name, changed: true}, nil
}

func (fs *pebbleFS) Rename(from, to string) error {
	fs.persist(func() error { return fs.FS.Rename(from, to) })
	return nil
}

func (fs *pebbleFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return pebbleDir{dir, fs}, nil
}

func (fs *pebbleFS) replace(name string, contents []byte) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	dir := fs.PathDir(name)
	temporary := fs.PathJoin(dir, replacementName)
	file, err := fs.FS.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(contents, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.FS.Rename(temporary, name); err != nil {
		return err
	}
	return syncDir(fs.FS, dir)
}

type pebbleDir struct {
	vfs.File
	fs *pebbleFS
}

func (d pebbleDir) Sync() error {
	d.fs.persist(d.File.Sync)
	return nil
}

// wholeFile is a file that reaches the disk whole or not at all.
type wholeFile struct {
	vfs.File
	fs       *pebbleFS
	name     string
	contents []byte
	changed  bool
}

func (f *wholeFile) Write(b []byte) (int, error) {
	f.contents = append(f.contents, b...)
	f.changed = true
	return len(b), nil
}

func (f *wholeFile) Sync() error {
	if f.changed {
		f.fs.persist(func() error { return f.fs.replace(f.name, f.contents) })
		f.changed = false
	}
	return nil
}

func (f *wholeFile) SyncData() error { return f.Sync() }

func (f *wholeFile) Close() error { return errors.Join(f.Sync(), f.File.Close()) }
