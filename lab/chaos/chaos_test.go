package chaos

import (
	"maps"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/workload"
)

func TestMain(m *testing.M) {
	// The kernel shares a busy machine out by threads, and this process has the clients of several
	// clusters. With fewer threads than the nodes have, it falls behind and reports that as an outage.
	const leastThreads = 8
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), leastThreads))
	devtest.Main(m)
}

// slice has every kind of fault, in parts that can run side by side. The lasting ones are held for
// long enough to demand progress meanwhile.
var slice = map[string][]string{
	"disks": {
		"power-cut slow-disk low-space", "old-disk stalled-disk", "empty-disk failing-sync", "corrupt-disk full-disk",
		"amnesia", "blackout", "kill-majority", "overload restart", "restart-beside-dead", "blackout-one-short",
	},
	"network": {
		"partition clock-ahead", "deaf mute", "random-cuts stutter", "partial-cut clock-behind",
		"rebalance slow-gossip kill", "bad-network delay loss", "rebalance split freeze", "isolate-majority", "freeze-majority",
		"wrong-time",
	},
	"moves":   {"move-beside-dead", "move-beside-dead", "isolate-majority"},
	"lags":    {"late-sends starved", "slightly-late thrashing", "lost-packets short-pauses", "thin-link slow-syncs"},
	"lasting": {"data-cut client-reset client-delay", "small-mtu client-one-way", "kind-loss client-cut"},
}

func TestSlice(t *testing.T) {
	for name, episodes := range slice {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := Config{
				Binary: devtest.Binary(t), Dir: filepath.Join(t.TempDir(), name), Nodes: 5, Ensembles: 8,
				Lease: 500 * time.Millisecond, SaleRate: 100, Patience: devtest.Patience,
				Progress: func(line string) { t.Log(line) },
			}
			for i, names := range episodes {
				kinds, err := KindsNamed(strings.Fields(names)...)
				devtest.Must(t, err)
				e := Episode{Hold: 1300 * time.Millisecond}
				if name == "lasting" || name == "lags" {
					e.Hold = longHold
				}
				for j, k := range kinds {
					aim := []Aim{AtRoot, AtLeader}[j%2]
					e.Faults = append(e.Faults, Fault{Kind: k, Aim: aim, Count: 1, After: 50 * time.Millisecond, Seed: uint64(i)})
				}
				cfg.Schedule = append(cfg.Schedule, e)
			}
			result, err := Run(t.Context(), cfg)
			devtest.Must(t, err)
			devtest.Must(t, result.Verdicts.Err())
			for _, v := range result.Verdicts {
				// Whether a write times out is luck. Only lasting faults test progress, and they spare the majority.
				spared := []string{history.TimeoutsFinal, MinorityCarried, CutOffServed}
				if name == "lasting" {
					spared = []string{history.TimeoutsFinal, history.RefusesWithoutMajority}
				}
				if name == "lags" {
					spared = []string{history.TimeoutsFinal, history.RefusesWithoutMajority, CutOffServed}
				}
				if v.Checked == 0 && !slices.Contains(spared, v.Promise) {
					t.Errorf("nothing tested that %s", v.Promise)
				}
			}
		})
	}
}

// Three wrong clocks of seven make a quorum of some ensemble. Each episode outlasts a census, so
// they have every chance to convince each other, and in the last they start again with no time at all.
func TestWrongClocksCutOffTogether(t *testing.T) {
	t.Parallel()
	kinds, err := KindsNamed("wrong-time", "blackout")
	devtest.Must(t, err)
	wrongTime, blackout := kinds[0], kinds[1]
	const behind, ahead = 0, 1
	result, err := Run(t.Context(), Config{
		Binary: devtest.Binary(t), Dir: filepath.Join(t.TempDir(), "clocks"), Nodes: 7, Ensembles: 8,
		Lease: 500 * time.Millisecond, SaleRate: 100, Patience: devtest.Patience,
		Progress: func(line string) { t.Log(line) },
		Schedule: []Episode{
			{Hold: 9 * time.Second, Faults: []Fault{{Kind: wrongTime, Aim: AtLeader, Seed: ahead, After: time.Second}}},
			{Hold: 9 * time.Second, Faults: []Fault{{Kind: wrongTime, Aim: AtLeader, Seed: behind}}},
			{Hold: time.Second, Faults: []Fault{{Kind: blackout, Aim: AtAnyone}, {Kind: wrongTime, Aim: AtLeader, Seed: ahead}}},
		},
	})
	devtest.Must(t, err)
	devtest.Must(t, result.Verdicts.Err())
}

func TestSliceHasEveryKind(t *testing.T) {
	names := strings.Fields(strings.Join(slices.Concat(slices.Collect(maps.Values(slice))...), " "))
	for _, k := range Kinds {
		if !slices.Contains(names, k.Name) {
			t.Errorf("the slice lacks %s", k.Name)
		}
	}
}

func TestSchedulesRepeatAndStayWithinTolerance(t *testing.T) {
	for seed := range uint64(200) {
		schedule := Mixed(seed, Kinds, 5*time.Minute)
		if !reflect.DeepEqual(schedule, Mixed(seed, Kinds, 5*time.Minute)) || reflect.DeepEqual(schedule, Mixed(seed+1, Kinds, 5*time.Minute)) {
			t.Fatalf("seed %d does not fix its schedule", seed)
		}
		seen := make(map[*Kind]bool)
		for _, e := range schedule {
			badDisks := 0
			for _, f := range e.Faults {
				seen[f.Kind], badDisks = true, badDisks+when(f.Kind.badDisk, f.Count)
			}
			if badDisks > 2 {
				t.Fatalf("seed %d spoils %d disks at once", seed, badDisks)
			}
		}
		if len(seen) != len(Kinds) {
			t.Fatalf("seed %d has %d of %d kinds", seed, len(seen), len(Kinds))
		}
	}
}

func TestReportsShowAnOutageThatLastedAsLongAsItsFault(t *testing.T) {
	plan := Each(1, Kinds)[0]
	strike := &Strike{Fault: plan.Faults[0], Victims: []string{"n1"}, From: time.Second, To: 6 * time.Second}
	r := &Result{Nodes: 5, Ensembles: 8, Length: 9 * time.Second, Episodes: []*Record{{Strikes: []*Strike{strike}, Recovered: 7 * time.Second, plan: plan}}}
	r.measure(nil, []workload.Gap{{Ensemble: 3, From: time.Second, To: 6500 * time.Millisecond}})
	r.Verdicts = history.Verdicts{r.checkMinorities(), {Promise: history.TimeoutsFinal}}
	var text, page strings.Builder
	summary := Summarize([]*Result{r})
	devtest.Must(t, summary.WriteText(&text))
	devtest.Must(t, summary.WriteHTML(&page))
	for _, want := range []string{"BROKEN", "untested", "5.50 s, over the target"} {
		if summary.Passed() || !strings.Contains(text.String(), want) || !strings.Contains(page.String(), want) {
			t.Errorf("a report lacks %q:\n%s", want, &text)
		}
	}
}

// The times are those of seed 100: a restart, and at once a fault of a majority.
func TestAnOutageCountsAgainstTheEpisodesThatItFellIn(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		from, to      time.Duration
		first, second bool
	}{
		"from the last write before the second": {94_513 * ms, 98_806 * ms, false, true},
		"to the first write after the first":    {90_000 * ms, 94_560 * ms, true, false},
		"from the first into the second":        {94_400 * ms, 98_806 * ms, true, true},
		"after the second, and in no other":     {99_050 * ms, 104_000 * ms, false, true},
	} {
		first := &Record{Strikes: []*Strike{{From: 88_970 * ms}}, Recovered: 94_530 * ms}
		second := &Record{Strikes: []*Strike{{From: 94_540 * ms}}, Recovered: 99_100 * ms}
		r := &Result{Episodes: []*Record{first, second}}
		r.measure(nil, []workload.Gap{{From: c.from, To: c.to}})
		if whole := c.to - c.from; first.Outage != when(c.first, whole) || second.Outage != when(c.second, whole) {
			t.Errorf("%s: a gap of %v counts as %v and %v", name, whole, first.Outage, second.Outage)
		}
	}
}

func TestAnOutageThatBeganLongBeforeAFaultIsNotExcusedByIt(t *testing.T) {
	const ms = time.Millisecond
	first := &Record{Strikes: []*Strike{{From: 1000 * ms}}, Recovered: 5000 * ms}
	second := &Record{Strikes: []*Strike{{From: 5700 * ms}}, Recovered: 9000 * ms}
	r := &Result{Episodes: []*Record{first, second}}
	r.measure(nil, []workload.Gap{{From: 4950 * ms, To: 8950 * ms}})
	if first.Outage != 4000*ms || second.Outage != 4000*ms {
		t.Errorf("a gap of 4 s counts as %v and %v", first.Outage, second.Outage)
	}
}
