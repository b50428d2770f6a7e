//go:build amd64 || arm64

package store

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestAQueueSyncsBothWritesAndTellsWhichFailed(t *testing.T) {
	dir := directory{vfs.Default, t.TempDir()}
	names := [2]string{"first", "second"}
	var writes [2]write
	for i, name := range names {
		file, err := dir.openForWrites(name)
		must(t, err)
		defer file.Close()
		writes[i] = write{dir.uncached(file, name), aligned(blockBytes), i * blockBytes}
	}
	q := new(queue)
	defer func() { must(t, q.close()) }()
	if file, ok := writes[0].file.(*directFile); !ok || !q.open(file) {
		t.Skip("this system has no queue for direct writes")
	}
	if errs := q.writeAndSync(writes[:]...); errors.Join(errs[:]...) != nil || q.requests[0].length != 0 {
		t.Fatalf("writes that lengthen their files have gone through the queue, or failed: %v", errs)
	}
	// A file that is open for reading fails as its write is submitted, and a misaligned write fails afterwards.
	readOnly, err := dir.fs.Open(dir.join(names[0]))
	must(t, err)
	defer readOnly.Close()
	faults := map[syscall.Errno]func(*write){
		syscall.EBADF:  func(w *write) { w.file = &directFile{readOnly, "file", blockBytes * mostWrites} },
		syscall.EINVAL: func(w *write) { w.bytes = w.bytes[1:] },
	}
	var round byte
	for errno, spoil := range faults {
		for _, bad := range []int{0, 1, -1} {
			round++
			tried := writes
			for i := range tried {
				copy(tried[i].bytes, bytes.Repeat([]byte{2*round + byte(i)}, blockBytes))
				if i == bad {
					spoil(&tried[i])
				}
			}
			for i, err := range q.writeAndSync(tried[:]...) {
				if q.requests[i].writeFlags != unix.RWF_DSYNC {
					t.Errorf("write %d did not ask for a sync", i)
				}
				if i == bad {
					if !errors.Is(err, errno) {
						t.Errorf("write %d gave %v, and not %v", i, err, errno)
					}
					continue
				}
				must(t, err)
				if got, _ := os.ReadFile(dir.join(names[i])); !bytes.Equal(got, append(make([]byte, tried[i].at), tried[i].bytes...)) {
					t.Errorf("file %d lacks its write of round %d", i, round)
				}
			}
		}
	}
}
