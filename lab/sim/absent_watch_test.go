package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// watchKey does what a gateway does for WATCH, and returns the check of its EXEC.
func (s *story) watchKey(key string) (untouched func() bool) {
	var stamp table.Seq
	s.runOp(func(tx *kv.Txn) { stamp = tx.Watch([]byte(key)) })
	return func() (is bool) {
		s.runOp(func(tx *kv.Txn) { is = tx.Untouched([]byte(key), stamp) })
		return is
	}
}

func (s *story) runOp(op opFunc) {
	for s.outcomeOf(op) != kv.Done {
		s.pass(s.lease)
	}
}

func (s *story) setKey(key string) {
	s.runOp(func(tx *kv.Txn) { tx.Set([]byte(key), []byte("ann"), 0) })
}

func (s *story) comeAndGo(key string) {
	s.setKey(key)
	s.runOp(func(tx *kv.Txn) { tx.Delete([]byte(key)) })
}

func TestAWatchOfAnAbsentKeyOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			s.comeAndGo("free")
			for _, n := range cast[1:] {
				s.setKey("other")
				n.crash()
				n.boot()
				s.settle()
			}
			free, taken := s.watchKey("free"), s.watchKey("taken")
			s.comeAndGo("taken")
			if s.pass(s.lease); crashes {
				cast[0].crash()
			} else {
				s.crown(cast[1])
			}
			s.require(free(), "the watch of a key that nobody wrote has ended")
			s.require(!taken(), "the watch has missed a key that came and went")
		})
	}
}

// The key leaves no trace in the state, so a peer that misses both writes has nothing to repair.
func TestNoWatchMissesAKeyThatCameAndWent(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		for round := range 60 {
			key, absentee := fmt.Sprint("seat", round), cast[s.rand.IntN(len(cast))]
			untouched := s.watchKey(key)
			var split *cut
			if round%3 == 0 {
				absentee.crash()
			} else if round%3 == 1 {
				split = s.splitOff(absentee)
			}
			s.pass(s.leases(3))
			s.comeAndGo(key)
			if s.pass(s.lease); split != nil {
				s.mend(split)
			} else if !absentee.up() {
				absentee.boot()
			}
			if s.settle(); s.rand.IntN(2) == 0 {
				s.setKey("other")
			}
			s.crown(absentee)
			s.require(!untouched(), "the watch of round %d has missed two writes", round)
		}
	})
}
