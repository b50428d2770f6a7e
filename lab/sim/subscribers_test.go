package sim

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"
)

// watchedSlice is how many seeds the whole suite runs with subscribers.
const watchedSlice = 300

func TestWatchedSeeds(t *testing.T) {
	t.Parallel()
	count := cmp.Or(*seedCount, sample[uint64](watchedSlice))
	if testing.Short() {
		count = cmp.Or(*seedCount, watchedSlice) / 20
	}
	var mu sync.Mutex
	reached := map[string]int{}
	const shares = 16
	t.Run("share", func(t *testing.T) {
		for share := range uint64(shares) {
			t.Run(fmt.Sprint(share), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed + share; seed < *firstSeed+count; seed += shares {
					result := RunWatched(seed, nil)
					if result.Err != nil {
						t.Fatalf("seed %d: %v\n\ttrace: go test ./lab/sim -run TraceWatched -seed %[1]d", seed, result.Err)
					}
					mu.Lock()
					for what, n := range result.Reached {
						reached[what] += n
					}
					mu.Unlock()
				}
			})
		}
	})
	for _, what := range []string{"snapshot sent", "mark sent", "watch lost", "wait woken", "subscriber sees a hold end"} {
		t.Logf("%12d  %s", reached[what], what)
		if reached[what] == 0 && !t.Failed() {
			t.Errorf("no seed reached %q", what)
		}
	}
}

func TestTraceWatched(t *testing.T) {
	if *replaySeed == 0 {
		t.Skip("give -seed to trace one")
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if err := RunWatched(*replaySeed, out).Err; err != nil {
		t.Error(err)
	}
}

// A hold may be shorter than any pause between a leader's ticks.
func TestAWatchedHoldEndsPromptly(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		watcher := s.subscribe(0, "k")
		s.await("the subscriber has a snapshot", func() bool { return watcher.live })
		for _, ttl := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 3 * time.Second} {
			s.pass(s.leases(3))
			s.holdPair(cast[0], ttl)
			held := s.now
			s.pass(ttl + s.leases(0.12))
			last := watcher.instants[len(watcher.instants)-1]
			s.require(len(watcher.keys) == 0 && last.endedAt > held, "a hold of %v has not been seen to end", ttl)
		}
	})
}

// A leader that wakes from a pause must neither mark nor start a watch before it learns that it is deposed.
func TestAWatchedLeaderIsDeposedInItsSleep(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		old := cast[0]
		watcher := s.subscribe(0, "k")
		s.await("the subscriber has a snapshot", func() bool { return watcher.live })
		old.paused = true
		s.write(s.successor(old), 0)

		late := &subscriber{w: s.world, prefix: "k", node: old, hub: old.hub}
		late.end = old.hub.NewSubscriber(func() {}, func(int) bool { return true })
		late.parts = watcher.parts
		old.core.Watch(late.end.Watch(0, "k"))
		old.hub.Mark(old.clock.Now(), old.core.Current)
		watcher.drain()
		late.drain()
		s.require(!late.live, "a leader without a lease sends a snapshot")
		old.wake()
	})
}

// A read ends a whole hold, and leaves its keys stored until the next sweep.
func TestAWatchedSnapshotLeavesOutWhatHasEnded(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.holdPair(cast[0], time.Second)
		s.pass(longest(time.Second))
		s.require(!s.sees(cast[0], byName, 0), "the hold outlives its time")
		_, stored := cast[0].peer(0).Keys.Get(keyName(1))
		s.require(stored, "the hold was swept too soon for this script")
		watcher := s.subscribe(0, "k")
		s.await("the subscriber has a snapshot", func() bool { return watcher.live })
		s.require(len(watcher.keys) == 0, "a snapshot shows a hold that has ended")
	})
}
