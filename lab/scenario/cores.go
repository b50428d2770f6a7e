package scenario

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
)

// leaveCoresForClients keeps a node off a quarter of the cores, if the system has taskset. Clients
// have machines of their own in a real fleet. Here they are one process among many, and while all
// the nodes are busy they would get too little time to send the load, let alone to be measured.
func leaveCoresForClients(node *exec.Cmd) {
	taskset, err := exec.LookPath("taskset")
	cores := allowedCores()
	if err != nil || len(cores) < 4 {
		return
	}
	node.Args = append([]string{taskset, "-c", strings.Join(cores[len(cores)/4:], ","), node.Path}, node.Args[1:]...)
	node.Path = taskset
}

// allowedCores returns the numbers of the cores that this process may use, or nil if that is not known.
func allowedCores() (cores []string) {
	status, _ := os.ReadFile("/proc/self/status")
	list := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status)
	if list == nil {
		return nil
	}
	for span := range strings.SplitSeq(string(list[1]), ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // A single core leaves last at zero.
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}
