package store

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingDisk knows the most tables that were ever open for reading at once.
type countingDisk struct {
	vfs.FS
	mu         sync.Mutex
	open, most int
	// closing is how long a table takes to close.
	closing time.Duration
}

type countedFile struct {
	vfs.File
	disk *countingDisk
}

func (d *countingDisk) add(files int) (most int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open += files
	d.most = max(d.most, d.open)
	return d.most
}

func (d *countingDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	d.add(1)
	return countedFile{file, d}, nil
}

func (f countedFile) Close() error {
	time.Sleep(f.disk.closing)
	f.disk.add(-1)
	return f.File.Close()
}

const testRanges = 8

// checkpointEveryRange makes a checkpoint that a reader of any range has to open.
func checkpointEveryRange(t *testing.T, s *Store, number int) {
	b := s.NewBatch()
	for i := range testRanges {
		b.Set(fmt.Append(nil, i, ":", number), nil)
	}
	must(t, s.Commit(b))
	must(t, checkpointNow(s))
}

func TestCheckpointsAreCompactedBeforeTheyNeedTooManyFiles(t *testing.T) {
	const share = 128
	disk := &countingDisk{FS: vfs.NewMem()}
	s, err := Open(dir, Options{FS: disk, MaxOpenFiles: share})
	must(t, err)
	defer s.Close()
	s.started.Do(func() {})
	for i := range maxCheckpoints {
		checkpointEveryRange(t, s, i)
		for worked := true; worked; {
			worked, err = s.workOnce()
			must(t, err)
		}
	}
	if most := disk.add(0); most > share {
		t.Errorf("%d tables were open at once", most)
	}
}

// The checkpoints are from a run with a higher limit. One reader needs them all, but no more than one may.
func TestAStartOpensManyCheckpointsOnlyOnce(t *testing.T) { startAmongManyCheckpoints(t, 0) }

// On a busy machine, Pebble's closing of files in the background falls behind.
func TestAStartDoesNotOpenCheckpointsAgainWhileTheyAreBeingClosed(t *testing.T) {
	startAmongManyCheckpoints(t, time.Millisecond)
}

func startAmongManyCheckpoints(t *testing.T, closing time.Duration) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(testRanges / 2))
	const checkpoints = maxCheckpoints - 10
	disk := &countingDisk{FS: vfs.NewMem(), closing: closing}
	s := mustOpen(t, disk.FS)
	s.started.Do(func() {})
	for i := range checkpoints {
		checkpointEveryRange(t, s, i)
	}
	must(t, s.Close())

	s, err := Open(dir, Options{FS: disk, MaxOpenFiles: 128})
	must(t, err)
	defer s.Close()
	s.started.Do(func() {})
	var splits [][]byte
	for i := range testRanges {
		splits = append(splits, fmt.Append(nil, i))
	}
	must(t, s.Scan(func(key, _ []byte) error {
		if strings.HasSuffix(string(key), ":0") {
			// Each later range begins while others are being read.
			time.Sleep(time.Duration(key[0]-'0'+1) * 10 * time.Millisecond)
		}
		return nil
	}, splits...))
	// Pebble closes files in the background, so some may linger.
	if most := disk.add(0); most > checkpoints+64 {
		t.Errorf("%d tables were open at once, of %d", most, checkpoints)
	}
}
