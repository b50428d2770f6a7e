package table

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSnapshotsOutliveEveryChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, taken := newModel(), map[*model]Snapshot{}
		for range 8 {
			m.churn(t, 0, 12_000)
			if rapid.Bool().Draw(t, "snapshot") {
				taken[&model{want: maps.Clone(m.want)}] = m.Snapshot()
			}
		}
		everything := func(Entry) bool { return true }
		m.expect(t, "the table", m.All(), everything)
		for then, snapshot := range taken {
			then.expect(t, "a snapshot", snapshot.All(), everything)
		}
	})
}

func TestForksChangeIndependently(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		models := []*model{newModel()}
		for range 10 {
			m := models[rapid.IntRange(0, len(models)-1).Draw(t, "table")]
			m.churn(t, 0, 6000)
			if rapid.Bool().Draw(t, "fork") {
				models = append(models, &model{Table: *m.Fork(), want: maps.Clone(m.want), seq: m.seq})
			}
		}
		for _, m := range models {
			m.check(t)
			m.checkBuckets(t, 0)
		}
	})
}

// BenchmarkSnapshot compares how long an ensemble's lock is held to capture a million keys.
func BenchmarkSnapshot(b *testing.B) {
	var table Table
	for n := range 1_000_000 {
		table.Apply(Entry{Key: keyOf(n), Value: make([]byte, 32), Version: 1})
	}
	b.Run("share", func(b *testing.B) {
		for b.Loop() {
			table.Snapshot()
		}
	})
	b.Run("collect", func(b *testing.B) {
		for b.Loop() {
			_ = slices.AppendSeq(make([]Entry, 0, table.Len()), table.All())
		}
	})
}

func TestSweepingATableLeavesItsForkAlone(t *testing.T) {
	table := new(Table)
	table.Apply(Entry{Key: []byte("seat"), Version: 1, Expiry: Date(4)})
	for _, table := range []*Table{table, table.Fork()} {
		found := false
		table.Expired(Times{Wall: 4}, 0, func(Entry) { found = true })
		if !found {
			t.Error("the expired key is not found")
		}
	}
}
