package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts that show what is still wrong with who leads.

// The leader restarts before it has withdrawn the write, and then no longer knows that it is uncommitted.
func TestKnownS3ALeaderRestartsWithAWriteThatItCannotSend(t *testing.T) {
	t.Parallel()
	var failure error
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(large, touching(cast[0])))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.pass(s.lease / 2)
		s.powerCut(cast[:3])
		if !s.takesAWrite(20 * time.Second) {
			failure = errors.New("all five run, only one is faulty, and the ensemble takes no write")
		}
	})
	knownbug.Expect(t, "S3", failure)
}

// The write replaces more than a node may remember, so the leader cannot withdraw it.
func TestKnownS3ALeaderCannotWithdrawAWriteThatReplacedOver16MiB(t *testing.T) {
	t.Parallel()
	var failure error
	atDefaultLease(t, func(s *story, cast []*node) {
		const values = 18
		for i := range values {
			s.require(s.outcomeOf(bulk{first: 1000 + i, count: 1, value: make([]byte, table.MaxValueBytes)}) == kv.Done, "a write failed")
		}
		cut := s.drop(all(large, touching(cast[0])))
		submit(cast[0], bulk{first: 1000, count: values, value: make([]byte, 2000)}, map[kv.Outcome]int{})
		s.powerCut(cast[1:3])
		if !s.takesAWrite(20 * time.Second) {
			failure = errors.New("all five run, only one is faulty, and the ensemble takes no write")
		}
		s.mend(cut)
		s.sitOutProbations()
	})
	knownbug.Expect(t, "S3", failure)
}

// A leader cannot sit writes out, so a follower that is overfull may not even stand in.
func TestKnownS3AStrandedMemberWaitsIfNoFollowerMayStandIn(t *testing.T) {
	t.Parallel()
	var failure error
	atDefaultLease(t, func(s *story, cast []*node) {
		behind := cast[1]
		behind.crash()
		s.outcomeOf(largeWrite)
		giveRoom(room.Overfull, cast[2:5]...)
		s.drop(all(large, between(cast[0], behind)))
		s.powerCut([]*node{behind})
		if !s.within(30*time.Second, behind.peer(0).Proven) {
			failure = errors.New("three followers could repair the member, and it is not proven after 30 s")
		}
		giveRoom(room.Plenty, cast[2:5]...)
	})
	knownbug.Expect(t, "S3", failure)
}

// About three trials in a hundred are late.
func TestKnownR6APausingNodeAmongNoisyOnesLeadsForOver3s(t *testing.T) {
	t.Parallel()
	var failure error
	for i := 0; i < 1000 && failure == nil; i++ {
		onFive(t, func(s *story, cast []*node) {
			for _, n := range cast {
				n.pauseAtRandom(30*ms, 500*ms)
			}
			s.sell(3*time.Second+time.Duration(i)*137*ms%(5*time.Second), notYet)
			began := s.now
			lags["short pauses"](cast[0])
			if s.sell(time.Minute, s.ledByNoneOf(cast[0])); s.now-began > 3*time.Second {
				failure = fmt.Errorf("the sick node led for %v", s.now-began)
			}
		})
	}
	knownbug.Expect(t, "R6", failure)
}

// About one trial in two hundred is late, because some link has happened to lose nothing.
func TestKnownR6TwoNodesThatLosePacketsLeadForOver3s(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	var failure error
	for i := 0; i < 5000 && failure == nil; i++ {
		if took := leadOfTwoLossyNodes(t, i); took > 3*time.Second {
			failure = fmt.Errorf("in trial %d they led for %v", i, took)
		}
	}
	knownbug.Expect(t, "R6", failure)
}

// The writes before the stuck one, the probe, the promises and the seal each wait for up to two syncs.
func TestKnownR7AStuckLeaderAmongSlowFollowersStaysForOver2s(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{400 * ms, 650 * ms} {
		var failure error
		if stopped, replaced := stickLeaderOnSlowDisks(t, sync, 0); replaced > 2*time.Second {
			failure = fmt.Errorf("with syncs of %v, the leader stopped after %v, and the next came after %v", sync, stopped, replaced)
		}
		knownbug.Expect(t, "R7", failure)
	}
}

// Links lag for a while, which pauses the probes. Soon after they have healed, the leader gets stuck.
func TestKnownR7ALeaderThatIsStuckJustAfterACongestionGivesWayLate(t *testing.T) {
	t.Parallel()
	var failure error
	onFive(t, func(s *story, cast []*node) {
		stuck := s.drop(all(data, from(cast[0])))
		for _, n := range cast {
			lags["thin link with a fair queue"](n)
		}
		submit(cast[0], bulk{count: 1, value: make([]byte, 64<<10)}, map[kv.Outcome]int{})
		s.pass(s.leases(5))
		for _, n := range cast {
			n.limp = limp{}
		}
		healedAt := s.now
		s.successor(cast[0])
		if took := s.now - healedAt; took > 2*time.Second {
			failure = fmt.Errorf("the next leader came %v after the links had healed", took)
			s.require(took <= 3400*ms, "%v, which is later than the known issue admits", failure)
		}
		s.mend(stuck)
		s.sitOutProbations()
	})
	knownbug.Expect(t, "R7", failure)
}
