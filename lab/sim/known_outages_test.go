package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts that show what is still wrong when nodes stop or lag.

func TestLimitAHoldEndsLateAfterAnOutage(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.require(s.exchange("SET b held PX 1000").reply == "+OK\r\n", "the story needs a hold")
		due := s.now + time.Second
		s.powerCut(cast, cast...)
		s.pass(3 * time.Second)
		for _, n := range cast {
			n.boot()
		}
		s.await("the ensemble serves", anyServes(cast))
		if late := s.now - due; s.exchange("EXISTS b").reply == ":1\r\n" {
			failure = fmt.Errorf("the hold is there %v after its time", late)
		}
	})
	knownbug.Limit(t, failure)
}

func TestKnownL45FourPeersOfFiveDoNotServeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 5, 5, func(s *story, cast []*node) {
		if s.powerCut(cast, cast[4]); !s.within(time.Minute, anyServes(cast[:4])) {
			failure = errors.New("a majority has run for a minute, and elected nobody")
		}
	})
	knownbug.Expect(t, "L45", failure)
}

func TestKnownL29ARootOfOneStopsIfANewNodeDies(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(1, 3), func(s *story) {
		s.settle()
		joiner := s.newNode("joiner")
		s.join(joiner)
		s.await("the root is growing", func() bool { return s.nodes[0].peer(quorum.Root).View.Joint() })
		joiner.crash()
		s.pass(time.Minute)
		if s.leader(quorum.Root) == nil {
			failure = errors.New("the root has not called its move off, and has no leader")
		}
	})
	knownbug.Expect(t, "L29", failure)
}

func TestKnownL34ALeaderThatDoesNoWorkStaysAmongOverloadedNodes(t *testing.T) {
	t.Parallel()
	replaceLeader := func(fault func(*node, time.Duration)) (failure error) {
		atDefaultLease(t, func(s *story, cast []*node) {
			fault(cast[0], 10*time.Second)
			began := s.now
			for served := false; !served && s.now < began+10*time.Second; served = s.within(700*ms, anyServes(cast[1:])) {
				for _, n := range cast[1:] {
					n.starve(300 * ms)
				}
			}
			if took := s.now - began; took > 2*time.Second {
				failure = fmt.Errorf("nobody served for %v", took)
			}
		})
		return failure
	}
	if err := replaceLeader((*node).pause); err != nil {
		t.Fatalf("even with a frozen leader, %v", err)
	}
	knownbug.Expect(t, "L34", replaceLeader((*node).starve))
}

func TestKnownL33ThreeSlowNodesOfTwentyHideEachOther(t *testing.T) {
	t.Parallel()
	slowDown := func(count int) (failure error) {
		inCellApart(t, func(s *story, cell []*node) {
			s.crown(cell[0])
			for _, n := range cell[:count] {
				n.limp.delay = 50 * ms
			}
			if !s.within(10*time.Second, anyServes(cell[count:])) {
				failure = errors.New("after 10 s, no sound node of the cell leads")
			}
		})
		return failure
	}
	if err := slowDown(2); err != nil {
		t.Fatalf("even with two slow nodes, %v", err)
	}
	knownbug.Expect(t, "L33", slowDown(3))
}

func TestKnownL94AVoterThatWasPausedTwiceDelaysAFailover(t *testing.T) {
	t.Parallel()
	failOver := func(pauses int) (failure error) {
		atDefaultLease(t, func(s *story, cast []*node) {
			for range pauses {
				cast[2].pause(450 * ms)
				s.pass(600 * ms)
			}
			s.pass(time.Second)
			began := s.now
			cast[0].pause(5 * time.Second)
			cast[1].pause(5 * time.Second)
			s.await("there is a new leader", anyServes(cast[2:]))
			if took := s.now - began; took > 2*s.lease {
				failure = fmt.Errorf("nobody served for %v, where a lease is %v", took, s.lease)
			}
		})
		return failure
	}
	if err := failOver(0); err != nil {
		t.Fatalf("even without the pauses, %v", err)
	}
	knownbug.Expect(t, "L94", failOver(2))
}
