package beacon

import (
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func connect(t *testing.T) (near, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)); err == nil {
		far, err = l.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// hogUntilReadable keeps its processor, with preemption blocked, until a socket has something to read.
func hogUntilReadable(fd uintptr) bool {
	poll, limit := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.Timespec{Sec: 10}
	blocked := uint64(1) << (syscall.SIGURG - 1)
	ready, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&limit)), uintptr(unsafe.Pointer(&blocked)), 8, 0)
	return ready == 1
}

func TestItFlashesWhileNoGoroutineCanRun(t *testing.T) {
	if UntestedGo {
		t.Skip("the beacon is an ordinary goroutine in this build")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	b := Start(20 * time.Millisecond)
	defer b.Close()
	near, far := connect(t)
	time.Sleep(time.Millisecond) // The beacon's goroutine gets its only turn.
	runtime.GC()
	raw, _ := far.SyscallConn()
	if _, err := b.Add(near, nil); err != nil {
		t.Fatal(err)
	}
	raw.Control(func(fd uintptr) {
		if !hogUntilReadable(fd) || b.Rest() == 0 {
			t.Error("there was no flash")
		}
	})
}

func TestARemovedConnectionEndsAtOnce(t *testing.T) {
	b := Start(time.Hour)
	defer b.Close()
	near, far := connect(t)
	remove, err := b.Add(near, nil)
	if err != nil {
		t.Fatal(err)
	}
	remove()
	near.Close()
	far.SetDeadline(time.Now().Add(10 * time.Second))
	if flashes, err := io.ReadAll(far); err != nil || len(flashes) > 0 {
		t.Errorf("read %d flashes, and the error %v", len(flashes), err)
	}
}
