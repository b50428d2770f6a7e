package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// In these stories, the keys b and c are in ensemble 0, and a and d in ensemble 1.

// utterance is a command that a story sends. It is no part of the checked history.
type utterance struct {
	call    command.Call
	reply   string
	over    bool
	outcome kv.Outcome
	// marks is set if a prepare is to make those even at its home, as it does where room is short.
	marks bool
}

func (u *utterance) Run(tx *kv.Txn) {
	if u.marks {
		kv.Raw{Txn: tx}.Basis().Cramped = true
	}
	u.reply = string(wire.Encode(true, func(out *wire.Output) {
		if u.call.Spec == nil {
			out.Int(int64(tx.Census().Count()))
		} else if err := u.call.Exec(tx, out); err != nil {
			out.Error(err)
		}
	}))
}

// utter sends a command to its leader. Without arguments, it counts the keys of ensemble 0.
func (s *story) utter(pass kv.Pass, args command.Args) *utterance {
	u, at := &utterance{marks: !s.locksParts}, 0
	if len(args) > 0 {
		u.call, at = callOf(args), slot.Of(args[1])
	}
	id := quorum.EnsembleID(slot.Ensemble(at, s.ensembles))
	s.await("there is a leader", func() bool { return s.leader(id) != nil })
	n := s.leader(id)
	n.step(func() {
		n.takeOn(id, &kv.Request{Op: u, Pass: pass, Finish: func(outcome kv.Outcome, _ quorum.NodeID) { u.over, u.outcome = true, outcome }})
	})
	return u
}

func wordsOf(line string) command.Args { return bytes.Fields([]byte(line)) }

func (s *story) hear(u *utterance) *utterance {
	s.await("a command is answered", func() bool { return u.over })
	return u
}

func (s *story) exchange(line string) *utterance {
	return s.hear(s.utter(kv.Pass{User: s.user}, wordsOf(line)))
}

// coordinate takes so many steps of a request, one at a time, and returns a function that takes more. A step
// that reads a position does not count.
func (s *story) coordinate(line string, count int) (c *basket.Coordinator, goOn func(count int)) {
	return s.coordinateWith(uncounted, line, count)
}

// upToTheDecision is a count of steps that leaves the decision next.
const upToTheDecision = -2

// positioning is what a story does with a step that reads a position.
type positioning int

const (
	uncounted positioning = iota
	counted
	// leftOut gives the part none, like one that was prepared before its ensemble had a subscriber.
	leftOut
)

func (s *story) newCoordinator(line string) *basket.Coordinator {
	r, _, _ := basket.ParseAny(wordsOf(line))
	r.Ensembles, r.MayBeLate = s.ensembles, s.runsLate
	var seed [16]byte
	binary.BigEndian.PutUint64(seed[8:], s.rand.Uint64())
	return basket.NewCoordinator(r, seed, time.Minute)
}

func isStep(step basket.Step, command string) bool { return string(step.Args[0]) == command }

func (s *story) coordinateWith(how positioning, line string, count int) (c *basket.Coordinator, goOn func(count int)) {
	c = s.newCoordinator(line)
	steps := c.Start()
	goOn = func(count int) {
		for ; count != 0 && len(steps) > 0 && (count > 0 || !steps[0].Decides); count-- {
			reply, reads := s.answer(steps[0]), isStep(steps[0], basket.PositionCommand)
			if reads && how == uncounted {
				count++
			} else if reads && how == leftOut {
				reply.Body = codec.AppendUint(nil, 0)
			}
			steps = append(steps[1:], c.Handle(steps[0], reply, 0)...)
		}
	}
	goOn(count)
	return c, goOn
}

// A request on two slots that needs no check opens, prepares twice, decides, applies twice and forgets.
const stepsToPrepare, stepsToDecide, stepsInAll = 3, 4, 7

func TestTheClusterSettlesWhatACoordinatorLeavesAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, failover := range []bool{false, true} {
		for steps := range stepsInAll + 1 {
			onStage(t, 3, 3, func(s *story, cast []*node) {
				s.coordinate("CAS.DO d KEEP 1 DEL a SET a x SET b x", steps)
				if failover {
					cast[0].crash()
					s.successor(cast[0])
					defer cast[0].boot()
				}
				s.require(s.within(700*time.Millisecond, s.unmarked), "marks are left after %d steps", steps)
				for _, key := range []string{"a", "b"} {
					reply := s.exchange("EXISTS " + key).reply
					s.require((reply == ":1\r\n") == (steps >= stepsToDecide), "after %d steps, EXISTS %s gives %q", steps, key, reply)
				}
			})
		}
	}
}

func TestMarksAreSettledAlthoughTheTwoLeadersCannotHearEachOther(t *testing.T) {
	t.Parallel()
	for steps := stepsToPrepare; steps < stepsInAll; steps++ {
		onStage(t, 6, 3, func(s *story, cast []*node) {
			s.move(1, cast[3:]...)
			s.settle()
			s.drop(between(s.leader(0), cast[3:]...))
			s.coordinate("MSET a x b x", steps)
			s.require(!s.unmarked(), "the story needs marks after %d steps", steps)
			s.require(s.within(700*time.Millisecond, s.unmarked), "marks are left after %d steps", steps)
		})
	}
}

func TestOnlyItsOwnConnectionWaitsBehindARequestThatMeetsAMark(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		keys := cast[0].peer(0).Keys.ClientKeys()
		_, goOn := s.coordinate("MSET a x b x", stepsToDecide)
		s.require(s.exchange("GET b").outcome == kv.Undecided, "a shared connection is made to wait")
		stock := kv.Pass{Waits: true, Connection: 1}
		first, second := s.utter(stock, wordsOf("RENAME b {b}2")), s.utter(stock, wordsOf("GET {b}2"))
		count := s.utter(kv.Pass{Waits: true, Connection: 2}, nil)
		s.require(s.hear(s.utter(kv.Pass{Waits: true, Connection: 3}, wordsOf("SET {b}3 y"))).outcome == kv.Done, "another key is held up")
		s.require(!first.over && !second.over && !count.over, "a command has passed a mark, or its own connection's earlier command")
		goOn(stepsInAll)
		s.require(second.over && second.reply == "$1\r\nx\r\n", "the second command gives %q", second.reply)
		s.require(count.reply == fmt.Sprintf(":%d\r\n", keys+2), "there were %d keys, and are now %q", keys, count.reply)
	})
}

func TestRequestsThatWaitForMarksAreAnsweredWhenTheLeaderChanges(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.coordinate("MSET a x b x", stepsToPrepare)
		read := s.utter(kv.Pass{Waits: true}, wordsOf("GET b"))
		s.prefer(cast[1])
		s.require(s.hear(read).outcome == kv.Moved, "the read is %s", outcomeNames[read.outcome])
	})
}

func TestAFullClusterConfirmsAndReleasesBaskets(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		applies := func(line string) bool {
			c, _ := s.coordinate(line, 2*stepsInAll)
			result, fate, _ := c.Outcome()
			return fate == basket.Answered && result.Applied()
		}
		s.require(applies("CAS.DO r1 SET a held PX 99999 SET b held PX 99999 TAKE c {c}1 1 OF 9 PX 99999 TAKE c {c}2 1 PX 99999"), "the hold fails")
		for _, n := range cast {
			n.core.SetDiskRoom(room.Full)
			defer n.core.SetDiskRoom(room.Plenty)
		}
		s.pass(2 * s.lease)
		s.require(!applies("CAS.DO r2 IFEQ a held DEL a SET d held PX 99999") && s.unmarked(), "a full cluster grows, or keeps the marks of a refused request")
		s.require(s.exchange("POOL.TAKE c {c}3 1").outcome == kv.Full, "a full cluster makes a claim")
		s.require(applies("CAS.DO r3 IFEQ a held SET a "+strings.Repeat("sold", 50)+" PERSIST {c}1"), "a confirm across slots fails")
		s.require(s.exchange("CAS.DO {c}r PERSIST {c}2").outcome == kv.Done, "a confirm in one slot fails")
		s.require(applies("CAS.DO r4 IFEQ b held DEL b DEL {c}2"), "a release fails")
		s.require(s.exchange("POOL.GET c").reply == "*3\r\n:9\r\n:0\r\n:1\r\n", "the pool's sums are wrong")
	})
}

func TestAFloodOfLosersStaysWithinTheBudgetAndStopsNoOtherWrite(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.exchange("SET b held PX 99999")
		lose := func(n int) kv.Outcome {
			return s.exchange(fmt.Sprintf("CAS.DO {b}%d KEEP 5000 IFVER b 0 SET b mine", n)).outcome
		}
		losers := 0
		for ; lose(losers) == kv.Done; losers++ {
			s.require(cast[0].peer(0).Keys.Records().Saved <= p.memoryLimit/8, "the budget is exceeded")
		}
		s.require(losers > 100 && lose(losers) == kv.OverBudget && lose(0) == kv.Done, "after %d losers, a new one is %d", losers, lose(losers))
		s.require(s.exchange("SET c x").outcome == kv.Done, "a plain write is refused")
		s.require(s.exchange("CAS.DO {b}s DEL {b}gone").outcome == kv.OverBudget, "a release of nothing uses the reserve")
		for want, line := range []string{basket.Answered: "MSET a 1 c 1", basket.NotApplied: "CAS.DO {b}t SET a held PX 99999"} {
			c, _ := s.coordinate(line, 2*stepsInAll)
			_, fate, _ := c.Outcome()
			s.require(int(fate) == want, "the fate of %s is %d", line, fate)
		}
		s.require(s.exchange("ONCE {b}r PERSIST b").outcome == kv.Done, "a confirm is refused")
		s.pass(7 * time.Second)
		s.require(lose(losers) == kv.Done, "the replies have not made room by ending")
	})
}

func TestAWatcherSeesNoMarkAndIsNotToldThatItIsCurrentBehindOne(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		n := cast[0]
		// watch returns a function that lists the values that have been sent since its last call, and says whether any mark named the present.
		watch := func() func() (values string, current bool) {
			end := n.hub.NewSubscriber(func() {}, func(int) bool { return true })
			n.step(func() { n.core.Watch(end.Watch(0, "b")) })
			return func() (values string, current bool) {
				s.pass(s.lease / 10)
				end.SetToken(1, n.clock.Now())
				n.hub.Mark(n.clock.Now(), n.core.Current)
				end.Drain(new([]byte), func(chunk []byte) error {
					for r := codec.NewReader(chunk); r.More(); {
						f := frame.Read(&r)
						current = current || f.Kind == frame.Mark
						for e := range itemsOf(f) {
							values += fmt.Sprintf("[%s]", e.Value)
						}
					}
					return nil
				})
				return values, current
			}
		}
		s.exchange("SET b old")
		early := watch()
		s.coordinate("MSET a undone b undone", stepsToPrepare)
		s.await("the request is given up", s.unmarked)
		_, goOn := s.coordinate("MSET a new b new", stepsToDecide)
		late := watch()
		values, current := early()
		s.require(values == "[old]" && !current, "before the part is applied, the watcher has %s, and is current: %t", values, current)
		goOn(stepsInAll)
		for _, sent := range []func() (string, bool){early, late} {
			values, current = sent()
			s.require(values == "[new]" && current, "afterwards a watcher gets %s, and is current: %t", values, current)
		}
	})
}

func TestThereIsRoomForAReplyToTheConfirmOfEveryHold(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 8 << 20
	onStageWith(t, p, 3, func(s *story, _ []*node) {
		holds := 0
		for s.exchange(fmt.Sprintf("CAS.DO {b}h%d SET {b}%[1]d held PX 99999", holds)).outcome == kv.Done {
			holds++
		}
		s.require(holds > 1000, "only %d holds fit", holds)
		for n := range holds {
			s.require(s.exchange(fmt.Sprintf("CAS.DO {b}c%d IFEQ {b}%[1]d held PERSIST {b}%[1]d", n)).outcome == kv.Done, "only %d of %d holds can be confirmed", n, holds)
		}
	})
}
