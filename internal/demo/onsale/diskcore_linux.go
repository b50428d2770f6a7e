package onsale

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// LeaveDiskCore keeps this process off the core that ends most of the machine's disk writes, if there is one, and returns that.
//
// A virtual disk often has one interrupt. Beside a local cluster its core is half busy with work that comes first, and a
// generator's thread waits there for milliseconds. An open loop would count that against the store.
func LeaveDiskCore() (core int, left bool) {
	const leastCores = 4
	counts, _ := os.ReadFile("/proc/softirqs")
	core, found := diskCore(string(counts))
	var allowed unix.CPUSet
	if !found || unix.SchedGetaffinity(0, &allowed) != nil || !allowed.IsSet(core) || allowed.Count() < leastCores {
		return 0, false
	}
	allowed.Clear(core)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), allowed.Count()))
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		left = unix.SchedSetaffinity(id, &allowed) == nil || left
	}
	return core, left
}

// diskCore returns the core that has had more of the disks' work than all others together, given the text of /proc/softirqs.
func diskCore(softirqs string) (core int, found bool) {
	for line := range strings.Lines(softirqs) {
		row, isDisks := strings.CutPrefix(strings.TrimSpace(line), "BLOCK:")
		if !isDisks {
			continue
		}
		counts, total := []uint64{}, uint64(0)
		for field := range strings.FieldsSeq(row) {
			count, _ := strconv.ParseUint(field, 10, 64)
			counts, total = append(counts, count), total+count
		}
		core = slices.IndexFunc(counts, func(count uint64) bool { return count > total/2 })
		return core, core >= 0
	}
	return 0, false
}
