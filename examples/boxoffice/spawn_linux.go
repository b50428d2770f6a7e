package main

import (
	"os/exec"
	"runtime"
	"syscall"
)

// spawn starts a child that is told to stop when this process ends, however that happens.
func spawn(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	started := make(chan error)
	go func() {
		// The kernel sends the signal when the thread that started the child ends, so this one never does.
		runtime.LockOSThread()
		started <- cmd.Start()
		select {}
	}()
	return <-started
}
