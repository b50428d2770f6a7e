package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// BenchmarkGatewayCost finds what one core of a gateway carries. The nodes and the callers each have half of the other cores,
// and with fewer than about eight each they may be the limit. TUTTI_TEST_OTHER names another binary, which takes short turns with this one.
//
//	go test ./lab/e2e -run '^$' -bench GatewayCost -benchtime 1x
func BenchmarkGatewayCost(b *testing.B) {
	compareFronts(b, func(b *testing.B, credentials string, cores []int) func(string) front {
		c := devtest.Start(b, pinnedCluster(5, credentials, cores[1:]))
		var flags []string
		if credentials != "" {
			flags = gatewayTLSFlags(b, credentials)
		}
		return func(binary string) front { return startGatewayOf(b, binary, cores[:1], c, flags) }
	})
}

// BenchmarkNodeCost is the same for a cluster of one node, where nearly all the work is that of serving clients.
func BenchmarkNodeCost(b *testing.B) {
	compareFronts(b, func(b *testing.B, credentials string, cores []int) func(string) front {
		return func(binary string) front {
			config := pinnedCluster(1, credentials, cores[:1])
			config.Binary = binary
			c := devtest.Start(b, config)
			return front{c.Address()[0], c.Nodes()[0].PID()}
		}
	})
}

func pinnedCluster(nodes int, credentials string, cores []int) devcluster.Config {
	return devcluster.Config{Nodes: nodes, Ensembles: 256, Credentials: credentials,
		Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error { return pin(cmd, cores) }}
}

// front is a process that serves clients.
type front struct {
	addr string
	pid  int
}

var frontLoads = []pipelines{
	{name: "watched", percentWrites: 100, connections: 100, depth: 16, watchers: 100}, // first, so that snapshots are empty
	{name: "writes", percentWrites: 100, connections: 100, depth: 16},
	{name: "reads", connections: 100, depth: 16},
	{name: "reads", connections: 50, depth: 128},
	{name: "mix", percentWrites: 4, connections: 16, depth: 256},
	{name: "reads", connections: 500, depth: 1},
	{name: "writes", percentWrites: 100, connections: 500, depth: 1},
	{name: "scripts", percentWrites: 4, connections: 100, depth: 16, scripted: true},
	{name: "8KiB", percentWrites: 1, connections: 50, depth: 16, padding: 8 << 10},
	{name: "64KiB", percentWrites: 1, connections: 50, depth: 4, padding: 64 << 10},
}

// compareFronts times each load, with and without TLS. setUp is given the servers' cores, and returns how a binary is started.
func compareFronts(b *testing.B, setUp func(b *testing.B, credentials string, cores []int) func(binary string) front) {
	cores := allowedCores(b)
	if len(cores) < 5 {
		b.Skip("this needs five cores")
	}
	for _, transport := range []string{"plain", "tls"} {
		b.Run(transport, func(b *testing.B) {
			var credentials string
			var login auth.Client
			if transport == "tls" {
				credentials, login = credentialsToWrite(b)
			}
			start := setUp(b, credentials, cores[:1+len(cores)/2])
			fronts := map[string]front{"": start(devtest.Binary(b))}
			if other := os.Getenv("TUTTI_TEST_OTHER"); other != "" {
				fronts["other-"] = start(other)
			}
			confine(b, os.Getpid(), cores[1+len(cores)/2:])
			defer confine(b, os.Getpid(), cores)
			for _, load := range frontLoads {
				if load.watchers > 0 && strings.Contains(fronts[""].addr, "@") {
					continue // Only a gateway takes SUBSCRIBE.
				}
				b.Run(fmt.Sprintf("%s/%dx%d", load.name, load.connections, load.depth), func(b *testing.B) { load.compare(b, fronts, login) })
			}
		})
	}
}

// pipelines is callers that each send so many commands, and then wait for all their replies. Each key's
// only value is its name, followed by padding.
type pipelines struct {
	name                                                 string
	percentWrites, connections, depth, padding, watchers int
	scripted                                             bool
}

func (p pipelines) compare(b *testing.B, fronts map[string]front, login auth.Client) {
	const turns, turn = 5, 300 * time.Millisecond
	sockets := map[string][]net.Conn{}
	for name, f := range fronts {
		for i := range p.watchers + p.connections {
			socket, err := net.Dial("tcp", workload.Host(f.addr))
			devtest.Must(b, err)
			defer socket.Close()
			if login.TLS != nil {
				socket = tls.Client(socket, &tls.Config{RootCAs: login.TLS.RootCAs, ServerName: "127.0.0.1"})
				socket.Write(request("AUTH", login.Password))
				socket.Read(make([]byte, 100)) // If it failed, so will all that follows.
			}
			devtest.Must(b, workload.Greet(socket, f.addr))
			if i < p.watchers {
				watchATenth(b, socket, i%10)
			} else {
				sockets[name] = append(sockets[name], socket)
			}
		}
	}
	answered, used := map[string]float64{}, map[string]time.Duration{}
	for range turns {
		for name, f := range fronts {
			var replies atomic.Int64
			var callers sync.WaitGroup
			before, end := processorTimeOf(f.pid), time.Now().Add(turn)
			for _, socket := range sockets[name] {
				callers.Go(func() { replies.Add(p.call(b, socket, end)) })
			}
			callers.Wait()
			answered[name] += float64(replies.Load())
			used[name] += processorTimeOf(f.pid) - before
		}
	}
	for name := range fronts {
		b.ReportMetric(answered[name]/(turns*turn).Seconds(), name+"requests/s")
		b.ReportMetric(float64(used[name])/answered[name], name+"ns/request")
	}
	b.ReportMetric(0, "ns/op")
}

// watchATenth subscribes to the seats that start with a digit, and discards the news until the socket is closed.
func watchATenth(b *testing.B, socket net.Conn, digit int) {
	socket.Write(request("SUBSCRIBE", fmt.Sprint("watch:seat:", digit)))
	if reply, _ := bufio.NewReader(socket).ReadString('\n'); strings.HasPrefix(reply, "-") {
		b.Skip(reply) // Only gateways take it.
	}
	go io.Copy(io.Discard, socket)
}

// call returns the number of replies that one caller has had and checked.
func (p pipelines) call(b *testing.B, socket net.Conn, end time.Time) (answered int64) {
	const blank = "seat:??????"
	first, count, padding := 0, 900_000, strings.Repeat(".", p.padding)
	if p.padding > 0 {
		first, count = count+p.padding, 8 // few, so that they soon exist
	}
	read, write := request("GET", blank), request("SET", blank, blank+padding)
	if p.scripted {
		read = request("EVAL", "return redis.call('GET', KEYS[1])", "1", blank)
		write = request("EVAL", "return redis.call('SET', KEYS[1], ARGV[1])", "1", blank, blank+padding)
	}
	keyInRead, keyInWrite, inValue := bytes.IndexByte(read, '?'), bytes.IndexByte(write, '?'), bytes.LastIndex(write, []byte("??????"))
	length := fmt.Sprintf("$%d\r\n", len(blank)+p.padding)
	var batch []byte
	numbers, replies := make([][]byte, p.depth), bufio.NewReaderSize(socket, 4<<10+2*p.padding)
	for ; time.Now().Before(end); answered += int64(p.depth) {
		batch = batch[:0]
		for i := range numbers {
			x, at := rand.Float64(), len(batch) // A thousandth of the keys get a tenth of the commands.
			numbers[i] = fmt.Appendf(numbers[i][:0], "%06d", first+int(x*x*x*float64(count)))
			if rand.IntN(100) < p.percentWrites {
				batch = append(batch, write...)
				copy(batch[at+keyInWrite:], numbers[i])
				copy(batch[at+inValue:], numbers[i])
			} else {
				batch = append(batch, read...)
				copy(batch[at+keyInRead:], numbers[i])
			}
		}
		socket.Write(batch)
		for _, number := range numbers {
			reply, err := replies.ReadSlice('\n')
			right := string(reply) == "+OK\r\n" || string(reply) == "$-1\r\n"
			if string(reply) == length {
				reply, err = replies.ReadSlice('\n')
				right = err == nil && bytes.HasPrefix(reply[len("seat:"):], number)
			}
			if !right {
				b.Errorf("seat %s got %.80q, %v", number, reply, err)
				return answered
			}
		}
	}
	return answered
}

// pin has a command run on some cores.
func pin(cmd *exec.Cmd, cores []int) error {
	pinned := onCores(cores, cmd.Args...)
	cmd.Path, cmd.Args = pinned.Path, pinned.Args
	return pinned.Err
}

// credentialsToWrite returns a directory for a cluster, and a login there that may write.
func credentialsToWrite(b *testing.B) (string, auth.Client) {
	dir := newCredentials(b)
	login, err := auth.LoadClient(auth.ClientFiles(dir, auth.Write))
	devtest.Must(b, err)
	return dir, login
}

// gatewayTLSFlags returns the flags for TLS on both sides of a gateway.
func gatewayTLSFlags(b *testing.B, dir string) []string {
	ca, _ := auth.ClientFiles(dir, auth.Write)
	return []string{"--ca", ca, "--cert", filepath.Join(dir, "gateway.crt"), "--key", filepath.Join(dir, "gateway.key")}
}

// startGatewayOn returns when the gateway listens.
func startGatewayOn(b *testing.B, cores []int, c *devcluster.Cluster, flags []string) (addr string, pid int) {
	g := startGatewayOf(b, cmp.Or(os.Getenv("TUTTI_TEST_GATEWAY"), devtest.Binary(b)), cores, c, flags)
	return g.addr, g.pid
}

func startGatewayOf(b *testing.B, binary string, cores []int, c *devcluster.Cluster, flags []string) front {
	var addr string
	gateway := onCores(cores, append([]string{binary, "gateway", "--addr", c.Address()[0], "--listen", "127.0.0.1:0"}, flags...)...)
	out, _ := gateway.StdoutPipe()
	devtest.Must(b, gateway.Start())
	b.Cleanup(func() {
		gateway.Process.Kill()
		gateway.Wait()
	})
	_, err := fmt.Fscanf(out, "ready: gateway at %s", &addr)
	devtest.Must(b, err)
	return front{addr, gateway.Process.Pid}
}
