package e2e

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// flood is a client that sends ordinary requests as fast as they are answered.
type flood struct {
	name               string
	connections, depth int
	// request must get a reply of one line.
	request func(key string) []byte
}

func floodOfReads(key string) []byte  { return request("STRLEN", key) }
func floodOfWrites(key string) []byte { return request("SET", key, "a bot") }
func floodOfScripts(key string) []byte {
	tag, _, _ := strings.Cut(key, "}")
	return request("EVAL", "return redis.call('incr', KEYS[1])", "1", tag+"}hot")
}

var floods = []flood{
	{name: "calm"},
	{"reads", 500, 1, floodOfReads}, {"reads", 50, 1000, floodOfReads},
	{"writes", 500, 1, floodOfWrites}, {"writes", 50, 200, floodOfWrites},
	{"scripts", 500, 1, floodOfScripts}, {"scripts", 50, 200, floodOfScripts},
}

// floodVariable makes the test binary a flood, given its number, the node's address and the hash tags. In the
// sale's process, the flood's goroutines would keep the sale's waiting.
const floodVariable = "TUTTI_TEST_FLOOD"

func init() {
	words := strings.Fields(os.Getenv(floodVariable))
	if len(words) == 0 {
		return
	}
	number, _ := strconv.Atoi(words[0])
	var answered atomic.Int64
	for range floods[number].connections {
		go floods[number].send(words[1], words[2:], &answered)
	}
	// Each line of input asks for the replies since the last.
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Println(answered.Swap(0))
	}
	os.Exit(0)
}

// send keeps one connection busy, and counts the replies that are not errors.
func (f flood) send(addr string, tags []string, answered *atomic.Int64) {
	socket, err := workload.Dial(context.Background(), "tcp", addr)
	if err != nil {
		log.Fatal(err)
	}
	var batch []byte
	for range f.depth {
		batch = append(batch, f.request(fmt.Sprint(tags[rand.IntN(len(tags))], "bot", rand.IntN(1000)))...)
	}
	for replies := bufio.NewReaderSize(socket, 16<<10); ; {
		socket.Write(batch)
		good := int64(0)
		for range f.depth {
			line, err := replies.ReadSlice('\n')
			if err != nil {
				return
			}
			if line[0] != '-' {
				good++
			}
		}
		answered.Add(good)
	}
}

// sellPolitely reads and holds seats from an address of its own. It returns how long each took, in milliseconds, from
// when it was due, so that a stall counts against every request that it keeps from being sent.
func sellPolitely(t testing.TB, addr string, tags []string, lasting time.Duration) (reads, holds []float64, failed int64) {
	const connections, every = 8, 8 * time.Millisecond
	var mu sync.Mutex
	var selling sync.WaitGroup
	for i := range 2 * connections {
		socket, err := workload.DialFrom(t.Context(), net.IPv4(127, 0, 0, 2), addr)
		devtest.Must(t, err)
		defer socket.Close()
		selling.Go(func() {
			replies := bufio.NewReader(socket)
			time.Sleep(rand.N(every))
			for end := time.Now().Add(lasting); time.Now().Before(end); {
				seat := fmt.Sprint(tags[rand.IntN(len(tags))], "seat", rand.Int())
				times, next := &reads, request("STRLEN", seat)
				if i < connections {
					times, next = &holds, request("CAS.SET", seat, "0", "a fan", "PX", "60000")
				}
				sent := time.Now()
				socket.Write(next)
				reply, err := replies.ReadSlice('\n')
				taken := time.Since(sent)
				mu.Lock()
				for late := taken; late > 0; late -= every {
					*times = append(*times, late.Seconds()*1000)
				}
				if err != nil || !bytes.HasPrefix(reply, []byte(":")) {
					failed++
				}
				mu.Unlock()
				time.Sleep(every - taken%every)
			}
		})
	}
	selling.Wait()
	return reads, holds, failed
}

// BenchmarkFlood times a polite sale on one of three nodes, in calm and beside each flood from another address. It
// also counts the flood's replies, before the sale and beside it. Run it with -benchtime 1x.
func BenchmarkFlood(b *testing.B) { benchmarkFlood(b, false) }

// BenchmarkFloodThroughAGateway has both go through one gateway, for which two nodes share a core.
func BenchmarkFloodThroughAGateway(b *testing.B) { benchmarkFlood(b, true) }

func benchmarkFlood(b *testing.B, throughGateway bool) {
	// Each node, the flood and the sale have a core. On shared ones it would be the kernel that decided who waits.
	const nodes, lasting = 3, 3 * time.Second
	cores := allowedCores(b)
	if len(cores) < nodes+2 {
		b.Skipf("this needs %d cores", nodes+2)
	}
	devtest.Binary(b)
	confine(b, os.Getpid(), cores[nodes:nodes+1])
	defer confine(b, os.Getpid(), cores)

	for number, f := range floods {
		b.Run(fmt.Sprintf("%s/%dx%d", f.name, f.connections, f.depth), func(b *testing.B) {
			c := devtest.Start(b, devcluster.Config{Nodes: nodes, Ensembles: greedEnsembles, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
				core := n.Index
				if throughGateway {
					core = min(core, nodes-2)
				}
				if n.Index == 0 && !throughGateway && len(cores) > nodes+2 {
					// A node has two threads at least. On one core, the kernel stops each for milliseconds while it holds locks.
					return pin(cmd, []int{cores[core], cores[nodes+2]})
				}
				return pin(cmd, cores[core:core+1])
			}})
			views, err := c.Views(b.Context())
			devtest.Must(b, err)
			a := arena{cluster: c, process: c.Nodes()[0]}
			a.tags = keyOfEachEnsemble(views, a.process)[:16]
			addr := c.AddressOf(a.process)
			if throughGateway {
				addr, _ = startGatewayOn(b, cores[nodes-1:nodes], c, nil)
			}
			before := a.epochs(b)

			flooder := onCores(cores[nodes+1:nodes+2], os.Args[0])
			flooder.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s %s", floodVariable, number, addr, strings.Join(a.tags, " ")))
			ask, _ := flooder.StdinPipe()
			counts, _ := flooder.StdoutPipe()
			devtest.Must(b, flooder.Start())
			defer flooder.Wait()
			defer ask.Close()
			reportRate := func(unit string, over time.Duration) {
				var answered float64
				fmt.Fprintln(ask)
				_, err := fmt.Fscanln(counts, &answered)
				devtest.Must(b, err)
				b.ReportMetric(answered/over.Seconds(), unit)
			}
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // or the sale's threads would keep each other waiting
			time.Sleep(lasting / 2)
			reportRate("alone/s", lasting/2)
			// The first holds meet the writes that the flood started while it was alone.
			_, first, _ := sellPolitely(b, addr, a.tags, lasting/10)
			b.ReportMetric(slices.Max(first), "first-hold-ms")
			reportRate("beside/s", lasting)
			reads, holds, failed := sellPolitely(b, addr, a.tags, lasting)
			reportRate("beside/s", lasting)
			for name, taken := range map[string][]float64{"read": reads, "hold": holds} {
				b.ReportMetric(quantile(taken, 0.5), name+"-p50-ms")
				b.ReportMetric(quantile(taken, 0.9), name+"-p90-ms")
				b.ReportMetric(quantile(taken, 0.99), name+"-p99-ms")
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(failed), "failed")
			b.ReportMetric(float64(a.epochs(b)-before), "elections")
		})
	}
}
