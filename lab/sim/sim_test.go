package sim

import (
	"bufio"
	"bytes"
	"cmp"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed   = flag.Uint64("from", 1, "the first seed")
	seedCount   = flag.Uint64("seeds", 0, "how many seeds to run, instead of the fixed slice")
	maxFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
	replaySeed  = flag.Uint64("seed", 0, "a seed for TestReplay to trace")
	holdSeeds   = flag.Uint64("holds", 0, "how many ten-minute holds to time")
	storyStream = flag.Uint64("stream", 1, "the seed of the scripts' random numbers")
	traceScript = flag.Bool("story", false, "trace the scripts")
)

// The whole suite has the first fixedSlice seeds of Run, and the first hardshipSlice of RunHardship.
const fixedSlice, hardshipSlice = 1500, 200

// rare is what the fixed slice must reach besides every fault and task. A simulator that has
// stopped getting there passes for the wrong reason.
var rare = []string{
	"writes withdrawn",
	"election", "handover", "fetch", "gap", "query", "refuse", "stand", "repair in several parts", "restart with a draft",
	"commit under a joint view", "view change", "view change aborted", "view change of the root", "view change to a disjoint list",
	"ambush", "crash drops unsynced writes", "crash keeps the batch being synced", "disk rolled back", "old disk is proven",
	"still proven after a restart", "disk swapped for one that diverged", "elected without a missing peer", "elected by a majority that trusts its disks",
	"resuming turned off", "learner promoted", "reboot during a move beside a dead node", "read passes a write",
	"recover --lost", "lost node lives on", "machine gone after a power cut", "removed node stops", "command acknowledged", "accept loss", "refound root",
	"wrong clocks cut off together", "wrong clock restarts", "clocks creep", "every clock jumps",
	"read on the fast path", "read by a lookup", "receipt for several writes", "hold expired", "hold seen ended under two leaders", "timed-out write took effect", "timed-out write never took effect",
	"set aside", "found slow", string(requestsLost), string(repliesLost), string(slowLink), string(resetLink),
	"done", "moved", "electing", "late", "no quorum", "full", "unknown",
}

// Worlds share nothing, so every script calls t.Parallel. The two tests of seeds do not: they are the
// longest and fill every core by themselves, so they go first.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // Worlds are small and short-lived, so memory is better spent than collected.
	m.Run()
}

func TestSeeds(t *testing.T) {
	playSeeds(t, Run, "Replay", fixedSlice,
		slices.Concat(rare, slices.Collect(maps.Keys(faults)), slices.Collect(maps.Keys(tasks)), slices.Collect(maps.Keys(lastingFaults))))
}

func TestHardships(t *testing.T) {
	playSeeds(t, RunHardship, "TraceHardship", hardshipSlice,
		[]string{"whole list set aside", "slow disks in a majority", "lag in a majority", "reboot beside a lasting fault", "reached"})
}

// playSeeds runs a fixed slice of seeds, or those that the flags ask for. Together they must reach all that is wanted.
func playSeeds(t *testing.T, run func(uint64, io.Writer) Result, replayTest string, slice uint64, wanted []string) {
	count := cmp.Or(*seedCount, sample(slice))
	if testing.Short() {
		count = cmp.Or(*seedCount, slice) / 50
	}
	var (
		mu               sync.Mutex
		workers          sync.WaitGroup
		next             atomic.Uint64
		reached          = map[string]int{}
		ran, failed, all int
	)
	start := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i, enough := next.Add(1)-1, false; i < count && !enough; i = next.Add(1) - 1 {
				seed := *firstSeed + i
				result := run(seed, nil)
				mu.Lock()
				ran, all = ran+1, all+result.Events
				for what, n := range result.Reached {
					reached[what] += n
				}
				if result.Err != nil {
					failed++
					t.Errorf("seed %d: %v\n\treplay: go test ./lab/sim -run %s -seed %[1]d", seed, result.Err, replayTest)
				}
				enough = failed >= *maxFailures
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%12d  %s", reached[what], what)
	}
	t.Logf("%d seeds, %d failed, %d events, %v on %d cores", ran, failed, all, time.Since(start).Round(time.Millisecond), runtime.GOMAXPROCS(0))
	if failed > 0 || count < slice {
		return
	}
	for _, what := range wanted {
		if reached[what] == 0 {
			t.Errorf("no seed reached %q", what)
		}
	}
}

// These seeds found bugs. Almost any change to the system or the world sends a seed another way, and
// these no longer reach theirs. So a bug that a seed finds needs a script, and a deliberate bug that it catches.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for _, seed := range []uint64{114322, 169288, 182797, 188997, 201632, 208478, 273509, 287763, 380262, 427990, 432207, 473425,
		547743, 558319, 634869, 646394, 758136, 844677, 881714, 884307, 903350, 921871, 1012165, 1026757, 1087794, 1132837, 1141079, 1184271, 2133011,
		2027027908, 2027032737} {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestReplay(t *testing.T) { replay(t, Run) }

func TestTraceHardship(t *testing.T) { replay(t, RunHardship) }

func replay(t *testing.T, run func(uint64, io.Writer) Result) {
	if *replaySeed == 0 {
		t.Skip("give -seed to trace one")
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if err := run(*replaySeed, out).Err; err != nil {
		t.Error(err)
	}
}

func TestSameSeedSameRun(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= sample[uint64](10); seed++ {
		var first, second bytes.Buffer
		quiet, a, b := Run(seed, nil), Run(seed, &first), Run(seed, &second)
		if quiet.Fingerprint != a.Fingerprint || a.Fingerprint != b.Fingerprint || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
