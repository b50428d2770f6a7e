package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAStallIsNotTakenForTheNodesRate(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, served := f.dial(Options{}), 0
		f.nodes[0].on("CAS.GET", func() string {
			if served++; served == 9 || served == 12 {
				time.Sleep(60 * ms)
			}
			time.Sleep(ms / 20)
			return ""
		})
		// The node can do four times as much, and soon clears what has piled up.
		if reads, _ := offer(c, 5, 0, 500*ms); reads.answered != 5*500 {
			t.Errorf("%+v", *reads)
		}
	})
}

// tally counts what became of the calls of one kind.
type tally struct{ answered, refusedAtOnce, other, unknown int }

// offer starts so many reads and writes in each millisecond, and waits for them.
func offer(c *Client, reads, writes int, span time.Duration) (ofReads, ofWrites *tally) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	start := func(into *tally, describe func(*Call)) {
		began := time.Now()
		call := &Call{Timeout: 500 * ms, Done: func(call *Call) {
			defer calls.Done()
			mu.Lock()
			defer mu.Unlock()
			switch {
			case call.Err == nil:
				into.answered++
			case errors.Is(call.Err, ErrBusy) && time.Since(began) <= 10*ms:
				into.refusedAtOnce++
			default:
				into.other++
			}
			if errors.Is(call.Err, ErrUnknown) {
				into.unknown++
			}
		}}
		describe(call)
		calls.Add(1)
		c.Start(call)
	}
	ofReads, ofWrites = new(tally), new(tally)
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(ms) {
		for range reads {
			start(ofReads, func(call *Call) { call.Get("seat") })
		}
		for i := range writes {
			start(ofWrites, func(call *Call) { call.CompareAndSet(0, Item{Key: fmt.Sprint(c.now(), i)}) })
		}
	}
	calls.Wait()
	return ofReads, ofWrites
}

func TestAnOverloadOfReadsIsRefusedAtOnceAndTheRestAreAnswered(t *testing.T) {
	const perMs, span = 4, 4000
	for _, times := range []int{2, 4} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Options{})
			f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms / perMs); return "" })
			reads, writes := offer(c, times*perMs, 1, span*ms)
			// Those that come before the overload has shown itself may wait in vain.
			if reads.answered < perMs*span*9/10 || reads.other > times*perMs*span/50 {
				t.Errorf("at %d times the capacity of %d: %+v", times, perMs*span, *reads)
			}
			if writes.answered != span {
				t.Errorf("a few writes beside them: %+v", *writes)
			}
			time.Sleep(35 * ms) // Until a gap is longer than the queue, it may be one within the flood.
			if reads, _ = offer(c, 1000, 0, ms); reads.answered != 1000 {
				t.Errorf("a burst afterwards: %+v", *reads)
			}
		})
	}
}

func TestAFloodIsNotLetInAgainWhenItsShortQueueEmpties(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms / 4); return "" })
		offer(c, 16, 0, time.Second)
		if reads, _ := offer(c, 16, 0, time.Second); reads.other > 0 || reads.answered < 3900 {
			t.Errorf("at four times the capacity of 4,000: %+v", *reads)
		}
	})
}

func TestATrickleBetweenBurstsDoesNotKeepTheLimitInForce(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms / 4); return "" })
		offer(c, 16, 0, time.Second)
		f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms / 1000); return "" })
		for burst := range 10 {
			if reads, _ := offer(c, 2000, 0, ms); burst > 0 && reads.answered != 2000 {
				t.Errorf("burst %d after the overload: %+v", burst, *reads)
			}
			offer(c, 1, 0, 100*ms)
		}
	})
}

func TestManyWritesAreRefusedAlongWithReads(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.with(func() {
			f.nodes[0].script = func([]string) string { time.Sleep(ms / 4); return "" }
		})
		var flood sync.WaitGroup
		flood.Go(func() { offer(c, 16, 0, time.Second) })
		time.Sleep(500*ms + ms/8)
		if _, writes := offer(c, 100, 4*fewWrites, ms); writes.answered != fewWrites || writes.other > 0 {
			t.Errorf("of %d writes: %+v", 4*fewWrites, *writes)
		}
		flood.Wait()
	})
}

// delayed is a long wire: what is written arrives after a fixed time, however much it is.
type delayed struct {
	net.Conn
	by   time.Duration
	last chan struct{} // closed when the latest write has arrived
}

func (d *delayed) Write(b []byte) (int, error) {
	packet, before, arrived := bytes.Clone(b), d.last, make(chan struct{})
	d.last = arrived
	time.AfterFunc(d.by, func() {
		defer close(arrived)
		if before != nil {
			<-before
		}
		d.Conn.Write(packet)
	})
	return len(b), nil
}

func TestARoundTripIsNotTakenForAQueue(t *testing.T) {
	const perMs, span = 4, 2000
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		o := f.options(Options{Quiet: 200 * ms})
		o.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := f.connect(ctx, network, addr)
			return &delayed{Conn: socket, by: 150 * ms}, err
		}
		c, err := Dial(t.Context(), o)
		expect(t, err)
		defer c.Close()
		offer(c, 1, 0, ms)
		if reads, _ := offer(c, perMs, 0, span*ms); reads.answered != perMs*span {
			t.Errorf("from an idle node: %+v", *reads)
		}
		f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms / perMs); return "" })
		if reads, _ := offer(c, 2*perMs, 0, span*ms); reads.answered < perMs*span*9/10 || reads.other > 2*perMs*span/10 {
			t.Errorf("at twice the capacity of %d: %+v", perMs*span, *reads)
		}
	})
}

func TestTheOnsetOfAFloodLeavesNoWriteUnknown(t *testing.T) {
	const perMs, span = 4, 1000
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.SET", func() string { time.Sleep(ms / perMs); return ":1" })
		if _, writes := offer(c, 0, 8*perMs, span*ms); writes.answered < perMs*span*9/10 || writes.unknown > 0 {
			t.Errorf("at eight times the capacity of %d: %+v", perMs*span, *writes)
		}
	})
}

func TestAFloodIsStillRefusedWhileItsNodeHiccups(t *testing.T) {
	const perMs, span = 4, 2000
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, n := f.dial(Options{}), f.nodes[0]
		n.on("CAS.GET", func() string { time.Sleep(ms / perMs); return "" })
		time.AfterFunc(time.Second, n.freeze)
		time.AfterFunc(1200*ms, n.wake)
		if reads, _ := offer(c, 4*perMs, 0, span*ms); reads.other > reads.refusedAtOnce/100 {
			t.Errorf("%+v", *reads)
		}
	})
}

func TestAFloodThatSlowedItsOwnLoginGetsAShortQueue(t *testing.T) {
	const perMs = 4
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Connections: 2})
		f.with(func() {
			f.nodes[0].script = func(args []string) string {
				time.Sleep(map[string]time.Duration{"TUTTI.CLOCK": 200 * ms, "CAS.GET": ms / perMs}[args[0]])
				return ""
			}
		})
		time.AfterFunc(1400*ms, func() {
			for _, cn := range c.allConns() {
				if calls := cn.sweep(c.now()); calls > 130*perMs {
					t.Errorf("%d ms of calls are waiting", calls/perMs)
				}
			}
		})
		offer(c, 8*perMs, 0, 1500*ms)
	})
}

// lengthening is a wire that becomes long.
type lengthening struct {
	delayed
	long *atomic.Bool
}

func (l *lengthening) Write(b []byte) (int, error) {
	if l.long.Load() {
		l.by = 150 * ms
	}
	return l.delayed.Write(b)
}

func TestARoundTripThatGrowsIsNotTakenForOverload(t *testing.T) {
	const perMs, span = 4, 2000
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		var long atomic.Bool
		o := f.options(Options{Quiet: 200 * ms})
		o.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := f.connect(ctx, network, addr)
			return &lengthening{delayed{Conn: socket}, &long}, err
		}
		c, err := Dial(t.Context(), o)
		expect(t, err)
		defer c.Close()
		offer(c, perMs, 0, 10*ms)
		long.Store(true)
		if reads, _ := offer(c, perMs, 0, span*ms); reads.answered != perMs*span {
			t.Errorf("from an idle node: %+v", *reads)
		}
	})
}

// The first window is sent before any answer has shown the node's rate.
func TestTheOnsetOfAFloodAtASlowNodeLeavesNoWriteUnknown(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.SET", func() string { time.Sleep(2 * ms); return ":1" })
		if _, writes := offer(c, 0, 4, time.Second); writes.unknown > 0 {
			t.Errorf("at eight times the capacity: %+v", *writes)
		}
	})
}

func TestAWriteTellsOfTheBacklogThatItsWindowHides(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		const writes = 3000
		c := f.dial(Options{})
		var most uint32
		f.nodes[0].on("CAS.SET", func() string {
			time.Sleep(ms / 20)
			f.with(func() { most = max(most, f.nodes[0].frames[0].Backlog) })
			return ""
		})
		offer(c, 0, writes, ms)
		if each := uint32(writes / len(f.nodes)); most < each*3/4 || most > each {
			t.Errorf("the frames told of %d writes at most, and there were %d for each node", most, each)
		}
	})
}
