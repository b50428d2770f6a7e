package wallclock

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/codec/codectest"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Package sim tests small fleets under every fault. These tests are about large ones.

var idleNodes = flag.Int("nodes", 100, "the size of the idle fleet")

const dawn = 1_800_000_000 * time.Second

// fleet is Clocks alone, on a network that takes one step each way.
type fleet struct {
	t        testing.TB
	now      time.Duration
	step     time.Duration
	machines []*machine
	inFlight []func()
	bytes    int
}

type machine struct {
	*Clock
	fleet *fleet
	// wrong is the error of its system clock, and drift that of its steady clock: -1 or 1.
	wrong, drift time.Duration
	side         int
}

func (m *machine) read() Reading {
	now := m.fleet.now
	return Reading{
		Now:    mono.Time(time.Hour + now),
		Steady: now + now*m.drift/(mono.DriftDivisor+1),
		System: table.Wall((dawn + now + m.wrong).Microseconds()),
	}
}

// newFleet gives each node the 16 next to it as neighbours, which is the worst for spreading news.
func newFleet(t testing.TB, size int, step time.Duration) *fleet {
	f := &fleet{t: t, step: step}
	var records []meta.Record
	for i := range size {
		records = append(records, &meta.Node{ID: quorum.NodeID(i + 1)})
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	roster := RosterOf(state, nil)
	for i, id := range roster.members {
		m := &machine{fleet: f, drift: time.Duration(i%2*2 - 1)}
		m.Clock = New(Config{Self: id, Boot: 1, Lease: 350 * time.Millisecond, Rand: rand.New(rand.NewPCG(uint64(i), 1)), Ask: m.ask}, roster)
		var neighbours quorum.List
		for distance := 1; distance <= 8; distance++ {
			neighbours = append(neighbours, roster.members[(i+distance)%size], roster.members[(i+8*size-distance)%size])
		}
		m.Meet(neighbours)
		f.machines = append(f.machines, m)
	}
	return f
}

func (m *machine) ask(to quorum.NodeID, q Question) {
	f, other := m.fleet, m.fleet.machines[to-1]
	if other.side != m.side {
		return
	}
	f.inFlight = append(f.inFlight, func() {
		encoded := other.Answer(other.read(), q).Append(nil)
		f.bytes += len(q.Append(nil)) + len(encoded)
		f.inFlight = append(f.inFlight, func() {
			r := codec.NewReader(encoded)
			m.Receive(m.read(), ReadAnswer(&r))
		})
	})
}

// advance takes one step, checks every time that is told, and returns how many machines tell one.
func (f *fleet) advance() (telling int) {
	f.now += f.step
	arriving := f.inFlight
	f.inFlight = nil
	for _, deliver := range arriving {
		deliver()
	}
	for _, m := range f.machines {
		r := m.read()
		if r.Now >= m.Due() {
			m.Tick(r)
		}
		if told := m.At(r.Now); told != 0 {
			telling++
			if off := time.Duration(told)*time.Microsecond - dawn - f.now; off.Abs() > MaxError {
				f.t.Fatalf("at %v node %d is off by %v", f.now, m.cfg.Self, off)
			}
		}
	}
	return telling
}

func TestTheSkewAllowanceCoversAnyTwoTimes(t *testing.T) {
	if allowance := time.Duration(table.SkewAllowance) * time.Microsecond; allowance < 2*MaxError {
		t.Errorf("two times may be %v apart, and an old timer is allowed only %v for that", 2*MaxError, allowance)
	}
}

// Nearly half of the fleet is wrong together, so those nodes have no right neighbour at all.
func TestAThousandNodesOfWhich499AreWrong(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	const size = 1000
	f := newFleet(t, size, 2*time.Millisecond)
	for _, m := range f.machines[:499] {
		m.wrong = time.Hour
	}
	for f.advance() < size {
		if f.now > 5*time.Second {
			t.Fatal("the fleet does not find the time after a power cut")
		}
	}
	t.Logf("all know the time %v after a power cut", f.now)

	for _, m := range f.machines[:499] {
		m.side = 1
	}
	for f.now < 12*time.Second {
		if f.advance() < size {
			t.Fatal("the time is lost in a partition")
		}
	}
}

func TestAnIdleFleetKeepsTheTimeCheaply(t *testing.T) {
	const settle, measured = 10 * time.Second, 5 * time.Minute
	size := *idleNodes
	f := newFleet(t, size, 2*time.Millisecond)
	for f.now < settle {
		f.advance()
	}
	f.bytes = 0
	var worst time.Duration
	for f.now < settle+measured {
		if f.advance() < size {
			t.Fatalf("at %v the time is lost", f.now)
		}
		worst = max(worst, f.machines[0].Status().Uncertainty)
	}
	for _, m := range f.machines {
		if age := m.read().Steady - m.known.countedAt; age > 2*m.roster.window() {
			t.Fatalf("the last census that node %d knows of is %v old", m.cfg.Self, age)
		}
	}
	rate := f.bytes / size / int(measured.Seconds())
	t.Logf("%d nodes: %d bytes a second each, and an uncertainty of %v at most", size, rate, worst)
	if rate > 600 {
		t.Errorf("a node sends %d bytes a second", rate)
	}
}

// No two of these clocks are within Tolerance of each other, so none can be called right.
func TestLooseClocksStillAgreeOnATime(t *testing.T) {
	f := newFleet(t, 4, 20*time.Millisecond)
	for i, ms := range []time.Duration{-240, -130, 130, 240} {
		f.machines[i].wrong = ms * time.Millisecond
	}
	for f.now < 30*time.Minute {
		f.advance()
		for _, m := range f.machines {
			if f.now > time.Minute && m.hurried() {
				t.Fatalf("at %v node %d has lost the time, or nearly", f.now, m.cfg.Self)
			}
		}
	}
}

func FuzzAnswer(f *testing.F) {
	fleet := newFleet(f, 20, 2*time.Millisecond)
	for fleet.now < time.Second {
		fleet.advance()
	}
	m := fleet.machines[0]
	f.Add(m.Answer(m.read(), m.question(m.read())).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if a, ok := codectest.Decode(t, b, (*Answer).Append, ReadAnswer); ok {
			m.Receive(m.read(), a)
			m.Tick(m.read())
		}
	})
}
