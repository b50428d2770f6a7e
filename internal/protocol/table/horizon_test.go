package table

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
)

func TestAHorizonStaysSmallWithoutTheTimeOfDay(t *testing.T) {
	var h *Horizon
	for now, next := (Times{Wall: 1e15}), Seq(100); next < 1000; now, next = (Times{Elapsed: now.Elapsed + 1000}), next+1 {
		h = ReadHorizon(h.Advanced(now, next))
	}
	if cutoffs := len(h.cutoffs); cutoffs != 2 {
		t.Errorf("it has %d cutoffs", cutoffs)
	}
}

// Release 0.2 has ended the timers up to 9 s, and those that the leader who inherited write 20 had stamped, up to 9.5 s.
func TestAnOldHorizonKeepsItsMeaning(t *testing.T) {
	cutoff := func(until Wall, ownOnly bool, inherited Seq) []byte {
		return codec.AppendUint(codec.AppendBool(codec.AppendUint(codec.AppendInt(nil, until), Seq(50)), ownOnly), inherited)
	}
	h := ReadHorizon(Entry{Key: horizonKey, Value: append(cutoff(9_500_000, true, 20), cutoff(9_000_000, false, 0)...), Version: 50})
	for range 2 {
		for _, c := range []struct {
			version Seq
			timer   Timer
			ended   bool
		}{
			{10, 9_000_000, true}, {10, 9_000_004, false},
			{30, 9_500_000 | unreservedBit, true}, {30, 9_500_004, false}, {30, 9_400_000 | foreignClockBit, false},
			{60, 4, false}, {60, Date(4), false},
		} {
			if ended := h.Ends(Entry{Version: c.version, Expiry: c.timer}); ended != c.ended {
				t.Errorf("ended is %v for %+v", ended, c)
			}
		}
		h = ReadHorizon(h.Advanced(Times{Wall: 1}, 100)) // by a clock that is far behind
	}
}
