package rush

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
)

// mayHold reports whether a fan's seats can have been taken at some time between from and to.
func (v *visit) mayHold(from, to time.Duration) bool {
	return v.arrived <= to && (v.released == 0 || v.released >= from)
}

// leftBefore reports whether v can have released its seats before next took them.
func (v *visit) leftBefore(next *visit) bool {
	return v.released != 0 && v.releasing <= next.answered && v.hold.Version < next.hold.Version
}

// check returns the answers that no order of events can excuse. Final is the block after the rush.
func (c Config) check(visits []visit, final []client.Item) (wrong []string) {
	fail := func(format string, args ...any) { wrong = append(wrong, fmt.Sprintf(format, args...)) }
	holders := make([][]*visit, len(final))
	for i := range visits {
		v := &visits[i]
		if v.hold.Count == 0 {
			continue
		}
		if h := v.hold; min(h.Row, h.First) < 1 || h.Row > c.Rows || h.First+h.Count-1 > c.RowSeats {
			fail("fan %s was given %+v, which is outside the block", v.order, h)
			continue
		}
		for at := c.indexOf(v.hold); at < c.indexOf(v.hold)+v.party; at++ {
			for _, other := range holders[at] {
				if !v.leftBefore(other) && !other.leftBefore(v) {
					fail("fans %s and %s both held seat %d", v.order, other.order, at)
				}
			}
			holders[at] = append(holders[at], v)
		}
	}
	for at, seat := range final {
		var want client.Item
		if i := slices.IndexFunc(holders[at], func(v *visit) bool { return v.released == 0 }); i >= 0 {
			want = client.Item{Value: []byte("hold:" + holders[at][i].order), Version: holders[at][i].hold.Version}
		}
		if string(seat.Value) != string(want.Value) || seat.Version != want.Version {
			fail("seat %d ends as %q at version %d, not %q at %d", at, seat.Value, seat.Version, want.Value, want.Version)
		}
	}
	for i := range visits {
		v := &visits[i]
		if v.wrong != "" {
			fail("fan %s %s", v.order, v.wrong)
		}
		for _, r := range v.refusals {
			explains := func(holder *visit) bool { return (holder != v || v.doubted) && holder.mayHold(r.asked, r.answered) }
			if !slices.ContainsFunc(slices.Concat(holders[r.first:r.first+v.party]...), explains) {
				fail("fan %s was refused %d free seats from seat %d", v.order, v.party, r.first)
			}
		}
		rivalMayHold := func(holder *visit) bool { return holder != v && holder.mayHold(v.arrived, v.answered) }
		mayHold := func(holder *visit) bool { return holder.mayHold(v.lastAsked, v.answered) }
		if v.hold.Count == 0 {
			wasFree := func(at int) bool { return !slices.ContainsFunc(holders[at], mayHold) }
			if places := c.places(v.party, wasFree); len(places) > 0 {
				fail("fan %s was told \"sold out\" while %d seats from seat %d were free", v.order, v.party, places[0])
			}
		} else if c.Buy == ByScript {
			// Any of the fan's tries may be the one that chose.
			wasFree := func(at int) bool { return !slices.ContainsFunc(holders[at], rivalMayHold) }
			for _, at := range c.places(v.party, wasFree) {
				if c.isBetter(c.holdAt(at, v.party, 0), v.hold) {
					fail("fan %s was given %+v while better seats from seat %d were free", v.order, v.hold, at)
					break
				}
			}
		}
	}
	return wrong
}

// isBetter reports whether a is in an earlier row than b, or nearer the middle of the same one.
func (c Config) isBetter(a, b seating.Hold) bool {
	offCentre := func(h seating.Hold) int {
		twice := 2*h.First + h.Count - c.RowSeats - 2
		return max(twice, -twice)
	}
	if a.Row != b.Row {
		return a.Row < b.Row
	}
	return offCentre(a) < offCentre(b)
}
