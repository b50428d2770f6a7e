package sim

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// withStuckRequest runs a script while a request has marks in ensemble 0, and its home is down. The function that
// returns its line may first set the scene.
func withStuckRequest(t *testing.T, line func(*story) string, script func(s *story, read func(opFunc) bool)) {
	onStage(t, 6, 3, func(s *story, cast []*node) {
		others := s.apart(cast)
		s.pass(censusTime)
		s.coordinate(line(s), upToTheDecision)
		for _, n := range others[:2] {
			n.crash()
			defer n.boot()
		}
		script(s, func(op opFunc) bool { return s.leader(0).core.Read(0, new(kv.Txn), op) })
		s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs the marks to stay")
	})
}

func TestAStuckMarkWithADateKeepsNoOtherDateFromEnding(t *testing.T) {
	t.Parallel()
	withStuckRequest(t, func(s *story) string {
		s.exchange(fmt.Sprint("SET b ann PXAT ", s.timeOfDay()/1000+1000))
		s.exchange(fmt.Sprint("SET c bob PXAT ", s.timeOfDay()/1000+1200))
		return "CAS.DO a PERSIST b"
	}, func(s *story, _ func(opFunc) bool) {
		s.pass(1300 * ms)
		read := s.exchange("EXISTS c")
		s.require(read.outcome == kv.Done && read.reply == ":0\r\n", "the other key's read is %s, with %q", outcomeNames[read.outcome], read.reply)
		s.require(s.exchange("EXISTS b").outcome == kv.Undecided, "the marked key is seen to end")
	})
}

// endDateUnderHeir has a date fall due after a change of leader, behind the date of a stuck mark. It returns an error unless
// that date ends. If passed is set, the first leader has ended a date between the two.
func endDateUnderHeir(t *testing.T, passed bool) (failure error) {
	withStuckRequest(t, func(s *story) string {
		now := s.timeOfDay() / 1000
		s.exchange(fmt.Sprint("SET b ann PXAT ", now+1000))
		s.exchange(fmt.Sprint("SET {c}between bob PXAT ", now+1200))
		s.exchange(fmt.Sprint("SET c cy PXAT ", now+5000))
		return "CAS.DO a PERSIST b"
	}, func(s *story, _ func(opFunc) bool) {
		if passed {
			s.pass(1300 * ms)
			s.require(s.exchange("EXISTS {c}between").reply == ":0\r\n", "the first leader has not passed the mark's date")
		}
		old := s.leader(0)
		old.crash()
		old.boot()
		s.pass(5100 * ms)
		s.awaitLeader()
		if read := s.exchange("EXISTS c"); read.outcome != kv.Done || read.reply != ":0\r\n" {
			failure = fmt.Errorf("the other key's read is %s, with %q", outcomeNames[read.outcome], read.reply)
		}
		s.require(s.exchange("EXISTS b").outcome == kv.Undecided, "the marked key is seen to end")
	})
	return failure
}

func TestANewLeaderHoldsNoDateBackForAStuckMark(t *testing.T) {
	t.Parallel()
	for _, passed := range []bool{false, true} {
		if err := endDateUnderHeir(t, passed); err != nil {
			t.Error(err)
		}
	}
}

func TestAStuckMarkStopsOnlyTheScansAndFrozenCopiesThatDependOnIt(t *testing.T) {
	t.Parallel()
	withStuckRequest(t, func(s *story) string {
		s.exchange("SET {b}old ann")
		s.exchange("SET c bob")
		return "CAS.DO a SET {b}old x SET {b}new x"
	}, func(s *story, read func(opFunc) bool) {
		s.pass(time.Second)
		for prefix, want := range map[string]bool{"c": true, "{b}o": true, "{b}n": false, "": false} {
			wanted := func(key []byte) bool { return bytes.HasPrefix(key, []byte(prefix)) }
			served := read(func(tx *kv.Txn) { kv.Names{Txn: tx, Wanted: wanted}.Scan(0, math.MaxInt, func(table.Entry) {}) })
			s.require(served == want, "a scan for %q is served: %t", prefix, served)
		}
		var frozen kv.Basis
		s.require(read(func(tx *kv.Txn) { frozen = tx.Freeze() }), "the ensemble cannot be frozen")
		for key, want := range map[string]bool{"c": true, "{b}old": false, "{b}new": false} {
			s.require(readsFrozen(frozen, key) == want, "a script may read %s from the copy: %t", key, !want)
		}
	})
}

func TestAScanWaitsForAPoolThatIsBothCheckedAndBeingMade(t *testing.T) {
	t.Parallel()
	line := func(*story) string { return "CAS.DO a IFVER {b}pool 0 TAKE {b}pool {b}claim 1 OF 5" }
	withStuckRequest(t, line, func(s *story, read func(opFunc) bool) {
		wanted := func(key []byte) bool { return string(key) == "{b}pool" }
		served := read(func(tx *kv.Txn) { kv.Names{Txn: tx, Wanted: wanted}.Scan(0, math.MaxInt, func(table.Entry) {}) })
		s.require(!served, "the scan has passed the pool")
	})
}

// readsFrozen reports whether a script could answer with what it reads of a key in a frozen copy.
func readsFrozen(frozen kv.Basis, key string) bool {
	var draft kv.Draft
	draft.Start(func(op kv.Op) {
		var tx kv.Txn
		tx.Begin(frozen)
		op.Run(&tx)
	})
	draft.Get([]byte(key))
	return draft.Valid()
}
