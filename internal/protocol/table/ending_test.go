package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// Keys that have ended pile up, unswept, while others are written and end. Each must be found just once.
func TestEndingsFindEachKeyOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	var horizon *Horizon
	var searched Searched
	seq, now := Seq(0), Wall(1_000_000)
	write := func(life Wall) {
		seq++
		table.Apply(Entry{Key: fmt.Append(nil, random.IntN(24_000)), Version: seq, Expiry: newTimer(int64(now+2*life), random.Int64N(2))})
	}
	for range 24_000 {
		write(Wall(1 + 500*random.IntN(2)))
	}
	for round := range 100 {
		for range random.IntN(8) {
			write(Wall(1 + random.IntN(100)))
			table.Apply(Entry{Key: fmt.Append(nil, random.IntN(24_000))})
		}
		seq++
		now += 20
		advance := horizon.Advanced(Times{now, elapsed.Time(now)}, seq)
		table.Apply(advance)
		after := ReadHorizon(advance)
		var got, want []string
		for e := range table.All() {
			if after.Ends(e) && !horizon.Ends(e) {
				want = append(want, string(e.Key))
			}
		}
		table.Ending(horizon, after).Visit(&searched, func(key []byte) { got = append(got, string(key)) })
		slices.Sort(got)
		slices.Sort(want)
		if !slices.Equal(got, want) {
			t.Fatalf("round %d found %q, and not %q", round, got, want)
		}
		horizon = after
	}
}
