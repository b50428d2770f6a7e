package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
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

// oneAfterAnother is a node that serves its second slot only once it has been asked for the first.
type oneAfterAnother struct {
	*testNode
	first, second int
	asked         atomic.Bool
}

func (n *oneAfterAnother) Submit(requests []*kv.Request) {
	for i, req := range requests {
		if req.Slot == n.first {
			n.asked.Store(true)
		}
		if req.Slot == n.second && !n.asked.Load() {
			req.Finish(kv.Undecided, 0)
		} else {
			n.testNode.Submit(requests[i : i+1])
		}
	}
}

func TestARequestAcrossSlotsWaitsOnlyForCommandsThatItMayDependOn(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	c := call(t, gatewayTo(t, &oneAfterAnother{testNode: newTestNode(l), first: slot.Of("x"), second: slot.Of("b")}, l))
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

// slowToRead is a node that refuses the first few reads of one slot.
type slowToRead struct {
	*testNode
	slot  int
	reads atomic.Int32
}

func (n *slowToRead) Submit(requests []*kv.Request) {
	for i, req := range requests {
		if req.Slot == n.slot && req.StartBy == 0 && n.reads.Add(1) <= 3 {
			req.Finish(kv.Electing, 0)
		} else {
			n.testNode.Submit(requests[i : i+1])
		}
	}
}

func TestAWriteAcrossSlotsDoesNotPassAReadOfItsKey(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	c := call(t, gatewayTo(t, &slowToRead{testNode: newTestNode(l), slot: slot.Of("b")}, l))
	c.script("SET b old => OK")
	c.send("MSET p 1 q 1", "GET b", "MSET x 1 b new")
	c.expect("OK", "old", "OK")
}
