package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// holdPair takes keys 0 and 1 with one timer.
func (s *story) holdPair(n *node, ttl time.Duration) {
	s.call(n, 0, erase, 0, 1)
	h := s.newRequest(n, 0, hold, 0, 1)
	h.ttl = ttl
	s.finishRequest(h)
}

// finishRequest sends a request, which must succeed.
func (s *story) finishRequest(r *request) *request {
	s.send(r, 0, 0)
	s.await("the request is answered", func() bool { return r.ended != 0 })
	s.require(r.done(), "%v is %s", r, outcomeNames[r.outcome])
	return r
}

// sees reports whether a read finds a key.
func (s *story) sees(n *node, l lens, key int) bool {
	r := s.newRequest(n, 0, get, key)
	r.lens = l
	return s.finishRequest(r).seen[0] != 0
}

// handOver moves the leadership without waiting for anything else.
func (s *story) handOver(heir *node) {
	s.prefer(heir)
	s.await("the heir leads", func() bool { return heir.serves(0) })
}

func TestAHoldEndsWholeThroughAChangeOfLeader(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]lens{"a read": byName, "a scan": byScan, "a snapshot": bySnapshot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, 3, 3, func(s *story, cast []*node) {
				const ttl = 50 * time.Millisecond
				s.holdPair(cast[0], ttl)
				s.pass(longest(ttl))
				s.require(!s.sees(cast[0], l, 0), "the hold outlives its time")
				cast[0].crash()
				next := s.successor(cast[0])
				s.require(!s.sees(next, byName, 1), "half of the hold is left")

				// The new leader's own advance must not undo the old one's.
				submit(next, bulk{count: 1, ttl: time.Microsecond}, map[kv.Outcome]int{})
				s.pass(time.Millisecond)
				submit(next, peek{}, map[kv.Outcome]int{})
				s.pass(2 * time.Millisecond)
				s.require(!s.sees(next, byName, 1), "half of the hold has come back")
			})
		})
	}
}

func TestAHoldIsNotSeenEndedUntilThatIsCommitted(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const ttl = 50 * time.Millisecond
		s.holdPair(cast[0], ttl)
		s.pass(longest(ttl))
		lost := s.drop(all(messages, from(cast[0])))
		s.start(cast[0], get, 0)
		s.pass(time.Millisecond)
		second := s.start(cast[0], get, 1)
		s.pass(10 * time.Millisecond)
		s.require(second.ended == 0, "%v did not wait for the write that ends the hold", second)
		s.mend(lost)
	})
}

func TestANewLeadersTimersAreExactAndEndNoOthers(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const ttl = time.Second
		heir := cast[1]
		began := s.now
		s.holdPair(cast[0], ttl)
		s.handOver(heir)
		rewrite := s.newRequest(heir, 0, set, 0)
		rewrite.keepsTimers = true
		s.finishRequest(rewrite)

		const short = 20 * time.Millisecond
		for s.now < began+ttl+short {
			submit(heir, bulk{count: 1, ttl: short}, map[kv.Outcome]int{})
			s.pass(short - time.Millisecond)
			s.require(s.countBulk(heir, 1) == 1, "a short timer ends early")
			s.pass(2 * time.Millisecond)
			s.require(s.countBulk(heir, 1) == 0, "a short timer ends late")
			read := s.call(heir, 0, get, 0, 1)
			whole := read.seen[0] != 0 && read.seen[1] != 0
			s.require(whole || s.now >= began+ttl, "the inherited hold ends %v early", began+ttl-s.now)
		}
		s.require(!s.sees(heir, byName, 0), "the inherited hold ends late")
	})
}

func TestHandoversMakeAHoldLittleLater(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const ttl, maxLateness = 2 * time.Second, 10 * time.Millisecond
		s.holdPair(cast[0], ttl)
		end := s.now + ttl
		for turn := 1; s.now < end+maxLateness; turn++ {
			leader := cast[turn%len(cast)]
			s.handOver(leader)
			rewrite := s.newRequest(leader, 0, compareAndSet, 0)
			rewrite.keepsTimers = true
			if rewrite.expect[0] != 0 {
				s.finishRequest(rewrite)
			}
			s.call(leader, 0, get, 0, 1)
			s.pass(s.lease / 2)
		}
		s.require(!s.sees(s.leader(0), byName, 0), "the hold is late")
	})
}

// tally counts how many of bulk's first keys are present.
type tally struct{ keys, present int }

func (t *tally) Run(tx *kv.Txn) {
	t.present = 0
	for i := range t.keys {
		if _, ok := tx.Get(binary.BigEndian.AppendUint32([]byte{'b'}, uint32(i))); ok {
			t.present++
		}
	}
}

func (s *story) countBulk(n *node, keys int) int {
	op, outcomes := &tally{keys: keys}, map[kv.Outcome]int{}
	submit(n, op, outcomes)
	s.await("the keys are counted", func() bool { return outcomes[kv.Done] == 1 })
	return op.present
}

// The successor is a peer that missed the whole sweep, so the horizon must reach it by repair.
func TestAHalfSweptHoldStaysEndedThroughRepair(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const keys, ttl = 4000, 100 * time.Millisecond
		leader, heir, witness := cast[0], cast[1], cast[2]
		// A read that meets an expired key makes sweeps prompt.
		s.holdPair(leader, time.Millisecond)
		s.pass(2 * time.Millisecond)
		s.sees(leader, byName, 0)
		submit(leader, bulk{count: keys, ttl: ttl}, map[kv.Outcome]int{})
		s.pass(ttl / 2)
		s.drop(all(kind(ensemble.Write, ensemble.Seal), from(leader), to(heir)))
		s.drop(all(kind(ensemble.Poll), from(witness)))
		s.await("the sweep has begun", func() bool { return witness.peer(0).Keys.ClientKeys() < keys })
		leader.crash()
		s.await("the peer that is behind leads", func() bool { return heir.serves(0) })
		s.require(heir.peer(0).Keys.ClientKeys() > keys/2, "the sweep was not cut short")
		// Its own clock would end them too, so only the horizon can show that they have ended already.
		stored := heir.peer(0).Keys.Snapshot()
		for e := range stored.All() {
			s.require(e.Expiry == 0 || !stored.Present(e), "the key %q is left of the hold", e.Key)
		}
		s.cuts = nil
	})
}

func TestSweepsKeepUpWithAnyRateOfTimers(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		// That is 500,000 timers a second, well beyond what ticks alone would sweep.
		const perWrite, gap, writes, ttl = 500, time.Millisecond, 300, 10 * time.Millisecond
		leader := cast[0]
		s.holdPair(leader, time.Millisecond)
		s.pass(2 * time.Millisecond)
		s.sees(leader, byName, 0)
		for i := range writes {
			submit(leader, bulk{first: i * perWrite, count: perWrite, ttl: ttl}, map[kv.Outcome]int{})
			s.pass(gap)
		}
		live := perWrite * int(ttl/gap)
		stored := leader.peer(0).Keys.ClientKeys()
		s.require(stored < 3*live, "%d keys are stored, of which %d are live", stored, live)
	})
}

func TestASweepHoldsTheNodeForAShortTime(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const keys, mostAtOnce = 50_000, 2000
		stored := cast[0].peer(0).Keys.ClientKeys
		before := stored()
		submit(cast[0], bulk{count: keys, ttl: time.Millisecond}, map[kv.Outcome]int{})
		s.await("the sweep has begun", func() bool { return stored() < keys })
		began := s.now
		for last := before + keys; last > before; last = stored() {
			s.pass(time.Millisecond)
			s.require(last-stored() <= mostAtOnce, "%d keys are swept at once", last-stored())
			s.require(s.now-began < 500*time.Millisecond, "%d keys are still not swept", stored()-before)
		}
	})
}
