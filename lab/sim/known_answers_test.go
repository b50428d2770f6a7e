package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts that show answers which are still wrong, inexact or late.

func TestKnownK19ANodeThatStartsFromAnOldDiskHoldsAnOlderView(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 4, 3, func(s *story, cast []*node) {
		n := cast[2]
		held := func() uint64 { return uint64(n.core.Meta().Ensemble(0).View.Version) }
		goBack := s.backup(n)
		s.move(0, cast[0], cast[2], cast[3])
		s.settle()
		before := held()
		if goBack(); held() < before {
			failure = fmt.Errorf("it had version %d, and now has %d", before, held())
		}
	})
	knownbug.Expect(t, "K19", failure)
}

// afterALoss gives up the data of ensemble 0, opens it, and sends a line there.
func afterALoss(t *testing.T, wait time.Duration, line string) (failure error) {
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.settle()
		s.order(root.Open(s.latest.Name().Generation))
		s.pass(wait)
		if reply := s.ask(kv.Pass{Named: true, Generation: s.latest.Name().Generation}, line); strings.HasPrefix(reply, "LOST ") {
			failure = fmt.Errorf("%s gives %s", line, reply)
		}
	})
	return failure
}

func TestKnownK20ANewBasketGetsLostAfterALoss(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K20", afterALoss(t, time.Second, "CAS.DO {b}new KEEP 60000 IFVER a 0 SET a held"))
}

func TestKnownK20ACancelOfANewRequestGetsLostLongAfterItsKeep(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K20", afterALoss(t, 10*time.Second, "CAS.CANCEL {b}unsent KEEP 1000"))
}

func TestKnownK21APoolsVersionIgnoresAConfirmAndAnEnd(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("POOL.SET {b}pool 5")
		s.exchange("POOL.TAKE {b}pool {b}paid 1 PX 60000")
		s.exchange("POOL.TAKE {b}pool {b}left 1 PX 500")
		read := func() (version, sums string) {
			return s.ask(kv.Pass{}, "CAS.GET {b}pool"), s.ask(kv.Pass{}, "POOL.GET {b}pool")
		}
		version, sums := read()
		s.exchange("PERSIST {b}paid")
		s.pass(3 * time.Second)
		laterVersion, laterSums := read()
		s.require(sums == "[5 2 0]" && laterSums == "[5 0 1]", "the sums go from %s to %s", sums, laterSums)
		if laterVersion == version {
			failure = fmt.Errorf("the sums go from %s to %s, and CAS.GET still gives %s", sums, laterSums, version)
		}
	})
	knownbug.Expect(t, "K21", failure)
}

func TestKnownK21ApproxCountsARefundAsHeld(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("POOL.SET {b}pool 5")
		s.exchange("CAS.DO {b}sale SET {b}order sold TAKE {b}pool {b}claim 2")
		_, goOn := s.coordinate("CAS.DO {a}refund IFEQ {b}order sold DEL {b}order DEL {b}claim", upToTheDecision)
		if sums := s.ask(kv.Pass{}, "POOL.GET {b}pool APPROX"); sums == "[5 2 0]" {
			failure = errors.New("a claim that never had a timer is counted as held")
		}
		goOn(2 * stepsInAll)
	})
	knownbug.Expect(t, "K21", failure)
}

// A hold is released every 40 ms, while syncs take up to 60.
func TestKnownK31AReleaseWaitsForTheOrdersAtASoldOutPool(t *testing.T) {
	t.Parallel()
	const holds = 50
	longestRelease := func(ordersForEach int) (longest time.Duration) {
		p := fleetOf(3, 3, 2)
		p.syncTime = 60 * ms
		tell(t, p, func(s *story) {
			s.settle()
			s.exchange(fmt.Sprint("POOL.SET {b}pool ", holds))
			for i := range holds {
				s.exchange(fmt.Sprintf("CAS.DO {b}hold%d SET {b}order%[1]d x TAKE {b}pool {b}old%[1]d 1", i))
			}
			c := &caller{w: s.world, findsRoom: true, patience: 200 * ms}
			for i := range holds {
				began := s.now
				c.do(strings.Fields(fmt.Sprintf("CAS.DO {a}end%d IFEQ {b}order%[1]d x DEL {b}order%[1]d DEL {b}old%[1]d", i)), gatewaysPatience, func(_ any, err error) {
					s.require(err == nil, "a release gives %v", err)
					longest = max(longest, s.now-began)
				})
				for j := range ordersForEach {
					c.do(strings.Fields(fmt.Sprintf("CAS.DO {a}r%d TAKE {b}pool {b}new%[1]d 1", i*ordersForEach+j)), gatewaysPatience, func(any, error) {})
				}
				s.pass(40 * ms)
			}
			s.await("all are answered", func() bool { return c.underWay == 0 })
		})
		return longest
	}
	var failure error
	if alone, crowded := longestRelease(0), longestRelease(8); crowded > 2*alone {
		failure = fmt.Errorf("a release takes up to %v, and %v without the orders", crowded, alone)
	}
	knownbug.Expect(t, "K31", failure)
}

// A pool's holds end every 5 ms, and ten orders come for each. They also take from another pool, which is the one that decides them.
func TestKnownS65LosersRunOutOfTimeAtAWatchedSecondPoolIfCommitsAreSlow(t *testing.T) {
	t.Parallel()
	const holds = 500
	sellAgain := func(watched bool) (failure error) {
		p := fleetOf(3, 3, 2)
		p.syncTime = 60 * ms
		tell(t, p, func(s *story) {
			s.settle()
			s.exchange(fmt.Sprint("POOL.SET {b}pool ", holds))
			start := s.now + time.Minute
			for i := range holds {
				s.exchange(fmt.Sprintf("POOL.TAKE {b}pool {b}old%d 1 PX %d", i, (start-s.now+time.Duration(i)*5*ms)/ms))
			}
			if s.pass(start - s.now); watched {
				s.watchRow()
			}
			c := &caller{w: s.world, findsRoom: true, patience: 200 * ms}
			for i := range 4 * holds {
				c.do(strings.Fields(fmt.Sprintf("CAS.DO {a}r%d TAKE {a}pool {a}new%[1]d 1 OF 9999 TAKE {b}pool {b}new%[1]d 1", i)), gatewaysPatience, func(_ any, err error) {
					if err != nil {
						failure = fmt.Errorf("order %d gets %w", i, err)
					}
				})
				s.pass(5 * ms / 4)
			}
			s.await("all are answered", func() bool { return c.underWay == 0 })
		})
		return failure
	}
	if err := sellAgain(false); err != nil {
		t.Fatalf("even without a subscriber, %v", err)
	}
	knownbug.Expect(t, "S65", sellAgain(true))
}
