//go:build amd64 || arm64

package store

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/brightgate/tutti/internal/base/unscheduled"
)

// A submitter is a thread that hands a queue's writes to the kernel. That call blocks if the disk hangs, so no goroutine may make it raw.
// But an ordinary call wakes Go's monitor thread, which then looks round every 20 µs, at each sync.
type submitter struct {
	// calls counts those of submit, and writes is what the last was given. Only submit changes them.
	calls, writes, wakes uint32
	// untaken is how many of those the kernel has refused. The thread stores it before it adds that many to the count of ended writes.
	untaken uint32
	ended   uint64

	// note is written, without anybody waiting, whenever notes has changed.
	notes            uint32
	note             [16]byte
	noteFd           uintptr
	context, endedFd uintptr
	list             *[mostWrites]*request
}

const futexWait, futexWake = 128, 129 // the private ones

func startSubmitter(context uintptr, list *[mostWrites]*request, endedFd int) *submitter {
	s := &submitter{context: context, endedFd: uintptr(endedFd), list: list}
	go s.run()
	return s
}

// submit starts so many writes of the list, or ends the thread if there are none. All earlier ones must have ended.
func (s *submitter) submit(writes int) {
	atomic.StoreUint32(&s.untaken, 0)
	atomic.StoreUint32(&s.writes, uint32(writes))
	atomic.AddUint32(&s.calls, 1)
	s.wake()
}

func (s *submitter) wake() {
	atomic.AddUint32(&s.wakes, 1)
	syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.wakes)), futexWake, 1)
}

// testify has the thread write the witness, and reports whether there is a thread. This is a trial: it ignores errors, and the write can be torn.
func (q *queue) testify(fd uintptr, number uint64) bool {
	s := q.submitter
	if s == nil {
		return false
	}
	s.noteFd = fd
	binary.LittleEndian.PutUint64(s.note[:], number)
	binary.LittleEndian.PutUint64(s.note[8:], ^number)
	atomic.AddUint32(&s.notes, 1)
	s.wake()
	return true
}

// leftOut is for writes that have ended.
func (s *submitter) leftOut() int { return int(atomic.LoadUint32(&s.untaken)) }

//go:nosplit
//go:norace
func (s *submitter) run() {
	unscheduled.Enter()
	s.loop()
	unscheduled.Leave()
	runtime.KeepAlive(s)
}

//go:nosplit
//go:norace
//go:noinline
func (s *submitter) loop() {
	var served, noted uint32
	for {
		wakes := unscheduled.Load(&s.wakes)
		if unscheduled.Load(&s.calls) == served {
			if notes := unscheduled.Load(&s.notes); notes != noted {
				noted = notes
				syscall.RawSyscall6(syscall.SYS_PWRITE64, s.noteFd, uintptr(unsafe.Pointer(&s.note)), 16, 0, 0, 0)
			} else {
				syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.wakes)), futexWait, uintptr(wakes), 0, 0, 0)
			}
			continue
		}
		served++
		writes := uintptr(unscheduled.Load(&s.writes))
		if writes == 0 {
			return
		}
		taken, _, errno := syscall.RawSyscall6(syscall.SYS_IO_SUBMIT, s.context, writes, uintptr(unsafe.Pointer(s.list)), 0, 0, 0)
		if errno != 0 {
			taken = 0
		}
		if s.ended = uint64(writes - taken); s.ended > 0 {
			unscheduled.Store(&s.untaken, uint32(s.ended))
			syscall.RawSyscall6(syscall.SYS_WRITE, s.endedFd, uintptr(unsafe.Pointer(&s.ended)), unsafe.Sizeof(s.ended), 0, 0, 0)
		}
	}
}
