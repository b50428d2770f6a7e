package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

const (
	waitersRole = "waiter"
	// Each wait has its own connection, so it takes several gateways and helpers to stay within
	// 20,000 open files for each process.
	waitGateways = 10
	allWaits     = 100_000
)

func awaitedKey(i int) string { return fmt.Sprintf("awaited:{%d}:%d", i/30, i%30) }

// waits measures what sleeping waits cost the nodes, and how soon an expiry wakes one.
func waits(ctx context.Context, t *trial) error {
	nodes := t.cluster.pids
	total := allWaits
	if t.concurrency != 0 {
		total = t.concurrency
	}
	each := total / waitGateways
	var helpers []*helper
	var gateway string
	for i := range waitGateways {
		gateway = t.addr(3*(devcluster.BlockNodes-1) - i)
		if err := t.spawnOn(t.serverCPUs, fmt.Sprint("gateway", i), t.tutti, "gateway", "--addr", t.cluster.dev.Address()[0], "--listen", gateway); err != nil {
			return err
		}
		h, err := t.startHelper(t.loadCPUs, waitersRole, gateway, strconv.Itoa(i*each), strconv.Itoa(each))
		if err != nil {
			return err
		}
		helpers = append(helpers, h)
	}
	pass := func() { time.Sleep(4 * time.Second) }
	askAll := func(order string) {
		var asking sync.WaitGroup
		for _, h := range helpers {
			asking.Go(func() { h.ask(order) })
		}
		asking.Wait()
	}
	time.Sleep(time.Second)
	idleCores := coresDuring(nodes, pass)
	idleHeap, err := t.liveHeap(len(nodes))
	if err != nil {
		return err
	}
	askAll("wait")
	time.Sleep(2 * time.Second)
	cores := coresDuring(nodes, pass)
	heap, err := t.liveHeap(len(nodes))
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, client.Options{Addrs: t.cluster.dev.Address()})
	if err != nil {
		return err
	}
	defer c.Close()
	late, err := expiryLateness(ctx, c, gateway)
	if err != nil {
		return err
	}
	// Every wait must still be there to be woken.
	for i := 0; i < total && err == nil; i += 30 {
		set := []string{"MSET"}
		for j := i; j < i+30; j++ {
			set = append(set, awaitedKey(j), "sold")
		}
		_, err = c.Do(ctx, set...)
	}
	askAll("collect")
	fmt.Printf("%d waits: %d B each on the nodes; %.3f cores, %.3f without; woken after an expiry p50 %.0f, max %.0f ms\n",
		total, (heap-idleHeap)/int64(total), cores, idleCores, late.P50, late.Max)
	for _, h := range helpers {
		err = errors.Join(err, h.err)
	}
	return err
}

var heapAlloc = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// liveHeap returns the nodes' heaps after a collection.
func (t *trial) liveHeap(nodes int) (total int64, err error) {
	for i := range nodes {
		response, err := http.Get("http://" + t.addr(3*i+2) + "/debug/pprof/heap?gc=1&debug=1")
		if err != nil {
			return 0, err
		}
		profile, err := io.ReadAll(response.Body)
		response.Body.Close()
		match := heapAlloc.FindSubmatch(profile)
		if match == nil {
			return 0, errors.Join(err, fmt.Errorf("node %d gives no profile of its heap: %s", i, response.Status))
		}
		bytes, _ := strconv.ParseInt(string(match[1]), 10, 64)
		total += bytes
	}
	return total, nil
}

// expiryLateness counts from the earliest time at which each hold can end.
func expiryLateness(ctx context.Context, c *client.Client, gateway string) (onsale.Latency, error) {
	const holds, ttl = 40, 30 * time.Millisecond
	var late onsale.Histogram
	socket, err := net.Dial("tcp", gateway)
	if err != nil {
		return onsale.Latency{}, err
	}
	defer socket.Close()
	for i := range holds {
		key, sent := fmt.Sprint("expiring:", i), time.Now()
		version, err := c.CompareAndSet(ctx, ttl, client.Item{Key: key})
		if err == nil {
			err = sendWait(socket, key, version)
		}
		if err == nil {
			err = expectChange(socket)
		}
		if err != nil {
			return onsale.Latency{}, err
		}
		late.Add(time.Since(sent) - ttl)
	}
	return late.Latency(0), nil
}

func sendWait(socket net.Conn, key string, version client.Version) error {
	number := fmt.Sprint(version)
	_, err := fmt.Fprintf(socket, "*4\r\n$8\r\nCAS.WAIT\r\n$6\r\n600000\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(key), key, len(number), number)
	return err
}

func expectChange(socket net.Conn) error {
	socket.SetReadDeadline(time.Now().Add(10 * time.Second))
	for in := bufio.NewReaderSize(socket, 256); ; {
		line, err := in.ReadString('\n')
		if err != nil || line[0] == '-' || line == "*-1\r\n" {
			return errors.Join(err, fmt.Errorf("a wait was answered %q", line))
		}
		if strings.HasPrefix(line, ":") {
			return nil
		}
	}
}

// serveWaiters is the helper that holds one gateway's waits. It exits if any of them fails.
func serveWaiters(gateway, firstKey, count string) error {
	first, _ := strconv.Atoi(firstKey)
	n, _ := strconv.Atoi(count)
	sockets := make([]net.Conn, n)
	return obey(func(order string) string {
		for i := range sockets {
			var err error
			if order == "collect" {
				err = expectChange(sockets[i])
			} else {
				sockets[i], err = startWait(gateway, awaitedKey(first+i))
			}
			if err != nil {
				panic(err)
			}
		}
		return "done"
	})
}

func startWait(gateway, key string) (net.Conn, error) {
	socket, err := net.Dial("tcp", gateway)
	if err != nil {
		return nil, err
	}
	return socket, sendWait(socket, key, 0)
}
