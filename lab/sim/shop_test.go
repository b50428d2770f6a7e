package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
)

var shopRate = flag.Int("shop-rate", 4000, "orders a second in TestAShopOnOneConnection, whose bounds are for the default")

// The sale of bench/shop comes on one connection, so each reply waits for all before it. No processor is ever busy here,
// and the waits are those that the order sent imposes.
func TestAShopOnOneConnection(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	const commit = 2500 * time.Microsecond
	p := calm(3, 3)
	p.ensembles, p.syncTime, p.latency = 64, 2*ms, ms/4
	tell(t, p, func(s *story) {
		s.settle()
		shop := &shop{pipeline: &pipeline{story: s, caller: &caller{w: s.world, pass: replaying, findsRoom: true}}}
		before, after := shop.sell(8000, *shopRate)
		t.Logf("the p99 is %v before the hottest show sells out, and %v after", before, after)
		s.require(before < 6*commit && after < 6*commit, "the p99 is %v before the hottest show sells out, and %v after", before, after)
	})
}

// Where every part is prepared, the losers of a wave wait at their gateway, so their pool's leader often sees no taker. Were it to sweep then, the holds that end
// would come back one by one, and each would have all the losers check again. So they would if a page that shows what is left ended them.
func TestHoldsThatEndComeBackTogetherForOneConnection(t *testing.T) {
	t.Parallel()
	const commit = 20 * ms
	p := calm(3, 3)
	p.ensembles, p.syncTime, p.latency, p.lease = 64, commit, ms/4, admin.DefaultLease
	tellEitherWay(t, p, func(s *story) {
		s.settle()
		shop := &shop{pipeline: &pipeline{story: s, faults: true, caller: &caller{w: s.world, pass: replaying, findsRoom: true, patience: 200 * ms}}}
		var poll func()
		poll = func() {
			if len(shop.orders) < 4800 {
				shop.caller.do(strings.Fields("POOL.GET {s0}pool APPROX"), time.Second, func(any, error) {})
				s.after(commit, poll)
			}
		}
		poll()
		_, after := shop.sell(4800, 1200)
		t.Logf("the p99 is %v after the hottest show sells out", after)
		s.require(after < 28*commit, "the p99 is %v after the hottest show sells out", after)
	})
}

// Three connections share the sale, as after the loss of the nearest zone on the bad day.
func TestPipelinedOrdersKeepUpAtADistantSoldOutPool(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for _, tagged := range []bool{false, true} {
		p := calm(3, 3)
		p.ensembles, p.syncTime, p.latency, p.lease = 64, 60*ms, ms/4, admin.DefaultLease
		tell(t, p, func(s *story) {
			s.settle()
			gateway := &caller{w: s.world, pass: replaying, findsRoom: true, patience: 200 * ms}
			connect := func() *pipeline { return &pipeline{story: s, faults: true, caller: gateway} }
			shop := &shop{pipeline: connect(), others: []*pipeline{connect(), connect()}, tagged: tagged}
			before, after := shop.sell(4800, 600)
			t.Logf("with the pool's tag %v, the p99 is %v before the hottest show sells out, and %v after", tagged, before, after)
			s.require(after <= 4*p.syncTime, "the p99 is %v after the hottest show sells out", after)
		})
	}
}

type shop struct {
	*pipeline
	// others has any further connections, which take turns with that.
	others []*pipeline
	// tagged is set if request keys have the tag of their pool.
	tagged bool
	// length is for how long orders arrive, and soldOutAt when the first was sent that found too few.
	length, soldOutAt time.Duration
	seats             [shows][][3]string
	fans              []int
}

const shows = 20

// sell returns the p99 of all replies. The hottest show sells out after about a quarter of the orders.
func (s *shop) sell(orders, perSecond int) (before, after time.Duration) {
	s.exchange(fmt.Sprint("POOL.SET {s0}pool ", orders*9/100))
	for show := 1; show < shows; show++ {
		s.exchange(fmt.Sprintf("POOL.SET {s%d}pool %d", show, orders))
	}
	s.length = time.Duration(orders) * time.Second / time.Duration(perSecond)
	popularity := rand.NewZipf(s.rand, 1.2, 1, shows-1)
	for n := range orders {
		s.order(n, int(popularity.Uint64()))
		s.pass(time.Duration(s.rand.ExpFloat64() * float64(time.Second) / float64(perSecond)))
	}
	measured := s.orders
	s.await("all are answered", func() bool { return measured[len(measured)-1].result != "" && s.caller.underWay == 0 })
	var waits [2][]time.Duration
	var answered time.Duration
	for _, o := range measured {
		s.require(o.result != "", "%v is never answered", o)
		phase := 0
		if answered = max(answered, o.over); o.sent > s.soldOutAt-20*ms {
			phase = 1
		}
		waits[phase] = append(waits[phase], answered-o.sent)
	}
	p99 := func(w []time.Duration) time.Duration { return slices.Sorted(slices.Values(w))[len(w)*99/100] }
	return p99(waits[0]), p99(waits[1])
}

// order sends a hold. If that wins, its fan pays, releases it or walks away.
func (s *shop) order(n, show int) {
	recent := func(n int) int { return n - 1 - s.rand.IntN(min(n, 200)) }
	var seats [3]string
	for i := range seats {
		seats[i] = fmt.Sprintf("{r%d.%d}%d.%d", show, s.rand.IntN(500), n, i)
	}
	if earlier := s.seats[show]; len(earlier) > 0 && s.chance(0.25) {
		seats[s.rand.IntN(3)] = earlier[recent(len(earlier))][s.rand.IntN(3)]
	}
	fan := n
	if n > 0 && s.chance(0.15) {
		fan = s.fans[recent(n)]
	}
	s.seats[show], s.fans = append(s.seats[show], seats), append(s.fans, fan)

	lasts, end := time.Minute, "CAS.DO pay# IFEQ $1 # IFEQ $2 # IFEQ $3 # SET $1 s SET $2 s SET $3 s PERSIST $P# PERSIST $F#"
	if fate := s.rand.Float64(); fate < 0.15 {
		lasts, end = s.length/2, ""
	} else if fate < 0.35 {
		end = "CAS.DO release# IFEQ $1 # IFEQ $2 # IFEQ $3 # DEL $1 DEL $2 DEL $3 DEL $P# DEL $F#"
	}
	tag := ""
	if s.tagged {
		tag = fmt.Sprintf("{s%d}", show)
	}
	fill := strings.NewReplacer("CAS.DO ", "CAS.DO "+tag, "$1", seats[0], "$2", seats[1], "$3", seats[2], "$P", fmt.Sprintf("{s%d}pool", show),
		"$F", fmt.Sprintf("{f%d}limit", fan), "$T", fmt.Sprint("PX ", lasts.Milliseconds()), "#", fmt.Sprint(n)).Replace
	s.send(fill("CAS.DO hold# IFVER $1 0 IFVER $2 0 IFVER $3 0 SET $1 # $T SET $2 # $T SET $3 # $T TAKE $P $P# 1 $T TAKE $F $F# 3 OF 6 $T"), func(o *pipedOrder) {
		if o.result == "[0 7]" && s.soldOutAt == 0 {
			s.soldOutAt = o.sent
		} else if o.result == "won" && end != "" {
			s.after(s.length/4+s.upTo(s.length/3), func() { s.send(fill(end), nil) })
		}
	})
}

func (s *shop) send(line string, then func(*pipedOrder)) {
	o := &pipedOrder{pipeline: s.pipeline, words: strings.Fields(line), then: then}
	if turn := len(s.orders) % (1 + len(s.others)); turn > 0 {
		o.pipeline = s.others[turn-1]
	}
	s.orders = append(s.orders, o)
	o.join()
}
