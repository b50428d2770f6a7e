//go:build linux && !race

package clients

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// TestAbuse shows that bad clients can neither exhaust a node's memory nor shut others out.
// Together they ask it to buffer about 2 GB of requests and 1,000 GB of replies. The race
// detector is left out because it multiplies memory. It and the next each hold over 10,000
// of this process's descriptors, so they do not run in parallel.
func TestAbuse(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Lease: 2 * time.Second})
	abuse(t, cluster.Nodes()[0], cluster.Address()[0])
}

func TestAbuseOfAGateway(t *testing.T) {
	gateway, err := devtest.Start(t, devcluster.Config{Nodes: 1, Lease: 2 * time.Second}).AddGateway(devtest.Context(t))
	devtest.Must(t, err)
	abuse(t, gateway, gateway.Addr)
}

func abuse(t *testing.T, node *devcluster.Node, addr string) {
	const idle, hoarders, deaf, babblers = 10_000, 250, 100, 200
	good, megabyte := dialRaw(t, addr), strings.Repeat("v", 1<<20)
	mustServe(t, good, "SET", "big", megabyte)
	mustServe(t, good, "SET", "small", megabyte[:128])
	base := peakMegabytes(t, node)

	var idlers []rawConn
	for range idle {
		c := dialRaw(t, addr)
		mustServe(t, c, "PING")
		c.Write([]byte("*3\r\n$3\r\nSET\r\n$4\r\nhalf\r\n$4\r\nse"))
		idlers = append(idlers, c)
	}
	checkGrowth(t, node, base, 200, "10,000 connections")

	var attackers sync.WaitGroup
	attack := func(input []byte, then func(net.Conn)) {
		c := dialRaw(t, addr)
		attackers.Go(func() {
			c.SetWriteDeadline(time.Now().Add(5 * time.Second))
			c.Write(input)
			then(c.Conn)
		})
	}
	huge := encode(append([]string{"MSET"}, slices.Repeat([]string{"k", megabyte}, 8)...)...)
	greedy := bytes.Repeat(encode(append([]string{"MGET"}, slices.Repeat([]string{"big"}, 100)...)...), 100)
	for range hoarders {
		attack(huge[:len(huge)-1], func(net.Conn) {})
	}
	for range deaf {
		attack(greedy, func(net.Conn) {})
		// Those replies are refused outright. These are as large as one may be.
		attack(bytes.Repeat(encode(append([]string{"MGET"}, slices.Repeat([]string{"big"}, 31)...)...), 100), func(net.Conn) {})
		manyCopies := encode(append([]string{"MGET"}, slices.Repeat([]string{"small"}, 4096)...)...)
		attack(bytes.Repeat(manyCopies, 100), func(net.Conn) {})
		attack(append(encode("MULTI"), manyCopies...), func(net.Conn) {})
	}
	for i := range babblers {
		noise := make([]byte, 4096)
		rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
		attack(append([]byte("*2\r\n$4\r\nECHO\r\n$"), noise...), func(c net.Conn) {
			if reply, _ := io.ReadAll(c); !bytes.HasPrefix(reply, []byte("-ERR Protocol error")) {
				t.Errorf("noise was answered with %q", reply)
			}
		})
	}
	mustServe(t, good, "SET", "seat", "ann")
	attackers.Wait()

	mustServe(t, dialRaw(t, addr), "SET", "seat", "bob")
	for _, c := range idlers[:100] {
		c.Write([]byte("nt\r\n"))
		if reply := c.reply(t); reply[0] != "+OK" {
			t.Fatalf("a slow request was answered with %v", reply)
		}
	}
	// The budget for buffers is 128 MiB, and Go's collector lets the heap grow to twice what is live.
	checkGrowth(t, node, base, 1000, "all the abuse")
}

func mustServe(t *testing.T, c rawConn, words ...string) {
	t.Helper()
	if reply := c.do(t, words...); reply[0][0] != '+' {
		t.Fatalf("%s was answered with %v", words[0], reply)
	}
}

func checkGrowth(t *testing.T, node *devcluster.Node, base, limit int, cause string) {
	growth := peakMegabytes(t, node) - base
	t.Logf("%s: peak memory grew by %d MB", cause, growth)
	if growth > limit {
		t.Errorf("that is over %d MB", limit)
	}
}

func peakMegabytes(t *testing.T, node *devcluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
	devtest.Must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kilobytes int
	_, err = fmt.Sscan(rest, &kilobytes)
	devtest.Must(t, err)
	return kilobytes >> 10
}
