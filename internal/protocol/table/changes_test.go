package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestChangesSinceAreJustThoseBetweenTwoSnapshots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, seq := new(Table), Seq(0)
	entries := func(s Snapshot) map[string]Entry {
		all := map[string]Entry{}
		for e := range s.All() {
			all[string(e.Key)] = e
		}
		return all
	}
	snapshots := []Snapshot{{}}
	for round := range 120 {
		// The table grows and shrinks in turn, so its pages split and merge.
		deleting := []float64{0.1, 0.5, 1}[round/10%3]
		for range 1 << random.IntN(13) / 2 {
			e := Entry{Key: fmt.Append(nil, "seat", random.IntN(9000))}
			if seq++; random.Float64() >= deleting {
				// Versions go back too.
				e.Version, e.Value = 1+Seq(random.Uint64N(uint64(seq))), make([]byte, 1<<random.IntN(12))
			}
			table.Apply(e)
		}
		if round%7 == 0 {
			table = table.Fork()
		}
		now := table.Snapshot()
		for _, earlier := range []Snapshot{snapshots[round], snapshots[random.IntN(round+1)]} {
			got, want := entries(earlier), entries(now)
			for was, is := range now.ChangesSince(earlier) {
				had := got[string(is.Key)]
				if had.Key = is.Key; !had.Equal(was) || was.Equal(is) {
					t.Fatalf("round %d: %s had version %d, and is said to go from %d to %d", round, is.Key, had.Version, was.Version, is.Version)
				}
				if got[string(is.Key)] = is; is.Deletes() {
					delete(got, string(is.Key))
				}
			}
			for key, e := range want {
				if !got[key].Equal(e) {
					t.Fatalf("round %d: the change of %s was missed", round, key)
				}
			}
			if len(got) != len(want) {
				t.Fatalf("round %d: %d deletions were missed", round, len(got)-len(want))
			}
		}
		snapshots = append(snapshots, now)
	}
}

func BenchmarkChangesSince(b *testing.B) {
	const keys = 1_000_000
	seat := func(i int, version Seq) Entry {
		return Entry{Key: fmt.Append(nil, "seat:", i), Value: []byte("hold:somebody"), Version: version}
	}
	for _, changed := range []int{0, 100, 10_000, 120_000, keys} {
		b.Run(fmt.Sprint(changed), func(b *testing.B) {
			var table Table
			for i := range keys {
				table.Apply(seat(i, 1))
			}
			before := table.Snapshot()
			for i := range changed {
				table.Apply(seat(i, 2))
			}
			after := table.Snapshot()
			for b.Loop() {
				found := 0
				for range after.ChangesSince(before) {
					found++
				}
				if found != changed {
					b.Fatalf("found %d changes", found)
				}
			}
		})
	}
}
