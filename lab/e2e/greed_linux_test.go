package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// A greedy client and a polite one share an address here, and there are no passwords. That is the
// hardest case: only their connections tell them apart.

// greed is one way to take more than a share.
type greed struct {
	name string
	// request returns what a connection sends, given a hash tag of the node under attack, and a number
	// that is different every time if varies is set.
	request func(tag string, serial int) []byte
	varies  bool
	// once is set if it then falls silent, and deaf if it reads nothing.
	once, deaf bool
	// near is set if it only reads, and so may aim at the polite client's own keys.
	near                   bool
	nodeOnly, gatewaysOnly bool
}

func request(args ...string) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		b = wire.AppendBulk(b, arg)
	}
	return b
}

// withEach returns a command, followed by what args gives for each number below n.
func withEach(command string, n int, args func(i int) []string) []byte {
	all := strings.Fields(command)
	for i := range n {
		all = append(all, args(i)...)
	}
	return request(all...)
}

var megabyte = strings.Repeat("x", 1<<20)

func setBits(key string) func(string, int) []byte {
	return func(tag string, _ int) []byte {
		flip := append(request("SETBIT", tag+key, "7", "1"), request("SETBIT", tag+key, "7", "0")...)
		return append(request("SET", tag+"small", "x"), bytes.Repeat(flip, 50)...)
	}
}

func eval(command, source string) func(string, int) []byte {
	return func(tag string, _ int) []byte { return request(command, source, "1", tag+"hold") }
}

var greeds = []greed{
	{name: "setbit-112KB", request: setBits("map")},
	{name: "setbit-1MiB", request: setBits("large")},
	{name: "set-1MiB", request: func(tag string, _ int) []byte { return request("SET", tag+"large", megabyte) }},
	{name: "mset-8MiB", request: func(tag string, _ int) []byte {
		return withEach("MSET", 8, func(i int) []string { return []string{fmt.Sprint(tag, i), megabyte[:1e6]} })
	}},
	{name: "mset-keys", request: func(tag string, _ int) []byte {
		return withEach("MSET", 4096, func(i int) []string { return []string{fmt.Sprint(tag, i), "x"} })
	}},
	{name: "mget-keys", near: true, request: func(tag string, _ int) []byte {
		return withEach("MGET", 4096, func(i int) []string { return []string{fmt.Sprint(tag, i)} })
	}},
	{name: "bitcount", near: true, request: func(tag string, _ int) []byte { return request("BITCOUNT", tag+"large") }},
	{name: "get-1MiB", near: true, request: func(tag string, _ int) []byte { return request("GET", tag+"large") }},
	{name: "scan", gatewaysOnly: true, request: func(string, int) []byte { return request("SCAN", "0", "COUNT", "1000", "MATCH", "*x*x*x*x*y") }},
	{name: "dbsize", gatewaysOnly: true, request: func(string, int) []byte { return request("DBSIZE") }},
	{name: "reading-script", near: true, request: eval("EVAL_RO", "redis.call('get', KEYS[1]) for i = 1, 7 do local s = ('x'):rep(1e6) end while true do end")},
	{name: "idle-script", near: true, request: eval("EVAL", "redis.call('get', KEYS[1]) while true do end")},
	{name: "writing-script", request: eval("EVAL", "redis.call('incr', KEYS[1]) for i = 1, 2e5 do end")},
	{name: "compile", varies: true, near: true, request: func(tag string, serial int) []byte {
		b := request("MULTI")
		for i := range 20 {
			source := fmt.Sprintf("local t = {%s} return %d, %d", strings.Repeat("function()end,", 1900), serial, i)
			b = append(b, request("EVAL_RO", source, "1", tag)...)
		}
		return append(b, request("EXEC")...)
	}},
	{name: "unread-replies", deaf: true, once: true, request: func(tag string, _ int) []byte {
		return bytes.Repeat(withEach("MGET", 8, func(int) []string { return []string{tag + "large"} }), 10)
	}},
	{name: "half-sent", once: true, request: func(tag string, _ int) []byte { return request("SET", tag, megabyte)[:900_000] }},
	{name: "idle-waits", once: true, gatewaysOnly: true, request: func(tag string, _ int) []byte {
		return withEach("CAS.WAIT 31536000000", 400, func(i int) []string { return []string{fmt.Sprint(tag, i, megabyte[:1000]), "0"} })
	}},
	{name: "idle-awaits", once: true, nodeOnly: true, request: func(tag string, _ int) []byte {
		await := withEach("TUTTI.AWAIT 1", 400, func(i int) []string { return []string{fmt.Sprint(tag, i, megabyte[:1000]), "0"} })
		return append(request("TUTTI.STREAM", "none"), await...)
	}},
	{name: "streams", varies: true, once: true, nodeOnly: true, request: func(_ string, serial int) []byte {
		watch := withEach("TUTTI.WATCH", greedEnsembles, func(i int) []string { return []string{fmt.Sprint(i)} })
		return slices.Concat(request("TUTTI.STREAM", fmt.Sprint("none", serial)), request("TUTTI.TOKEN", "1"), watch)
	}},
	{name: "subscriptions", varies: true, once: true, gatewaysOnly: true, request: func(_ string, serial int) []byte {
		return withEach("SUBSCRIBE", 256, func(i int) []string { return []string{fmt.Sprint("watch:none", serial, ".", i)} })
	}},
}

// hoards are greeds that are meant only to take memory.
var hoards = []greed{
	{name: "small-reads", request: func(tag string, _ int) []byte { return bytes.Repeat(request("GETRANGE", tag+"map", "0", "3999"), 500) }},
	{name: "getset-1MiB", request: func(tag string, _ int) []byte { return request("GETSET", tag+"large", megabyte) }},
	{name: "echo-8MiB", request: func(string, int) []byte { return request("ECHO", strings.Repeat(megabyte, 8)) }},
	{name: "empty-arguments", gatewaysOnly: true, request: func(string, int) []byte {
		return withEach("UNSUBSCRIBE", 32000, func(int) []string { return []string{""} })
	}},
	{name: "script-reply", request: eval("EVAL_RO", "return ('x'):rep(2e6)")},
	{name: "wait-1MiB", gatewaysOnly: true, request: func(tag string, _ int) []byte {
		return withEach("CAS.WAIT 0", 24, func(int) []string { return []string{tag + "large", "0"} })
	}},
	{name: "whole-streams", once: true, nodeOnly: true, request: func(string, int) []byte {
		watch := withEach("TUTTI.WATCH", greedEnsembles, func(i int) []string { return []string{fmt.Sprint(i)} })
		return append(request("TUTTI.STREAM", ""), watch...)
	}},
	{name: "whole-subscriptions", once: true, gatewaysOnly: true, request: func(tag string, _ int) []byte {
		return request("SUBSCRIBE", "watch:", "watch:{", "watch:"+tag, "watch:"+tag+"l")
	}},
}

const greedEnsembles = 256

// indulge keeps one connection greedy until ctx ends, and opens it again whenever it is closed. It shares
// the machine with its victim, so it avoids costs of its own, such as filling large socket buffers.
func (g greed) indulge(ctx context.Context, addr string, next func() []byte) {
	for wait.For(ctx, 100*time.Millisecond) {
		socket, err := workload.Dial(ctx, "tcp", addr)
		if err != nil {
			continue
		}
		socket.(*net.TCPConn).SetWriteBuffer(64 << 10)
		socket.(*net.TCPConn).SetLinger(0)
		stop := context.AfterFunc(ctx, func() { socket.Close() })
		var reading sync.WaitGroup
		if !g.deaf {
			reading.Go(func() { io.Copy(io.Discard, socket) })
		}
		for {
			_, err := socket.Write(next())
			if err != nil || g.once {
				break
			}
		}
		if g.deaf {
			<-ctx.Done()
		}
		reading.Wait()
		stop()
		socket.Close()
	}
}

// arena is a node, or a gateway in front of it, with hash tags of ensembles that the node leads.
type arena struct {
	cluster *devcluster.Cluster
	process *devcluster.Node
	// tags starts with the polite client's.
	tags []string
}

func (a arena) addr() string {
	if slices.Contains(a.cluster.Gateways(), a.process) {
		return a.process.Addr
	}
	return a.cluster.AddressOf(a.process)
}

func newArena(t testing.TB, nodes int, throughGateway bool) arena {
	c, ctx := devtest.Start(t, devcluster.Config{Nodes: nodes, Ensembles: greedEnsembles}), devtest.Context(t)
	devtest.Must(t, c.WaitHealthy(ctx))
	views, err := c.Views(ctx)
	devtest.Must(t, err)
	a := arena{cluster: c, process: c.Nodes()[0]}
	a.tags = keyOfEachEnsemble(views, a.process)[:16]
	setup := plainClient(t, a.addr(), 1)
	for _, tag := range a.tags {
		// This is not what is tested, and on a starved machine so large a write may time out.
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
			return setup.MSet(ctx, tag+"large", megabyte, tag+"map", megabyte[:112_500]).Err()
		}))
	}
	if throughGateway {
		a.process, err = c.AddGateway(ctx)
		devtest.Must(t, err)
	}
	return a
}

func (g greed) appliesTo(throughGateway bool) bool {
	if throughGateway {
		return !g.nodeOnly
	}
	return !g.gatewaysOnly
}

// suffer sends polite requests for a while, beside so many greedy connections. It returns how long each
// kind took, in milliseconds, and those that failed.
func (a arena) suffer(t testing.TB, g greed, connections int, lasting time.Duration) (times map[string][]float64, failures []error) {
	ctx, stop := context.WithCancel(t.Context())
	var greedy, polite sync.WaitGroup
	var serial atomic.Int64
	requests := map[string][]byte{}
	for i := range connections {
		tag := a.tags[1+i%(len(a.tags)-1)]
		if g.near {
			tag = a.tags[0]
		}
		if requests[tag] == nil {
			requests[tag] = g.request(tag, 0)
		}
		same := requests[tag]
		next := func() []byte {
			if g.varies {
				return g.request(tag, int(serial.Add(1)))
			}
			return same
		}
		greedy.Go(func() { g.indulge(ctx, a.addr(), next) })
	}
	var mu sync.Mutex
	times = map[string][]float64{}
	repeat := func(name string, pause time.Duration, args ...any) {
		client := plainClient(t, a.addr(), 1)
		defer client.Close()
		for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(pause) {
			sent := time.Now()
			err := client.Do(ctx, args...).Err()
			mu.Lock()
			times[name] = append(times[name], time.Since(sent).Seconds()*1000)
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", name, err))
			}
			mu.Unlock()
		}
	}
	tag := a.tags[0]
	polite.Go(func() { repeat("hold", 2*time.Millisecond, "SET", tag+"hold", "ann") })
	polite.Go(func() {
		repeat("script", 5*time.Millisecond, "EVAL", "return redis.call('incr', KEYS[1])", 1, tag+"count")
	})
	polite.Go(func() { repeat("20KB", 50*time.Millisecond, "SET", tag+"note", megabyte[:20_000]) })
	polite.Wait()
	stop()
	greedy.Wait()
	return times, failures
}

func (a arena) epochs(t testing.TB) (sum int) {
	views, err := a.cluster.Views(t.Context())
	devtest.Must(t, err)
	for _, tag := range a.tags {
		sum += int(views.OfKey(tag).Epoch)
	}
	return sum
}

func peakMegabytes(t testing.TB, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	devtest.Must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kilobytes float64
	fmt.Sscan(rest, &kilobytes)
	return kilobytes / 1024
}

// Together the greedy connections ask for more than all the memory for buffers. Waits for time are
// left to the tests of package resp, where they do not depend on the speed of the machine.
func TestAClientThatHoardsMemoryFailsNoRequestOfAnother(t *testing.T) {
	names := []string{"half-sent", "idle-waits", "idle-awaits"}
	for _, throughGateway := range []bool{false, true} {
		a := newArena(t, 1, throughGateway)
		for _, g := range greeds {
			if !slices.Contains(names, g.name) || !g.appliesTo(throughGateway) {
				continue
			}
			if _, failures := a.suffer(t, g, 160, 1500*time.Millisecond); len(failures) > 0 {
				t.Errorf("beside %s (gateway: %t), %d requests failed, first %v", g.name, throughGateway, len(failures), failures[0])
			}
		}
	}
}

// BenchmarkGreed times a polite client's requests beside each kind of greed. Run it with -benchtime 1x.
// The cluster is new for each, so that its peak of memory can be told.
func BenchmarkGreed(b *testing.B) {
	for _, target := range []string{"node", "gateway"} {
		for _, g := range greeds {
			for _, connections := range []int{1, 200} {
				if !g.appliesTo(target == "gateway") {
					continue
				}
				b.Run(fmt.Sprint(target, "/", g.name, "/", connections), func(b *testing.B) {
					a := newArena(b, 5, target == "gateway")
					before := a.epochs(b)
					times, failures := a.suffer(b, g, connections, 3*time.Second)
					for name, taken := range times {
						b.ReportMetric(quantile(taken, 0.99), name+"-p99-ms")
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(len(failures)), "failed")
					b.ReportMetric(float64(a.epochs(b)-before), "elections")
					b.ReportMetric(peakMegabytes(b, a.process.PID()), "peak-MB")
					if len(failures) > 0 {
						b.Log(failures[0])
					}
				})
			}
		}
	}
}

// BenchmarkMemory finds a process's peak of resident memory beside each kind of greed from a thousand
// connections, with the replies read and unread. Run it with -benchtime 1x.
func BenchmarkMemory(b *testing.B) {
	for _, target := range []string{"node", "gateway"} {
		for _, g := range slices.Concat(greeds, hoards) {
			for _, replies := range []string{"read", "unread"} {
				if !g.appliesTo(target == "gateway") {
					continue
				}
				b.Run(fmt.Sprint(target, "/", g.name, "/", replies), func(b *testing.B) {
					a := newArena(b, 1, target == "gateway")
					g.deaf = replies == "unread"
					_, failures := a.suffer(b, g, 1000, 3*time.Second)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(len(failures)), "failed")
					b.ReportMetric(peakMegabytes(b, a.process.PID()), "peak-MB")
					if len(failures) > 0 {
						b.Log(failures[0])
					}
				})
			}
		}
	}
}
