package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

func TestAWriteDoesNotOvertakeABundledRead(t *testing.T) {
	for name, fate := range map[string]kv.Outcome{"served": kv.Done, "sent again": kv.Electing} {
		t.Run(name, func(t *testing.T) {
			n, g := startSlowWay(t)
			c, other := call(t, g), call(t, g)
			c.script("SET a old => OK\nSET b old => OK\nGET a => old")
			n.holdsNext.Store(true)
			c.send("GET a", "GET b")
			held := <-n.held
			c.send("SET a new", "GET a", "SET later 1")
			await(t, "the gateway has passed the write", func() bool {
				other.send("DEL later")
				return other.reply() == "1"
			})
			n.inTurn(fate)
			n.testNode.Submit(held)
			c.expect("old", "old", "OK", "new", "OK")
		})
	}
}

// choosy is a node that ends the requests which it refuses with one outcome.
type choosy struct {
	*testNode
	outcome kv.Outcome
	refuses func(*kv.Request) bool
}

func (n choosy) Submit(requests []*kv.Request) {
	for i, req := range requests {
		if n.refuses(req) {
			req.Finish(n.outcome, 0)
		} else {
			n.testNode.Submit(requests[i : i+1])
		}
	}
}

func TestTroubleWithOneReadOfABundleFailsNoOther(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	n := choosy{newTestNode(l), kv.NoQuorum, func(r *kv.Request) bool { return r.Slot == slot.Of("down") }}
	c := call(t, gatewayTo(t, n, l))
	large := strings.Repeat("l", 100<<10)
	c.script("SET a 1 => OK\nSET b 2 => OK\nSET large " + large + " => OK")
	c.send("GET down", "GET a", "GET large", "GETRANGE c x y", "GET b")
	c.expect("NOTAPPLIED...", "1", large, "ERR...", "2")
}

func TestAReplyDoesNotWaitLongForTheRestOfItsPipeline(t *testing.T) {
	n, _, c := setUp(t)
	n.decide(func(earlier int) kv.Outcome {
		if earlier == 0 {
			return kv.Done
		}
		return kv.Electing
	})
	c.send("EXISTS a", "EXISTS b")
	c.expect("0")
	n.always(kv.Done)
	c.expect("0") // Had the first waited for it, its time would be up.
}

func TestReadsOfOneSlotStayInOrderWhenTheFirstIsSentAgain(t *testing.T) {
	n, g := startSlowWay(t)
	c := call(t, g)
	c.script("SET a old => OK\nGET a => old")
	n.holdsNext.Store(true)
	c.send("GET a", "GET a")
	held := <-n.held
	n.testNode.Submit(held[1:])
	call(t, g).script("SET a new => OK")
	held[0].Finish(kv.Electing, 0)
	c.expect("new", "new")
}

func TestLongPipelinesKeepTheirOrderThroughRefusals(t *testing.T) {
	n, g, c := setUp(t)
	random, fates := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
	values := make([]string, 200)
	set := func(key, length int) string {
		values[key] = fmt.Sprint(random.Int(), strings.Repeat("v", length))
		return fmt.Sprint("SET k", key, " ", values[key])
	}
	for key := range values {
		c.script(set(key, 0) + " => OK")
	}
	n.decide(func(int) kv.Outcome {
		if fates.IntN(100) == 0 {
			return kv.Overloaded
		}
		return kv.Done
	})
	reads := g.front.Stats().Commands[monitor.Read].Count()
	for range 8 {
		var commands, replies []string
		for range 1 + random.IntN(400) {
			key := random.IntN(1 + random.IntN(len(values)))
			command, reply := fmt.Sprint("GET k", key), values[key]
			switch random.IntN(50) {
			case 0:
				command, reply = set(key, 1<<random.IntN(14)), "OK"
			case 1:
				command, reply = "PING", "PONG"
			case 2:
				command, reply = "GETRANGE k x y", "ERR..."
			default:
				reads++
			}
			commands, replies = append(commands, command), append(replies, reply)
		}
		c.send(commands...)
		c.expect(replies...)
	}
	if counted := g.front.Stats().Commands[monitor.Read].Count(); counted != reads {
		t.Errorf("%d reads were counted as %d", reads, counted)
	}
	await(t, "the pipelines' memory is given back", func() bool { return g.front.Stats().BufferBytes == 0 })
}

func TestOnlyTheFirstOfSomeLongReadsTakesTwoTrips(t *testing.T) {
	n, _, c := setUp(t)
	value := strings.Repeat("v", 8<<10)
	c.script("SET a " + value + " => OK")
	before := n.seen()
	for range 50 {
		c.script("GET a => " + value)
	}
	// The Go client may repeat a read if the machine stalls.
	if trips := n.seen() - before; trips >= 75 {
		t.Errorf("50 reads took %d trips", trips)
	}
}
