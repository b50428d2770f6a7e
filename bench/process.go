package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// cpuSet is a list of cores, and a flag.Value.
type cpuSet []int

// halveCPUs divides the cores that this process may use.
func halveCPUs() (lower, upper cpuSet) {
	var allowed unix.CPUSet
	var all cpuSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		for cpu := 0; len(all) < allowed.Count(); cpu++ {
			if allowed.IsSet(cpu) {
				all = append(all, cpu)
			}
		}
	}
	return all[:(len(all)+1)/2], all[len(all)/2:]
}

func (s *cpuSet) String() string {
	var parts []string
	for _, cpu := range *s {
		parts = append(parts, strconv.Itoa(cpu))
	}
	return strings.Join(parts, ",")
}

func (s *cpuSet) Set(text string) error {
	*s = nil
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || first > last {
			return fmt.Errorf("%q is neither a core nor a range such as 0-15", part)
		}
		for cpu := first; cpu <= last; cpu++ {
			*s = append(*s, cpu)
		}
	}
	return nil
}

// pinSelf moves every thread of this process to the cores.
func (s *cpuSet) pinSelf() error {
	runtime.GOMAXPROCS(len(*s))
	if out, err := exec.Command("taskset", "-apc", s.String(), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

// pin makes a command run on the cores.
func (s *cpuSet) pin(cmd *exec.Cmd) (err error) {
	cmd.Args = append([]string{"taskset", "-c", s.String(), cmd.Path}, cmd.Args[1:]...)
	cmd.Path, err = exec.LookPath("taskset")
	return err
}

// spawn starts a server that lasts until the end of the trial. An empty program is this one.
func (t *trial) spawn(name, program string, args ...string) error {
	return t.spawnOn(t.serverCPUs, name, program, args...)
}

func (t *trial) spawnOn(cpus cpuSet, name, program string, args ...string) (err error) {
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
	if err := cpus.pin(cmd); err != nil {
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

// usage returns the CPU time of some processes and their finished children, and their resident bytes.
func usage(pids ...int) (cpu time.Duration, resident int64) {
	const clockTick = 10 * time.Millisecond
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
