package clients

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

// caller is a stock client at its default settings, which knows only a gateway's address.
type caller struct {
	name string
	open func(t testing.TB, addr string) sender
}

var callers = []caller{
	{"go-redis", func(t testing.TB, addr string) sender {
		c := redis.NewClient(&redis.Options{Addr: addr})
		t.Cleanup(func() { c.Close() })
		return goRedisSender(c)
	}},
	{"go-redis cluster", func(t testing.TB, addr string) sender { return goRedisSender(newGoRedis(t, addr)) }},
	{"rueidis", func(t testing.TB, addr string) sender {
		return rueidisSender(newRueidis(t, addr))
	}},
}

func goRedisSender(c redis.UniversalClient) sender {
	return func(ctx context.Context, words ...string) (any, error) {
		var args []any
		for _, word := range words {
			args = append(args, word)
		}
		reply, err := c.Do(ctx, args...).Result()
		if err == redis.Nil {
			return nil, nil
		}
		return reply, err
	}
}

func startGateway(t testing.TB, cluster *devcluster.Cluster) string {
	return devtest.Gateway(t, cluster).Addr
}

// counter is a client that counts in one key, and so can tell whether each write applied exactly once.
type counter struct {
	send sender
	key  string
	// The key's value is known to be between these.
	least, most int64

	longest  time.Duration
	timeouts int
}

// step sends a write or a read. The only error that it puts up with is a TIMEOUT for a write.
func (c *counter) step(ctx context.Context, write bool) error {
	words := []string{"STRLEN", c.key}
	if write {
		words[0] = "INCR"
	}
	began := time.Now()
	reply, err := c.send(ctx, words...)
	c.longest = max(c.longest, time.Since(began))
	timedOut := err != nil && (strings.HasPrefix(err.Error(), "TIMEOUT") || errors.Is(err, client.ErrUnknown))
	switch {
	case !write:
		return err
	case timedOut:
		c.timeouts++
		c.most++
		return nil
	case err != nil:
		return err
	}
	count, _ := reply.(int64)
	if count <= c.least || count > c.most+1 {
		return fmt.Errorf("INCR returned %v, when the count was between %d and %d", reply, c.least, c.most)
	}
	c.least, c.most = count, count
	return nil
}

// failovers is a cluster with a gateway, and a writer and a reader of each kind. The first two use the Go client.
type failovers struct {
	t        testing.TB
	cluster  *devcluster.Cluster
	switches sync.Map
	names    []string
	senders  []sender
	round    int
}

func newFailovers(t testing.TB, ensembles int) *failovers {
	f := &failovers{t: t}
	f.cluster = devtest.Start(t, devcluster.Config{Ensembles: ensembles, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		return f.switchOf(n).Attach(cmd)
	}})
	direct, err := client.Dial(devtest.Context(t), client.Options{Addrs: f.cluster.Address()})
	devtest.Must(t, err)
	t.Cleanup(func() { direct.Close() })
	gateway := startGateway(t, f.cluster)
	f.names = []string{"Go client"}
	f.senders = []sender{direct.Do, direct.Do}
	for _, c := range callers {
		f.names = append(f.names, c.name)
		f.senders = append(f.senders, c.open(t, gateway), c.open(t, gateway))
	}
	return f
}

func (f *failovers) switchOf(n *devcluster.Node) *fault.Switch {
	s, _ := f.switches.LoadOrStore(n, new(fault.Switch))
	return s.(*fault.Switch)
}

var nodeFaults = []string{"freeze", "kill", "lag"}

// strike hurts a node until the returned function is called.
func (f *failovers) strike(name string, n *devcluster.Node) (heal func()) {
	ctx := devtest.Context(f.t)
	switch name {
	case "freeze":
		n.Freeze()
		return n.Thaw
	case "kill":
		n.Kill()
		return func() { devtest.Must(f.t, n.Start(ctx)) }
	}
	delay := func(d time.Duration) {
		wait := f.switchOf(n).Change(func(s *fault.State) {
			for _, from := range f.cluster.Nodes() {
				s.From[from.Name] = fault.Link{Delay: d}
			}
		})
		devtest.Must(f.t, wait(ctx))
	}
	delay(300 * time.Millisecond)
	return func() { delay(0) }
}

// through has every client work on one row while its leader suffers, and returns their counters.
func (f *failovers) through(faultName string, lasting time.Duration) []*counter {
	ctx := devtest.Context(f.t)
	devtest.Must(f.t, f.cluster.WaitHealthy(ctx))
	f.round++
	place, err := f.cluster.Locate(ctx, seat(int64(f.round), 0))
	devtest.Must(f.t, err)
	var counters []*counter
	var working sync.WaitGroup
	busy, stop := context.WithCancel(ctx)
	defer stop()
	for i, send := range f.senders {
		c, writes := &counter{send: send, key: seat(int64(f.round), i)}, i%2 == 0
		devtest.Must(f.t, c.step(ctx, writes))
		c.longest = 0
		counters = append(counters, c)
		working.Go(func() {
			for ; busy.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if err := c.step(ctx, writes); err != nil {
					f.t.Errorf("%s, through a %s: %v", f.names[i/2], faultName, err)
					return
				}
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	heal := f.strike(faultName, place.Leader)
	time.Sleep(lasting)
	// The fault stays until all have returned, so a client that waits for the node hangs the test.
	stop()
	working.Wait()
	heal()
	return counters
}

func TestStockClientsRideOutFailoversThroughAGateway(t *testing.T) {
	t.Parallel()
	f := newFailovers(t, 32)
	for _, name := range nodeFaults {
		f.through(name, time.Second)
	}
}

// BenchmarkGatewayFailover measures, for docs/clients.md, each client's longest wait while the leader
// of its key freezes, dies or lags.
func BenchmarkGatewayFailover(b *testing.B) {
	f := newFailovers(b, 4096)
	waits, timeouts := make(map[string][]time.Duration), make(map[string]int)
	for b.Loop() {
		for _, faultName := range nodeFaults {
			time.Sleep(3 * time.Second) // for leaderships to return to the last victim
			counters := f.through(faultName, 2*time.Second)
			for i, name := range f.names {
				writer, reader := counters[2*i], counters[2*i+1]
				waits[faultName+name] = append(waits[faultName+name], max(writer.longest, reader.longest))
				timeouts[faultName+name] += writer.timeouts
			}
		}
	}
	for _, faultName := range nodeFaults {
		for _, name := range f.names {
			own := waits[faultName+name]
			var beyond []time.Duration
			for round, wait := range own {
				beyond = append(beyond, wait-waits[faultName+f.names[0]][round])
			}
			fmt.Printf("%-6s %-18s median %3d ms, worst %3d, %3d over the Go client; %d timeouts\n", faultName, name,
				slices.Sorted(slices.Values(own))[len(own)/2].Milliseconds(), slices.Max(own).Milliseconds(), slices.Max(beyond).Milliseconds(), timeouts[faultName+name])
		}
	}
}
