package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// The hall has 900,000 seats in ten sections, and each subscriber watches one section. Every write wins,
// and takes two seats, so subscribers get more changes than they would in the on-sale of other scenarios.
const (
	hallPairs    = 450_000
	pairsInRow   = 15
	sections     = 10
	hallWatchers = 100
	hallWrites   = 60_000 // a second
	// A tenth of the writes are holds that run out. They do so before their seats' next turn.
	abandonedFor = 3 * time.Second
)

func sectionPrefix(section int) string { return fmt.Sprintf("hall:%d:", section) }

func pairKeys(pair int) [2]string {
	row, seat := pair/pairsInRow, pair%pairsInRow*2
	start := sectionPrefix(row%sections) + "{" + strconv.Itoa(row) + "}:"
	return [2]string{start + strconv.Itoa(seat), start + strconv.Itoa(seat+1)}
}

// hall writes to its pairs of seats in turn, on schedule whatever the replies.
type hall struct {
	client   *client.Client
	keys     [][2]string
	versions []atomic.Uint64
	// acks is when each write was acknowledged, by the number that is its value.
	acks    sharedTimes
	written int
	spare   sync.Pool

	mu    sync.Mutex
	holds onsale.Histogram
	// failed counts the holds that got an error.
	failed int
}

type hallWrite struct {
	client.Call
	number    int
	due       time.Time
	abandoned bool
}

func newHall(c *client.Client, acks sharedTimes) *hall {
	h := &hall{client: c, acks: acks, versions: make([]atomic.Uint64, hallPairs)}
	for _, pair := range rand.Perm(hallPairs) {
		h.keys = append(h.keys, pairKeys(pair))
	}
	return h
}

// sell writes until ctx ends.
func (h *hall) sell(ctx context.Context) {
	began := time.Now()
	var calls []*client.Call
	for ctx.Err() == nil && h.written < len(h.acks)-hallWrites {
		time.Sleep(time.Millisecond)
		now := time.Now()
		calls = calls[:0]
		for float64(h.written) < now.Sub(began).Seconds()*hallWrites && len(calls) < hallWrites {
			calls = append(calls, h.next(now))
		}
		h.client.Start(calls...)
	}
}

func (h *hall) next(now time.Time) *client.Call {
	w, reused := h.spare.Get().(*hallWrite)
	if !reused {
		w = new(hallWrite)
		w.Done = func(*client.Call) { h.answered(w) }
	}
	w.number = h.written
	w.due = now
	w.abandoned = w.number%10 == w.number/hallPairs%10
	h.written++
	var ttl time.Duration
	if w.abandoned {
		ttl = abandonedFor
	}
	keys, version := h.keys[w.number%hallPairs], client.Version(h.versions[w.number%hallPairs].Load())
	value := fmt.Appendf(nil, "%032d", w.number)
	w.CompareAndSet(ttl, client.Item{Key: keys[0], Value: value, Version: version}, client.Item{Key: keys[1], Value: value, Version: version})
	return &w.Call
}

func (h *hall) answered(w *hallWrite) {
	now, turn := time.Now(), w.number%hallPairs
	if w.Err != nil {
		h.mu.Lock()
		h.failed++
		h.mu.Unlock()
		read := &client.Call{Done: func(read *client.Call) {
			if read.Err == nil {
				h.versions[turn].Store(uint64(read.Items[0].Version))
			}
		}}
		read.Get(h.keys[turn][0])
		h.client.Start(read)
		return
	}
	h.acks[w.number].Store(now.UnixNano())
	if w.abandoned {
		w.Version = 0
	}
	h.versions[turn].Store(uint64(w.Version))
	h.mu.Lock()
	h.holds.Add(now.Sub(w.due))
	h.mu.Unlock()
	h.spare.Put(w)
}

// phase is what the holds and the nodes did over some time.
type phase struct {
	holds  onsale.Latency
	cores  float64
	failed int
}

func (h *hall) during(t *trial, do func()) phase {
	h.mu.Lock()
	h.holds = onsale.Histogram{}
	h.failed = 0
	h.mu.Unlock()
	began := time.Now()
	cores := coresDuring(t.cluster.pids, do)
	h.mu.Lock()
	defer h.mu.Unlock()
	return phase{h.holds.Latency(time.Since(began)), cores, h.failed}
}

func (p phase) String() string {
	return fmt.Sprintf("%.0f holds/s, p99 %.1f ms, %.2f cores", p.holds.PerSecond, p.holds.P99, p.cores)
}

func coresDuring(pids []int, do func()) float64 {
	began := time.Now()
	before, _ := usage(pids...)
	do()
	after, _ := usage(pids...)
	return float64(after-before) / float64(time.Since(began))
}

// watchHall measures a live seat map. The subscribers are a process of their own, on two thirds of the
// load's cores, so that their work is not mistaken for the holds' latency.
func watchHall(ctx context.Context, t *trial) error {
	length := t.duration
	if length == 0 {
		length = 6 * time.Second
	}
	pass := func() { time.Sleep(length) }
	acksFile := filepath.Join(t.data, "acks")
	acks, err := openSharedTimes(acksFile)
	if err != nil {
		return err
	}
	writerCPUs, audienceCPUs := t.loadCPUs[:(len(t.loadCPUs)+2)/3], t.loadCPUs[len(t.loadCPUs)/3:]
	if err := writerCPUs.PinSelf(); err != nil {
		return err
	}
	defer t.loadCPUs.PinSelf()
	audience, err := t.startHelper(audienceCPUs, audienceRole, t.cluster.dev.Address()[0], acksFile)
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, client.Options{Addrs: t.cluster.dev.Address()})
	if err != nil {
		return err
	}
	defer c.Close()
	h := newHall(c, acks)
	selling, stopSelling := context.WithCancel(ctx)
	defer stopSelling()
	go h.sell(selling)
	time.Sleep(hallPairs*time.Second/hallWrites + time.Second)

	fmt.Println("no watcher:", h.during(t, pass))
	fmt.Println("whole hall:", audience.ask("whole"))
	var joined string
	rush := h.during(t, func() { joined = audience.ask("join") })
	fmt.Printf("100 join: %s; %v\n", joined, rush)
	time.Sleep(time.Second)
	audience.ask("report")
	watched := h.during(t, pass)
	fmt.Printf("watched: %v; %s\n", watched, audience.ask("report"))

	frozen := t.cluster.pids[len(t.cluster.pids)-1]
	freeze := h.during(t, func() {
		err = syscall.Kill(frozen, syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
	})
	fmt.Printf("freeze: slowest hold %.0f ms, %d failed; %s\n", freeze.holds.Max, freeze.failed, audience.ask("report"))
	err = errors.Join(err, syscall.Kill(frozen, syscall.SIGCONT))
	audience.ask("leave")
	time.Sleep(4 * time.Second)
	fmt.Println("no watcher again:", h.during(t, pass))
	return errors.Join(err, audience.err)
}

// polling measures what watches replace: the CPU for 1.5M reads a second, beside the same writes.
func polling(ctx context.Context, t *trial) error {
	both := t.open(1_560_000, 6*time.Second)
	writes := both
	writes.Reads = 0
	var cores []float64
	for _, c := range []onsale.Config{writes, both} {
		if err := t.measure(ctx, fmt.Sprint(c.Reads, " reads/s"), c); err != nil {
			return err
		}
		cores = append(cores, t.last().ServerMicros*t.last().PerSecond/1e6)
	}
	fmt.Printf("polling: %.2f cores with reads (%.0f requests/s), %.2f without\n", cores[1], t.last().PerSecond, cores[0])
	return nil
}
