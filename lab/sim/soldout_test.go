package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A show has sold out, and its seat map is watched. Every 4 ms one hold ends and another is released, and ten orders
// come for each. However long a commit takes, every order must be answered within a few of them.
func TestOrdersAtASoldOutShowAreAnsweredWithinAFewCommits(t *testing.T) {
	t.Parallel()
	for _, commit := range []time.Duration{4 * ms, 12 * ms, 24 * ms} {
		p := calm(3, 3)
		p.latency, p.syncTime = commit/8, commit
		tellEitherWay(t, p, func(s *story) {
			s.settle()
			waits := s.sellAgain(300, 4*ms, 10, 0)
			t.Logf("with commits of %v, the p50 is %v, the p99 %v and the longest %v", commit, waits[len(waits)/2], waits[len(waits)*99/100], slices.Max(waits))
			s.require(slices.Max(waits) < 32*commit, "with commits of %v, an order waits for %v", commit, slices.Max(waits))
		})
	}
}

// Commits that cross a continent make a round last longer than a release's time to start.
func TestOrdersAtASoldOutShowAreAnsweredWhenCommitsAreDistant(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.latency, p.syncTime, p.lease = ms, 60*ms, admin.DefaultLease
	tellEitherWay(t, p, func(s *story) {
		s.settle()
		longest := slices.Max(s.sellAgain(150, 40*ms, 8, 0))
		s.require(longest < 16*p.syncTime, "an order waits for %v", longest)
	})
}

// An exchange waits in the pool's line. Were it put off like a release at its turn, all would wait for it, and it for them.
func TestExchangesDoNotStallASoldOutShow(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.latency, p.syncTime = ms/2, 4*ms
	tellEitherWay(t, p, func(s *story) {
		s.settle()
		longest := slices.Max(s.sellAgain(300, 4*ms, 10, 15))
		s.require(longest < 32*p.syncTime, "an order waits for %v", longest)
	})
}

// sellAgain returns how long the orders have waited, in ascending order. The pool's ensemble has no seat, but is watched for some.
// Some of the releases are exchanges, which take their unit again.
func (s *story) sellAgain(rounds int, gap time.Duration, ordersPerRound, exchanges int) (waits []time.Duration) {
	c, won := &caller{w: s.world, findsRoom: true, patience: 200 * ms}, 0
	send := func(line string, done func(applied bool)) {
		began := s.now
		c.do(strings.Fields(line), gatewaysPatience, func(reply any, err error) {
			s.require(err == nil, "%s gives %v", line, err)
			waits = append(waits, s.now-began)
			done(reply.([]any)[0] == int64(1))
		})
	}
	s.exchange(fmt.Sprint("POOL.SET {b}pool ", 2*rounds))
	start := s.now + 30*time.Second
	for i := range rounds {
		s.exchange(fmt.Sprintf("CAS.DO {b}hold%d SET {b}order%[1]d x TAKE {b}pool {b}kept%[1]d 1", i))
		s.exchange(fmt.Sprintf("POOL.TAKE {b}pool {b}ends%d 1 PX %d", i, (start-s.now+time.Duration(i)*gap)/ms))
	}
	s.pass(start - s.now)
	s.watchRowFrom("seat")
	for i := range (rounds + rounds/4) * ordersPerRound {
		if round := i / ordersPerRound; i%ordersPerRound == 0 && round < rounds {
			release := "CAS.DO {a}end%d SET {a}gone%[1]d x IFEQ {b}order%[1]d x DEL {b}order%[1]d DEL {b}kept%[1]d"
			if exchanges > 0 && round%(rounds/exchanges) == 0 {
				release += " TAKE {b}pool {b}other%[1]d 1"
			}
			send(fmt.Sprintf(release, round), func(applied bool) { s.require(applied, "a release is refused") })
		}
		send(fmt.Sprintf("CAS.DO {a}r%d IFVER {a}seat%[1]d 0 SET {a}seat%[1]d x TAKE {b}pool {b}new%[1]d 1", i), func(applied bool) {
			if applied {
				won++
			}
		})
		s.pass(gap / time.Duration(ordersPerRound))
	}
	s.await("all are answered", func() bool { return c.underWay == 0 })
	s.require(won+exchanges == 2*rounds, "%d of %d units are sold again", won+exchanges, 2*rounds)
	slices.Sort(waits)
	return waits
}

// The pool's last unit is undecided for 300 ms, and 2,000 orders come meanwhile.
func TestACrowdAtASoldOutPoolSeldomAsksAgain(t *testing.T) {
	t.Parallel()
	const crowd = 2000
	onPatientStage(t, func(s *story) {
		s.exchange("POOL.SET {b}pool 1")
		_, holder := s.coordinate("CAS.DO d TAKE {b}pool {b}first 1", upToTheDecision)
		steps := 0
		c := &caller{w: s.world, preparesAll: true, findsRoom: true, mishap: func() mishap { steps++; return noMishap }}
		for i := range crowd {
			c.do(strings.Fields(fmt.Sprintf("CAS.DO {a}r%d TAKE {b}pool {b}new%[1]d 1", i)), gatewaysPatience, func(reply any, err error) {
				s.require(err == nil && reply.([]any)[0] == int64(0), "order %d gets %v, %v", i, reply, err)
			})
		}
		s.pass(300 * ms)
		waiting := s.leader(0).core.Stats().Waiting
		s.require(waiting > 0 && waiting <= basket.LongestLine, "%d orders wait at the leader", waiting)
		holder(stepsInAll)
		s.await("all are answered", func() bool { return c.underWay == 0 })
		s.require(steps < 32*crowd, "an order takes %d steps", steps/crowd)
	})
}

func TestATakeGetsTheUnitOfAHoldThatWasDueWhenItsRequestCame(t *testing.T) {
	t.Parallel()
	for waited, wins := range map[time.Duration]bool{0: true, 90 * ms: true, 200 * ms: false} {
		onPatientStage(t, func(s *story) {
			s.exchange("POOL.SET {b}pool 1")
			s.exchange("POOL.TAKE {b}pool {b}old 1 PX 1000")
			s.pass(1100 * ms)
			request, several, _ := basket.ParseAny(wordsOf("CAS.DO {a}r TAKE {b}pool {b}new 1"))
			request.Waited = waited
			c := &caller{w: s.world, preparesAll: true}
			c.conduct(request, several, gatewaysPatience, func(reply any, err error) {
				s.require(err == nil && wins == (reply.([]any)[0] == int64(1)), "a take that has waited for %v gets %v, %v", waited, reply, err)
			})
			s.await("it is answered", func() bool { return c.underWay == 0 })
			s.pass(ms)
		})
	}
}

// All of a pool is held, and its holders' requests overlap without a gap. The first comes just before its hold would have ended.
func TestLosersAreToldWhileHoldersKeepChangingTheirClaims(t *testing.T) {
	t.Parallel()
	const holds = 800
	for _, change := range []string{"PERSIST {b}held#", "PEXPIRE {b}held# 600000", "RESIZE {b}held# 1"} {
		p := calm(3, 3)
		p.latency, p.syncTime = ms, 8*ms
		tellEitherWay(t, p, func(s *story) {
			s.settle()
			s.exchange(fmt.Sprint("POOL.SET {b}pool ", 2*holds))
			for i := holds - 1; i >= 0; i-- {
				lasts := 600_000
				if i == 0 && !strings.HasPrefix(change, "RESIZE") {
					lasts = 200
				}
				s.exchange(fmt.Sprintf("CAS.DO {b}hold%d SET {b}order%[1]d x TAKE {b}pool {b}held%[1]d 2 PX %d", i, lasts))
			}
			c := &caller{w: s.world, findsRoom: true, patience: 200 * ms}
			for i := range holds {
				fill := strings.NewReplacer("#", fmt.Sprint(i)).Replace
				c.do(strings.Fields(fill("CAS.DO {a}change# SET {a}done# x IFEQ {b}order# x SET {b}order# y "+change)), gatewaysPatience, func(reply any, err error) {
					s.require(err == nil && reply.([]any)[0] == int64(1), "%s gives %v, %v", fill(change), reply, err)
				})
				began := s.now
				c.do(strings.Fields(fill("CAS.DO {a}r# TAKE {b}pool {b}new# 4")), gatewaysPatience, func(_ any, err error) {
					s.require(err == nil && s.now-began < 24*p.syncTime, "beside %s, a taker gets %v after %v", change, err, s.now-began)
				})
				s.pass(2 * ms)
			}
			s.await("all are answered", func() bool { return c.underWay == 0 })
		})
	}
}

// Each payment has marked its claim before the one before it ends. No hold ends, and none is released.
func TestALoserIsToldAfterALastSecondPayment(t *testing.T) {
	t.Parallel()
	const holds = 100
	onPatientStage(t, func(s *story) {
		s.exchange(fmt.Sprint("POOL.SET {b}pool ", holds))
		for i := 1; i < holds; i++ {
			s.exchange(fmt.Sprintf("POOL.TAKE {b}pool {b}claim%d 1 PX 600000", i))
		}
		s.exchange("POOL.TAKE {b}pool {b}claim0 1 PX 500")
		c, finishLast := &caller{w: s.world, findsRoom: true}, func(int) {}
		for i := range holds {
			_, finish := s.coordinate(fmt.Sprintf("CAS.DO {a}pay%d PERSIST {b}claim%[1]d", i), upToTheDecision)
			finishLast(2 * stepsInAll)
			if finishLast = finish; i == holds/4 {
				c.do(strings.Fields("CAS.DO {a}loser TAKE {b}pool {b}new 1"), gatewaysPatience, func(reply any, err error) {
					s.require(fmt.Sprint(reply) == "[0 1]", "the loser gets %v, %v", reply, err)
				})
			}
			s.pass(30 * ms)
		}
		finishLast(2 * stepsInAll)
		sums := s.ask(kv.Pass{}, "POOL.GET {b}pool")
		s.require(c.underWay == 0 && sums == fmt.Sprintf("[%d 0 %[1]d]", holds), "the pool ends as %s", sums)
	})
}

// Were either to end a claim that is due, a sold-out pool's units would come back one by one.
func TestNeitherAGlanceNorASweepEndsTheClaimsOfASoldOutPool(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.watchRowFrom("seat")
		s.exchange("POOL.SET {b}pool 1")
		s.exchange("POOL.TAKE {b}pool {b}old 1 PX 50")
		s.exchange("POOL.TAKE {b}pool {b}loser 1")
		before := s.writesSoFar()
		s.pass(200 * ms)
		s.exchange("POOL.GET {b}pool APPROX")
		s.require(s.writesSoFar() == before, "the claim has been ended")
	})
}
