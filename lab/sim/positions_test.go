package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// positioned has every watched part read a position, as before cluster version 4. From then on, a story would need a second
// request to overlap each one that it is about.
func positioned(p params) params { return upgrading(p) }

func atBothVersions(t *testing.T, play func(*story, []*node)) {
	onStageWith(t, positioned(calm(4, 1)), 3, play)
	onStage(t, 3, 3, play)
}

func patientlyAtBothVersions(t *testing.T, play func(*story)) {
	onPatientStageWith(t, positioned(calm(3, 1)), play)
	onPatientStage(t, play)
}

// overlapRequests sends requests across slots for a second, each marking its keys before the last has been decided. They
// share no key, so it is an error if one is not let mark its own.
func (s *story) overlapRequests(tag string) (failure error) {
	finishLast := func(int) {}
	for i, began := 0, s.now; s.now-began < time.Second; i++ {
		key := fmt.Sprint(tag, i)
		_, finish := s.coordinate(fmt.Sprintf("MSET {a}%d x %s x", i, key), stepsToPrepare)
		if e, _ := s.leader(0).peer(0).Keys.Get([]byte(key)); e.Kind != table.Marked {
			failure = fmt.Errorf("request %d has to wait, although it shares no key", i)
		}
		finishLast(9 * stepsInAll)
		finishLast = finish
	}
	finishLast(9 * stepsInAll)
	return failure
}

func TestRequestsAcrossSlotsDoNotWaitForASubscriberOfTheirKeys(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.watchRow()
		failure := s.overlapRequests("{b}")
		s.require(failure == nil, "%v", failure)
	})
}

// A rowWrite sets a key of its own in the row. It may be taken to have happened at any turn from first to last, and has
// marks at most from began to ended. Each of those is never until it has come.
type rowWrite struct {
	name                      string
	began, first, last, ended int
	version                   uint64
	// step takes its next one.
	step func(turn int)
}

const never = math.MaxInt

func (s *story) beginRowWrite(turn int, positioning positioning) *rowWrite {
	w := &rowWrite{name: fmt.Sprint(turn), began: turn, first: turn, last: turn, ended: turn}
	if s.chance(0.4) {
		fmt.Sscanf(s.exchange("CAS.SET {b}"+w.name+" 0 x").reply, ":%d", &w.version)
		return w
	}
	w.first, w.last, w.ended = never, never, never
	c, goOn := s.coordinateWith(positioning, fmt.Sprintf("MSET {a}%s x {b}%[1]s x", w.name), 0)
	steps, extra := 0, 1
	if positioning == uncounted {
		extra = 0
	}
	w.step = func(turn int) {
		goOn(1)
		switch steps++; steps {
		case stepsToPrepare:
			w.first = turn
		case stepsToDecide + extra:
			result, _, known := c.Outcome()
			s.require(known && result.Applied(), "request %s is not decided in its turn", w.name)
			w.last, w.version = turn, result.Versions[1]
		case stepsInAll - 1 + extra:
			w.ended = turn
			goOn(1)
		}
	}
	return w
}

// interleaveRowWrites takes steps of overlapping writes in a random order, and checks every copy that a watcher has. New ones keep coming.
func (s *story) interleaveRowWrites(positionings ...positioning) {
	const turns, atOnce = 200, 4
	bounded, joins := !slices.Contains(positionings, leftOut), slices.Contains(positionings, uncounted)
	watchers, cameAt := []*rowWatcher{s.watchRow()}, []int{0}
	watchers[0].history()
	var all, open []*rowWrite
	for turn := 1; turn < turns || len(open) > 0; turn++ {
		if turn < turns && len(open) < atOnce {
			all = append(all, s.beginRowWrite(turn, pick(s.rand, positionings...)))
			open = append(open, all[len(all)-1])
		} else {
			pick(s.rand, open...).step(turn)
		}
		open = slices.DeleteFunc(open, func(w *rowWrite) bool { return w.ended != never })
		if turn%23 == 0 {
			watchers, cameAt = append(watchers, s.watchRow()), append(cameAt, turn)
		}
		isDue := func(turn int) bool {
			last := turn
			for _, w := range all {
				if joins && w.began <= turn {
					last = max(last, w.ended) // It may have had no position.
				}
			}
			return len(open) == 0 || bounded && open[0].began > last
		}
		for i, watcher := range watchers {
			watcher.check = func(f frame.Frame) { s.checkRowCopy(watcher, f, all, bounded && !joins) }
			s.require(watcher.history() != "" || !isDue(cameAt[i]), "a snapshot waits for marks that are later than its watch")
			for _, w := range all {
				s.require(watcher.keys[w.name] || w.last == never || !isDue(max(w.last, cameAt[i])), "write %s is withheld for later marks", w.name)
			}
		}
	}
}

func (s *story) checkRowCopy(watcher *rowWatcher, f frame.Frame, writes []*rowWrite, single bool) {
	for _, had := range writes {
		s.require(watcher.keys[had.name] == (had.last != never && had.version <= f.Number), "the copy at %d is wrong about write %s, of version %d", f.Number, had.name, had.version)
		for _, earlier := range writes {
			s.require(!watcher.keys[had.name] || earlier.last >= had.first || watcher.keys[earlier.name], "a copy has write %s without %s", had.name, earlier.name)
		}
	}
	for e := range itemsOf(f) {
		s.require(!single || f.Kind != frame.Changes || e.Version == f.Number, "write %d has %s with version %d", f.Number, e.Key, e.Version)
	}
}

func TestAWatchedWriteWaitsOnlyForTheMarksThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	onStageWith(t, positioned(calm(4, 1)), 3, func(s *story, _ []*node) { s.interleaveRowWrites(counted) })
}

func TestAWatchedWriteWaitsForTwoRoundsOfMarksAtMostIfLoneRequestsHaveNoPosition(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) { s.interleaveRowWrites(uncounted) })
}

func TestAPartReadsAPositionOnlyIfASubscriberWaitsForAnotherRequest(t *testing.T) {
	t.Parallel()
	for other, want := range map[string]bool{"MSET a x c x": false, "CAS.DO r{b} SET a x": false, "MSET a x {b}2 x": true, "CAS.DO {b}request SET a x": true} {
		onStage(t, 3, 3, func(s *story, _ []*node) {
			s.watchRow().history()
			_, finish := s.coordinate(other, upToTheDecision)
			c, read := s.newCoordinator("CAS.DO d SET {b}1 x"), false
			for steps := c.Start(); len(steps) > 0; steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...) {
				read = read || isStep(steps[0], basket.PositionCommand)
			}
			s.require(read == want, "beside %s, a request reads a position: %v", other, read)
			finish(stepsInAll)
		})
	}
}

func TestAWatcherKeepsUpWithRequestsAndRefusalsThatOverlapInTurn(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("SET a bob")
		w, finishLast := s.watchRow(), func(int) {}
		for i := range 12 {
			line := fmt.Sprintf("MSET {a}%d x {b}%[1]d x", i)
			if i%2 == 1 {
				line = fmt.Sprintf("CAS.DO {b}%d IFVER a 0 SET a ann", i)
			}
			_, finish := s.coordinate(line, upToTheDecision)
			finishLast(9 * stepsInAll)
			finishLast = finish
			w.history()
			s.require(i < 4 || w.keys[fmt.Sprint(i-4)], "request %d is withheld for later ones", i-4)
		}
		finishLast(9 * stepsInAll)
	})
}

func TestAWatcherIsToldOfALoneHoldThatHasEndedUnderItsMark(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		w := s.watchRow()
		w.history()
		_, finish := s.coordinate("CAS.DO d SET a x SET {b}1 ann PX 100", upToTheDecision)
		finish(1)
		s.pass(300 * ms)
		finish(stepsInAll)
		var values []string
		w.check = func(f frame.Frame) {
			for e := range itemsOf(f) {
				values = append(values, string(e.Value))
			}
		}
		s.require(w.history() == "[][]" && slices.Equal(values, []string{"ann", ""}), "the watcher has had %s, with the values %q", w.history(), values)
	})
}

func TestAWatcherHasOnlyTrueCopiesAlthoughSomeRequestsHaveNoPosition(t *testing.T) {
	t.Parallel()
	atBothVersions(t, func(s *story, _ []*node) { s.interleaveRowWrites(counted, counted, leftOut) })
}

func TestAStuckRequestHoldsUpOnlyTheWatchersOfItsKeys(t *testing.T) {
	t.Parallel()
	onStageWith(t, positioned(calm(4, 1)), 3, func(s *story, _ []*node) {
		row, early := s.watchRow(), s.watchRowFrom("free")
		early.history()
		_, finish := s.coordinate("MSET a x {b}stuck x", stepsToDecide)
		late, waiting := s.watchRowFrom("fr"), s.watchRowFrom("s")
		s.exchange("SET {b}free ann")
		got := fmt.Sprint(row.history(), ",", early.history(), ",", late.history(), ",", waiting.history())
		s.require(got == "[],[][free],[][free],", "the watchers have had %s", got)
		n := s.leader(0)
		n.hub.Mark(n.clock.Now(), n.core.Current)
		s.require(waiting.history() == "" && waiting.answered == 1, "a watch that waits keeps its subscriber from starting others")
		finish(stepsInAll)
		got = row.history() + "," + waiting.history()
		s.require(got == "[][stuck][free stuck],[stuck]" && waiting.answered == 1, "the watchers have had %s", got)
	})
}

func TestAWatcherGetsARequestTogetherWithItsSavedReply(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		w := s.watchRow()
		w.history()
		s.coordinate("CAS.DO {b}request SET {b}1 ann SET a ann", 2*stepsInAll)
		s.require(w.history() == "[][1 request]", "the watcher has had %s", w.history())
	})
}

func TestAWatcherSeesAHoldEndWholeBeforeOrAfterARequestsPosition(t *testing.T) {
	t.Parallel()
	for _, steps := range []int{stepsToPrepare, stepsToPrepare + 1} {
		atBothVersions(t, func(s *story, _ []*node) {
			s.exchange("CAS.SET {b}1 0 ann {b}2 0 ann PX 100")
			w := s.watchRow()
			w.history()
			_, finish := s.coordinateWith(counted, "CAS.DO d IFEQ {b}1 ann DEL {b}1 DEL a", steps)
			s.pass(250 * time.Millisecond)
			s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs a mark")
			finish(9 * stepsInAll)
			s.require(w.history() == "[1 2][]", "after %d steps the watcher has had %s", steps, w.history())
		})
	}
}

func TestAWatchedRequestIsAnsweredWithTheVersionsThatItsKeysGet(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"MSET a x {b}1 x", "CAS.DO c SET a x SET {b}1 x"} {
		for _, coordinatorDies := range []bool{false, true} {
			onStageWith(t, positioned(calm(4, 1)), 3, func(s *story, _ []*node) {
				w := s.watchRow()
				w.history()
				c := s.newCoordinator(line)
				for steps := c.Start(); len(steps) > 0 && !(coordinatorDies && steps[0].Tidies); {
					s.exchange("INCR other{b}")
					steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...)
				}
				s.await("the marks are gone", s.unmarked)
				result, fate, _ := c.Outcome()
				stored, _ := s.leader(0).peer(0).Keys.Get([]byte("{b}1"))
				s.require(fate == basket.Answered && result.Versions[1] == uint64(stored.Version), "the reply is %v, and the key has version %d", result, stored.Version)
				w.check = func(f frame.Frame) {
					s.require(f.Number == uint64(stored.Version), "message %d has a key of version %d", f.Number, stored.Version)
				}
				s.require(w.history() == "[][1]", "the watcher has had %s", w.history())
			})
		}
	}
}

func TestNobodyFindsTheKeyOfARequestAbsentAfterItsPosition(t *testing.T) {
	t.Parallel()
	onStageWith(t, positioned(calm(4, 1)), 3, func(s *story, _ []*node) {
		s.exchange("SET {b}1 ann")
		w := s.watchRow()
		w.history()
		_, finish := s.coordinate("CAS.DO d DEL {b}1 DEL a", upToTheDecision)
		s.exchange("SET {b}2 ann")
		read := s.exchange("EXISTS d")
		finish(stepsInAll)
		s.require(w.history() == "[1][][2]" && read.outcome == kv.Undecided, "the watcher has had %s, and after the last of that EXISTS gave %q", w.history(), read.reply)
		s.require(s.exchange("EXISTS d").reply == ":1\r\n" && !s.isLocked("d"), "the request's key stays marked")
	})
}

func TestAWatchThatIsStuckForLongWaitsForASnapshotAndHoldsNoProgressBack(t *testing.T) {
	t.Parallel()
	p := calm(3, 1)
	p.lease = 5 * time.Second // Marks are left alone for so long.
	onStageWith(t, p, 2, func(s *story, _ []*node) {
		w, n := s.watchRow(), s.leader(0)
		w.history()
		_, finish := s.coordinate("MSET a x {b}1 x", stepsToDecide)
		s.pass(3 * time.Second)
		w.SetToken(1, n.clock.Now())
		n.hub.Mark(n.clock.Now(), n.core.Current)
		w.history()
		s.require(slices.Equal(w.kinds, []frame.Kind{frame.SnapshotEnd, frame.Lost, frame.Mark}), "the watcher has had the frames %v", w.kinds)
		n.step(func() { n.core.Watch(w.Watch(0, "{b}")) })
		finish(stepsInAll)
		s.require(w.history() == "[][1]", "the watcher has had %s", w.history())
	})
}

func TestAPositionIsACommittedWrite(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		held := s.hold(kind(ensemble.Write))
		s.utter(kv.Pass{}, wordsOf("SET b x"))
		r := codec.NewReader(s.answer(basket.Step{Args: wordsOf(basket.PositionCommand + " b")}).Body)
		s.require(table.Seq(r.Uint()) == cast[0].peer(0).Committed().Seq, "the position is another than the last committed write")
		s.mend(held)
	})
}
