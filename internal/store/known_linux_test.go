//go:build amd64 || arm64

package store

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/lab/knownbug"
)

// filterSubmit has the kernel answer this process's every io_submit with an action.
func filterSubmit(t *testing.T, action uint32) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_IO_SUBMIT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: action},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	must(t, unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}))
	must(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Skipf("this system takes no filter: %v", errno)
	}
}

// A filter cannot be taken off, so each write is made by a copy of this program.
func TestKnownK27AFilterThatKillsForIOSubmitKillsTheFirstWrite(t *testing.T) {
	actions := map[string]uint32{"fail": unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM), "kill": unix.SECCOMP_RET_KILL_PROCESS}
	root, isCopy := os.LookupEnv("FILTERED_DIR")
	if !isCopy {
		root = t.TempDir()
	}
	dir := directory{vfs.Default, root}
	file, err := dir.openForWrites("log")
	must(t, err)
	defer file.Close()
	block, q := write{dir.uncached(file, "log"), aligned(blockBytes), 0}, new(queue)
	defer func() { must(t, q.close()) }()
	if isCopy {
		filterSubmit(t, actions[os.Getenv("FILTER")])
		for range 2 { // The first lengthens the file, and so goes round the queue.
			must(t, q.writeAndSync(block)[0])
		}
		return
	}
	if direct, ok := block.file.(*directFile); !ok || !q.open(direct) {
		t.Skip("this system has no queue for direct writes")
	}
	writeUnder := func(filter string) error {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "FILTERED_DIR="+root, "FILTER="+filter)
		out, err := cmd.CombinedOutput()
		if exit, failed := errors.AsType[*exec.ExitError](err); err != nil && (!failed || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGSYS) {
			t.Fatalf("%v\n%s", err, out)
		}
		return err
	}
	must(t, writeUnder("fail"))
	knownbug.Expect(t, "K27", writeUnder("kill"))
}
