package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

// message starts with eight bytes of the sender's, and eight in which the answer has the time of day.
type message [64]byte

func answer(ctx context.Context, f *flag.FlagSet) error {
	addr := f.String("listen", ":7390", "address to listen on")
	if err := f.Parse(os.Args[2:]); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go mirror(conn)
	}
}

func mirror(conn net.Conn) {
	defer conn.Close()
	var m message
	in, out := bufio.NewReader(conn), bufio.NewWriter(conn)
	for {
		if _, err := io.ReadFull(in, m[:]); err != nil {
			return
		}
		binary.BigEndian.PutUint64(m[8:], uint64(time.Now().UnixNano()))
		if out.Write(m[:]); in.Buffered() < len(m) && out.Flush() != nil {
			return
		}
	}
}

// echoes is what one sender measured.
type echoes struct {
	Duration time.Duration    `json:"duration_ns"`
	Waits    onsale.Histogram `json:"waits"`
}

// echo is an open loop. Like a client of the store, it has a writer and a reader for each connection.
func echo(ctx context.Context, f *flag.FlagSet) error {
	rate := f.Float64("rate", 1000, "messages a second, to the addresses in turn")
	tick := f.Duration("tick", time.Millisecond, "messages fall due together once a tick")
	length := f.Duration("duration", 10*time.Second, "how long to send")
	addrs, err := arguments(f)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var talks errgroup.Group
	result, origin := echoes{Duration: *length}, time.Now()
	queues := make([]chan time.Duration, len(addrs))
	for i, at := range rand.Perm(len(addrs)) {
		conn, err := net.Dial("tcp", addrs[at])
		if err != nil {
			return err
		}
		queues[i] = make(chan time.Duration, 1<<12)
		talks.Go(func() error { return send(conn.(*net.TCPConn), queues[i]) })
		talks.Go(func() error {
			return receive(conn, func(due time.Duration) {
				wait := time.Since(origin) - due
				mu.Lock()
				defer mu.Unlock()
				result.Waits.Add(wait)
			})
		})
	}

	time.Sleep(rand.N(*tick))
	ticker := time.NewTicker(*tick)
	defer ticker.Stop()
	for began, sent := time.Now(), 0; time.Since(began) < *length && ctx.Err() == nil; {
		<-ticker.C
		for due, owed := time.Since(origin), int(*rate*time.Since(began).Seconds()); sent < owed; sent++ {
			queues[sent%len(queues)] <- due
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	if err := talks.Wait(); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func send(conn *net.TCPConn, queue <-chan time.Duration) (err error) {
	var m message
	for due := range queue {
		if binary.BigEndian.PutUint64(m[:], uint64(due)); err == nil {
			_, err = conn.Write(m[:])
		}
	}
	if err != nil {
		return err
	}
	return conn.CloseWrite()
}

func receive(conn net.Conn, answered func(due time.Duration)) error {
	defer conn.Close()
	var m message
	for in := bufio.NewReader(conn); ; answered(time.Duration(binary.BigEndian.Uint64(m[:]))) {
		if _, err := io.ReadFull(in, m[:]); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func floor(_ context.Context, f *flag.FlagSet) error {
	paths, err := arguments(f)
	if err != nil {
		return err
	}
	var sum echoes
	for _, path := range paths {
		var one echoes
		if err := readJSON(path, &one); err != nil {
			return err
		}
		sum.Waits.Merge(&one.Waits)
		sum.Duration = max(sum.Duration, one.Duration)
	}
	l := sum.Waits.Latency(sum.Duration)
	fmt.Printf("%.0f echoes a second from %d senders: p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms\n",
		l.PerSecond, len(paths), l.P50, l.P99, l.P999, l.Max)
	return nil
}

// clocks prints a bound for tutti bench merge --clock-skew.
func clocks(_ context.Context, f *flag.FlagSet) error {
	addrs, err := arguments(f)
	if err != nil {
		return err
	}
	var bounds []time.Duration
	for _, addr := range addrs {
		least, most, err := clockAhead(addr)
		if err != nil {
			return err
		}
		bounds = append(bounds, least, most)
	}
	fmt.Printf("the clocks differ by at most %v\n", slices.Max(bounds)-slices.Min(bounds))
	return nil
}

// clockAhead bounds how far a machine's clock is ahead of ours: it was read during each round trip.
func clockAhead(addr string) (least, most time.Duration, err error) {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close()
	least, most = -1<<63, 1<<63-1
	for range 20 {
		var m message
		sent := time.Now()
		if _, err := conn.Write(m[:]); err != nil {
			return 0, 0, err
		}
		if _, err := io.ReadFull(conn, m[:]); err != nil {
			return 0, 0, err
		}
		theirs := time.Unix(0, int64(binary.BigEndian.Uint64(m[8:])))
		least, most = max(least, time.Until(theirs)), min(most, theirs.Sub(sent))
	}
	return least, most, nil
}
