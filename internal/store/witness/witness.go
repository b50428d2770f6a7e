// Package witness keeps the number of a log's last write in a file of its own. That tells a start
// that the write's sync has succeeded, and that a log without it is damaged.
//
// The witness is given each number once that write is durable, and is synced later, not with the write.
// So a power cut can make it forget, but never accuse falsely.
package witness

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Name is that of the file.
const Name = "WITNESS"

// Witness is the open file. Sync may overlap with Testify.
type Witness struct {
	File      vfs.File
	testimony [16]byte
	unsynced  atomic.Bool
}

// Testify writes the number and its complement, so that a torn write says nothing.
func (w *Witness) Testify(number uint64) error {
	_, err := w.File.WriteAt(codec.AppendFixed(codec.AppendFixed(w.testimony[:0], number), ^number), 0)
	w.unsynced.Store(true)
	return err
}

// Sync does nothing unless there has been a testimony since it last succeeded.
func (w *Witness) Sync() error {
	if !w.unsynced.Swap(false) {
		return nil
	}
	err := w.File.SyncData()
	if err != nil {
		w.unsynced.Store(true)
	}
	return err
}

// Read returns the number that a witness has, or zero.
func Read(file io.ReaderAt) (uint64, error) {
	var testimony [16]byte
	n, err := file.ReadAt(testimony[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	r := codec.NewReader(testimony[:n])
	if number := r.Fixed(); r.Fixed() == ^number {
		return number, nil
	}
	return 0, nil
}
