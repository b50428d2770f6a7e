//go:build !go1.27 && !untestedgo

// To admit a later release of Go, read what it has changed in these two functions, raise the number here and in
// goroutine_linux.go, and run .ci/run with it.

package beacon

import (
	"runtime"
	"syscall"
	"unsafe"
)

// UntestedGo reports whether the beacon has to wait for the scheduler, like any goroutine.
const UntestedGo = false

// The runtime has promised to keep these two (go.dev/issue/67401), but not what may be done between them.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
//go:norace
func (t *thread) run() {
	entersyscallblock()
	t.loop()
	exitsyscall()
	runtime.KeepAlive(t) // The collector does not look into loop's frame.
}

// sleep reports whether the nap was whole.
//
//go:nosplit
//go:norace
func (t *thread) sleep() bool {
	_, _, interrupted := syscall.RawSyscall6(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t.nap)), 0, 0, 0, 0, 0)
	return interrupted == 0
}
