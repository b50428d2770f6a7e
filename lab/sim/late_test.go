package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// These stories are about requests whose deciding write takes from {b}pool, in ensemble 0. The request's key is in the pool's
// slot, in another of its ensemble, in the seat's, or in one of its own.
var lateRequests = []string{"{b}r", "{c}r", "{a}r", "{d}r"}

// farRequests are those of the other ensemble.
var farRequests = lateRequests[2:]

func lateHold(request string) string {
	return "CAS.DO " + request + " IFVER {a}seat 0 SET {a}seat ann PX 600000 TAKE {b}pool {b}claim 1 PX 600000"
}

// withLateParts tells a story once for each of some requests' keys. The pool has one unit.
func withLateParts(t *testing.T, p params, requests []string, script func(s *story, cast []*node, request string)) {
	t.Helper()
	for _, request := range requests {
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.locksParts, s.runsLate = true, true
			s.exchange("POOL.SET {b}pool 1")
			script(s, cast, request)
		})
	}
}

// finishLate finishes a request, and returns its reply as text.
func (s *story) finishLate(c *basket.Coordinator, steps []basket.Step) string {
	s.takeUpTo("", c, steps)
	result, fate, _ := c.Outcome()
	if fate != basket.Answered || result.Error != "" {
		return fmt.Sprintf("%s %.9s", []string{"error", "not applied", "unknown"}[fate], result.Error)
	}
	return fmt.Sprint(result.Numbers())
}

func (s *story) upToLateDecision(line string) (*basket.Coordinator, []basket.Step) {
	c := s.newCoordinator(line)
	steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
	s.require(len(steps[0].Args) > 3, "the story needs a late part: %s", line)
	return c, steps
}

func (s *story) requireAnswer(line, want string) {
	got := s.ask(replaying, line)
	s.require(strings.HasPrefix(got, want), "%s gives %s, and not %s", line, got, want)
}

// heldReply is that of a lateHold, going by its keys.
func (s *story) heldReply() string {
	version := func(key string) string {
		return strings.Trim(strings.Fields(s.ask(replaying, "CAS.GET "+key))[1], "]")
	}
	return fmt.Sprintf("[1 %s %s]", version("{a}seat"), version("{b}claim"))
}

func TestALateTakeIsOneWriteAtItsPoolAndNeverLeavesThatUndecided(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), []string{"{b}r", "{a}r", "{d}r"}, func(s *story, cast []*node, request string) {
		before := cast[0].peer(0).Mark.Seq
		c, steps := s.upToLateDecision(lateHold(request))
		s.require(s.exchange("POOL.GET {b}pool").outcome == kv.Done, "the pool is undecided")
		reply := s.finishLate(c, steps)
		s.require(cast[0].peer(0).Mark.Seq == before+1, "the pool's ensemble makes %d writes", cast[0].peer(0).Mark.Seq-before)
		s.require(!s.isLocked(request), "the request's key stays locked")
		s.require(reply == s.heldReply(), "the reply is %s, and the keys have %s", reply, s.heldReply())
		s.requireAnswer(lateHold(request), reply)
	})
}

func TestWhoeverFindsTooFewAtHerDecisionIsRefusedForGood(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), lateRequests, func(s *story, _ []*node, request string) {
		c, steps := s.upToLateDecision(lateHold(request))
		s.requireAnswer("POOL.TAKE {b}pool {b}rival 1", "[")
		reply := s.finishLate(c, steps)
		s.require(reply == "[0 3]" && s.unmarked(), "the loser gets %s, or leaves marks", reply)
		s.exchange("POOL.SET {b}pool 9")
		s.requireAnswer(lateHold(request), "[0 3]")
		s.requireAnswer("EXISTS {a}seat {b}claim", "0")
	})
}

func TestTheClusterSettlesALateRequestWithItsReplyAtAnyStep(t *testing.T) {
	t.Parallel()
	for run := range 2 * 12 {
		withLateParts(t, calm(4, 1), lateRequests, func(s *story, cast []*node, request string) {
			c, _ := s.coordinate(lateHold(request), run/2)
			if run%2 == 1 {
				cast[0].crash()
				s.successor(cast[0])
				defer cast[0].boot()
			}
			s.require(s.within(900*ms, s.unmarked), "marks are left after %d steps", run/2)
			s.requireAnswer("EXISTS {a}seat {b}claim", map[bool]string{false: "0", true: "2"}[c.IsKnown()])
			reply := s.ask(replaying, lateHold(request))
			s.require(reply == s.heldReply(), "after %d steps a resend gets %s, and the keys have %s", run/2, reply, s.heldReply())
		})
	}
}

func TestACancelSettlesARequestWhoseReplyIsAway(t *testing.T) {
	t.Parallel()
	for _, decided := range []bool{false, true} {
		withLateParts(t, calm(4, 1), lateRequests, func(s *story, _ []*node, request string) {
			c, steps := s.upToLateDecision(lateHold(request))
			if decided {
				steps = c.Handle(steps[0], s.answer(steps[0]), 0)
			}
			cancel, reply := s.ask(replaying, "CAS.CANCEL "+request), s.finishLate(c, steps)
			s.require(decided && cancel == reply || !decided && cancel == "<nil>" && reply == "error CANCELLED", "the cancel gives %s, and the request %s", cancel, reply)
			s.requireAnswer("EXISTS {a}seat {b}claim", map[bool]string{false: "0", true: "2"}[decided])
		})
	}
}

// The home has forgotten the commit when its decision comes again. Only the slot of the request's key can tell what became of it.
func TestACommitThatWentUnseenIsNeverCalledUnapplied(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"", "its slot is down", "its reply has ended"} {
		withLateParts(t, calm(4, 1), farRequests, func(s *story, _ []*node, request string) {
			c, steps := s.upToLateDecision(lateHold(request + " KEEP 5000"))
			s.answer(steps[0])
			steps = c.Handle(steps[0], basket.Reply{Fate: basket.Unknown}, 0)
			s.await("the commit is forgotten", s.unmarked)
			steps = s.takeUpTo(basket.OpenCommand, c, steps)
			want := "unknown "
			switch trouble {
			case "":
				want = s.heldReply()
			case "its slot is down":
				steps = append(steps[1:], c.Handle(steps[0], basket.Reply{Fate: basket.NotApplied}, 0)...)
			default:
				s.pass(6 * time.Second)
				steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 6*time.Second)...)
			}
			reply := s.finishLate(c, steps)
			s.require(reply == want, "the request ends as %q, and not %q; %s", reply, want, trouble)
		})
	}
}

func TestALatePartRespectsLocksAndMarksAndWaitsForNeither(t *testing.T) {
	t.Parallel()
	for _, rival := range []string{"CAS.DO {b}claim SET {d}x 1", "MSET {d}x 1 {b}claim 1", "CAS.DO {d}rival TAKE {b}pool {b}other 1"} {
		withLateParts(t, calm(4, 1), lateRequests, func(s *story, _ []*node, request string) {
			c, steps := s.upToLateDecision(lateHold(request))
			s.runsLate = false
			_, finishRival := s.coordinate(rival, upToTheDecision)
			reply := s.answer(steps[0])
			s.require(reply.Fate == basket.Answered, "the decision waits for %s", rival)
			steps = c.Handle(steps[0], reply, 0)
			s.require(!c.IsKnown(), "the decision passes %s", rival)
			finishRival(2 * stepsInAll)
			s.require(s.finishLate(c, steps) == "[0 3]", "the request is not refused after %s", rival)
		})
	}
}

func TestNoReadPassesTheWriteOfALatePart(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), lateRequests, func(s *story, cast []*node, request string) {
		_, steps := s.upToLateDecision(lateHold(request))
		n, read := cast[0], &utterance{call: callOf(wordsOf("EXISTS {b}claim"))}
		n.step(func() {
			n.takeOn(0, &kv.Request{Op: &utterance{call: callOf(steps[0].Args)}, Finish: func(kv.Outcome, quorum.NodeID) {}})
		})
		s.require(n.peer(0).Committed() != n.peer(0).Mark, "the story needs an uncommitted decision")
		s.require(!n.core.Read(0, &kv.Txn{MayPass: true}, read), "EXISTS gives %q", read.reply)
	})
}

func TestALateReleaseNeedsACondition(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), lateRequests[:1], func(s *story, _ []*node, _ string) {
		s.exchange("POOL.TAKE {b}pool {b}claim 1")
		s.exchange("POOL.TAKE {a}limit {a}claim 1 OF 4")
		s.exchange("SET {a}seat ann")
		reply := s.finishLate(s.upToLateDecision("CAS.DO {b}r1 IFEQ {a}claim 1 PERSIST {a}claim DEL {b}claim"))
		s.require(reply == "error GUARDED t", "a claim's value counts as a condition: %s", reply)
		reply = s.finishLate(s.upToLateDecision("CAS.DO {b}r2 IFEQ {a}seat ann DEL {a}seat DEL {b}claim"))
		s.require(reply == "[1 0 0]", "a release gets %s", reply)
		s.requireAnswer("POOL.GET {b}pool", "[1 0 0]")
	})
}

func TestEveryPartIsPreparedBeforeVersion4AndWhereRoomIsShort(t *testing.T) {
	t.Parallel()
	for i, p := range []params{calm(4, 1), upgrading(calm(4, 1))} {
		withLateParts(t, p, lateRequests, func(s *story, _ []*node, request string) {
			s.locksParts = i > 0
			c := s.newCoordinator(lateHold(request))
			steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
			s.require(len(steps[0].Args) == 3, "a part is late")
			s.require(s.finishLate(c, steps) == s.heldReply(), "the request does not apply")
		})
	}
	withLateParts(t, calm(4, 1), lateRequests, func(s *story, _ []*node, request string) {
		c, steps := s.upToLateDecision(lateHold(request))
		s.locksParts = false
		steps = c.Handle(steps[0], s.answer(steps[0]), 0)
		s.require(!c.IsKnown() && s.finishLate(c, steps) == s.heldReply(), "a late part runs although room has become short, or the request does not apply")
	})
}

// A user has spent its share of the room for replies. Only the home of a request that prepares all its parts knows that it ends a hold.
func TestRepliesThatAreAwayAreChargedAndHoldsCanEndAllTheSame(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 4 << 20
	withLateParts(t, p, farRequests[1:], func(s *story, _ []*node, request string) {
		s.exchange("POOL.SET {b}pool 100000")
		c, long := &caller{w: s.world, pass: kv.Pass{Client: 7}}, request+strings.Repeat("r", 900)
		applies := func(line string) (applied bool) {
			c.do(strings.Fields(line), time.Second, func(_ any, err error) { applied = err == nil })
			s.await("the request is over", func() bool { return c.underWay == 0 })
			s.pass(ms)
			return applied
		}
		holds := 0
		for ; applies(fmt.Sprintf("CAS.DO %s%d KEEP 3600000 TAKE {b}pool {b}%[2]d 1 PX 3600000", long, holds)); holds++ {
			s.require(holds < 600, "replies that are away pass their budget")
		}
		s.require(holds > 0 && applies("CAS.DO "+long+"pay KEEP 3600000 PERSIST {b}0"), "a hold cannot be confirmed")
	})
}

func TestALatePartCountsForTheLimitOfWrites(t *testing.T) {
	t.Parallel()
	const holds = 40
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.sellAs("ann", quota.Limits{Writes: 100_000})
		for i := range holds {
			s.exchange(fmt.Sprintf("CAS.DO {a}r%d SET {a}%[1]d held PX 3600000", i))
		}
		s.exchange("POOL.SET {b}pool 1000")
		s.limit(quota.Limits{Writes: 1})
		s.locksParts, s.runsLate = true, true
		for i := range holds {
			s.coordinate(fmt.Sprintf("CAS.DO {d}%d IFEQ {a}%[1]d held DEL {a}%[1]d TAKE {b}pool {b}%[1]d 1 PX 3600000", i), 9*stepsInAll)
		}
		s.requireAnswer(fmt.Sprint("EXISTS {b}0 {b}", holds/4), "1") // One hold for another is no release.
	})
}

func TestAFeedNamesTheRequestOfALatePart(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), lateRequests, func(s *story, _ []*node, request string) {
		f := s.startFeed(1 << 30)
		s.finishLate(s.upToLateDecision(lateHold(request)))
		named := ""
		for _, e := range f.entries() {
			if string(e.Key) == "{b}claim" {
				named = string(e.Request)
			}
		}
		s.require(named == request, "the feed has the claim under the request %q", named)
	})
}

func TestAReplyThatAVerdictSettlesSaysLost(t *testing.T) {
	t.Parallel()
	for _, apply := range []bool{false, true} {
		withLateParts(t, calm(7, 1), farRequests, func(s *story, cast []*node, request string) {
			s.move(1, cast[3:]...)
			s.settle()
			_, steps := s.upToLateDecision(lateHold(request))
			s.answer(steps[0])
			s.loseMost(cast[:3]...)
			s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
			s.pass(s.leases(20))
			s.require(s.exchange("CAS.CANCEL "+request).outcome == kv.Undecided, "a cancel guesses the request's fate")
			s.require(s.rule(s.doubts()[0], apply), "the verdict is refused")
			s.await("the marks are settled", s.unmarked)
			s.requireAnswer("EXISTS {a}seat", map[bool]string{false: "0", true: "1"}[apply])
			s.requireAnswer("CAS.CANCEL "+request, "LOST")
			s.requireAnswer(lateHold(request), "LOST")
		})
	}
}

// The home hears of a loss just before the decision comes. A cancel may have found no mark, and said that no copy will apply.
func TestNoLatePartRunsOnceTheMarkOfItsReplyMayBeLost(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), farRequests, func(s *story, _ []*node, request string) {
		_, steps := s.upToLateDecision(lateHold(request))
		s.outcomeOf(opFunc(func(tx *kv.Txn) {
			kv.Raw{Txn: tx}.Basis().LastLoss++
			(&utterance{call: callOf(steps[0].Args)}).Run(tx)
		}))
		s.requireAnswer("EXISTS {b}claim", "0")
	})
}

// A pool's holds end every 5 ms, and ten orders come for each.
func TestLosersAreToldThoughCommitsAreSlowAndThePoolIsWatched(t *testing.T) {
	t.Parallel()
	const holds = 500
	for _, request := range []string{"{a}r", "{b}r"} {
		p := fleetOf(3, 3, 2)
		p.syncTime = 60 * ms
		tell(t, p, func(s *story) {
			s.settle()
			s.exchange(fmt.Sprint("POOL.SET {b}pool ", holds))
			start := s.now + time.Minute
			for i := range holds {
				s.exchange(fmt.Sprintf("POOL.TAKE {b}pool {b}old%d 1 PX %d", i, (start-s.now+time.Duration(i)*5*ms)/ms))
			}
			s.pass(start - s.now)
			s.watchRow()
			c := &caller{w: s.world, findsRoom: true, patience: 200 * ms}
			for i := range 4 * holds {
				c.do(strings.Fields(fmt.Sprintf("CAS.DO %s%d SET {a}%[2]d x TAKE {b}pool {b}new%[2]d 1", request, i)), gatewaysPatience, func(_ any, err error) {
					s.require(err == nil, "order %d gets %v", i, err)
				})
				s.pass(5 * ms / 4)
			}
			s.await("all are answered", func() bool { return c.underWay == 0 })
		})
	}
}

// The slot of the request's key may not have heard of the loss when a verdict comes, which has no versions.
func TestAReplyThatIsAppliedWithoutItsVersionsSaysLost(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), farRequests, func(s *story, _ []*node, request string) {
		c, steps := s.upToLateDecision(lateHold(request))
		apply := s.takeUpTo(basket.ApplyCommand, c, steps)[0]
		r := codec.NewReader(apply.Args[2])
		settlement := basket.ReadSettlement(&r, func() bool { return false })
		apply.Args[2] = settlement.Append(nil)
		s.answer(apply)
		s.requireAnswer(lateHold(request), "LOST")
	})
}

// An earlier release of its connection is under way, and may yet give the unit back.
func TestALateTakeAfterADeleteSavesNoRefusal(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), lateRequests, func(s *story, _ []*node, request string) {
		s.exchange("POOL.SET {b}pool 99")
		r, _, _ := basket.ParseAny(wordsOf(lateHold(request) + " MAX 99"))
		r.Ensembles, r.MayBeLate, r.AfterDelete = s.ensembles, true, true
		c := basket.NewCoordinator(r, [16]byte{8: 1}, time.Minute)
		steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
		s.exchange("POOL.SET {b}pool 0")
		reply := s.finishLate(c, steps)
		s.require(reply == "not applied ", "the take gets %s", reply)
		s.exchange("POOL.SET {b}pool 1")
		s.requireAnswer(lateHold(request)+" MAX 99", "[1 ")
	})
}

func TestAResendThatWaitsForAMarkedReplyGetsItHoweverShortItsKeep(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), farRequests, func(s *story, _ []*node, request string) {
		line := lateHold(request + " KEEP 200")
		_, steps := s.upToLateDecision(line)
		s.answer(steps[0])
		reply := s.ask(replaying, line)
		s.require(reply == s.heldReply(), "the resend gets %s", reply)
		s.pass(250 * ms)
		s.requireAnswer("EXISTS "+request, "0")
	})
}

func TestAClosedPrefixKeepsNoResendFromAMarkedReply(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefix, line string }{{"{a}seat", lateHold("{a}r")}, {"{a}", lateHold("{a}r")}, {"{a}", "CAS.CANCEL {a}r"}} {
		withLateParts(t, calm(4, 1), []string{"{a}r"}, func(s *story, _ []*node, request string) {
			_, steps := s.upToLateDecision(lateHold(request))
			s.answer(steps[0])
			closeAll := func(list ...kv.Closure) {
				s.leader(1).runOp(1, opFunc(func(tx *kv.Txn) { kv.Raw{Txn: tx}.SetClosures(kv.Closures{List: list}) }), 0, func(kv.Outcome) {})
				s.pass(10 * ms)
			}
			closeAll(kv.Closure{Job: kv.Job{Prefix: []byte(c.prefix)}})
			s.require(s.exchange("GET {a}seat2").outcome == kv.PrefixClosed && !s.unmarked(), "the story needs a closed prefix, and marks")
			s.requireAnswer(c.line, "[1 ")
			closeAll()
		})
	}
}

// Each fan has a ticket in the watched row for as long as she has one of the pool's few units. Their requests overlap without a gap.
func TestASubscriberKeepsUpWithLateOrdersAndNeverSeesTheirPoolOversold(t *testing.T) {
	t.Parallel()
	const units = 5
	for run, tag := range []string{"", "{a}", "{b}", ""} {
		p, length, longestSilence := calm(3, 3), 3*time.Second, 150*ms
		if p.latency, p.syncTime = ms, ms; run == 3 {
			p.syncTime, p.lease, length, longestSilence = 200*ms, time.Second, 60*time.Second, 1800*ms
		}
		tell(t, p, func(s *story) {
			s.settle()
			s.exchange(fmt.Sprint("POOL.SET {a}pool ", units))
			watcher, heardAt, end, orders := s.watchRowFrom("door"), s.now, s.now+length, 0
			watcher.check = func(frame.Frame) {
				s.require(len(watcher.keys) <= units, "the subscriber has %d tickets", len(watcher.keys))
				heardAt = s.now
			}
			c := &caller{w: s.world, findsRoom: true}
			var order func(any, error)
			order = func(any, error) {
				orders++
				fill := strings.NewReplacer("#", fmt.Sprint(orders), "@", tag).Replace
				if s.now < end {
					c.do(strings.Fields(fill("CAS.DO @hold# SET {b}door# x TAKE {a}pool {a}# 1")), time.Minute, func(reply any, _ error) {
						if reply.([]any)[0] == int64(1) {
							c.do(strings.Fields(fill("CAS.DO @free# IFEQ {b}door# x DEL {b}door# DEL {a}#")), time.Minute, order)
						} else {
							order(nil, nil)
						}
					})
				}
			}
			for range 4 * units {
				order(nil, nil)
			}
			for ; s.now < end; s.pass(ms) {
				watcher.history()
				s.require(s.now-heardAt < longestSilence, "the subscriber has heard nothing for %v", s.now-heardAt)
			}
			s.await("all are answered", func() bool { return c.underWay == 0 })
		})
	}
}

func TestASubscriberKeepsAReplyWhoseApplyComesAfterItsKeep(t *testing.T) {
	t.Parallel()
	withLateParts(t, calm(4, 1), []string{"{b}r"}, func(s *story, _ []*node, request string) {
		s.exchange("POOL.SET {c}pool 1")
		watcher := s.watchRowFrom("r")
		_, steps := s.upToLateDecision("CAS.DO " + request + " KEEP 200 TAKE {c}pool {c}claim 1")
		s.answer(steps[0])
		s.pass(250 * ms)
		s.exchange("SET {c}brief x PX 1")
		s.pass(5 * ms)
		s.exchange("GET {c}brief")
		s.await("the reply is applied", s.unmarked)
		s.await("its ticket has gone", func() bool { return !s.isLocked(request) })
		s.pass(10 * ms)
		history := watcher.history()
		s.require(history == "[][r]", "the subscriber's copies are %s", history)
	})
}

func TestAMessageThatHasWaitedForLongIsJoinedByNoFurtherLatePart(t *testing.T) {
	t.Parallel()
	for waited, late := range map[time.Duration]bool{100 * ms: true, 400 * ms: false} {
		onPatientStage(t, func(s *story) {
			s.locksParts, s.runsLate = true, true
			s.exchange("POOL.SET {a}pool 2")
			s.watchRow().history()
			first, firstSteps := s.upToLateDecision("CAS.DO {a}r1 SET {b}1 x TAKE {a}pool {a}1 1")
			s.pass(waited)
			c := s.newCoordinator("CAS.DO {a}r2 SET {b}2 x TAKE {a}pool {a}2 1")
			steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
			s.require(len(steps[0].Args) > 3 == late, "after %v, the next request's decision has %d words", waited, len(steps[0].Args))
			s.finishLate(c, steps)
			s.finishLate(first, firstSteps)
		})
	}
}
