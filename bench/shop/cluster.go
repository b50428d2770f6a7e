package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/internal/network/auth"
)

// A cluster is `tutti dev` on cores of its own. Nothing here depends on the binary's release.
type cluster struct {
	// node is the cluster's address.
	node     string
	gateways []string
	// gateway is the one that a sender is to use.
	gateway string
	// login is zero unless the cluster has credentials. Its gateways take the password without TLS.
	login auth.Client
	// relay is the path of relay.js.
	relay string
	cores map[string]bool
	// metrics has the page of each node that startCluster has started.
	metrics []string
	stop    func()
}

func newCluster(o *options) *cluster {
	c := &cluster{node: fmt.Sprint("127.0.0.1:", o.port+1), gateway: fmt.Sprint("127.0.0.1:", o.port), relay: o.relay, cores: map[string]bool{}}
	c.gateways = []string{c.gateway}
	for _, core := range o.serverCores {
		c.cores[fmt.Sprint("cpu", core)] = true
	}
	return c
}

// dialOffice returns a client for all but the orders.
func (c *cluster) dialOffice() (rueidis.Client, error) {
	return rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{c.gateway}, Password: c.login.Password, ForceSingleClient: true})
}

// dial returns a sender that has a client of the given kind for each gateway, and uses them in turn.
func (c cluster) dial(ctx context.Context, name string) (sender, error) {
	senders := make([]sender, len(c.gateways))
	for i := range senders {
		var err error
		c.gateway = c.gateways[i]
		if senders[i], err = dialers[name](ctx, &c); err != nil {
			return nil, err
		}
	}
	var turn atomic.Uint64
	return func(ctx context.Context, words ...string) ([]int64, error) {
		return senders[turn.Add(1)%uint64(len(senders))](ctx, words...)
	}, nil
}

// runningCluster is one that somebody else has started, so its cores are not known.
func runningCluster(o *options) *cluster {
	return &cluster{node: o.addr, gateway: o.gateway, gateways: []string{o.gateway}, relay: o.relay, stop: func() {}}
}

func startCluster(ctx context.Context, o *options) (*cluster, error) {
	if o.gateway != "" {
		return runningCluster(o), nil
	}
	dir, err := os.MkdirTemp(o.dir, "tutti-shop-")
	if err != nil {
		return nil, err
	}
	c := newCluster(o)
	for i := range o.nodes {
		c.metrics = append(c.metrics, fmt.Sprintf("http://127.0.0.1:%d/metrics", o.port+3*i+3))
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

// sent returns the bytes that each node has sent to the others, or zero for one that does not say.
func (c *cluster) sent() []float64 {
	sent := make([]float64, len(c.metrics))
	for i, url := range c.metrics {
		if page, err := (&http.Client{Timeout: time.Second}).Get(url); err == nil {
			text, _ := io.ReadAll(page.Body)
			page.Body.Close()
			_, rest, _ := strings.Cut(string(text), "\ntutti_transport_sent_bytes_total ")
			fmt.Sscan(rest, &sent[i])
		}
	}
	return sent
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
