package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/brightgate/tutti/bench/cores"
)

// spawn starts a server that lasts until the end of the trial. An empty program is this one.
func (t *trial) spawn(name, program string, args ...string) error {
	return t.spawnOn(t.serverCPUs, name, program, args...)
}

func (t *trial) spawnOn(cpus cores.Set, name, program string, args ...string) (err error) {
	if program == "" {
		if program, err = os.Executable(); err != nil {
			return err
		}
	}
	log, err := os.Create(filepath.Join(t.data, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+filepath.Join(t.data, "state")) // or a gateway would keep to the last trial's cluster
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cpus.Pin(cmd); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	t.cluster.pids = append(t.cluster.pids, cmd.Process.Pid)
	t.cleanUp = append(t.cleanUp, func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // with the children that Valkey forks
		cmd.Wait()
	})
	return nil
}

// clockTick is the unit of the times in /proc.
const clockTick = 10 * time.Millisecond

// usage returns the CPU time of some processes and their finished children, and their resident bytes.
func usage(pids ...int) (cpu time.Duration, resident int64) {
	for _, pid := range pids {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		field := func(number int) int64 { // as proc(5) numbers them
			if number-3 >= len(fields) {
				return 0
			}
			n, _ := strconv.ParseInt(fields[number-3], 10, 64)
			return n
		}
		cpu += time.Duration(field(14)+field(15)+field(16)+field(17)) * clockTick
		resident += field(24) * int64(os.Getpagesize())
	}
	return cpu, resident
}
