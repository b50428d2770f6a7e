package devcluster

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawn starts a child that cannot outlive this process, however this process ends. The child
// has its own process group, so that a terminal's ^C is ours to pass on.
func spawn(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	done := make(chan error)
	parentThread() <- func() { done <- cmd.Start() }
	return <-done
}

// parentThread runs functions on a thread that never exits: the kernel sends Pdeathsig when
// the thread that forked ends, not the process.
var parentThread = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// awaitStop returns when a child has stopped or exited, and leaves it to be waited for.
func awaitStop(pid int) {
	var info unix.Siginfo
	for unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}
