package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

func datedMark(key int, d markedDate) Entry {
	base := Entry{Key: fmt.Append(nil, key), Version: 1, Expiry: Date(d.date)}
	return Mark{Base: base, Checks: 1, MarkNotes: MarkNotes{DecidedBy: d.decidedBy}}.Entry(2)
}

func TestTheHorizonStaysBeforeTheFirstDateThatAMarkHolds(t *testing.T) {
	var keys Table
	random, marked := rand.New(rand.NewPCG(1, 2)), map[int]Entry{}
	check := func(keys *Table, marks []Entry) {
		now := Times{Wall: SkewAllowance + Wall(random.IntN(60_000)), Elapsed: elapsed.Time(random.IntN(60))}
		want := now
		for _, e := range marks {
			if m := ReadMark(e); now.Elapsed <= m.DecidedBy {
				want.Wall = min(want.Wall, m.Due().Wall-1)
			}
		}
		if got := keys.EndsUpTo(now); got != want {
			t.Fatalf("at %v the horizon may reach %v, and not %v", now, got, want)
		}
	}
	copied, copiedMarks := keys.Frozen(), []Entry(nil)
	for i := range 5000 {
		if key := random.IntN(100); random.IntN(2) == 0 {
			marked[key] = datedMark(key, markedDate{Wall(1000 * (1 + random.IntN(50))), elapsed.Time(1 + random.IntN(50))})
			keys.Apply(marked[key])
		} else {
			delete(marked, key)
			keys.Apply(Entry{Key: fmt.Append(nil, key)})
		}
		marks := slices.Collect(maps.Values(marked))
		check(&keys, marks)
		if check(copied, copiedMarks); i%100 == 0 {
			copied, copiedMarks = keys.Frozen(), marks
		}
	}
}

func TestAMarkDoesNotCopyTheDatesOfAllOthers(t *testing.T) {
	const marks = 20_000
	var keys Table
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range marks {
		keys.Apply(datedMark(i, markedDate{Wall(1000 * (1 + i)), 1}))
	}
	for i := range marks {
		keys.Apply(Entry{Key: fmt.Append(nil, i)})
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / marks; each > 16<<10 || keys.undecided.dates != nil {
		t.Errorf("each mark has taken %d bytes, or dates are left", each)
	}
}
