package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// processorTime returns what the nodes have used so far.
func processorTime(c *devcluster.Cluster) (total time.Duration) {
	for _, node := range c.Nodes() {
		total += processorTimeOf(node.PID())
	}
	return total
}

func processorTimeOf(pid int) (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, thread := range threads {
		text, _ := os.ReadFile(thread)
		var used time.Duration
		fmt.Sscan(string(text), &used)
		total += used
	}
	return total
}

// BenchmarkRelease compares what five nodes spend on releasing a lock by script and by CAS.DEL. The
// two take turns, and each iteration is one turn of each.
func BenchmarkRelease(b *testing.B) {
	const source = "if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) else return 0 end"
	const connections = 32
	c, ctx := devtest.Start(b, devcluster.Config{Ensembles: 256, Lease: 2 * time.Second}), b.Context()
	client := plainClient(b, startGateway(b, c), connections)
	sha, err := client.ScriptLoad(ctx, source).Result()
	devtest.Must(b, err)

	// send sends a request for each of the keys, and returns the replies and what they cost.
	send := func(keys, depth int, request func(key string, i int) []any) ([]int64, float64) {
		replies, before := make([]int64, keys), processorTime(c)
		var senders sync.WaitGroup
		for sender := range connections {
			senders.Go(func() {
				for first := sender * depth; first < keys; first += connections * depth {
					pipeline := client.Pipeline()
					var commands []*redis.Cmd
					for i := first; i < first+depth; i++ {
						commands = append(commands, pipeline.Do(ctx, request(fmt.Sprint("lock:", i), i)...))
					}
					pipeline.Exec(ctx)
					for i, command := range commands {
						replies[first+i], _ = command.Int64()
					}
				}
			})
		}
		senders.Wait()
		if slices.Contains(replies, 0) {
			b.Fatal("a request was refused")
		}
		return replies, float64((processorTime(c) - before).Microseconds()) / float64(keys)
	}
	for _, depth := range []int{1, 256} {
		b.Run(fmt.Sprint("pipeline=", depth), func(b *testing.B) {
			keys := 8192 * min(depth, 4)
			acquire := func(key string, _ int) []any { return []any{"CAS.SET", key, 0, "token", "PX", 600_000} }
			var plain, scripted []float64
			for b.Loop() {
				versions, _ := send(keys, 256, acquire)
				_, cost := send(keys, depth, func(key string, i int) []any { return []any{"CAS.DEL", key, versions[i]} })
				plain = append(plain, cost)
				send(keys, 256, acquire)
				_, cost = send(keys, depth, func(key string, _ int) []any { return []any{"EVALSHA", sha, 1, key, "token"} })
				scripted = append(scripted, cost)
			}
			b.ReportMetric(quantile(plain, 0.5), "µs/CAS.DEL")
			b.ReportMetric(quantile(scripted, 0.5), "µs/script")
		})
	}
}

func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[int(q*float64(len(values)))]
}

// BenchmarkHostileScripts has 200 connections send one script again and again to a node, on every
// ensemble that it leads but one. Meanwhile it times requests on that one. Each iteration is a
// second without the scripts and a second with them.
func BenchmarkHostileScripts(b *testing.B) {
	const attackers = 200
	c, ctx := devtest.Start(b, devcluster.Config{Ensembles: 256}), b.Context()
	const throughGateway = "gateway"
	devtest.Must(b, c.WaitHealthy(ctx))
	for _, attack := range [][2]string{
		{"loop", "while true do end"},
		{throughGateway, "while true do end"},
		{"brief", "for i = 1, 1e4 do end"},
		{"pattern", "return (('a'):rep(40)):find(('a*'):rep(40) .. 'b')"},
		{"compare", "local a = ('x'):rep(2e6) local b = a .. 'y' while a < b do end"},
		{"strings", "local s = ('x'):rep(1e6) while true do local t = s .. 'y' end"},
		{"tables", "while true do local t = {[32767] = 1} end"},
		{"keys", "for i = 1, 3000 do redis.call('get', KEYS[1] .. i) end for i = 1, 1024 do redis.call('set', KEYS[1] .. i, i) end"},
		{"bytes", "redis.call('set', KEYS[1], ('x'):rep(2^20))"},
		{"compile", "return {" + strings.Repeat("function() end,", 4000) + "} .."},
	} {
		b.Run(attack[0], func(b *testing.B) {
			before, err := c.Views(ctx)
			devtest.Must(b, err)
			target := c.Nodes()[0]
			keys := keyOfEachEnsemble(before, target)
			addr := c.AddressOf(target)
			if attack[0] == throughGateway {
				addr = startGateway(b, c)
			}
			victim, hostile := plainClient(b, addr, 3), plainClient(b, addr, attackers)
			requests := map[string][]any{"GET": {"GET", keys[0]}, "SET": {"SET", keys[0] + "2", "x"}, "EVAL": {"EVAL", "return 1", 1, keys[0]}}
			times := map[string][]float64{}
			var mu sync.Mutex
			probe := func(phase string) {
				var probes sync.WaitGroup
				for name, request := range requests {
					probes.Go(func() {
						for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
							sent := time.Now()
							victim.Do(ctx, request...)
							mu.Lock()
							times[name+phase] = append(times[name+phase], time.Since(sent).Seconds()*1000)
							mu.Unlock()
						}
					})
				}
				probes.Wait()
			}
			var ran atomic.Int64
			for b.Loop() {
				probe("-quiet")
				attacking, stop := context.WithCancel(ctx)
				var senders sync.WaitGroup
				for i := range attackers {
					senders.Go(func() {
						for attacking.Err() == nil {
							err := hostile.Eval(ctx, attack[1], []string{keys[1+i%(len(keys)-1)]}).Err()
							if !redis.HasErrorPrefix(err, "NOTAPPLIED") {
								ran.Add(1)
							}
						}
					})
				}
				probe("")
				stop()
				senders.Wait()
			}
			for name, taken := range times {
				b.ReportMetric(quantile(taken, 0.5), name+"-p50-ms")
				b.ReportMetric(quantile(taken, 0.99), name+"-p99-ms")
			}
			after, err := c.Views(ctx)
			devtest.Must(b, err)
			elections := 0
			for _, key := range keys {
				if after.OfKey(key).Epoch != before.OfKey(key).Epoch {
					elections++
				}
			}
			b.ReportMetric(float64(elections), "elections")
			b.ReportMetric(float64(ran.Load())/float64(b.N), "scripts/op")
		})
	}
}

func keyOfEachEnsemble(views devcluster.Views, leader *devcluster.Node) (keys []string) {
	seen := map[int]bool{}
	for i := range 2000 {
		key := fmt.Sprintf("{%d}", i)
		if view := views.OfKey(key); view.Leader == leader.Name && !seen[int(view.ID)] {
			seen[int(view.ID)] = true
			keys = append(keys, key)
		}
	}
	return keys
}
