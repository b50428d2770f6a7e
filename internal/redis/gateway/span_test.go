package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestOnlyARequestThatNamesItselfIsSentAgainAfterATimeout(t *testing.T) {
	n, _, c := setUp(t)
	n.inTurn(kv.Unknown)
	c.script("ONCE {n}r INCR n => 1")
	n.inTurn(kv.Unknown)
	c.script("INCR m => TIMEOUT...")
	n.decide(func(earlier int) kv.Outcome {
		if earlier == 0 {
			return kv.Unknown
		}
		return kv.Overloaded
	})
	c.script("ONCE {n}s INCR n => TIMEOUT...")
}

func TestARequestAcrossSlotsWaitsOnlyForCommandsThatItMayDependOn(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	var askedForX atomic.Bool
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Undecided, func(r *kv.Request) bool {
		askedForX.CompareAndSwap(false, r.Slot == slot.Of("x"))
		return r.Slot == slot.Of("b") && !askedForX.Load()
	}}, l))
	c.script("SET c old => OK")
	c.send("MSET a 1 b 1", "GET c", "MSET x 1 y 1")
	c.expect("OK", "old", "OK")
}

func TestAPipelineWithRequestsAcrossSlotsIsAnsweredAsIfEachHadWaited(t *testing.T) {
	_, _, c := setUp(t)
	patterns := []string{"MSET @ $ @ $", "MSETNX @ $ @ $", "MGET @ @", "DEL @ @", "GET @", "GET @", "INCR @", "STRLEN @"}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		var pipeline, want []string
		for i := range 16 {
			line := strings.ReplaceAll(patterns[random.IntN(len(patterns))], "$", fmt.Sprint(i))
			for strings.Contains(line, "@") {
				line = strings.Replace(line, "@", fmt.Sprintf("{%d}%d-#", random.IntN(5), round), 1)
			}
			c.send(line)
			pipeline, want = append(pipeline, strings.ReplaceAll(line, "#", "again")), append(want, c.reply())
		}
		c.send(pipeline...)
		c.expect(want...)
	}
}

func TestAWriteAcrossSlotsDoesNotPassAReadOfItsKey(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	var reads atomic.Int32
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Electing, func(r *kv.Request) bool {
		return r.Slot == slot.Of("b") && r.StartBy == 0 && reads.Add(1) <= 3
	}}, l))
	c.script("SET b old => OK")
	c.send("MSET p 1 q 1", "GET b", "MSET x 1 b new")
	c.expect("OK", "old", "OK")
}

// The first of each pair is held up in a slot that the second does not have.
func TestRequestsAcrossSlotsKeepTheirOrderWhateverTheirVerbs(t *testing.T) {
	start := func(t *testing.T) (*Gateway, *atomic.Int32) {
		t.Parallel()
		l, tries := listenAnywhere(t), new(atomic.Int32)
		return gatewayTo(t, choosy{newTestNode(l), kv.Undecided, func(r *kv.Request) bool {
			return r.Slot == slot.Of("slow") && tries.Add(1) < 1<<20
		}}, l), tries
	}
	heldUp := func(tries *atomic.Int32) func() bool { return func() bool { return tries.Load() > 12 } }
	t.Run("reads", func(t *testing.T) {
		g, tries := start(t)
		c := call(t, g)
		c.send("MGET sold slow", "MGET sold other")
		await(t, "the first has been held up", heldUp(tries))
		call(t, g).script("INCR sold => 1")
		tries.Store(1 << 20)
		c.expect("[1 nil]", "[1 nil]")
	})
	t.Run("a take after a release", func(t *testing.T) {
		g, tries := start(t)
		c := call(t, g)
		c.script("POOL.TAKE pool {pool}1 1 OF 1 => [...\nSET {seat}1 ann => OK")
		c.send("CAS.DO slow IFEQ {seat}1 ann DEL {seat}1 DEL {pool}1", "CAS.DO other TAKE pool {pool}2 1 OF 1")
		await(t, "the first has been held up", heldUp(tries))
		tries.Store(1 << 20)
		c.expect("[1 ...", "[1 ...")
	})
	t.Run("holds of one seat", func(t *testing.T) {
		g, tries := start(t)
		c := call(t, g)
		c.send("CAS.DO slow IFVER seat 0 SET seat ann", "CAS.DO second IFVER seat 0 SET seat bob", "CAS.DO third IFVER seat 0 SET seat eve")
		await(t, "the first has been held up", heldUp(tries))
		tries.Store(1 << 20)
		c.expect("[1 ...", "[0 1]", "[0 1]")
	})
}

// The payment finds its seat absent, and cannot save that yet. Until it has, a copy at another gateway could still apply.
func TestAHoldWaitsUntilTheRefusalOfAnEarlierPaymentIsSaved(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	var decisions, holds atomic.Int32
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Undecided, func(r *kv.Request) bool {
		if r.Slot == slot.Of("hold") && decisions.Load() <= 12 {
			holds.Add(1)
		}
		return r.Slot == slot.Of("pay") && r.StartBy != 0 && decisions.Add(1) <= 12
	}}, l))
	c.send("CAS.DO pay IFEQ seat ann SET seat sold", "CAS.DO hold IFVER seat 0 SET seat ann")
	if c.expect("[0 1]", "[1 ..."); holds.Load() > 0 {
		t.Errorf("the hold has sent %d steps meanwhile", holds.Load())
	}
}

func TestBasketsThatShareAPoolOrACheckOverlap(t *testing.T) {
	for name, shared := range map[string]string{"pool": "TAKE {show}pool {show}# 1", "check": "IFEQ {show}state open"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := listenAnywhere(t)
			var up atomic.Bool
			g := gatewayTo(t, choosy{newTestNode(l), kv.Electing, func(r *kv.Request) bool { return r.Slot == slot.Of("slow") && !up.Load() }}, l)
			c, reader := call(t, g), call(t, g)
			c.send("POOL.SET {show}pool 2", "SET {show}state open")
			c.expect("OK", "OK")
			c.send("CAS.DO first SET slow ann "+strings.ReplaceAll(shared, "#", "1"), "CAS.DO second SET quick bob "+strings.ReplaceAll(shared, "#", "2"))
			await(t, "the second has applied", func() bool {
				reader.send("GET quick")
				return reader.reply() == "bob"
			})
			up.Store(true)
			c.expect("[1 ...", "[1 ...")
		})
	}
}

func TestPipelinedBasketsGetAllOfAPoolsUnitsAndNoMore(t *testing.T) {
	_, _, c := setUp(t)
	const units, baskets = 40, 100
	c.script(fmt.Sprintf("POOL.SET {show}pool %d => OK", units))
	var pipeline []string
	for i := range baskets {
		pipeline = append(pipeline, fmt.Sprintf("CAS.DO request%d SET seat%[1]d held TAKE {show}pool {show}%[1]d 1", i))
	}
	c.send(pipeline...)
	refused := 0
	for range baskets {
		if reply := c.reply(); reply == "[0 2]" {
			refused++
		} else if !strings.HasPrefix(reply, "[1 ") {
			t.Fatalf("a basket gets %s", reply)
		}
	}
	if refused != baskets-units {
		t.Errorf("%d are refused", refused)
	}
}

// The node also stalls for a moment, which must not make the second basket's slot count as down.
func TestABasketLosesNoTimeWhileEarlierOnesOfItsPoolAreServed(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	var firstOpens, secondOpens atomic.Int64
	var stalls atomic.Bool
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Undecided, func(r *kv.Request) bool {
		now := time.Now().UnixNano()
		if r.Slot == slot.Of("b") && now > firstOpens.Load()+int64(answerWithin/14) && stalls.CompareAndSwap(false, true) {
			time.Sleep(answerWithin / 8)
		}
		return r.Slot == slot.Of("a") && now < firstOpens.Load() || r.Slot == slot.Of("b") && now < secondOpens.Load()
	}}, l))
	c.script("POOL.SET {show}pool 9 => OK")
	firstOpens.Store(time.Now().Add(answerWithin / 2).UnixNano())
	secondOpens.Store(time.Now().Add(answerWithin * 11 / 10).UnixNano())
	c.send("CAS.DO first SET a held TAKE {show}pool {show}1 1", "CAS.DO second SET b held TAKE {show}pool {show}2 1")
	c.expect("[1 ...", "[1 ...")
}

func TestARequestThatNeedsADeadSlotFailsNoLaterOneInSoundSlots(t *testing.T) {
	for name, first := range map[string][]string{"it has started": nil, "it waits for its turn": {"GET b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := listenAnywhere(t)
			c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.NoQuorum, func(r *kv.Request) bool { return r.Slot == slot.Of("b") }}, l))
			// If each took all of its time, they would outlast the connection's deadline.
			const pairs = int(3 * testPatience / answerWithin)
			c.send(append(first, slices.Repeat([]string{"MSET a 1 b 1", "MSET a 2 x 2"}, pairs)...)...)
			for range first {
				c.reply()
			}
			c.expect(slices.Repeat([]string{"NOTAPPLIED...", "OK"}, pairs)...)
		})
	}
}

func TestPipelinedRequestsAcrossSlotsWaitOutASlowFailover(t *testing.T) {
	l := listenAnywhere(t)
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Electing, func(r *kv.Request) bool { return r.Slot == slot.Of("b") }}, l))
	began := time.Now()
	c.send("MGET a b", "MGET a x")
	if reply := c.reply(); time.Since(began) < answerWithin*3/4 {
		t.Errorf("it gets %q after only %v", reply, time.Since(began))
	}
}

func TestNoRequestAcrossSlotsIsStartedAfterItsCallerHasHungUp(t *testing.T) {
	n, g, c := setUp(t)
	ahead := g.takeInWrite("a")
	ahead.Launch(admission.Prompt)
	c.send(append(slices.Repeat([]string{"MSET a 1 b 1"}, 2*admission.Depth), "MSET a 1 last 1")...)
	await(t, "all have been taken in", func() bool { return g.fences("last") })
	before := n.seen()
	c.Close()
	g.leave(ahead, time.Now())
	await(t, "all have ended", func() bool { return !g.fences("last") })
	if steps := n.seen() - before; steps > admission.Depth {
		t.Errorf("the node has had %d of their steps", steps)
	}
}

func TestEveryCommitAndRemnantIsDischargedWithoutAStepOfItsOwn(t *testing.T) {
	// Each leaves a commit and one remnant.
	const requests = 3 * basket.MostNotices
	n, _, c := setUp(t)
	n.triesReads.Store(true)
	const atOnce = 16 // More could run out of time on a busy machine.
	for i := 1; i <= requests; i++ {
		if c.send(fmt.Sprintf("MSET {a}%d 1 {d}%[1]d 1", i)); i%atOnce == 0 {
			c.expect(slices.Repeat([]string{"OK"}, atOnce)...)
		}
	}
	await(t, "all are discharged", func() bool { return n.leftovers.Load() >= requests*2 })
	if steps := n.submittedLeftovers.Load(); steps > 0 {
		t.Errorf("%d of them have been steps", steps)
	}
}
