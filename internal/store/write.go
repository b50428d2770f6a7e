package store

import (
	"errors"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// write is some bytes for a place in a file.
type write struct {
	file  vfs.File
	bytes []byte
	at    int
}

// mostWrites is how many are made at once: a frame and its echo.
const mostWrites = 2

// writeAndSyncOnThreads is how every system can make writes at the same time.
func writeAndSyncOnThreads(writes ...write) (errs [mostWrites]error) {
	var others sync.WaitGroup
	last := len(writes) - 1
	for i, w := range writes[:last] {
		others.Go(func() { errs[i] = writeAndSync(w.file, w.bytes, w.at) })
	}
	errs[last] = writeAndSync(writes[last].file, writes[last].bytes, writes[last].at)
	others.Wait()
	for i, w := range writes {
		if file, ok := w.file.(*directFile); ok && errs[i] == nil {
			file.size = max(file.size, w.at+len(w.bytes))
		}
	}
	return errs
}

// writeAndSync starts again if it is interrupted, since a sync that failed may have dropped the write.
func writeAndSync(file vfs.File, b []byte, at int) error {
	return uninterrupted(func() error {
		if _, err := file.WriteAt(b, int64(at)); err != nil {
			return err
		}
		return file.SyncData()
	})
}

func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
