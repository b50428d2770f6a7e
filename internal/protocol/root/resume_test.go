package root

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

// pausedRebalance returns how many of its 500 peers a new node gets, if it pauses as a rebalance begins.
func pausedRebalance(t *testing.T, meanwhile func(*model)) int {
	m := settledModel(t, 5, 1, 600)
	m.join(5, 6)
	m.kill(5)
	m.must(Rebalance(0))
	m.run(time.Minute)
	meanwhile(m)
	clear(m.dead)
	m.run(time.Minute)
	m.settle()
	return m.load(5).Peers
}

func TestARebalanceThatNobodyFollowsGoesOnAfterAPause(t *testing.T) {
	if peers := pausedRebalance(t, func(*model) {}); peers < 450 {
		t.Errorf("the node that paused has %d of its 500 peers", peers)
	}
	cancel := func(m *model) { m.must(CancelMoves()) }
	for why, meanwhile := range map[string]func(*model){
		"it was cancelled":                           cancel,
		"it was cancelled before a change of leader": func(m *model) { cancel(m); m.failOver() },
		"it was cancelled after a change of leader":  func(m *model) { m.failOver(); cancel(m) },
		"the last leader had given up on the node":   func(m *model) { m.run(resumeWithin); m.failOver() },
		"the node was away for too long":             func(m *model) { m.run(resumeWithin) },
	} {
		if peers := pausedRebalance(t, meanwhile); peers > 50 {
			t.Errorf("%d peers were moved although %s", peers, why)
		}
	}
}

func TestARebalanceGoesOnWhenTheNodeIsBackWithAnEmptyDisk(t *testing.T) {
	replace := func(m *model) { m.join(5, 6) }
	for how, meanwhile := range map[string]func(*model){
		"at once":                    replace,
		"after it was declared lost": func(m *model) { m.lose(5); m.run(time.Minute); m.failOver(); replace(m) },
	} {
		if peers := pausedRebalance(t, meanwhile); peers < 450 {
			t.Errorf("the node that was replaced %s has %d of its 500 peers", how, peers)
		}
	}
	if peers := pausedRebalance(t, func(m *model) { m.lose(5); m.run(resumeWithin); m.failOver(); replace(m) }); peers > 50 {
		t.Errorf("%d peers were moved although the node was away for too long", peers)
	}
}

func TestANewRootLeaderResumesARebalance(t *testing.T) {
	if peers := pausedRebalance(t, (*model).failOver); peers < 450 {
		t.Errorf("the node that paused has %d of its 500 peers", peers)
	}
}

func TestAChangeOfSettingsCallsOffNoRebalance(t *testing.T) {
	if peers := pausedRebalance(t, func(m *model) { m.must(SetHealAfter(time.Hour)) }); peers < 450 {
		t.Errorf("the node that paused has %d of its 500 peers", peers)
	}
}

func TestAReplacementInAnotherZoneGetsItsShare(t *testing.T) {
	m := settledModel(t, 9, 3, 128)
	heir := m.newNode(8)
	heir.Zone = m.node(0).Zone
	m.lose(8)
	m.must(Join(heir))
	m.settle()
	if got, neighbours := m.load(8).Peers, m.load(0).Peers; 10*got < 8*neighbours {
		t.Errorf("it has %d peers, and another in its zone %d", got, neighbours)
	}
}

func TestAReplacementThatPausesWhileItIsFilledGetsItsShare(t *testing.T) {
	m := settledModel(t, 9, 3, 900)
	had := m.load(8).Peers
	m.join(8, 9)
	m.kill(8)
	m.run(time.Minute)
	clear(m.dead)
	m.run(time.Minute)
	m.settle()
	if got := m.load(8).Peers; 10*got < 9*had {
		t.Errorf("it has %d of its %d peers", got, had)
	}
}

func TestARebalanceWaitsForEachNodeThatIsSetAside(t *testing.T) {
	m := settledModel(t, 5, 1, 600)
	setAside := func(i int, aside bool) {
		m.root.Report(m.now, m.node(i).ID, meta.Report{AsideChanged: true, Aside: aside})
		m.settle()
	}
	want := func(peers ...int) {
		t.Helper()
		for i, want := range peers {
			if has := m.load(5 + i).Peers; has != want {
				t.Fatalf("%s has %d peers, and not %d", name(5+i), has, want)
			}
		}
	}
	m.join(5, 8)
	for _, i := range []int{0, 6, 7} {
		setAside(i, true)
	}
	m.must(Rebalance(0))
	m.settle()
	if want(375, 0, 0); m.load(0).Peers == 600 {
		t.Error("a node that is set aside has given up none of its peers")
	}
	m.failOver()
	setAside(6, false)
	want(375, 375, 0)
	setAside(7, false)
	if m.checkEven(); m.moves > 3*375*12/10 {
		t.Errorf("it took %d moves to place %d peers", m.moves, 3*375)
	}
}
