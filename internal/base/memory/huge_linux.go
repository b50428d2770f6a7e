package memory

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// Gather asks the kernel to replace the small pages of a heap of the given size with huge ones,
// wherever nearly all are in use. Where the kernel cannot or may not, nothing happens.
//
// A busy thread soon touches the page that is being copied, and then waits. So after each page, rest is told
// how long that took. It may sleep, and reports whether to go on.
func (h HugePages) Gather(heapBytes uintptr, rest func(took time.Duration) bool) {
	spare, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer unix.Munmap(spare)
	unix.Madvise(spare, unix.MADV_HUGEPAGE)
	// Go does not say where its heap is, but keeps it in one piece, and this is somewhere in it.
	present := make([]byte, hugePageBytes/unix.Getpagesize())
	within := uintptr(unsafe.Pointer(&present[0])) &^ (hugePageBytes - 1)
	heapBytes &^= hugePageBytes - 1
	for at := within - min(heapBytes, within); at <= within+heapBytes; at += hugePageBytes {
		if !isDense(at, present) {
			delete(h, at)
			continue
		}
		release := stayOnThisCore()
		if !h[at] {
			h[at] = true
			freeWarmPage((uintptr(unsafe.Pointer(&spare[0])) + hugePageBytes) &^ (hugePageBytes - 1))
		}
		began := time.Now()
		unix.Syscall(unix.SYS_MADVISE, at, hugePageBytes, unix.MADV_COLLAPSE)
		if release(); !rest(time.Since(began)) {
			return
		}
	}
}

// freeWarmPage takes a huge page at a spare address and gives it back, so that it is the next which the kernel hands out on this
// core. The host of a virtual machine may need 10 ms to supply a page that has not been used lately. Here nobody waits for that.
func freeWarmPage(spare uintptr) {
	unix.Syscall(unix.SYS_MADVISE, spare, 1, unix.MADV_POPULATE_WRITE)
	unix.Syscall(unix.SYS_MADVISE, spare, hugePageBytes, unix.MADV_DONTNEED)
}

func stayOnThisCore() (release func()) {
	runtime.LockOSThread()
	var allowed, only unix.CPUSet
	var core uint32
	if unix.SchedGetaffinity(0, &allowed) == nil {
		unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
		only.Set(int(core))
		unix.SchedSetaffinity(0, &only)
	}
	return func() {
		unix.SchedSetaffinity(0, &allowed)
		runtime.UnlockOSThread()
	}
}

// isDense reports whether a huge page at an address would take little more memory than is there already.
func isDense(at uintptr, present []byte) bool {
	_, _, err := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&present[0])))
	absent := 0
	for _, page := range present {
		absent += int(^page & 1)
	}
	return err == 0 && absent <= len(present)/8
}
