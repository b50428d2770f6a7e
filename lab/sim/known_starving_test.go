package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts in which a request runs out of time on a healthy cluster.

const gatewaysPatience = 1400 * time.Millisecond

// doLikeAGateway is do, but a command of one slot that meets marks pauses as it does in the Go client.
func (c *caller) doLikeAGateway(line string, done func(any, error)) {
	op, deadline := &commandOp{call: callOf(wordsOf(line))}, c.w.now+gatewaysPatience
	if _, err := op.call.Slot(); err != nil {
		c.do(strings.Fields(line), gatewaysPatience, done)
		return
	}
	c.underWay++
	var try func(heldUp time.Duration)
	try = func(heldUp time.Duration) {
		c.send(op, deadline, func(outcome kv.Outcome) {
			if outcome == kv.Undecided {
				pause := basket.Pause(heldUp, c.w.rand.Uint64())
				c.w.after(pause, func() { try(heldUp + pause) })
			} else if c.underWay--; outcome == kv.Done {
				done(op.result())
			} else {
				done(nil, client.ErrNotApplied)
			}
		})
	}
	try(0)
}

// starves has a crowd and some victims send their commands again and again, with a new number for each #. It
// returns the first error that a victim gets in so many trials.
func starves(t *testing.T, trials int, syncTime time.Duration, crowd, victims []string) (failure error) {
	p := calm(3, 3)
	p.syncTime = syncTime
	for trial := 0; trial < trials && failure == nil; trial++ {
		retell(t, trial, p, func(s *story) {
			s.settle()
			s.require(s.exchange("POOL.SET {p} 1000000").outcome == kv.Done, "the story needs a pool")
			c, sent, open := &caller{w: s.world}, 0, true
			var repeat func(line string, victim bool)
			repeat = func(line string, victim bool) {
				sent++
				c.doLikeAGateway(strings.ReplaceAll(line, "#", fmt.Sprint(sent)), func(_ any, err error) {
					s.require(err == nil || err == client.ErrNotApplied || err == client.ErrUnknown, "%s gives %v", line, err)
					if err != nil && victim {
						failure = cmp.Or(failure, fmt.Errorf("in trial %d, %.50s gives: %w", trial, line, err))
					}
					if open {
						repeat(line, victim)
					}
				})
			}
			for i, line := range slices.Concat(crowd, victims) {
				repeat(line, i >= len(crowd))
			}
			s.within(4*time.Second, func() bool { return failure != nil })
			open = false
			s.await("all are answered", func() bool { return c.underWay == 0 })
		})
	}
	return failure
}

var takers = slices.Repeat([]string{"CAS.DO r# TAKE {p} {p}# 1"}, 24)

func TestKnownR25ABasketThatGuardsABusyPoolStarves(t *testing.T) {
	t.Parallel()
	victims := slices.Repeat([]string{"CAS.DO r# IFEQ {p} 1000000 TAKE {p} {p}# 1"}, 2)
	knownbug.Expect(t, "R25", starves(t, 10, 5*ms, append([]string{"POOL.GET {p}", "POOL.SET {p} 1000000"}, takers...), victims))
}

func TestKnownR26AReadOfABusyPoolStarvesAmongOthers(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "R26", starves(t, 10, 5*ms, takers, slices.Repeat([]string{"POOL.GET {p}"}, 8)))
}

func TestKnownR42AReadOfManyBusySlotsStarves(t *testing.T) {
	t.Parallel()
	read, writes := "MGET", []string(nil)
	for i := range 30 {
		read += fmt.Sprint(" a", i)
		writes = append(writes, fmt.Sprintf("MSET a%d x b%[1]d x", i))
	}
	knownbug.Expect(t, "R42", starves(t, 100, 15*ms, writes, []string{read}))
}

func TestKnownR24ALargeDeleteAcrossSlotsNeverSucceeds(t *testing.T) {
	t.Parallel()
	p := calm(1, 1)
	p.memoryLimit = 128 << 20
	deleteValuesOf := func(bytes int) (failure error) {
		tell(t, p, func(s *story) {
			s.settle()
			words := []string{"DEL"}
			for i := range 40 {
				words = append(words, fmt.Sprint("k", i))
				set := append(wordsOf("SET "+words[i+1]), make([]byte, bytes))
				s.require(s.hear(s.utter(kv.Pass{}, set)).outcome == kv.Done, "the story needs room for its values")
			}
			answered := false
			(&caller{w: s.world}).do(words, gatewaysPatience, func(_ any, err error) { answered, failure = true, err })
			s.await("the delete is answered", func() bool { return answered })
		})
		return failure
	}
	if err := deleteValuesOf(5000); err != nil {
		t.Fatalf("even with small values: %v", err)
	}
	knownbug.Expect(t, "R24", deleteValuesOf(500_000))
}

// Each draft stands for a run of a script that takes a place, and then works for 5 ms. Nobody else writes meanwhile.
func TestKnownS44AScriptNeverCommitsWhileClaimsOfItsPoolEnd(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(1, 1), func(s *story) {
		s.settle()
		s.exchange("POOL.SET {b} 1000")
		firstEnds := s.now + time.Second
		for i := range 200 {
			take := fmt.Sprintf("POOL.TAKE {b} {b}%d 1 PX %d", i, int((firstEnds-s.now)/ms)+i)
			s.require(s.exchange(take).outcome == kv.Done, "the story needs its claims")
		}
		peek := func(op kv.Op) { s.nodes[0].core.Read(0, new(kv.Txn), op) }
		holds := func() (accepted bool) {
			var draft kv.Draft
			s.require(draft.Start(peek), "the story needs a leader")
			(&commandOp{call: callOf(wordsOf("POOL.TAKE {b} {b}mine 1"))}).Run(&draft.Txn)
			s.pass(5 * ms)
			peek(opFunc(func(tx *kv.Txn) { accepted = draft.ApplyTo(tx) }))
			return accepted
		}
		s.require(holds(), "the script fails even before any claim ends")
		s.pass(firstEnds - s.now)
		for range 30 {
			if holds() {
				return
			}
		}
		failure = errors.New("none of 30 runs can commit")
	})
	knownbug.Expect(t, "S44", failure)
}
