package memory

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// GatherHugePages asks the kernel to replace the small pages of a heap of the given size with huge ones,
// wherever nearly all are in use. It may take long, but holds up other threads only while one huge page
// is copied. Where the kernel cannot or may not, nothing happens.
func GatherHugePages(heapBytes uintptr) {
	// Go does not say where its heap is, but keeps it in one piece, and this is somewhere in it.
	present := make([]byte, hugePageBytes/unix.Getpagesize())
	within := uintptr(unsafe.Pointer(&present[0])) &^ (hugePageBytes - 1)
	heapBytes &^= hugePageBytes - 1
	// Each request disturbs every processor, so a run of pages takes just one.
	run, end := within-min(heapBytes, within), within+heapBytes+hugePageBytes
	for at := run; at <= end; at += hugePageBytes {
		if at < end && isDense(at, present) {
			continue
		}
		if at > run {
			unix.Syscall(unix.SYS_MADVISE, run, at-run, unix.MADV_COLLAPSE)
		}
		run = at + hugePageBytes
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
