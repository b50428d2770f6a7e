package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// These stories are of parts in their homes' ensembles, which are locked and not marked.

// lockedOrder takes a request up to its decision. Its key b is at its home, and has a value already.
func (s *story) lockedOrder(clauses string) (*basket.Coordinator, []basket.Step) {
	s.locksParts = true
	c := s.newCoordinator("CAS.DO {b}request " + clauses)
	steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
	s.require(!s.leader(0).peer(0).Keys.HasParts(), "the story needs locks, and not marks")
	return c, steps
}

// A gateway looks for a hang-up just before it sends the decision. The caller's next command may come at any time after that.
func TestTheHomesKeysAreLockedBeforeTheDecisionIsSent(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("SET b bob")
		c, steps := s.lockedOrder("SET b ann SET c ann SET a ann")
		for _, line := range []string{"GET b", "GET c", "SET b x", "DEL b", "SET c x", "CAS.DO {b}r IFEQ b bob DEL {b}x"} {
			s.require(s.exchange(line).outcome == kv.Undecided, "%s overtakes the request", line)
		}
		n, lookups := s.leader(0), []table.Lookup{{Keys: []table.Sought{{Key: []byte("b")}}}}
		n.core.LookUp(lookups, replaying, n.clock.Now())
		s.require(!lookups[0].Done, "a lookup overtakes the request")
		var frozen kv.Basis
		n.core.Read(0, new(kv.Txn), opFunc(func(tx *kv.Txn) { frozen = tx.Freeze() }))
		s.require(!readsFrozen(frozen, "b"), "a script reads the key from a frozen copy")

		s.exchange("SET {b}other x")
		s.takeUpTo("", c, steps)
		result, _, _ := c.Outcome()
		got := s.exchange("CAS.GET b").reply
		s.require(strings.Contains(got, "ann") && strings.HasSuffix(got, ":"+fmt.Sprint(result.Versions[0])+"\r\n"), "the reply is %v, and the key %q", result, got)
	})
}

func TestTheHomesKeysCannotBeReadUntilTheDecisionIsCommitted(t *testing.T) {
	t.Parallel()
	for _, clause := range []string{"SET b ann", "DEL b"} {
		onPatientStage(t, func(s *story) {
			s.exchange("SET b bob")
			_, steps := s.lockedOrder(clause + " SET a ann")
			n, decide := s.leader(0), &utterance{call: callOf(steps[0].Args)}
			n.step(func() {
				n.takeOn(0, &kv.Request{Op: decide, Finish: func(kv.Outcome, quorum.NodeID) { decide.over = true }})
			})
			s.require(!decide.over, "the story needs an uncommitted decision")
			for _, passes := range []bool{false, true} {
				read := &utterance{call: callOf(wordsOf("GET b"))}
				s.require(!n.core.Read(0, &kv.Txn{MayPass: passes}, read), "during %s, GET gives %q", clause, read.reply)
			}
		})
	}
}

func TestARequestWhoseLocksHaveGoneChecksItsKeysAgain(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*story, []*node){
		"lapsed":   func(s *story, _ []*node) { s.pass(time.Second) },
		"election": func(s *story, cast []*node) { s.crown(cast[1]) },
	} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			c, steps := s.lockedOrder("IFVER b 0 SET b ann SET c ann")
			lose(s, cast)
			s.require(s.exchange("SET b bob").outcome == kv.Done, "%s: the key stays locked", name)
			s.takeUpTo("", c, steps)
			result, _, _ := c.Outcome()
			s.require(result.Failed == 1 && s.exchange("GET b").reply == "$3\r\nbob\r\n" && !s.isLocked("c"), "%s: the request gets %+v", name, result)
		})
	}
}

func TestAHoldThatEndsUnderALockIsNotConfirmed(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("SET b held PX 50")
		c, steps := s.lockedOrder("IFEQ b held SET b sold SET a sold")
		s.pass(60 * ms)
		s.takeUpTo("", c, steps)
		result, _, _ := c.Outcome()
		s.require(result.Failed == 1 && s.exchange("EXISTS a").reply == ":0\r\n", "the request gets %+v", result)
	})
}

func TestARequestThatMustWaitUnlocksItsKeys(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.coordinate("CAS.DO c SET a bob", upToTheDecision)
		s.locksParts = true
		c := s.newCoordinator("MSET b ann a ann")
		s.takeUpTo(basket.CheckCommand, c, c.Start())
		s.require(!s.isLocked("b"), "the request waits with a lock")
	})
}
