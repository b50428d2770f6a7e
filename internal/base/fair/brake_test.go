package fair

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// model is a node with four processors, whose commits take longer the more writes are under way.
type model struct {
	*Brake
	rota    *Rota
	ctx     context.Context
	running sync.WaitGroup
	// Each write adds trueCost to demanded, and takes sync at least. Those three are a time.Duration.
	underWay, demanded, trueCost, sync atomic.Int64
	behind                             atomic.Bool
	// failedOverAt is in Unix nanoseconds.
	failedOverAt atomic.Int64
}

func (n *model) sinceFailover() time.Duration { return time.Since(time.Unix(0, n.failedOverAt.Load())) }

// The model commits 100,000 writes a second at most, and then its processors are full.
const writeCost, modelPeak = 10 * time.Microsecond, 100_000

func inModel(t *testing.T, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		n := &model{ctx: ctx}
		n.trueCost.Store(int64(4 * writeCost))
		n.sync.Store(int64(time.Millisecond))
		n.Brake, n.rota = NewLedger().NewBrake(n.behind.Load, n.sinceFailover), NewLedger().NewRota()
		n.headroom.processors, n.headroom.demand = 4, func() time.Duration { return time.Duration(n.demanded.Load()) }
		defer n.running.Wait()
		defer stop()
		test(t, n)
	})
}

// caller is one connection. It sends the writes that are wanted as soon as it may.
type caller struct {
	wanted, committed atomic.Int64
	// each is how many more are wanted every millisecond. A closed loop also wants one for each that commits.
	each   atomic.Int64
	closed atomic.Bool
	// window, unless zero, is the most that it has under way. It tells of the rest.
	window, underWay atomic.Int64
	// limit, unless zero, is its user's writes a second. Those that it has made are paid for at paidAt.
	limit  atomic.Int64
	paidAt time.Time
}

// connect starts a caller, each of whose writes comes with so many reads.
func (n *model) connect(id ClientID, reads int64) *caller {
	w, m := new(caller), n.rota.Join(id)
	n.running.Go(func() {
		defer m.Leave()
		for last := time.Now(); wait.For(n.ctx, time.Millisecond); {
			for ; time.Since(last) >= time.Millisecond; last = last.Add(time.Millisecond) {
				w.wanted.Add(w.each.Load())
			}
			left := w.wanted.Load()
			if window := w.window.Load(); window > 0 {
				m.Backlog, left = int(left+w.underWay.Load()), min(left, window-w.underWay.Load())
			}
			for ; left > 0 && n.ctx.Err() == nil; left -= 64 {
				n.send(w, m, min(left, 64), reads)
			}
		}
	})
	return w
}

// allow returns how many of some writes are within the limit.
func (w *caller) allow(writes int64) int64 {
	if w.limit.Load() == 0 {
		return writes
	}
	each, saved := time.Second/time.Duration(w.limit.Load()), min(time.Since(w.paidAt), time.Second/4)
	allowed := min(writes, int64(saved/each))
	w.paidAt = time.Now().Add(time.Duration(allowed)*each - saved)
	return allowed
}

func (n *model) send(w *caller, m *Member, writes int64, reads int64) {
	w.wanted.Add(-writes)
	w.underWay.Add(writes)
	allowed := w.allow(writes)
	n.demanded.Add(writes * (n.trueCost.Load() + reads*int64(time.Microsecond)))
	underWay, latency := n.Begin(m, int(writes)), max(time.Duration(n.underWay.Add(writes))*writeCost, time.Duration(n.sync.Load()))
	n.running.Go(func() {
		time.Sleep(latency)
		n.Committed(latency)
		for i := range writes {
			if i >= allowed {
				underWay.Refused()
			}
			underWay.End()
		}
		n.underWay.Add(-writes)
		w.underWay.Add(-writes)
		if w.committed.Add(writes); w.closed.Load() {
			w.wanted.Add(writes)
		}
	})
	m.CountReads(int(writes * reads))
	if m.Owes() {
		n.Hold(n.ctx, m)
	}
}

func (n *model) sell(id ClientID, perSecond int64, reads int64) *caller {
	w := n.connect(id, reads)
	w.each.Store(perSecond / 1000)
	return w
}

func (n *model) flood(id ClientID) *caller {
	w := n.connect(id, 0)
	w.closed.Store(true)
	w.wanted.Store(2000)
	return w
}

// rate lets things settle, and then counts the commits of a second.
func (w *caller) rate() int64 {
	time.Sleep(time.Second)
	before := w.committed.Load()
	time.Sleep(time.Second)
	return w.committed.Load() - before
}

func expectRate(t *testing.T, what string, w *caller, least, most int64) {
	t.Helper()
	if rate := w.rate(); rate < least || rate > most {
		t.Errorf("%s made %d writes a second, and not from %d to %d", what, rate, least, most)
	}
}

// leastInASecond is the least rate of four processors, less one batch that may fall just outside the second.
const leastInASecond = 4*leastRate - 64

// busySale takes over half of the processors.
func (n *model) busySale() *caller { return n.sell(ann, 40_000, 25) }

func TestAFloodGetsLittleBesideABusySaleWhicheverBeginsFirst(t *testing.T) {
	for _, lead := range []time.Duration{-time.Second, 0, time.Second} {
		inModel(t, func(t *testing.T, n *model) {
			sale := make(chan *caller, 1)
			time.AfterFunc(lead, func() { sale <- n.busySale() })
			time.Sleep(-lead)
			bots := n.flood(annsNeighbour)
			fans := <-sale
			expectRate(t, "the flood", bots, leastInASecond, modelPeak/20)
			expectRate(t, "the sale", fans, 39_500, 40_500)
		})
	}
}

func TestAFloodIsFoundAtOnceThoughItsSendersWindowHidesItsBacklog(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		bots := n.flood(annsNeighbour)
		bots.window.Store(100)
		time.Sleep(150 * time.Millisecond)
		if n.Slowed() != 1 {
			t.Error("it has not been found after 150 ms")
		}
		expectRate(t, "it", bots, leastInASecond, modelPeak/20)
	})
}

// Its writes are few, and come in bursts, while another node holds it back. That node may fail.
func TestAFloodThatAnotherNodeHoldsBackIsFoundHereToo(t *testing.T) {
	for _, calm := range []time.Duration{0, time.Second} {
		inModel(t, func(t *testing.T, n *model) {
			n.busySale()
			bots, began := n.rota.Join(annsNeighbour), time.Now()
			for ; time.Since(began) < calm+time.Minute; time.Sleep(70 * time.Millisecond) {
				if time.Since(began) >= calm {
					bots.Backlog = 800
				}
				if n.Begin(bots, 1).End(); time.Since(began) > calm+3*time.Second && n.Slowed() != 1 {
					t.Fatalf("%v after a calm of %v, it is no flood", time.Since(began)-calm, calm)
				}
			}
		})
	}
}

func TestASaleThatWantsMoreThanTheNodeCanDoYieldsOnlyToAMuchLargerOne(t *testing.T) {
	for others, reads := range map[int64]int64{1000: 0, 10_000: 40, 30_000: 0} {
		inModel(t, func(t *testing.T, n *model) {
			n.sell(ann, others, reads)
			time.Sleep(time.Second)
			expectRate(t, "the sale", n.flood(annsNeighbour), (modelPeak-others)*3/4, 2*modelPeak)
			// Without a window, its 2,000 writes would make every commit take 20 ms.
			for range 1000 {
				time.Sleep(time.Millisecond)
				if wait := time.Duration(n.underWay.Load()) * writeCost; wait > 10*time.Millisecond {
					t.Fatalf("a smaller sale of %d writes a second waits %v", others, wait)
				}
			}
		})
	}
}

func TestWritesThatAreStuckInAWindowDoNotStopTheirClient(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.sell(ann, 10_000, 0)
		sale := n.flood(annsNeighbour)
		time.Sleep(time.Second)
		n.Begin(n.rota.Join(annsNeighbour), 1000)
		expectRate(t, "the sale", sale, modelPeak/8, modelPeak/2)
	})
}

func TestFloodsAreSlowedOnlyWhileSomebodyElseIsAtWork(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.flood(bob)
		bots := n.flood(annsNeighbour)
		expectRate(t, "one of two floods", bots, modelPeak*45/100, modelPeak)
		fans := n.sell(ClientID{User: "fans"}, 2000, 400)
		expectRate(t, "beside a sale, it", bots, modelPeak*5/100, modelPeak*30/100)
		fans.each.Store(0)
		expectRate(t, "after the sale, it", bots, modelPeak*45/100, modelPeak)
	})
}

func TestAFloodKeepsWhatLeavesHeadroomAndIsNeverStopped(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.sell(ann, 1000, 1000)
		bots := n.flood(annsNeighbour)
		n.trueCost.Store(int64(writeCost))
		expectRate(t, "with processors to spare, a flood", bots, modelPeak*90/100, 2*modelPeak)
		n.behind.Store(true)
		expectRate(t, "with the disks behind, it", bots, 3*leastRate, modelPeak/50)
		n.behind.Store(false)
		n.trueCost.Store(int64(100 * writeCost))
		expectRate(t, "with no processors to spare, it", bots, 3*leastRate, modelPeak/50)
	})
}

func TestASaleIsNotTakenForAFloodAsItOpensOrAfterAFailover(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		other := n.sell(annsNeighbour, 30_000, 0)
		for _, backlog := range []int64{1500, 15_000} {
			other.wanted.Add(backlog)
			expectRate(t, "a second sale", other, 29_500, 30_500)
			n.mu.Lock()
			if n.rota.clients[annsNeighbour].writer.flood {
				t.Errorf("a backlog of %d writes made it a flood", backlog)
			}
			n.mu.Unlock()
		}
	})
}

func TestABacklogThatFollowsALeadershipToANewNodeIsNoFlood(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		bots := n.flood(ClientID{User: "bots"})
		time.Sleep(time.Second)
		n.failedOverAt.Store(time.Now().UnixNano())
		other := n.sell(annsNeighbour, 30_000, 0)
		other.wanted.Add(30_000)
		time.Sleep(time.Second)
		expectRate(t, "a sale that the node had never seen", other, 29_500, 30_500)
		expectRate(t, "a flood from before the failover", bots, 1, modelPeak/20)
		expectRate(t, "a flood that begins later", n.flood(ClientID{User: "late"}), 1, modelPeak/20)
	})
}

// Both servers of a sale open with a backlog, so neither has a pace. The one with the larger backlog is taken for a flood first.
func TestAFloodEarnsAsMuchAsABackloggedAddressOfItsUser(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		first, second := n.rota.Join(ann), n.rota.Join(bob)
		n.Begin(first, 2000)
		n.Begin(second, 1000)
		for range 150 {
			time.Sleep(time.Millisecond)
			for range 40 {
				n.Begin(first, 1).End()
				n.Begin(second, 1).End()
			}
		}
		if w := first.writer(); !w.flood || second.writer().flood || w.income < 40_000 {
			t.Errorf("floods: %v and %v; the first earns %.0f writes a second beside the second's 40,000", w.flood, second.writer().flood, w.income)
		}
	})
}

func TestASaleIsNotSlowedForOverloadingTheNodeOrForSlowDisks(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.sell(annsNeighbour, 1000, 0)
		fans := n.connect(ann, 25)
		fans.closed.Store(true)
		fans.wanted.Store(2000)
		expectRate(t, "a sale of mostly reads", fans, modelPeak*9/10, 2*modelPeak)
	})
	inModel(t, func(t *testing.T, n *model) {
		n.sync.Store(int64(20 * time.Millisecond))
		n.busySale()
		time.Sleep(3 * time.Second)
		expectRate(t, "a sale of writes alone", n.sell(annsNeighbour, 30_000, 0), 29_500, 30_500)
	})
}

func TestAClientThatHasFloodedGetsBackToItsOwnPaceOrItsSiblings(t *testing.T) {
	for id, calm := range map[ClientID]time.Duration{annsNeighbour: 2 * time.Second, bob: 0} {
		inModel(t, func(t *testing.T, n *model) {
			n.busySale()
			time.Sleep(time.Second)
			other := n.sell(id, 20_000, 0)
			time.Sleep(calm)
			other.closed.Store(true)
			other.each.Store(0)
			other.wanted.Add(2000)
			time.Sleep(3 * time.Second)
			other.closed.Store(false)
			other.each.Store(20)
			expectRate(t, "after its flood, a sale", other, 19_500, 20_500)
		})
	}
}

func TestAClientFarOverItsUsersLimitIsAFloodWhateverElseItDoes(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		n.failedOverAt.Store(time.Now().Add(time.Hour).UnixNano())
		bots := n.connect(annsNeighbour, 6)
		bots.limit.Store(1000)
		bots.closed.Store(true)
		bots.wanted.Store(2000)
		time.Sleep(time.Second)
		expectRate(t, "with six reads to each write, just after an election, it", bots, 1, modelPeak/20)
	})
}

func TestASaleThatIsUpToTwiceOverItsLimitGetsItsRefusalsAtOnce(t *testing.T) {
	for _, limit := range []int64{14_000, 9000} {
		inModel(t, func(t *testing.T, n *model) {
			n.busySale()
			sale := n.sell(annsNeighbour, 16_000, 0)
			sale.limit.Store(limit)
			expectRate(t, "with those that are refused, it", sale, 15_800, 16_200)
		})
	}
}

func TestRequestsAcrossSlotsMakeAFloodButHoldNoPipelineBack(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		m := n.rota.Join(annsNeighbour)
		var spans []Writes
		for range 400 {
			spans = append(spans, n.BeginSpan(m, 7))
			time.Sleep(time.Millisecond)
		}
		if n.Slowed() != 1 || m.Congested() {
			t.Errorf("%d clients are slowed; congested: %v", n.Slowed(), m.Congested())
		}
		for _, s := range spans {
			s.End()
		}
		if w := m.writer(); w.underWay.Load() != 0 || w.inSpans.Load() != 0 {
			t.Errorf("%d writes are left under way, %d of them in spans", w.underWay.Load(), w.inSpans.Load())
		}
	})
}

func TestAFloodPaysNothingForWritesThatWereTooLateToStart(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		loader := n.flood(annsNeighbour)
		time.Sleep(time.Second)
		loader.closed.Store(false)
		time.Sleep(4 * time.Second) // Its backlog ends, and it is not forgiven yet.
		m, began := n.rota.Join(annsNeighbour), time.Now()
		for range 100 {
			writes := n.Begin(m, 64)
			for range 64 {
				writes.Lapsed()
				writes.End()
			}
			n.Hold(n.ctx, m)
		}
		if took := time.Since(began); n.Slowed() != 1 || took > time.Second/2 {
			t.Errorf("%d clients are slowed, and a backlog took %v to turn down", n.Slowed(), took)
		}
	})
}

func TestASaleThatIsTakenForAFloodLosesNothingWhileThereIsHeadroom(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.trueCost.Store(int64(writeCost))
		n.sell(ann, 1000, 1000)
		time.Sleep(time.Second)
		sale := n.sell(annsNeighbour, 60_000, 0)
		sale.wanted.Add(15_000)
		time.Sleep(600 * time.Millisecond)
		if waiting := 15_000 + 36_000 - sale.committed.Load(); n.Slowed() != 1 || waiting > 1000 {
			t.Errorf("%d clients are slowed, and %d writes are still waiting", n.Slowed(), waiting)
		}
	})
}

func TestAFloodThatHasStoppedIsForgotten(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.sell(ann, 1000, 0)
		bots := n.flood(annsNeighbour)
		time.Sleep(time.Second)
		bots.closed.Store(false)
		time.Sleep(forgivenAfter + 2*time.Second)
		n.mu.Lock()
		defer n.mu.Unlock()
		if len(n.writers) != 1 || n.floods != 0 {
			t.Errorf("%d clients are active, and %d are floods", len(n.writers), n.floods)
		}
	})
}

func TestSmallBatchesDoNotKeepAClientAFlood(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		loader := n.flood(annsNeighbour)
		time.Sleep(time.Second)
		loader.closed.Store(false)
		if n.Slowed() != 1 {
			t.Fatalf("%d clients are slowed during the load", n.Slowed())
		}
		for range 200 {
			loader.wanted.Add(150)
			time.Sleep(300 * time.Millisecond)
		}
		if n.Slowed() != 0 {
			t.Error("a minute after its load, the client is still slowed")
		}
	})
}

func TestTheProcessHasAskedSomethingOfTheProcessors(t *testing.T) {
	if runtime.GOOS == "linux" && processDemand() <= 0 {
		t.Error("its threads have neither run nor waited")
	}
}
