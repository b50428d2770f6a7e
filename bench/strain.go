package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// strain is what the machine did in one second, or has done so far.
type strain struct {
	// ran and waited are for how long the busiest node's threads had a core, and went without.
	ran, waited time.Duration
	// stolen is the time that the host of a virtual machine withheld from all its cores.
	stolen time.Duration
}

const strainColumns = "the busiest node's cores and its waits for one, cores stolen by the host"

func (s strain) String() string {
	return fmt.Sprintf("%4.1f %4.1f %4.1f", s.ran.Seconds(), s.waited.Seconds(), s.stolen.Seconds())
}

// watchStrain returns that of each Unix second.
func (t *trial) watchStrain(ctx context.Context, from time.Time, length time.Duration) map[int64]strain {
	seconds := map[int64]strain{}
	var before []strain
	for at := from; at.Sub(from) <= length && wait.For(ctx, time.Until(at)); at = at.Add(time.Second) {
		var now []strain
		for _, n := range t.cluster.dev.Nodes() {
			now = append(now, strainSoFar(n.PID()))
		}
		for i, was := range before {
			if ran := now[i].ran - was.ran; ran > seconds[at.Unix()-1].ran {
				seconds[at.Unix()-1] = strain{ran, now[i].waited - was.waited, now[i].stolen - was.stolen}
			}
		}
		before = now
	}
	return seconds
}

func strainSoFar(pid int) (s strain) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, thread := range threads {
		var ran, waited time.Duration
		stat, _ := os.ReadFile(thread)
		fmt.Sscan(string(stat), &ran, &waited)
		s.ran, s.waited = s.ran+ran, s.waited+waited
	}
	var other string
	stat, _ := os.ReadFile("/proc/stat")
	fmt.Sscan(string(stat), &other, &other, &other, &other, &other, &other, &other, &other, &s.stolen)
	s.stolen *= clockTick
	return s
}
