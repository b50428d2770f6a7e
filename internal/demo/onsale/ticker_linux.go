package onsale

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ticker is a kernel timer that is read through Go's network poller. The runtime's own timers
// sleep in whole milliseconds when the process is idle, which would add up to one to every
// measured wait, and spinning instead would take a core from the system under test.
type ticker struct {
	timer *os.File
	raw   syscall.RawConn
}

func newTicker(first, every time.Duration) (ticker, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return ticker{}, fmt.Errorf("creating a timer: %w", err)
	}
	t := ticker{timer: os.NewFile(uintptr(fd), "timer")}
	t.raw, _ = t.timer.SyscallConn() // It fails only for a nil file.
	schedule := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(first)), Interval: unix.NsecToTimespec(int64(every))}
	for ; first <= 0; first += every { // keeps the phase; a zero would disarm it
		schedule.Value = unix.NsecToTimespec(int64(first + every))
	}
	if err := unix.TimerfdSettime(fd, 0, &schedule, nil); err != nil {
		t.stop()
		return ticker{}, fmt.Errorf("setting a timer: %w", err)
	}
	return t, nil
}

// wait reads without telling the scheduler, which would wake its monitor thread at every tick.
func (t ticker) wait() error {
	var errno syscall.Errno
	err := t.raw.Read(func(fd uintptr) bool {
		var ticks uint64
		_, _, errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&ticks)), unsafe.Sizeof(ticks))
		return errno != unix.EAGAIN
	})
	if errno != 0 && err == nil {
		err = os.NewSyscallError("reading a timer", errno)
	}
	return err
}

func (t ticker) stop() { t.timer.Close() }
