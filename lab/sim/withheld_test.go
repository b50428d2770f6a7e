package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// rowWatcher watches the keys that begin with {b}.
type rowWatcher struct {
	*watch.Subscriber
	s    *story
	keys map[string]bool
	// copies lists the rest of their names, after each message.
	copies []string
	woken  bool
	kinds  []frame.Kind
	// progress is how long after its token the last mark has said that it was current.
	progress time.Duration
	// number is that of the last frame but for marks.
	number uint64
	// answered sums up what Drain has returned. Check, unless nil, follows each message.
	answered int
	check    func(frame.Frame)
}

func (s *story) watchRow() *rowWatcher { return s.watchRowFrom("") }

// watchRowFrom watches only the names with a prefix.
func (s *story) watchRowFrom(prefix string) *rowWatcher {
	n := s.leader(0)
	w := &rowWatcher{Subscriber: n.hub.NewSubscriber(func() {}, func(int) bool { return true }), s: s, keys: map[string]bool{}}
	n.step(func() { n.core.Watch(w.Watch(0, "{b}"+prefix)) })
	return w
}

func (w *rowWatcher) history() string {
	w.s.leader(0).hub.Deliver()
	answered, _ := w.Drain(new([]byte), func(chunk []byte) error {
		for r := codec.NewReader(chunk); r.More(); {
			f := frame.Read(&r)
			if w.kinds = append(w.kinds, f.Kind); f.Kind == frame.Mark {
				w.progress = f.SinceToken()
			} else {
				w.number = f.Number
			}
			hasKeys := false
			for e := range itemsOf(f) {
				hasKeys = true
				name := strings.TrimPrefix(string(e.Key), "{b}")
				if w.keys[name] = true; e.Version == 0 {
					delete(w.keys, name)
				}
			}
			if w.woken = w.woken || f.Kind == frame.Woken; f.Kind == frame.Changes && hasKeys || f.Kind == frame.SnapshotEnd {
				w.copies = append(w.copies, fmt.Sprint(slices.Sorted(maps.Keys(w.keys))))
				if w.check != nil {
					w.check(f)
				}
			}
		}
		return nil
	})
	w.answered += answered
	return strings.Join(w.copies, "")
}

func TestAWatcherGetsNoWriteWithoutTheRequestThatWasAnsweredBeforeIt(t *testing.T) {
	t.Parallel()
	for positioning, want := range map[positioning]string{uncounted: "[][2]", leftOut: "[2]"} {
		atBothVersions(t, func(s *story, cast []*node) {
			s.exchange("SET {b}1 ann")
			early := s.watchRow()
			_, finishOlder := s.coordinate("MSET d x c x", stepsToDecide)
			late := s.watchRow()
			early.history()
			_, finish := s.coordinateWith(positioning, "DEL a {b}1", stepsToDecide)
			during := s.watchRow()
			early.SetToken(1, cast[0].clock.Now())
			cast[0].step(func() { cast[0].core.Watch(early.Wait(0, 1, []watch.Seen{{Key: "{b}2"}})) })
			s.exchange("SET {b}2 ann")
			finishOlder(stepsInAll)
			s.require(early.history() == "[1]" && early.woken, "meanwhile a watcher has had %s, and a wait is over: %t", early.history(), early.woken)
			finish(stepsInAll)
			s.require(early.history() == "[1]"+want && late.history() == "[1]"+want, "the watchers have had %s and %s", early.history(), late.history())
			s.require(during.history() == want, "a watcher that came after the answer has had %s", during.history())
		})
	}
}

func TestAWatcherSeesAHoldEndWholeAlthoughOneOfItsKeysIsMarked(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("CAS.SET {b}1 0 ann {b}2 0 ann PX 200")
		w := s.watchRow()
		s.coordinate("CAS.DO d IFEQ {b}1 ann DEL a", stepsToPrepare)
		s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs a mark")
		s.pass(time.Second)
		s.require(w.history() == "[1 2][]", "the watcher has had %s", w.history())
	})
}

func TestAWatcherKeepsUpWithRequestsThatAlwaysOverlap(t *testing.T) {
	t.Parallel()
	for _, joinsAt := range []int{0, 5} {
		onStage(t, 3, 3, func(s *story, _ []*node) {
			var w *rowWatcher
			finishLast := func(int) {}
			for i, began := 0, s.now; s.now-began < time.Second; i++ {
				if i == joinsAt {
					w = s.watchRow()
				}
				_, finish := s.coordinate(fmt.Sprintf("MSET {a}%d x {b}%[1]d x", i), stepsToPrepare)
				finishLast(9 * stepsInAll)
				finishLast = finish
			}
			w.history()
			s.require(len(w.copies) >= 5, "in a second the watcher gets %d messages", len(w.copies))
			finishLast(9 * stepsInAll)
		})
	}
}

func TestAJumpOfTheClocksEndsNoHalfOfAHoldThatARequestHasFoundHeld(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.pass(censusTime)
		s.exchange(fmt.Sprint("SET {b}1 ann PXAT ", s.timeOfDay()/1000+600_000))
		s.exchange("COPY {b}1 {b}2")
		s.anyTime = true
		setClocks(time.Hour, s.nodes...)
		s.pass(4 * time.Second)
		c, finish := s.coordinate("CAS.DO d IFEQ {b}1 ann DEL a", stepsToPrepare)
		s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs a mark")
		s.await("the time jumps", func() bool { return microseconds(s.leader(0).core.TimeOfDay()-s.timeOfDay()) > time.Minute })
		s.pass(1600 * time.Millisecond) // A sweep would be due.
		read := s.exchange("EXISTS {b}2")
		var frozen kv.Basis
		var draft kv.Draft
		peek := func(op kv.Op) { s.leader(0).core.Read(0, new(kv.Txn), op) }
		peek(opFunc(func(tx *kv.Txn) { frozen = tx.Freeze() }))
		s.require(!readsFrozen(frozen, "{b}2"), "a script reads the other key from a frozen copy")
		draft.Start(peek)
		draft.Get([]byte("{b}2"))
		peek(opFunc(func(tx *kv.Txn) { s.require(!draft.ApplyTo(tx) || tx.Blocked(), "a script reads the other key") }))
		finish(stepsInAll)
		result, _, known := c.Outcome()
		s.require(known && result.Applied(), "the story needs the request to commit")
		s.require(read.outcome == kv.Undecided, "before the request finds one key of the hold, the other gives %q", read.reply)
		s.require(s.exchange("EXISTS {b}1 {b}2").reply == ":0\r\n", "the hold does not end afterwards")
		setClocks(0, s.nodes...)
		s.pass(2 * censusTime)
	})
}

func TestProgressDoesNotPassAWriteWhoseOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		n, w := cast[0], s.watchRow()
		w.history()
		w.SetToken(1, n.clock.Now())
		s.pass(ms)
		held := s.hold(kind(ensemble.Write))
		s.utter(kv.Pass{}, wordsOf("SET {b}1 ann"))
		s.pass(20 * ms) // Its client has a timeout of 10 ms.
		n.hub.Mark(n.clock.Now(), n.core.Current)
		w.history()
		s.require(w.progress > 0 && w.progress < 10*ms, "progress is %v after the token, and the write was sent after 1ms", w.progress)
		s.mend(held)
		s.await("the write applies", func() bool { return w.history() == "[][1]" })
	})
}

func TestAWatchersPositionPassesTheWritesOfKeysThatItDoesNotFollow(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		w, n := s.watchRow(), s.leader(0)
		w.SetToken(1, n.clock.Now())
		for range 3 {
			w.history()
			s.exchange("SET other{b} x")
		}
		w.AskPositions()
		n.hub.Mark(n.clock.Now(), n.core.Current)
		w.history()
		s.require(w.number == uint64(n.peer(0).Mark.Seq), "the watcher is at write %d of %d", w.number, n.peer(0).Mark.Seq)
	})
}
