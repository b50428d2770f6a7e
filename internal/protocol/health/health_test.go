package health

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The simulator tests whole clusters (sim/lag_test.go). These are the cases that it has no load for.

const ms = time.Millisecond

// conduct is how a neighbour answers: its round trips alternate between two lengths.
type conduct struct {
	short, long time.Duration
	load        uint64
	loss        float64
}

type soundFleet struct{}

func (soundFleet) ZoneOf(quorum.NodeID) string  { return "" }
func (soundFleet) OwnZone() string              { return "" }
func (soundFleet) LossTo(quorum.NodeID) float64 { return 0 }
func (soundFleet) BytesFrom(quorum.NodeID) int  { return 0 }

// accusesLast reports whether a judge ever accuses the last of four neighbours, and whether it does in the end.
func accusesLast(others, last conduct) (ever, inTheEnd bool) {
	j := NewJudge(350*ms, soundFleet{})
	now := mono.Time(time.Hour)
	for beat := range 200 {
		now = now.Add(44 * ms)
		for i, c := range []conduct{others, others, others, last} {
			trip := []time.Duration{c.short, c.long}[beat%2]
			if beat == 0 {
				trip = ms / 2
			}
			id, stamp := quorum.NodeID(i+1), Stamp{Sent: now, Echo: now.Add(-trip)}
			j.ReceiveNote(now, id, Note{Stamp: stamp, Figures: Figures{Load: c.load}, Loss: c.loss})
			j.ReceivePing(now, id, stamp)
		}
		if j.RoundIsOver(now) {
			j.EndRound(now, 0, 0)
		}
		inTheEnd = j.Opinions().Note(4).Accuses
		ever = ever || inTheEnd
	}
	return ever, inTheEnd
}

func TestLoadIsNotSickness(t *testing.T) {
	calm, strained := conduct{ms, 2 * ms, 600, 0}, conduct{17 * ms, 45 * ms, 25_000, 0}
	for _, c := range []struct {
		name         string
		others, last conduct
		accused      bool
	}{
		{"10 ms late in a calm fleet", calm, conduct{11 * ms, 12 * ms, 600, 0}, true},
		{"10 ms late, with more requests than the others but not many", calm, conduct{11 * ms, 12 * ms, 5000, 0}, true},
		{"a machine half as fast", calm, conduct{2 * ms, 4 * ms, 600, 0}, false},
		{"the slowest of an overloaded fleet", strained, conduct{70 * ms, 170 * ms, 25_000, 0}, false},
		{"far slower than even that", strained, conduct{200 * ms, 230 * ms, 25_000, 0}, true},
		{"swamped by one row", calm, conduct{20 * ms, 80 * ms, 250_000, 0}, false},
		{"busy with one row, and 100 ms late", calm, conduct{101 * ms, 110 * ms, 250_000, 0}, true},
		{"no slower than an overloaded fleet, but losing packets", strained, conduct{17 * ms, 45 * ms, 25_000, 0.1}, true},
		{"losing a few more packets than the others", conduct{ms, 2 * ms, 600, 0.01}, conduct{ms, 2 * ms, 600, 0.03}, false},
	} {
		if ever, inTheEnd := accusesLast(c.others, c.last); ever != c.accused || inTheEnd != c.accused {
			t.Errorf("%s: ever accused is %t, and accused in the end %t", c.name, ever, inTheEnd)
		}
	}
}

func TestANoteSurvivesTheWire(t *testing.T) {
	sent := Note{Stamp: Stamp{1, 2, 3}, Figures: Figures{4, 5, 8, 0.25}, Loss: 0.125, Accuses: true, Short: true, Headroom: -6, Sharers: 7}
	r := codec.NewReader(sent.Append(nil))
	got := ReadNote(&r)
	if r.Err() != nil || r.More() || got != sent {
		t.Errorf("read %+v, with the error %v", got, r.Err())
	}
}

// accusesPausing reports whether a judge ever accuses the last of four neighbours, each of which is paused
// for 120 ms in the rounds that are picked for it. It is paused while it holds a stamp.
func accusesPausing(paused func(id quorum.NodeID, round int) bool) (accused bool) {
	j := NewJudge(350*ms, soundFleet{})
	now := mono.Time(time.Hour)
	for round := range 200 {
		now = now.Add(175 * ms)
		for id := quorum.NodeID(1); id <= 4; id++ {
			held := 40 * ms
			if round > 0 && paused(id, round) {
				held += 120 * ms
			}
			j.ReceiveNote(now, id, Note{Stamp: Stamp{Sent: now, Echo: now.Add(-held - ms), Held: held}})
			j.ReceivePing(now, id, Stamp{Sent: now, Echo: now.Add(-ms)})
		}
		j.EndRound(now, 0, 0)
		accused = accused || j.Opinions().Note(4).Accuses
	}
	return accused
}

func TestAPauseCountsWhileAStampIsHeld(t *testing.T) {
	if !accusesPausing(func(id quorum.NodeID, round int) bool { return id == 4 && round%2 == 0 }) {
		t.Error("a neighbour that is paused in every other round is not accused")
	}
}

func TestABadSpellIsNoSicknessWhereEverybodyPauses(t *testing.T) {
	for spell, want := range map[int]bool{7: false, 16: true} {
		got := accusesPausing(func(id quorum.NodeID, round int) bool {
			return round%16 == int(id) || id == 4 && 150 <= round && round < 150+spell
		})
		if got != want {
			t.Errorf("after %d bad rounds in a row, accused is %t", spell, got)
		}
	}
}
