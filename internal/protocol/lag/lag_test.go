package lag

import (
	"reflect"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/codec"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// The simulator tests whole clusters (sim/lag_test.go). These are the cases that it has no load for.

const ms = time.Millisecond

type oneZone struct{}

func (oneZone) Zone(quorum.NodeID) string           { return "" }
func (oneZone) Witnesses(quorum.NodeID) quorum.List { return nil }
func (oneZone) Requests() uint64                    { return 0 }

// conduct is how a neighbour answers: its round trips alternate between two lengths.
type conduct struct {
	short, long time.Duration
	load        uint64
}

// accusesLast reports whether a judge comes to accuse the last of four neighbours.
func accusesLast(others, last conduct) bool {
	j := New(9, 350*ms, oneZone{})
	now := mono.Time(time.Hour)
	for beat := range 200 {
		now = now.Add(44 * ms)
		for i, c := range []conduct{others, others, others, last} {
			trip := []time.Duration{c.short, c.long}[beat%2]
			if beat == 0 {
				trip = ms / 2
			}
			j.Receive(now, quorum.NodeID(i+1), Note{Sent: now, Echo: now.Add(-trip), Load: c.load})
		}
		j.Tick(now, 0)
	}
	return len(j.Note(now, 1, Well).Accusations) > 0
}

func TestLoadIsNotSickness(t *testing.T) {
	calm, strained := conduct{ms, 2 * ms, 600}, conduct{17 * ms, 45 * ms, 25_000}
	for _, c := range []struct {
		name         string
		others, last conduct
		accused      bool
	}{
		{"10 ms late in a calm fleet", calm, conduct{11 * ms, 12 * ms, 600}, true},
		{"10 ms late, with more requests than the others but not many", calm, conduct{11 * ms, 12 * ms, 5000}, true},
		{"a machine half as fast", calm, conduct{2 * ms, 4 * ms, 600}, false},
		{"the slowest of an overloaded fleet", strained, conduct{70 * ms, 170 * ms, 25_000}, false},
		{"far slower than even that", strained, conduct{200 * ms, 230 * ms, 25_000}, true},
		{"swamped by one row", calm, conduct{20 * ms, 80 * ms, 250_000}, false},
		{"busy with one row, and 100 ms late", calm, conduct{101 * ms, 110 * ms, 250_000}, true},
	} {
		if got := accusesLast(c.others, c.last); got != c.accused {
			t.Errorf("%s: accused is %t", c.name, got)
		}
	}
}

func TestANoteSurvivesTheWire(t *testing.T) {
	sent := Note{Sent: 1, Echo: 2, Held: 3, Marker: 4, Backlog: 5, Load: 6, SyncTime: 7, State: Stuck,
		Accusations: []Accusation{{8, Late}, {1 << 63, Congested}}}
	r := codec.NewReader(sent.Append(nil))
	got := ReadNote(&r)
	if r.Err() != nil || r.More() || !reflect.DeepEqual(got, sent) {
		t.Errorf("read %+v, with the error %v", got, r.Err())
	}
}
