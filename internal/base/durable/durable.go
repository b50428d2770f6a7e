// Package durable changes directories in ways that a power cut cannot undo.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// LockFile is the file that a process locks to have a directory to itself.
const LockFile = "lock"

// MakeDir is os.MkdirAll for a private directory, and syncs the parent of each that it makes.
func MakeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a directory durable. Syncing a file does not do that for its name.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
