package client

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestACancelledWriteNeverAppliesAfterItsCallHasReturned(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{StartWithin: 250 * ms})
		expect(t, hold(t.Context(), c, "warm"))
		f.nodes[0].freeze()
		began := time.Now()
		for _, key := range []string{"sent", "held back"} {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(100*ms, cancel)
			expect(t, hold(ctx, c, key), ErrCancelled, context.Canceled)
		}
		if took := time.Since(began); took > 400*ms {
			t.Errorf("the calls took %v", took)
		}
		f.nodes[0].wake()
		expect(t, hold(t.Context(), c, "sent"))
		expect(t, hold(t.Context(), c, "held back"))
	})
}

func TestACancelledWriteThatIsAnsweredInTimeHasThatResult(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		expect(t, hold(t.Context(), c, "warm"))
		f.nodes[0].freeze()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*ms, cancel)
		time.AfterFunc(30*ms, f.nodes[0].wake)
		expect(t, hold(ctx, c, "seat"))
		expect(t, hold(t.Context(), c, "the next call is not cancelled"))
	})
}

func TestAWriteNeverAppliesAfterCloseHasEndedItsCall(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		expect(t, hold(t.Context(), c, "warm"))
		f.nodes[0].freeze()
		time.AfterFunc(10*ms, func() { c.Close() })
		expect(t, hold(t.Context(), c, "seat"), ErrCancelled, ErrClosed)
		f.nodes[0].wake()
		time.Sleep(ms)
		expect(t, hold(t.Context(), f.dial(Options{}), "seat"))
	})
}

func TestCloseShowsInTheErrorOfANamedWriteThatIsInDoubt(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].inTurn("ONCE", "-TIMEOUT x", "-TRYAGAIN x")
		time.AfterFunc(time.Second, func() { c.Close() })
		_, err := c.Once(t.Context(), Request{Key: "{n}r"}, "INCR", "n")
		expect(t, err, ErrCancelled, ErrClosed)
	})
}

func TestARequestAcrossSlotsEndsOnTimeBehindOthersThatHaveLonger(t *testing.T) {
	for _, ahead := range []int{0, 20 * firstWindow} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Options{})
			f.nodes[0].inTurn("tutti.open", "-TRYAGAIN x")
			write := func(ctx context.Context) error {
				_, err := c.Do(ctx, "MSET", "a", "1", "b", "2")
				return err
			}
			var others sync.WaitGroup
			for range ahead {
				others.Go(func() { expect(t, write(t.Context()), ErrNotApplied, ErrClosed) })
			}
			time.Sleep(ms)
			began := time.Now()
			timed, stop := context.WithTimeout(t.Context(), 100*ms)
			defer stop()
			cancelled, cancel := context.WithCancel(t.Context())
			time.AfterFunc(100*ms, cancel)
			var hasty sync.WaitGroup
			hasty.Go(func() { expect(t, write(timed), ErrNotApplied, context.DeadlineExceeded) })
			hasty.Go(func() { expect(t, write(cancelled), ErrCancelled, context.Canceled) })
			if hasty.Wait(); time.Since(began) > 100*ms+2*tick {
				t.Errorf("behind %d others, calls of 100 ms took %v", ahead, time.Since(began))
			}
			c.Close()
			others.Wait()
		})
	}
}

func TestTheLongestTimeoutIsNotTakenForOneThatHasPassed(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Timeout: math.MaxInt64})
		time.Sleep(ms)
		done := make(chan error)
		call := Call{Timeout: math.MaxInt64, Done: func(call *Call) { done <- call.Err }}
		call.CompareAndSet(0, Item{Key: "a"})
		c.Start(&call)
		expect(t, <-done)
		expect(t, hold(t.Context(), c, "b"))
	})
}

func TestARequestThatANodeWouldHangUpOnIsNotSent(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].inTurn("SET", hangUp)
		for _, rest := range [][]string{{strings.Repeat("x", 10<<20)}, slices.Repeat([]string{"NX"}, 1<<15)} {
			_, err := c.Do(t.Context(), append([]string{"SET", "k"}, rest...)...)
			expect(t, err, ErrNotApplied)
		}
		if sent := f.count("SET", 0); sent > 0 {
			t.Errorf("%d were sent", sent)
		}
	})
}

// The sweeper may stop between a payment's look at the client and its taking a hold's place.
func TestCloseEndsAHoldThatLosesItsPlaceInTheLine(t *testing.T) {
	for _, hasLooked := range []bool{false, true} {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Options{MaxPending: 1})
			c.Close()
			ended := make(chan error, 1)
			hold := &Call{Done: func(call *Call) { ended <- call.Err }}
			hold.Do("MSET", "a", "1", "b", "1")
			q := &c.conductors.queue
			q.waiting, q.mayHaveHolds = []*conductor{{client: c, deadline: c.now() + time.Second, call: hold}}, true
			if hasLooked {
				q.refuseLastHold(&c.sweeper)
			} else {
				_, err := c.Do(t.Context(), "CAS.DO", "pay", "PERSIST", "a", "PERSIST", "b")
				expect(t, err, ErrNotApplied, ErrClosed)
			}
			q.mu.Lock()
			q.setAlarm(c)
			q.mu.Unlock()
			select {
			case err := <-ended:
				expect(t, err, ErrNotApplied, ErrClosed)
			case <-time.After(time.Minute):
				t.Error("the hold waits for ever")
			}
		})
	}
}
