package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A cluster is `tutti dev` on cores of its own. Nothing here depends on the binary's release.
type cluster struct {
	node, gateway string
	// relay is the path of relay.js.
	relay string
	cores map[string]bool
	stop  func()
}

func startCluster(ctx context.Context, o *options) (*cluster, error) {
	dir, err := os.MkdirTemp(o.dir, "tutti-shop-")
	if err != nil {
		return nil, err
	}
	c := &cluster{node: fmt.Sprint("127.0.0.1:", o.port+1), gateway: fmt.Sprint("127.0.0.1:", o.port), relay: o.relay, cores: map[string]bool{}}
	for _, core := range o.serverCores {
		c.cores[fmt.Sprint("cpu", core)] = true
	}
	args := []string{"-c", o.serverCores.String(), o.tutti, "dev", "--nodes", strconv.Itoa(o.nodes), "--dir", filepath.Join(dir, "data"),
		"--port", strconv.Itoa(o.port + 1), "--gateway", c.gateway}
	dev := exec.Command("taskset", append(args, strings.Fields(o.devArgs)...)...)
	dev.Env, dev.Stderr = append(os.Environ(), "XDG_STATE_HOME="+dir), os.Stderr
	dev.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
	out, err := dev.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := dev.Start(); err != nil {
		return nil, err
	}
	c.stop = func() {
		dev.Process.Signal(os.Interrupt)
		dev.Wait()
		os.RemoveAll(dir)
	}
	if _, err := out.Read(make([]byte, 4096)); err != nil {
		c.stop()
		return nil, fmt.Errorf("the cluster did not start: %w", err)
	}
	sleep(ctx, o.settle)
	return c, nil
}

// busy returns the time for which the servers' cores have worked, so that the kernel's work counts too.
func (c *cluster) busy() (total time.Duration) {
	const clockTick = 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		if fields := strings.Fields(line); c.cores[fields[0]] {
			for _, column := range []int{1, 2, 3, 6, 7} { // user, nice, system and both kinds of interrupt
				ticks, _ := strconv.Atoi(fields[column])
				total += time.Duration(ticks) * clockTick
			}
		}
	}
	return total
}

// sleep reports false if ctx has ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
