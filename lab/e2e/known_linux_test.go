//go:build long

// The flood here would disturb the tests that run beside it, so it has the tag that keeps it out of go test ./...

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
	"github.com/brightgate/tutti/lab/workload"
)

// shareOneCore confines the arena's nodes to a core, with some programs that never rest.
func (a arena) shareOneCore(t *testing.T, programs int) {
	var pids []int
	for _, n := range a.cluster.Nodes() {
		pids = append(pids, n.PID())
	}
	for range programs {
		busy := exec.CommandContext(t.Context(), "sh", "-c", "while kill -0 $PPID; do :; done")
		devtest.Must(t, busy.Start())
		t.Cleanup(func() { _ = busy.Wait() })
		pids = append(pids, busy.Process.Pid)
	}
	for _, pid := range pids {
		confine(t, pid, allowedCores(t)[:1])
	}
}

// The flood widens until it is too much for the core, however fast that is.
func TestKnownS8AWideFloodOfLargeWritesFailsOrdinaryOnes(t *testing.T) {
	knownbug.Expect(t, "S8", holdBesideAFlood(t, []int{128, 256, 512, 1024, 1024, 1024}, func(connection int) []byte {
		return request("SET", fmt.Sprint("large", connection%64), megabyte)
	}))
}

// A busy core brings the peak down to what a test can send.
func TestNoHoldFailsAtThePeakOfOrdinaryWrites(t *testing.T) {
	devtest.Must(t, holdBesideAFlood(t, slices.Repeat([]int{128}, 5), func(connection int) (pipeline []byte) {
		for i := range 50 {
			pipeline = append(pipeline, request("SET", fmt.Sprint("small", connection, ".", i), megabyte[:200])...)
		}
		return pipeline
	}))
}

// holdBesideAFlood returns the error of a hold that failed while each of many connections repeated its requests.
// Each of widths is the number of connections in one flood.
func holdBesideAFlood(t *testing.T, widths []int, requests func(connection int) []byte) error {
	// newArena wants leaders that stay where they are, and those of a new cluster may not.
	cluster := devtest.Start(t, devcluster.Config{Nodes: 5, Ensembles: greedEnsembles})
	gateway, err := cluster.AddGateway(devtest.Context(t))
	devtest.Must(t, err)
	a := arena{cluster: cluster, process: gateway}
	a.shareOneCore(t, 16)
	c, err := client.Dial(devtest.Context(t), client.Options{Addrs: a.cluster.Address(), Timeout: 1500 * time.Millisecond})
	devtest.Must(t, err)
	defer c.Close()
	// The flood and the holds both go to every leader.
	failedHolds := func(connections int, lasting time.Duration) (failures []error) {
		ctx, stop := context.WithTimeout(t.Context(), lasting)
		defer stop()
		var clients sync.WaitGroup
		for i := range connections {
			same := requests(i)
			clients.Go(func() { greed{}.indulge(ctx, a.process.Addr, func() []byte { return same }) })
		}
		var mu sync.Mutex
		holds := 0
		for fan := range 32 {
			clients.Go(func() {
				for wait.For(ctx, 50*time.Millisecond) {
					_, err := c.Do(t.Context(), "SET", fmt.Sprint("seat", fan), "held")
					mu.Lock()
					if holds++; err != nil {
						failures = append(failures, err)
					}
					mu.Unlock()
				}
			})
		}
		clients.Wait()
		t.Logf("beside %d connections, %d holds of %d failed", connections, len(failures), holds)
		return failures
	}
	// What fails without the flood is the fault of the busy core alone.
	calm := failedHolds(0, 4*time.Second)
	for _, width := range widths {
		if failures := failedHolds(width, 8*time.Second); len(failures) > 4*len(calm) {
			return failures[0]
		}
	}
	return nil
}

// The gateway holds back long pipelines, but takes in four writes of every connection. It sends some just before their time is up.
// The small writer, for whose sake the node slows the flood, only makes that show sooner.
func TestKnownA21AFloodThatIsSlowedBehindAGatewayGetsTimeouts(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: greedEnsembles})
	gateway, err := c.AddGateway(devtest.Context(t))
	devtest.Must(t, err)
	ctx, stop := context.WithTimeout(t.Context(), 90*time.Second)
	defer stop()
	var callers sync.WaitGroup
	var failure error
	var first sync.Once
	write := func(from byte, to string, connections, depth int) {
		for i := range connections {
			socket, err := workload.DialFrom(t.Context(), net.IPv4(127, 0, 0, from), to)
			devtest.Must(t, err)
			context.AfterFunc(ctx, func() { socket.Close() })
			callers.Go(func() {
				pipeline, replies := bytes.Repeat(request("INCR", fmt.Sprint(from, ":", i)), depth), bufio.NewScanner(socket)
				for ctx.Err() == nil {
					socket.Write(pipeline)
					for n := 0; n < depth && replies.Scan(); n++ {
						if strings.HasPrefix(replies.Text(), "-TIMEOUT") {
							first.Do(func() { failure = errors.New(replies.Text()); stop() })
						}
					}
				}
			})
		}
	}
	write(2, c.Address()[0], 16, 1)
	write(3, gateway.Addr, 6000, 4)
	callers.Wait()
	knownbug.Expect(t, "A21", failure)
}
