package table

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// The table grows to several pages and shrinks again. Its forks are swept further, which must not show in it.
func TestLargePagesGiveUpExactlyTheKeysThatAreDue(t *testing.T) {
	t.Parallel()
	const step = 10 * elapsed.Grain
	random, table, dues := rand.New(rand.NewPCG(1, 2)), new(Table), map[string]elapsed.Time{}
	sweep := func(table *Table, now elapsed.Time) map[string]int {
		found := map[string]int{}
		for cursor := -1; cursor != 0; {
			cursor = table.Expired(Times{Elapsed: now}, max(cursor, 0), func(e Entry) { found[string(e.Key)]++ })
		}
		return found
	}
	var before *Horizon
	for now := step; now < 200*step; now += step {
		for i := 0; i < 400 && now < 100*step; i++ {
			key, timer := strconv.Itoa(random.IntN(30_000)), DueAt(now+step*elapsed.Time(90-random.IntN(1+random.IntN(89))))
			dues[key] = timer.Due().Elapsed
			table.Apply(Entry{Key: []byte(key), Version: 1, Expiry: timer})
		}
		if random.IntN(5) == 0 {
			sweep(table.Fork(), now+50*step)
		}
		want, ended := map[string]int{}, map[string]int{}
		for key, due := range dues {
			if due <= now {
				want[key] = 1
				delete(dues, key)
			}
		}
		after := ReadHorizon(new(Horizon).Advanced(Times{Elapsed: now}, 2))
		table.Ending(before, after).Visit(new(Searched), func(key []byte) { ended[string(key)]++ })
		if found := sweep(table, now); !maps.Equal(found, want) || !maps.Equal(ended, want) {
			t.Fatalf("at %d, %d keys are due, but %d were found and %d ended", now, len(want), len(found), len(ended))
		}
		for key := range want {
			table.Apply(Entry{Key: []byte(key)})
		}
		before = after
	}
}

func TestOneSearchOfALargePageStopsEarly(t *testing.T) {
	var table Table
	for n := range splitKeys {
		table.Apply(Entry{Key: []byte(strconv.Itoa(n)), Version: 1, Expiry: DueAt(10 * elapsed.Grain)})
	}
	found := 0
	if cursor := table.Expired(Times{Elapsed: 20 * elapsed.Grain}, 0, func(Entry) { found++ }); cursor == 0 || found == 0 || found > 2*expiredEntries {
		t.Errorf("it found %d keys, and goes on from %d", found, cursor)
	}
}
