package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// onPatientStage leaves marks alone for five seconds.
func onPatientStage(t *testing.T, play func(*story)) { onPatientStageWith(t, calm(3, 1), play) }

func onPatientStageWith(t *testing.T, p params, play func(*story)) {
	p.lease = 5 * time.Second
	onStageWith(t, p, 2, func(s *story, cast []*node) {
		s.order(root.Prefer(cast[0].name, 0)) // However busy the script makes it, the leader stays.
		play(s)
	})
}

func TestNoChainOfNewPoolsOrEndingTimersHoldsAWatcherBack(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]struct{ before, request string }{
		"takes":            {"DEL c", "TAKE {b}pool# {b}claim# 1 OF 6 PX 600000"},
		"unwatched claims": {"DEL c", "TAKE {b}pool# claim#{b} 1 OF 6"},
		"confirms":         {"CAS.DO r#{b} TAKE {b}pool# {b}claim# 1 OF 6 PX 600000", "PERSIST {b}claim#"},
		"releases":         {"CAS.DO r#{b} TAKE {b}pool# {b}claim# 1 OF 6 SET owner#{b} ann", "IFEQ owner#{b} ann DEL owner#{b} DEL {b}claim#"},
		"short holds":      {"SET {b}other# x PX 30", "SET {b}seat# x PX 10"},
		"checks":           {"CAS.SET {b}seat# 0 x {b}other# 0 x PX 30", "IFEQ {b}seat# x"},
	} {
		t.Run(name, func(t *testing.T) {
			play := func(s *story, lag int) {
				w := s.watchRow()
				finishLast := func(int) {}
				for i := range 8 {
					w.history()
					s.require(i < lag || w.keys[fmt.Sprint(i-lag)], "write %d is withheld for later marks", i-lag)
					numbered := strings.NewReplacer("#", fmt.Sprint(i)).Replace
					s.exchange(numbered(each.before))
					_, finish := s.coordinate(numbered("CAS.DO d# SET {a}# x "+each.request), upToTheDecision)
					finishLast(9 * stepsInAll)
					finishLast = finish
					s.exchange(numbered("SET {b}# x"))
					s.pass(150 * ms)
				}
				finishLast(9 * stepsInAll)
			}
			onPatientStageWith(t, positioned(calm(3, 1)), func(s *story) { play(s, 2) })
			onPatientStage(t, func(s *story) { play(s, 3) }) // The first request has no position, and so is joined with the second.
		})
	}
}

func TestAWatcherSeesAKeyThatBeginsAndEndsUnderItsMark(t *testing.T) {
	t.Parallel()
	for decisions, want := range []string{"[][2][2 3]", "[][1 pool][1 2 pool][2][2 3]"} {
		onPatientStageWith(t, positioned(calm(3, 1)), func(s *story) {
			w := s.watchRow()
			w.history()
			_, goOn := s.coordinate("CAS.DO d TAKE {b}pool {b}1 1 OF 6 PX 100 DEL a", upToTheDecision)
			goOn(decisions)
			s.exchange("SET {b}2 x")
			s.exchange("SET c x PX 100")
			s.pass(300 * ms)
			s.exchange("SET {b}3 x")
			s.require(s.within(time.Minute, s.unmarked), "the marks stay")
			s.require(w.history() == want, "after %d decisions the watcher has had %s", decisions, w.history())
		})
	}
}

func TestASecondWatchersSnapshotLacksAPoolThatTheFirstHasSeenEnd(t *testing.T) {
	t.Parallel()
	onPatientStageWith(t, positioned(calm(3, 1)), func(s *story) {
		s.exchange("CAS.DO {b}request TAKE {b}p {b}p0 1 OF 6")
		s.exchange("SET a ann")
		first := s.watchPools()
		first.history()
		_, release := s.coordinate("CAS.DO d IFEQ a ann DEL {b}p0 DEL a", upToTheDecision)
		s.coordinate("CAS.DO {d}2 TAKE {b}p {b}p1 1 OF 6 DEL {a}2", upToTheDecision)
		release(9 * stepsInAll)
		first.history()
		s.require(!first.keys["p"] && !s.unmarked(), "the story needs the pool to end while the take is undecided")
		second := s.watchPools()
		second.history()
		s.require(s.within(time.Minute, s.unmarked), "the marks stay")
		s.require(second.history() == "[request]", "the second watcher has had %s", second.history())
	})
}

// An earlier request holds everything up. The pool's first claim ends under its mark, and a second take keeps it in the table.
func TestASecondWatchersSnapshotLacksAPoolThatTheFirstIsNeverSent(t *testing.T) {
	t.Parallel()
	patientlyAtBothVersions(t, func(s *story) {
		s.watchPools().history()
		s.coordinate("MSET {b}x x a x", upToTheDecision)
		_, finish := s.coordinateWith(counted, "CAS.DO d TAKE {b}p {b}p0 1 OF 6 PX 10", stepsToPrepare)
		s.coordinate("CAS.DO {d}2 TAKE {b}p {b}p1 1 OF 6", upToTheDecision)
		s.exchange("SET c x PX 10")
		s.pass(15 * ms)
		s.exchange("GET c")
		finish(9 * stepsInAll)
		second := s.watchPools()
		second.history()
		s.require(s.within(time.Minute, s.unmarked), "the marks stay")
		s.require(second.history() == "[]", "the second watcher has had %s", second.history())
	})
}

func TestTwoWatchersThatComeWhileAPoolHangsGetItsVersion(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("POOL.TAKE {b}p {b}p0 1 OF 6 PX 600000")
		_, finish := s.coordinate("CAS.DO d PERSIST {b}p0", upToTheDecision)
		watchers := []*rowWatcher{s.watchPools()}
		s.exchange("SET {b}x x")
		watchers = append(watchers, s.watchPools())
		finish(stepsInAll)
		for _, w := range watchers {
			s.require(w.history() == "[p p0 x]", "a watcher has had %s", w.history())
		}
	})
}

// watchPools checks that each copy has the pools p and q just if it has any of their claims, that each take
// comes with its pool's version, and that each item is news.
func (s *story) watchPools() *rowWatcher {
	w, versions, last := s.watchRow(), map[string]uint64{}, uint64(0)
	isClaim := regexp.MustCompile(`^\{b\}[pq]\d$`)
	w.check = func(f frame.Frame) {
		for _, pool := range []string{"p", "q"} {
			s.require(w.keys[pool] == (w.keys[pool+"0"] || w.keys[pool+"1"] || w.keys[pool+"2"]), "the copy at %d is %v", f.Number, w.keys)
		}
		s.require(f.Number > last || last == 0, "message %d follows %d", f.Number, last)
		last = f.Number
		takenAt := map[string]uint64{}
		for e := range itemsOf(f) {
			had, known := versions[string(e.Key)]
			s.require(e.Version <= f.Number && (!known || e.Version > had || e.Version == 0 && had != 0), "message %d takes %s from %d to %d", f.Number, e.Key, had, e.Version)
			if versions[string(e.Key)] = e.Version; f.Kind == frame.Changes && had == 0 && isClaim.Match(e.Key) {
				takenAt[string(e.Key[:len(e.Key)-1])] = e.Version
			}
		}
		for pool, version := range takenAt {
			s.require(versions[pool] == 0 || versions[pool] >= version, "message %d has a take of %d, but leaves %s at %d", f.Number, version, pool, versions[pool])
		}
	}
	return w
}

func TestAWatcherGetsEachTakeWithThePoolsVersionThatReadsGive(t *testing.T) {
	t.Parallel()
	for settlesFirst := range 2 {
		onPatientStageWith(t, positioned(calm(3, 1)), func(s *story) {
			s.exchange("POOL.SET {b}p 6")
			s.exchange("POOL.TAKE {b}p {b}p2 1")
			w, version := s.watchPools(), uint64(0)
			check := w.check
			w.check = func(f frame.Frame) {
				check(f)
				for e := range itemsOf(f) {
					version = max(version, e.Version)
				}
			}
			w.history()
			var finish [2]func(int)
			for i := range finish {
				_, finish[i] = s.coordinate(fmt.Sprintf("CAS.DO {d}%d TAKE {b}p {b}p%[1]d 1", i), upToTheDecision)
			}
			finish[settlesFirst](stepsInAll)
			finish[1-settlesFirst](stepsInAll)
			s.require(w.history() == "[p p2][p p0 p2][p p0 p1 p2]", "the watcher has had %s", w.history())
			answer := s.exchange(fmt.Sprintf("CAS.DO r{b} IFVER {b}p %d DEL x{b}", version)).reply
			s.require(strings.HasPrefix(answer, "*2\r\n:1"), "a check on the watcher's version gives %q", answer)
		})
	}
}

func TestAWatchedPoolComesAndGoesWithItsClaims(t *testing.T) {
	t.Parallel()
	patientlyAtBothVersions(t, func(s *story) {
		var watchers []*rowWatcher
		var open []func(int)
		for i := range 3 {
			s.exchange(fmt.Sprintf("MSET owner{b}p%d ann owner{b}q%[1]d ann", i))
		}
		for turn := range 2000 {
			if turn%41 == 0 {
				watchers = append(watchers, s.watchPools())
			}
			pool := pick(s.rand, "{b}p", "{b}q")
			claim := pool + pick(s.rand, "0", "1", "2")
			take := fmt.Sprintf("TAKE %s %s 1 OF 6", pool, claim)
			check := "IFEQ " + claim + " 1"
			owned := fmt.Sprintf("%s IFEQ owner%s ann PERSIST owner%[2]s", check, claim)
			clause := pick(s.rand, take, take+" PX 20", take+" PX 60", owned+" DEL "+claim, owned+" DEL "+claim, "PERSIST "+claim, owned+" PEXPIRE "+claim+" 30", check)
			switch {
			case s.chance(0.1):
				s.exchange(fmt.Sprintf("CAS.DO r%d{b} SET c%[1]d{b} x PX 10 %s", turn, clause))
			case s.chance(0.15):
				s.exchange("SET c x PX 10")
				s.pass(15 * ms)
				s.exchange("GET c")
			case len(open) < 3:
				request := fmt.Sprintf("CAS.DO %s%d SET {a}%[2]d x %s", pick(s.rand, "d", "d", "{b}r"), turn, clause)
				_, goOn := s.coordinateWith(pick(s.rand, counted, counted, counted, leftOut), request, stepsToPrepare)
				open = append(open, goOn)
			case s.chance(0.25):
				i := s.rand.IntN(len(open))
				open[i](3 * stepsInAll)
				open = slices.Delete(open, i, i+1)
			default:
				pick(s.rand, open...)(2)
			}
			for _, w := range watchers {
				w.history()
			}
		}
		s.require(s.within(time.Minute, s.unmarked), "the marks stay")
		s.pass(time.Second)
		stored := s.watchRow().history()
		for _, w := range watchers {
			s.require(strings.HasSuffix(w.history(), stored), "a watcher ends with %v, and the store with %s", w.keys, stored)
		}
	})
}
