package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/lab/devtest"
)

// total adds up a counter over the nodes that run.
func (s *storm) total(b *testing.B, metric string) (sum float64) {
	for _, n := range s.Live() {
		_, page, err := n.Get(b.Context(), "/metrics")
		devtest.Must(b, err)
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^tutti_` + metric + ` (\S+)$`).FindSubmatch(page)[1]), 64)
		devtest.Must(b, err)
		sum += value
	}
	return sum
}

// countUnrest reports how often leaders change, and nodes are set aside, while something goes on.
func (s *storm) countUnrest(b *testing.B, during func()) {
	before := map[string]float64{"elections": 0, "handovers": 0, "set_aside": 0}
	for name := range before {
		before[name] = s.total(b, name+"_total")
	}
	during()
	for name := range before {
		b.ReportMetric(s.total(b, name+"_total")-before[name], name)
	}
}

// hog runs programs that never rest on the nodes' core, until ctx ends.
func (s *storm) hog(ctx context.Context, b *testing.B, programs int) {
	for range programs {
		busy := exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done")
		devtest.Must(b, busy.Start())
		b.Cleanup(func() { _ = busy.Wait() })
		confine(b, busy.Process.Pid, s.cores[:1])
	}
}

// repeat has each of many connections send the same bytes to a leader, until ctx ends.
func (s *storm) repeat(ctx context.Context, b *testing.B, connections int, requests func(key string) []byte) {
	views, err := s.Views(ctx)
	devtest.Must(b, err)
	var sending sync.WaitGroup
	b.Cleanup(sending.Wait)
	for _, n := range s.Nodes() {
		tags := keyOfEachEnsemble(views, n)
		for i := range connections / len(s.Nodes()) {
			same := requests(fmt.Sprint(tags[i%len(tags)], "flood"))
			sending.Go(func() { greed{}.indulge(ctx, s.AddressOf(n), func() []byte { return same }) })
		}
	}
}

// BenchmarkLeasesUnderFlood counts the changes of leader while five nodes on one core are flooded, alone there and
// beside 16 busy programs. There should be none. Run it with -benchtime 1x.
func BenchmarkLeasesUnderFlood(b *testing.B) {
	const lasting = 8 * time.Second
	polite := []string{"--reads", "200", "--writes", "50"}
	for _, programs := range []int{0, 16} {
		for _, f := range []struct {
			name        string
			secure      bool
			sale        []string
			connections int
			requests    func(key string) []byte
		}{
			{name: "writes", sale: []string{"--reads", "0", "--concurrency", "4096"}},
			{name: "writes with TLS", secure: true, sale: []string{"--reads", "0", "--concurrency", "4096"}},
			{"2000 connections", false, polite, 2000, floodOfWrites},
			{"scripts", false, polite, 500, floodOfScripts},
			{"1 MiB values", false, polite, 130, func(key string) []byte { return request("SET", key, megabyte) }},
		} {
			b.Run(fmt.Sprintf("%d busy/%s", programs, f.name), func(b *testing.B) {
				s := newStorm(b, f.secure, 0)
				time.Sleep(2 * time.Second) // A preferred leader that has lost its first turn rests for longer.
				s.countUnrest(b, func() {
					ctx, stop := context.WithTimeout(b.Context(), lasting)
					defer stop()
					var sale onsale.Summary
					var selling sync.WaitGroup
					selling.Go(func() { sale = s.sell(b, append(f.sale, "--duration", lasting.String())...).Summary })
					time.Sleep(time.Second) // for the sale to connect
					s.repeat(ctx, b, f.connections, f.requests)
					s.hog(ctx, b, programs)
					selling.Wait()
					b.ReportMetric(sale.Holds.PerSecond+sale.FollowUps.PerSecond, "wins/s")
					b.ReportMetric(float64(sale.Unknown.Count), "unknown")
				})
			})
		}
	}
}

// BenchmarkLeadersOfAFullCluster counts the changes of leader while holds keep filling the room that others leave.
func BenchmarkLeadersOfAFullCluster(b *testing.B) {
	s := &storm{Cluster: devtest.Start(b, devcluster.Config{Ensembles: 256, ServeArgs: []string{"--memory-limit=16MiB"}})}
	time.Sleep(4 * time.Second) // for the leaders to take their places
	s.countUnrest(b, func() {
		s.sell(b, "--reads", "2000", "--writes", "600", "--value-bytes", "4000", "--duration", "35s")
	})
	b.ReportMetric(0, "ns/op")
}

// newPinnedCluster starts nodes on half of the cores, and leaves the rest to the load. It returns the most
// winning writes that they make in a second.
func newPinnedCluster(b *testing.B, nodes, ensembles int) (s *storm, capacity float64) {
	s = &storm{cores: allowedCores(b)}
	servers := (len(s.cores) + 1) / 2
	s.Cluster = devtest.Start(b, devcluster.Config{Nodes: nodes, Ensembles: ensembles, Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
		pinned := onCores(s.cores[:servers], cmd.Args...)
		cmd.Path, cmd.Args = pinned.Path, pinned.Args
		return pinned.Err
	}})
	confine(b, os.Getpid(), s.cores[servers:])
	b.Cleanup(func() { confine(b, os.Getpid(), s.cores) })
	time.Sleep(5 * time.Second) // for the leaders to take their places
	peak := s.sell(b, "--reads", "0", "--concurrency", "512", "--duration", "4s").Summary
	capacity = peak.Holds.PerSecond + peak.FollowUps.PerSecond
	b.ReportMetric(capacity, "capacity/s")
	b.ReportMetric(0, "ns/op")
	return s, capacity
}

// BenchmarkFailoverNearCapacity times the outage when a node is frozen or killed at 90% of the capacity for writes.
func BenchmarkFailoverNearCapacity(b *testing.B) {
	for name, fail := range map[string]func(*devcluster.Node){"frozen": (*devcluster.Node).Freeze, "killed": (*devcluster.Node).Kill} {
		b.Run(name, func(b *testing.B) {
			// Each node leads about a hundred ensembles.
			s, capacity := newPinnedCluster(b, 5, 512)
			victim := s.Nodes()[2]
			defer time.AfterFunc(4*time.Second, func() { fail(victim) }).Stop()
			sale := s.sell(b, "--reads", "0", "--writes", fmt.Sprint(int(0.9*capacity)), "--duration", "7s").Summary
			b.ReportMetric(sale.OutageMs, "outage-ms")
			victim.Kill()
		})
	}
}

// BenchmarkRebalanceNearCapacity has ten nodes become twelve, on the same cores, at 80% of their capacity for writes.
func BenchmarkRebalanceNearCapacity(b *testing.B) {
	const calm, lasting = 5 * time.Second, 36 * time.Second
	s, capacity := newPinnedCluster(b, 10, 2048)
	_, err := s.Add(b.Context(), 2)
	devtest.Must(b, err)
	var sale onsale.Report
	var selling sync.WaitGroup
	selling.Go(func() {
		sale = s.sell(b, "--reads", "0", "--writes", fmt.Sprint(int(0.8*capacity)), "--duration", lasting.String())
	})
	time.Sleep(calm + 2*time.Second)
	began := time.Now()
	_, err = s.Admin(b.Context(), "rebalance", "--wait")
	devtest.Must(b, err)
	ended := time.Now()
	selling.Wait()
	during := sale.Between(began, ended.Add(time.Second))
	b.ReportMetric(ended.Sub(began).Seconds(), "seconds")
	b.ReportMetric(sale.Between(began.Add(-calm), began).Holds.P99, "p99-ms-before")
	b.ReportMetric(during.Holds.P99, "p99-ms-during")
	b.ReportMetric(sale.Between(ended.Add(time.Second), sale.Ended).Holds.P99, "p99-ms-after")
	b.ReportMetric(during.OutageMs, "outage-ms")
}
