package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

const audienceRole = "audience"

// sharedTimes is Unix nanoseconds in memory that two processes share.
type sharedTimes []atomic.Int64

func openSharedTimes(path string) (sharedTimes, error) {
	const count = 10 * 60 * hallWrites
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(8 * count); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, 8*count, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&memory[0])), count), nil
}

// watcher is one subscriber, with a client of its own.
type watcher struct {
	client *client.Client

	mu sync.Mutex
	// arrivals has each write that it has learned of since the last report, by a change or a new snapshot.
	arrivals []arrival
	gaps     int
}

type arrival struct {
	write int
	at    int64
}

// follow calls joined, with the number of keys, once it has every snapshot.
func (w *watcher) follow(ctx context.Context, prefix string, joined func(keys int)) {
	versions := make([]client.Version, w.client.Ensembles())
	snapshots, keys := 0, 0
	for event, err := range w.client.Watch(ctx, prefix) {
		switch {
		case err != nil || event.Kind == client.Progress:
			continue
		case event.Kind == client.Snapshot && !event.Gap:
			keys += len(event.Items)
			snapshots++
			if snapshots == event.Ensembles {
				joined(keys)
			}
		default:
			w.note(event, versions[event.Ensemble])
		}
		versions[event.Ensemble] = event.Version
	}
}

func (w *watcher) note(event client.Event, known client.Version) {
	now := time.Now().UnixNano()
	w.mu.Lock()
	defer w.mu.Unlock()
	if event.Gap {
		w.gaps++
	}
	var last client.Version
	for _, item := range event.Items {
		if !item.Deleted && item.Version > known && item.Version != last {
			write, _ := strconv.Atoi(string(item.Value))
			w.arrivals = append(w.arrivals, arrival{write, now})
			last = item.Version
		}
	}
}

// serveAudience is the helper that holds the subscribers.
func serveAudience(addr, acksFile string) error {
	acks, err := openSharedTimes(acksFile)
	if err != nil {
		return err
	}
	ctx, leave := context.WithCancel(context.Background())
	defer leave()
	watchers := make([]*watcher, hallWatchers)
	for i := range watchers {
		c, err := client.Dial(ctx, client.Options{Addrs: []string{addr}})
		if err != nil {
			return err
		}
		watchers[i] = &watcher{client: c}
	}
	return obey(func(order string) string {
		switch order {
		case "whole":
			brief, cancel := context.WithCancel(ctx)
			defer cancel()
			return join(brief, watchers[:1], func(int) string { return "hall:" })
		case "join":
			return join(ctx, watchers, func(i int) string { return sectionPrefix(i % sections) })
		case "report":
			return reportDelays(watchers, acks)
		}
		leave()
		return "gone"
	})
}

func join(ctx context.Context, watchers []*watcher, prefix func(int) string) string {
	began := time.Now()
	joined := make(chan int, len(watchers))
	for i, w := range watchers {
		go w.follow(ctx, prefix(i), func(keys int) { joined <- keys })
	}
	keys := 0
	for range watchers {
		keys += <-joined
	}
	return fmt.Sprintf("%d keys in %d ms", keys, time.Since(began).Milliseconds())
}

func reportDelays(watchers []*watcher, acks sharedTimes) string {
	var delays onsale.Histogram
	gaps := 0
	for _, w := range watchers {
		w.mu.Lock()
		arrivals := w.arrivals
		gaps += w.gaps
		w.arrivals = nil
		w.gaps = 0
		w.mu.Unlock()
		for _, a := range arrivals {
			if acknowledged := acks[a.write].Load(); acknowledged != 0 {
				delays.Add(time.Duration(a.at - acknowledged))
			}
		}
	}
	l := delays.Latency(0)
	return fmt.Sprintf("ack to subscriber p50 %.1f, p99 %.1f, max %.0f ms (%d, %d gaps)", l.P50, l.P99, l.Max, l.Count, gaps)
}
