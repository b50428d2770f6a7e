package sim

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Clerks sell from one pool through a storm, beside the market's shoppers, by limits that keep changing. They resize and refund
// each other's claims, and number some of their requests. Each request is sent until it is answered, and a search must then
// find an order in which the books give every answer.

const clerkClaims, clerkCapacity = 4, 9

// books is the model's state. A claim of zero is absent.
type books struct {
	claims   [clerkClaims]int64
	invoices int64
}

// An errand is one request. It takes, resizes, refunds or reads.
type errand struct {
	verb          string
	claim         int
	amount, limit int64
	// isNumbered adds an INCRBY.
	isNumbered bool
}

// words gives the claim a companion key, whose check makes the request conditional.
func (e errand) words(request, counter string) []string {
	if e.verb == "POOL.GET" {
		return []string{e.verb, "{floor}"}
	}
	clause := map[string]string{"TAKE": "TAKE {floor} @ # MAX $", "RESIZE": "RESIZE @ # MAX $", "DEL": "DEL @"}[e.verb]
	if e.verb != "TAKE" {
		clause += " IFEQ @.owner x SET @.owner x"
	}
	if e.isNumbered {
		clause += " INCRBY " + counter + " 1"
	}
	fill := strings.NewReplacer("@", fmt.Sprint("{floor}", e.claim), "#", fmt.Sprint(e.amount), "$", fmt.Sprint(e.limit))
	return strings.Fields("CAS.DO " + request + " KEEP 3600000 " + fill.Replace(clause))
}

// step reports whether the books give a reply, and what they are then.
func (b books) step(e errand, reply []any) (bool, books) {
	var used int64
	for _, amount := range b.claims {
		used += amount
	}
	had := b.claims[e.claim]
	fits := used-had+e.amount <= min(e.limit, clerkCapacity)
	applies := map[string]bool{"TAKE": had == 0 && fits, "RESIZE": had > 0 && (fits || e.amount <= had), "DEL": true}[e.verb]
	switch {
	case e.verb == "POOL.GET":
		return reply[2] == used, b
	case !applies:
		return reply[0] == int64(0), b
	}
	if b.claims[e.claim] = e.amount; e.isNumbered {
		b.invoices++
	}
	return reply[0] == int64(1) && (!e.isNumbered || reply[len(reply)-1] == b.invoices), b
}

type clerks struct {
	w       *world
	counter string
	ops     []porcupine.Operation
	// working counts those who have a request under way, and sent the requests.
	working, sent int
}

// ask sends a command until it is answered.
func (cs *clerks) ask(c *caller, words []string, done func(reply any)) {
	w := cs.w
	c.do(words, w.leases(2)+w.roundTrips(8), func(reply any, err error) {
		if err == nil {
			done(reply)
		} else {
			w.after(w.lease/8, func() { cs.ask(c, words, done) })
		}
	})
}

func (cs *clerks) askNow(line string) (reply any) {
	answered := false
	cs.ask(&caller{w: cs.w, pass: replaying}, strings.Fields(line), func(r any) { reply, answered = r, true })
	cs.w.require(cs.w.within(cs.w.patience(), func() bool { return answered }), "no progress: %q is not answered", line)
	return reply
}

func (cs *clerks) work(c *caller) {
	w, start := cs.w, cs.w.now
	e := errand{pick(w.rand, "TAKE", "TAKE", "RESIZE", "RESIZE", "DEL", "POOL.GET"), w.rand.IntN(clerkClaims), 1 + w.rand.Int64N(4), 3 + w.rand.Int64N(9), w.chance(0.3)}
	if e.verb == "DEL" {
		e.amount = 0
	}
	cs.sent++
	cs.ask(c, e.words(pick(w.rand, "{floor}r", "{desk}r")+strconv.Itoa(cs.sent), cs.counter), func(reply any) {
		w.say(nil, "%+v: %v", e, reply)
		w.reach(fmt.Sprint("clerk's ", e.verb, " gives ", reply.([]any)[0]))
		cs.ops = append(cs.ops, porcupine.Operation{Input: e, Call: int64(start), Output: reply, Return: int64(w.now)})
		if !w.market.open {
			cs.working--
			return
		}
		w.after(w.upTo(w.market.Think), func() { cs.work(c) })
	})
}

func runClerks(n uint64, trace io.Writer) Result {
	w := newWorld(marketSeed(n), trace)
	w.params = drawParams(w.rand)
	w.market = w.marketOf(marketSeed(n))
	return w.try(func() {
		w.found()
		cs := &clerks{w: w, counter: pick(w.rand, "{floor}invoices", "{till}invoices"), working: 3}
		for id := range quorum.EnsembleID(w.ensembles) * quorum.EnsembleID(n%2) {
			w.subscribe(id, "{floor}")
		}
		cs.askNow(fmt.Sprint("POOL.SET {floor} ", clerkCapacity))
		for i := range clerkClaims {
			cs.askNow(fmt.Sprintf("SET {floor}%d.owner x", i))
		}
		for range cs.working {
			w.after(0, func() { cs.work(w.market.newCaller()) })
		}
		w.suffer()
		w.recoverAndAudit()
		w.require(w.within(w.patience(), func() bool { return cs.working == 0 && w.unmarked() }), "no recovery: a clerk is never answered")
		model := porcupine.Model{
			Init: func() any { return books{} },
			Step: func(b, e, reply any) (bool, any) { return b.(books).step(e.(errand), reply.([]any)) },
		}
		w.require(porcupine.CheckOperations(model, cs.ops), "wrong books: no order explains the clerks' %d answers", len(cs.ops))
		exact, rough := fmt.Sprint(cs.askNow("POOL.GET {floor}")), fmt.Sprint(cs.askNow("POOL.GET {floor} APPROX"))
		w.require(exact == rough, "wrong sums: at rest the pool has %s, and roughly %s", exact, rough)
	})
}

func TestClerks(t *testing.T) {
	playSeeds(t, runClerks, "TraceClerks", 100, []string{"clerk's TAKE gives 0", "clerk's TAKE gives 1", "clerk's RESIZE gives 0", "clerk's RESIZE gives 1"})
}

func TestTraceClerks(t *testing.T) { replay(t, runClerks) }

func TestAnUndecidedTakeKeepsItsLimitAndPausesNoApproximateRead(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("POOL.SET {b} 9")
		s.exchange("POOL.TAKE {b} {b}1 1 PX 99999")
		_, finish := s.coordinate("CAS.DO d PERSIST {b}1 TAKE {b} {b}2 2 MAX 3", upToTheDecision)
		rough := s.exchange("POOL.GET {b} APPROX").reply
		s.require(rough == "*3\r\n:9\r\n:1\r\n:0\r\n", "the pool is said to have %q", rough)
		c, _ := s.coordinate("CAS.DO e TAKE {b} {b}3 1", stepsInAll)
		_, _, known := c.Outcome()
		s.require(!known, "a later take has made the first exceed its limit")
		finish(stepsInAll)
	})
}
