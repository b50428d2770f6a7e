package wallclock

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The simulator keeps most clocks right. These tests go beyond that, where only the memory of outvoted
// clocks helps. They run Clocks alone, so that thousands of histories take a minute.

var ordeals = flag.Int("ordeals", 60, "how many random histories each test of outvoted clocks tries")

// ordeal is a small fleet whose nodes restart, pause, are cut off, are lost, are removed and join.
type ordeal struct {
	// plan draws the faults, and nothing that the Clocks do affects it.
	plan     *rand.Rand
	seed     uint64
	now      time.Duration
	hosts    []*host
	records  []meta.Node
	roster   Roster
	inFlight []func()
	// misled is set once any node has told a time other than the true one.
	misled bool
}

type host struct {
	// clock is nil while the node is down.
	clock                  *Clock
	id                     quorum.NodeID
	boot                   quorum.Boot
	wrong                  time.Duration
	paused, cut, confirmed bool
	// roster and lists are on its disk. It learns the latest roster at newsAt, if it is in reach.
	roster Roster
	lists  []byte
	newsAt time.Duration
}

func (h *host) runs() bool { return h.clock != nil && !h.paused }

func newOrdeal(seed int) *ordeal {
	o := &ordeal{seed: uint64(seed), plan: rand.New(rand.NewPCG(uint64(seed), 0))}
	for i := range 4 + o.plan.IntN(6) {
		o.join(fmt.Sprint(i), 0)
	}
	o.pass(10 * time.Second)
	return o
}

func (o *ordeal) read(h *host) Reading {
	return Reading{Now: mono.Time(time.Hour + o.now), Steady: o.now + time.Duration(h.id)*time.Minute, System: kv.Wall((dawn + o.now + h.wrong).Microseconds())}
}

func (o *ordeal) upTo(d time.Duration) time.Duration { return time.Duration(o.plan.Int64N(int64(d))) }

func (o *ordeal) publish() {
	var records []meta.Record
	for _, n := range o.records {
		records = append(records, &n)
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	o.roster = RosterOf(state, nil)
	for _, h := range o.hosts {
		h.newsAt = o.now + o.upTo(300*time.Millisecond)
	}
}

func (o *ordeal) join(name string, wrong time.Duration) {
	h := &host{id: quorum.NodeID(len(o.records) + 1), wrong: wrong}
	o.hosts, o.records = append(o.hosts, h), append(o.records, meta.Node{ID: h.id, Name: name})
	o.publish()
	h.roster = o.roster
	o.restart(h)
}

// lose destroys a node and records it as lost.
func (o *ordeal) lose(h *host) {
	h.clock = nil
	o.hosts = slices.DeleteFunc(o.hosts, func(other *host) bool { return other == h })
	o.records[h.id-1].State = meta.Lost
	o.publish()
}

func (o *ordeal) remove(id quorum.NodeID) {
	o.records[id-1].State = meta.Removed
	o.publish()
}

func (o *ordeal) restart(h *host) {
	h.boot++
	h.paused, h.confirmed, h.newsAt = false, false, o.now+o.upTo(2*time.Second)
	cfg := Config{Self: h.id, Boot: h.boot, Lease: time.Second, Rand: rand.New(rand.NewPCG(o.seed, uint64(h.id)<<32|uint64(h.boot))),
		Ask: func(to quorum.NodeID, q Question) { o.ask(h, to, q) }, Save: func(l Lists) { h.lists = l.Append(nil) }}
	if h.lists != nil {
		r := codec.NewReader(h.lists)
		cfg.Saved = ReadLists(&r)
	}
	h.clock = New(cfg, h.roster)
}

func (o *ordeal) ask(h *host, to quorum.NodeID, q Question) {
	o.inFlight = append(o.inFlight, func() {
		i := slices.IndexFunc(o.hosts, func(other *host) bool { return other.id == to && other.runs() && other.cut == h.cut })
		if i < 0 {
			return
		}
		if a := o.hosts[i].clock.Answer(o.read(o.hosts[i]), q); a != nil {
			r := codec.NewReader(a.Append(nil))
			o.inFlight = append(o.inFlight, func() {
				if h.runs() {
					h.clock.Receive(o.read(h), ReadAnswer(&r))
				}
			})
		}
	})
}

func (o *ordeal) pass(d time.Duration) {
	for end := o.now + d; o.now < end; {
		o.now += 25 * time.Millisecond
		arriving := o.inFlight
		o.inFlight = nil
		for _, deliver := range arriving {
			deliver()
		}
		for _, h := range o.hosts {
			if h.runs() {
				o.step(h)
			}
		}
	}
}

func (o *ordeal) step(h *host) {
	if !h.cut && o.now >= h.newsAt && (!h.confirmed || h.roster.version != o.roster.version) {
		h.clock.SetRoster(o.roster, h.confirmed)
		h.roster, h.confirmed = o.roster, true
	}
	r := o.read(h)
	if r.Now >= h.clock.Due() {
		var neighbours quorum.List
		for _, other := range o.hosts {
			if other != h && other.runs() && other.cut == h.cut {
				neighbours = append(neighbours, other.id)
				h.clock.HeardRoster(r.Now, other.roster.version, h.confirmed)
			}
		}
		h.clock.Meet(neighbours)
		h.clock.Tick(r)
	}
	o.misled = o.misled || h.clock.At(r.Now) != 0 && !o.tells(h, 0)
}

// tells reports whether a node tells a time that is off by so much.
func (o *ordeal) tells(h *host, by time.Duration) bool {
	return (time.Duration(h.clock.At(o.read(h).Now))*time.Microsecond - dawn - o.now - by).Abs() <= MaxError
}

// settlesOn ends every pause and cut, starts every node, and reports whether all of them come to tell one time.
func (o *ordeal) settlesOn(by time.Duration) bool {
	o.heal()
	o.pass(30 * time.Second)
	return !slices.ContainsFunc(o.hosts, func(h *host) bool { return !o.tells(h, by) })
}

func (o *ordeal) heal() {
	for _, h := range o.hosts {
		h.paused, h.cut = false, false
		if h.clock == nil {
			o.restart(h)
		}
	}
}

func (o *ordeal) setClocks(by time.Duration) {
	for _, h := range o.hosts {
		h.wrong = by
	}
}

func (o *ordeal) shuffled() []*host {
	hosts := slices.Clone(o.hosts)
	o.plan.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

func (o *ordeal) takeAway(h *host) {
	switch o.plan.IntN(3) {
	case 0:
		h.clock = nil
	case 1:
		h.paused = true
	case 2:
		h.cut = true
	}
}

// misleadMinority makes as many clocks wrong as can be outvoted, and sets the others right.
func (o *ordeal) misleadMinority() {
	o.setClocks(0)
	for _, h := range o.shuffled()[:(len(o.hosts)-1)/2] {
		h.wrong = time.Hour
	}
}

// churn leaves disks and memories of many ages. Most clocks stay right, and the roster stays as it is.
func (o *ordeal) churn(faults int) {
	for range faults {
		switch h := o.shuffled()[0]; o.plan.IntN(6) {
		case 0, 1:
			o.misleadMinority()
			o.pass(10 * time.Second)
		case 2, 3:
			o.takeAway(h)
		case 4:
			o.restart(h)
		case 5:
			o.heal()
		}
		o.pass(o.upTo(5 * time.Second))
	}
}

// upheave does anything at all, to any number of clocks.
func (o *ordeal) upheave(faults int) {
	for range faults {
		switch hosts := o.shuffled(); o.plan.IntN(10) {
		case 0, 1:
			for _, h := range hosts[:o.plan.IntN(max(len(hosts)-2, 1))] {
				o.lose(h)
			}
		case 2, 3:
			for _, id := range o.roster.lost {
				o.remove(id)
				o.pass(o.upTo(time.Second))
			}
		case 4:
			name := fmt.Sprint(len(o.records))
			if o.plan.IntN(2) == 0 {
				name = o.records[hosts[0].id-1].Name
				o.lose(hosts[0])
			}
			o.join(name, hosts[0].wrong)
		case 5:
			o.setClocks(time.Duration(o.plan.IntN(2)) * time.Hour)
		case 6:
			for _, h := range hosts[o.plan.IntN(2):] {
				o.restart(h)
			}
		case 7:
			hosts[0].wrong = time.Hour - hosts[0].wrong
		default:
			o.churn(2)
		}
		o.pass(o.upTo(6 * time.Second))
	}
}

// Some survivors were away while the fleet outvoted most of their clocks. One that was there has kept its disk, and one clock is right.
func TestSurvivorsRefuseTheClocksThatAnyOfThemSawOutvoted(t *testing.T) {
	for seed := range *ordeals {
		o := newOrdeal(seed)
		o.churn(6)
		o.heal()
		o.pass(o.upTo(10 * time.Second))
		hosts := o.shuffled()
		// Without the one that is away, the right clocks are still half of the fleet.
		wrong := len(hosts)/2 - 1
		left, destroyed := hosts[:wrong+1], hosts[wrong+1:]
		o.setClocks(0)
		for _, h := range left[:wrong] {
			h.wrong = time.Hour
		}
		o.takeAway(left[wrong])
		o.pass(20 * time.Second)
		for _, h := range destroyed {
			h.clock = nil
		}
		disturb := func() {
			for _, h := range left {
				if o.plan.IntN(3) == 0 {
					o.restart(h)
				}
			}
			o.pass(o.upTo(3 * time.Second))
		}
		for _, h := range left[:wrong] {
			if o.plan.IntN(4) > 0 {
				o.restart(h)
			}
		}
		if last := left[wrong]; last.clock == nil {
			o.restart(last)
		}
		left[wrong].paused, left[wrong].cut = false, false
		o.pass(3 * time.Second)
		for _, h := range destroyed {
			o.lose(h)
			disturb()
			o.remove(h.id)
			o.pass(o.upTo(3 * time.Second))
		}
		o.pass(15 * time.Second)
		if o.misled {
			t.Errorf("history %d: a node told a wrong time", seed)
			continue
		}
		if o.setClocks(0); !o.settlesOn(0) {
			t.Errorf("history %d: the time is not found once all clocks are right", seed)
		}
	}
}

// Whatever has happened, the advice in docs/guarantees.md works: set the clocks right, and only if
// the fleet has gone by another time, also stop all nodes and start them.
func TestNoHistoryLeavesAFleetInDoubtForGood(t *testing.T) {
	for seed := range *ordeals {
		o := newOrdeal(seed)
		o.churn(6)
		o.upheave(12)
		if o.misled {
			t.Logf("history %d: misled", seed)
		}
		if o.setClocks(0); o.settlesOn(0) {
			continue
		}
		t.Logf("history %d: needs a restart", seed)
		if !o.misled {
			t.Errorf("history %d: the time is not found, though no node ever told another", seed)
		}
		for _, h := range o.hosts {
			h.clock = nil
		}
		if !o.settlesOn(0) {
			t.Errorf("history %d: the time is not found after a restart of all nodes", seed)
		}
	}
}

// Once a census has found all clocks right, no old list is left to stop a correction, or a restart with a wrong clock.
func TestOldListsEndWithTheNextCensus(t *testing.T) {
	for seed := range *ordeals {
		o := newOrdeal(seed)
		o.churn(6)
		o.upheave(6)
		for _, id := range o.roster.lost {
			o.remove(id)
		}
		if o.setClocks(0); !o.settlesOn(0) {
			continue
		}
		for _, h := range o.hosts {
			r := codec.NewReader(h.lists)
			if l := ReadLists(&r); len(l) > 1 || len(l) == 1 && !l[0].equal(Outvoted{}) {
				t.Errorf("history %d: node %d keeps the lists %v", seed, h.id, l)
			}
		}
		if o.setClocks(-time.Hour); !o.settlesOn(-time.Hour) {
			t.Errorf("history %d: a correction is not followed", seed)
		}
	}
}

// The first node was paused, so its tally is the only one with a date, and is too old to name the last two clocks.
func TestClocksOfABorrowedListStayOutvotedWhileTheyAreNotHeard(t *testing.T) {
	o := &ordeal{plan: rand.New(rand.NewPCG(1, 1))}
	for i := range 7 {
		o.join(fmt.Sprint(i), 0)
	}
	o.pass(15 * time.Second)
	first, right, wrong := o.hosts[0], o.hosts[1:5], o.hosts[5:]
	first.paused = true
	wrong[0].wrong, wrong[1].wrong = time.Hour, time.Hour
	o.pass(15 * time.Second)
	first.paused, wrong[0].clock, wrong[1].clock = false, nil, nil
	for _, h := range right {
		o.restart(h)
	}
	o.pass(30 * time.Second)
	want := Lists{{ahead: quorum.List{wrong[0].id, wrong[1].id}}}
	for _, h := range o.hosts[:5] {
		if got := h.clock.lists(); !slices.EqualFunc(got, want, Outvoted.equal) {
			t.Errorf("node %d has the lists %v, not %v", h.id, got, want)
		}
	}
}

// Of the two nodes that are left, the second was away while the first was outvoted. It is half of the
// fleet, so it takes a tally by itself, before it has heard of the list or counted the other clock.
func TestATallyEndsNoListOfAClockThatItDidNotCount(t *testing.T) {
	for _, restarts := range []string{"never", "before the tally", "after the tally"} {
		o := &ordeal{plan: rand.New(rand.NewPCG(1, 1))}
		for i := range 5 {
			o.join(fmt.Sprint(i), 0)
		}
		o.pass(15 * time.Second)
		first, second := o.hosts[0], o.hosts[1]
		second.clock, first.wrong = nil, time.Hour
		o.pass(15 * time.Second)
		for _, h := range slices.Clone(o.hosts[2:]) {
			o.lose(h)
			o.remove(h.id)
		}
		if restarts == "before the tally" {
			o.restart(first)
		}
		o.pass(5 * time.Second)
		first.paused = true
		o.restart(second)
		o.pass(20 * time.Second)
		if first.paused = false; restarts == "after the tally" {
			o.restart(first)
		}
		o.pass(10 * time.Second)
		if !second.clock.binds(o.roster) {
			t.Errorf("the first restarts %s: the second does not heed its list", restarts)
		}
		second.clock = nil
		o.pass(20 * time.Second)
		if o.misled || !o.tells(first, 0) {
			t.Errorf("the first restarts %s: it does not keep to the true time", restarts)
			continue
		}
		// Once the clock has been counted and found right, the list is gone.
		o.setClocks(0)
		o.settlesOn(0)
		if o.setClocks(-time.Hour); !o.settlesOn(-time.Hour) {
			t.Errorf("the first restarts %s: a correction is not followed", restarts)
		}
	}
}

// The first node is paused while others join, outvote the rest and are removed. Its tally is of the same members, but older than the list.
func TestAFleetThatHasGrownAndShrunkHasAnotherRoster(t *testing.T) {
	o := &ordeal{plan: rand.New(rand.NewPCG(1, 1))}
	for i := range 3 {
		o.join(fmt.Sprint(i), 0)
	}
	o.pass(20 * time.Second)
	first, wrong := o.hosts[0], slices.Clone(o.hosts[1:])
	first.paused = true
	for i := range 4 {
		o.join(fmt.Sprint(3+i), 0)
	}
	o.pass(15 * time.Second)
	wrong[0].wrong, wrong[1].wrong = time.Hour, time.Hour
	o.pass(20 * time.Second)
	for _, h := range slices.Clone(o.hosts[3:]) {
		o.lose(h)
		o.remove(h.id)
	}
	o.restart(wrong[0])
	o.restart(wrong[1])
	o.pass(5 * time.Second)
	if !o.settlesOn(0) || o.misled {
		t.Error("the nodes do not keep to the true time")
	}
}
