// Package cores keeps the servers and the load of a benchmark on processors of their own.
package cores

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Set is a list of cores, and a flag.Value.
type Set []int

// Halves divides the cores that this process may use.
func Halves() (lower, upper Set) {
	var allowed unix.CPUSet
	var all Set
	if unix.SchedGetaffinity(0, &allowed) == nil {
		for cpu := 0; len(all) < allowed.Count(); cpu++ {
			if allowed.IsSet(cpu) {
				all = append(all, cpu)
			}
		}
	}
	return all[:(len(all)+1)/2], all[len(all)/2:]
}

func (s *Set) String() string {
	var parts []string
	for _, cpu := range *s {
		parts = append(parts, strconv.Itoa(cpu))
	}
	return strings.Join(parts, ",")
}

func (s *Set) Set(text string) error {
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

// PinSelf moves every thread of this process to the cores.
func (s *Set) PinSelf() error {
	runtime.GOMAXPROCS(len(*s))
	if out, err := exec.Command("taskset", "-apc", s.String(), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

// Pin makes a command run on the cores.
func (s *Set) Pin(cmd *exec.Cmd) (err error) {
	cmd.Args = append([]string{"taskset", "-c", s.String(), cmd.Path}, cmd.Args[1:]...)
	cmd.Path, err = exec.LookPath("taskset")
	return err
}
