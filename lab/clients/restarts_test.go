package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// seriesClient sends one series of writes after another, each to a fresh key.
type seriesClient struct {
	name string
	send sender
	// marks has what the client said of each series.
	marks []string
	// refusal is why it could not connect, and refusedMap says whether that is expected.
	refusal    error
	refusedMap bool
}

func (c *seriesClient) key(series int) string {
	return fmt.Sprint(strings.ReplaceAll(c.name, " ", "-"), ":", series)
}

func (c *seriesClient) run(ctx, busy context.Context) {
	for wait.For(busy, 10*time.Millisecond) {
		reply, err := c.send(ctx, "series", "-", c.key(len(c.marks)))
		marks, _ := reply.(string)
		if c.marks = append(c.marks, marks); err != nil {
			_, _ = c.send(ctx, "open", "-") // Some libraries never connect again.
		}
	}
}

// seriesTally counts series by what became of them.
type seriesTally struct {
	whole, failed int
	// disordered ones have an acknowledged write that is missing, or that first applied after a later one. Repeated ones have
	// a write that the library sent twice.
	disordered, repeated int
	example              string
}

func (t *seriesTally) add(marks, value string) {
	var firsts []int
	pieces := strings.FieldsFunc(value, func(r rune) bool { return r == ',' })
	for _, piece := range pieces {
		if i, _ := strconv.Atoi(piece); i < len(marks) && marks[i] == '1' && !slices.Contains(firsts, i) {
			firsts = append(firsts, i)
		}
	}
	acknowledged := strings.Count(marks, "1")
	switch {
	case !slices.IsSorted(firsts) || len(firsts) < acknowledged:
		t.disordered++
		t.example = marks + " " + value
	case len(slices.Compact(slices.Sorted(slices.Values(pieces)))) < len(pieces):
		t.repeated++
	case acknowledged < seriesWrites:
		t.failed++
	default:
		t.whole++
	}
}

// throughRestarts has every library send series, while three nodes and three gateways are killed or stopped, and started again,
// one at a time. A cluster client is tried with one gateway's address, and with all.
func throughRestarts(t testing.TB, restarts int, judge func(c *seriesClient, tally seriesTally, miscount error)) {
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 8}), t.Context()
	gateways := []string{startGateway(t, cluster), startGateway(t, cluster), startGateway(t, cluster)}
	var clients []*seriesClient
	var running sync.WaitGroup
	for _, library := range buyerLibraries {
		for _, way := range []struct {
			kind  string
			seeds int
		}{{"plain", 1}, {"cluster", 1}, {"cluster", 3}} {
			c := &seriesClient{name: fmt.Sprint(library.name, " ", way.kind, " at ", way.seeds), send: library.start(t, strings.Join(gateways[:way.seeds], ","), way.kind)}
			c.refusedMap, clients = library.refusedMap(way.kind), append(clients, c)
		}
	}
	for _, c := range clients {
		_, c.refusal = c.send(ctx, "open", "-")
	}
	busy, stop := context.WithCancel(ctx)
	defer running.Wait()
	defer stop()
	for _, c := range clients {
		if c.refusal == nil {
			running.Go(func() { c.run(ctx, busy) })
		}
	}
	processes := slices.Concat(cluster.Gateways(), cluster.Nodes())
	for i := range restarts {
		p := processes[i%len(processes)]
		if i/len(processes)%2 == 0 {
			p.Kill()
		} else {
			devtest.Must(t, p.Terminate(ctx))
		}
		time.Sleep(rand.N(300 * time.Millisecond))
		devtest.Must(t, p.Start(ctx))
		devtest.Must(t, cluster.WaitHealthy(devtest.Context(t)))
		time.Sleep(500 * time.Millisecond)
	}
	stop()
	running.Wait()

	reader, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), Timeout: devtest.Patience})
	devtest.Must(t, err)
	defer reader.Close()
	tallies, stored := make([]seriesTally, len(clients)), int64(0)
	for i, c := range clients {
		for series, marks := range c.marks {
			item, err := reader.Get(ctx, c.key(series))
			devtest.Must(t, err)
			tallies[i].add(marks, string(item.Value))
			stored += int64(min(len(item.Value), 1))
		}
	}
	for i, c := range clients {
		var miscount error
		if c.refusal == nil {
			var size any
			miscount = devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() (err error) {
				size, err = c.send(ctx, "size", "-", "-")
				return err
			})
			if miscount == nil && size != stored {
				miscount = fmt.Errorf("it counts %v keys of %d", size, stored)
			}
		}
		judge(c, tallies[i], miscount)
	}
}

func TestEveryClientKeepsItsOrderThroughRestartsOrIsRefusedAsItConnects(t *testing.T) {
	t.Parallel()
	throughRestarts(t, 12, func(c *seriesClient, tally seriesTally, miscount error) {
		if c.refusedMap != (c.refusal != nil) || tally.disordered > 0 || miscount != nil || c.refusal == nil && tally.whole == 0 {
			t.Errorf("%s connected with %v, and has %+v; %v", c.name, c.refusal, tally, miscount)
		}
	})
}

// BenchmarkOrderThroughRestarts prints what became of each client's series through 60 restarts. Run it with -benchtime 1x.
func BenchmarkOrderThroughRestarts(b *testing.B) {
	throughRestarts(b, 60, func(c *seriesClient, tally seriesTally, miscount error) {
		fmt.Printf("%-26s %+v %v %.80v\n", c.name, tally, miscount, c.refusal)
	})
}
