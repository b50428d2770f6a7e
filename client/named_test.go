package client

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// inTurn has a node give these replies to a command, and the last one from then on.
func (n *fakeNode) inTurn(command string, replies ...string) {
	var given atomic.Int32
	n.on(command, func() string { return replies[min(int(given.Add(1)), len(replies))-1] })
}

func TestARequestThatNamesItselfIsSentAgainWhileItsReplyIsKept(t *testing.T) {
	for name, story := range map[string]struct {
		keep    time.Duration
		replies []string
		want    []error
	}{
		"after a broken connection": {0, []string{hangUp, ":1"}, nil},
		"after a timeout":           {0, []string{"-TIMEOUT x", "-TIMEOUT x", ":1"}, nil},
		"its reply may have ended":  {100 * ms, []string{hangUp, ":1"}, []error{ErrUnknown}},
		"no copy gets through":      {0, []string{"-TIMEOUT x", "-TRYAGAIN x"}, []error{ErrUnknown}},
		"its reply is an error":     {0, []string{"-TIMEOUT x", "-ERR x"}, []error{ErrNotApplied}},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, f *fakeCluster) {
				f.nodes[0].inTurn("ONCE", story.replies...)
				_, err := f.dial(Options{}).Once(t.Context(), Request{"{n}r", story.keep}, "INCR", "n")
				expect(t, err, story.want...)
			})
		})
	}
}

func TestACallThatMeetsAMarkComesAgainSoon(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].inTurn("INCR", "-TRYAGAIN undecided: x", "-TRYAGAIN undecided: x", ":1")
		began := time.Now()
		if _, err := c.Do(t.Context(), "INCR", "n"); err != nil || time.Since(began) > 2*ms {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		f.nodes[0].inTurn("INCR", "-TRYAGAIN undecided: x")
		_, err := c.Do(t.Context(), "INCR", "n")
		expect(t, err, ErrNotApplied)
	})
}

func TestRequestsAcrossSlotsWaitTheirTurnButNotBehindThoseThatAreStuck(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].inTurn("tutti.open", "-TRYAGAIN x")
		var callers sync.WaitGroup
		for range 3 * firstWindow {
			callers.Go(func() {
				_, err := c.Do(t.Context(), "MSET", "a", "1", "b", "2")
				expect(t, err, ErrNotApplied)
			})
		}
		for _, want := range []int{firstWindow, 2 * firstWindow} {
			time.Sleep(c.options.Quiet * 3 / 2)
			c.conductors.mu.Lock()
			if started := len(c.conductors.all); started != want {
				t.Errorf("%d have started, and not %d", started, want)
			}
			c.conductors.mu.Unlock()
		}
		callers.Wait()
	})
}

func TestRequestsThatNeedAnEnsembleWhichIsDownKeepNoPassFromOthers(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].kill()
		var callers sync.WaitGroup
		for _, wait := range []time.Duration{2*c.options.StartWithin + 50*ms, ms} {
			for range firstWindow / 2 {
				callers.Go(func() {
					_, err := c.Do(t.Context(), "MSET", "a", "1", "b", "2")
					expect(t, err, ErrNotApplied)
				})
			}
			time.Sleep(wait)
			q := &c.conductors.queue
			q.mu.Lock()
			if q.window.inside != 0 {
				t.Errorf("%d have a pass after %v", q.window.inside, wait)
			}
			q.mu.Unlock()
		}
		callers.Wait()
	})
}

func TestAPaymentThatFindsTheLineFullGetsThePlaceOfTheLastHold(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{MaxPending: 2})
		f.nodes[0].inTurn("tutti.open", "-TRYAGAIN x")
		q := &c.conductors.queue
		q.window.inside, q.window.movedAt = q.window.size, c.now()
		var callers sync.WaitGroup
		ended := make(chan string, 3)
		for _, line := range []string{"MSET a 1 b 1", "MSET a 2 b 2", "CAS.DO pay PERSIST a PERSIST b"} {
			callers.Go(func() {
				if _, err := c.Do(t.Context(), strings.Fields(line)...); errors.Is(err, ErrBusy) {
					ended <- line
				}
			})
			time.Sleep(ms)
		}
		time.Sleep(2 * tick)
		if len(ended) != 1 || <-ended != "MSET a 2 b 2" {
			t.Error("the last hold is not the one call that has been refused")
		}
		callers.Wait()
	})
}
