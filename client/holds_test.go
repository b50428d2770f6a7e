package client

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// obliging has the nodes pass every step, unless the function has another reply.
func (f *fakeCluster) obliging(instead func(command string) string) {
	bulk := func(b []byte) string { return fmt.Sprintf("$%d\r\n%s", len(b), b) }
	vote := bulk(new(basket.Vote).Append(nil))
	replies := map[string]string{basket.OpenCommand: bulk(new(basket.Ruling).Append(nil)), basket.CheckCommand: vote, basket.PrepareCommand: vote,
		basket.DecideCommand: bulk((&basket.Ruling{Standing: basket.Accepted}).Append(nil)), basket.ApplyCommand: bulk([]byte{1, 0}),
		basket.ReleaseCommand: bulk(nil), basket.CloseCommand: bulk(nil), basket.TellCommand: bulk(nil),
		basket.RenewCommand: bulk([]byte{0}), basket.KeepCommand: bulk(nil)}
	f.with(func() {
		for _, n := range f.nodes {
			n.script = func(args []string) string {
				if instead != nil {
					if reply := instead(args[0]); reply != "" {
						return reply
					}
				}
				return replies[args[0]]
			}
		}
	})
}

// askForGap has the leader do that, and the client hear of it.
func (f *fakeCluster) askForGap(c *Client, gap time.Duration) {
	f.with(func() { f.nodes[0].gap = gap })
	c.Get(f.t.Context(), "a")
}

// These have two parts each, with their homes.
func holdSeat(c *Client) error {
	_, err := c.Submit(c.life, Request{Key: "{a}hold"}, new(Basket).IfVersion("{b}seat", 0).Set("{b}seat", []byte("held"), time.Minute))
	return err
}

func paySeat(c *Client) error {
	_, err := c.Submit(c.life, Request{Key: "{a}pay"}, new(Basket).IfEqual("{b}seat", []byte("held")).Set("{b}seat", []byte("sold"), 0))
	return err
}

type offered struct {
	won, busy atomic.Int32
	// longest is the time.Duration of the slowest.
	longest atomic.Int64
}

// offerEvery sends a request after each pause, and returns when all have ended.
func offerEvery(t *testing.T, c *Client, count int, pause time.Duration, request func(*Client) error) *offered {
	o := new(offered)
	var callers sync.WaitGroup
	for range count {
		callers.Go(func() {
			began := time.Now()
			if err := request(c); err == nil {
				o.won.Add(1)
			} else if errors.Is(err, ErrBusy) && errors.Is(err, ErrNotApplied) {
				o.busy.Add(1)
			} else {
				t.Error(err)
			}
			o.longest.Store(max(o.longest.Load(), int64(time.Since(began))))
		})
		time.Sleep(pause)
	}
	callers.Wait()
	return o
}

func TestHoldsKeepANodesGapAndPaymentsPassThem(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.obliging(nil)
		f.askForGap(c, 5*ms)
		var payments *offered
		var beside sync.WaitGroup
		beside.Go(func() { payments = offerEvery(t, c, 1000, 5*ms, paySeat) })
		holds := offerEvery(t, c, 5000, ms, holdSeat)
		beside.Wait()
		if won := int(holds.won.Load()); won < 450 || won > 600 {
			t.Errorf("%d holds have won in 5 s, at 100 a second", won)
		} else if opens := f.count(basket.OpenCommand, 0); opens != won+1000 {
			t.Errorf("%d requests were sent in vain", opens-won-1000)
		}
		if payments.won.Load() != 1000 || payments.longest.Load() > int64(ms) {
			t.Errorf("%d payments were made, and one took %v", payments.won.Load(), time.Duration(payments.longest.Load()))
		}
	})
}

// A connection answers in order, so its other shows wait as long as these do.
func TestAFloodedNodesHoldsAreSoonAnswered(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.obliging(nil)
		f.askForGap(c, 5*ms)
		var beside sync.WaitGroup
		defer beside.Wait()
		beside.Go(func() { offerEvery(t, c, 4000, ms, holdSeat) })
		time.Sleep(2 * time.Second)
		if longest := time.Duration(offerEvery(t, c, 1000, ms, holdSeat).longest.Load()); longest > 150*ms {
			t.Errorf("a hold took %v", longest)
		}
	})
}

func TestABurstWaitsForAGapAndIsNotRefused(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.obliging(nil)
		f.askForGap(c, ms)
		if o := offerEvery(t, c, 300, 0, holdSeat); o.won.Load() != 300 || o.longest.Load() < int64(500*ms) {
			t.Errorf("%d have won, within %v", o.won.Load(), time.Duration(o.longest.Load()))
		}
	})
}

// The client has nothing under way, so no reply would tell it.
func TestHoldsDoNotWaitForAGapThatIsOver(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.obliging(nil)
		f.askForGap(c, 2*time.Second)
		holdSeat(c)
		time.Sleep(20 * ms)
		f.with(func() { f.nodes[0].gap = 0 })
		if o := offerEvery(t, c, 100, 0, holdSeat); o.won.Load() != 100 || o.longest.Load() > int64(2*askAfter) {
			t.Errorf("%d have won, within %v", o.won.Load(), time.Duration(o.longest.Load()))
		}
	})
}

func TestHoldsOfOtherNodesPassThoseThatWait(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.obliging(nil)
		f.askForGap(c, 100*ms)
		// The slots of b and c are in the first half, and those of a and d in the second.
		c.routes.Store(&routes{{c.node(f.nodes[0].addr), 1}, {c.node(f.nodes[1].addr), 1}})
		var beside sync.WaitGroup
		defer beside.Wait()
		beside.Go(func() {
			if o := offerEvery(t, c, 500, ms, holdSeat); o.busy.Load() < 400 {
				t.Errorf("only %d were refused, whose part has the overloaded node", o.busy.Load())
			}
		})
		others := offerEvery(t, c, 500, ms, func(c *Client) error {
			_, err := c.Submit(c.life, Request{Key: "{a}hold"}, new(Basket).Set("{d}seat", nil, time.Minute))
			return err
		})
		if others.won.Load() != 500 || others.longest.Load() > int64(ms) {
			t.Errorf("%d have won, within %v", others.won.Load(), time.Duration(others.longest.Load()))
		}
	})
}

// A hundred clients can begin far too many before any has heard from the node.
func TestHoldsThatHaveMarkedNothingYetKeepANewGap(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.obliging(nil)
		f.with(func() { f.nodes[0].gap = 50 * ms })
		o := offerEvery(t, c, 100, 0, holdSeat)
		if prepares := f.count(basket.PrepareCommand, 0); prepares > 20 || prepares != int(o.won.Load()) || o.won.Load() < 5 {
			t.Errorf("%d have prepared, and %d won", prepares, o.won.Load())
		}
	})
}

// The cluster is so slow that it gives every attempt up.
func TestHoldsThatMustBeginAgainKeepTheGap(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		aborted := (&basket.Ruling{Standing: basket.Aborted}).Append(nil)
		f.obliging(func(command string) string {
			if command != basket.DecideCommand {
				return ""
			}
			time.Sleep(ms)
			return fmt.Sprintf("$%d\r\n%s", len(aborted), aborted)
		})
		f.askForGap(c, 20*ms)
		o := offerEvery(t, c, 10, 0, holdSeat)
		if prepares := f.count(basket.PrepareCommand, 0); prepares > 30 || o.busy.Load() != 10 {
			t.Errorf("%d were refused, after %d prepares", o.busy.Load(), prepares)
		}
	})
}

// A loser writes only at its home.
func TestLosersLeaveTheGapsOfTheirPartsToOthers(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		refused := (&basket.Vote{Result: basket.Result{Failed: 1}}).Append(nil)
		f.obliging(func(command string) string {
			return map[bool]string{true: fmt.Sprintf("$%d\r\n%s", len(refused), refused)}[command == basket.CheckCommand]
		})
		f.askForGap(c, 5*ms)
		o := offerEvery(t, c, 900, 6*ms, func(c *Client) error {
			if err := holdSeat(c); !errors.Is(err, ErrRefused) {
				return err
			}
			return nil
		})
		if o.won.Load() != 900 {
			t.Errorf("only %d were told that they had lost", o.won.Load())
		}
	})
}

// The node has slowed down since their holds won, so their line is far longer than a hold may join.
func TestNoPaymentIsRefusedWhileItHasTime(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Timeout: 20 * time.Second})
		f.obliging(func(command string) string {
			if command == basket.DecideCommand {
				time.Sleep(2 * ms)
			}
			return ""
		})
		if o := offerEvery(t, c, 3000, ms, paySeat); o.won.Load() != 3000 {
			t.Errorf("%d were refused", o.busy.Load())
		}
	})
}

func TestLargeValuesCountForManyParts(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, value := f.dial(Options{}), string(make([]byte, 50<<10))
		f.obliging(nil)
		f.askForGap(c, ms)
		o := offerEvery(t, c, 100, 10*ms, func(c *Client) error {
			_, err := c.Do(c.life, "MSET", "a", value, "b", value)
			return err
		})
		if won := o.won.Load(); won < 10 || won > 25 {
			t.Errorf("%d were written, at ten a second", won)
		}
	})
}
