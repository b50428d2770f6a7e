package root

import (
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

const megabyte = 1 << 20

// reportRoom has some nodes say that each peer takes a megabyte, and how many they could hold.
func (m *model) reportRoom(from, to int, peers int64) {
	for i := from; i < to; i++ {
		m.root.Report(m.now, m.node(i).ID, meta.Report{Room: meta.Room{Limit: peers * megabyte, PerPeer: megabyte}})
	}
	m.decide()
}

func (m *model) mostPeers() (most int) {
	for _, l := range Plan(m.s).Nodes {
		most = max(most, l.Peers)
	}
	return most
}

func TestANodeStaysIfTheOthersHaveNoRoomForItsPeers(t *testing.T) {
	m := settledModel(t, 6, 1, 120)
	m.reportRoom(0, 6, 120)
	for _, cmd := range []Command{Drain(name(0)), Remove(name(0))} {
		if err := m.try(cmd); err == nil || !strings.Contains(err.Error(), "120 MiB of its 120 MiB") {
			t.Fatal(err)
		}
	}
	m.reportRoom(0, 6, 140)
	m.must(Remove(name(0)))
	if m.settle(); m.mostPeers() != 120 {
		t.Fatalf("a node has %d peers", m.mostPeers())
	}
}

func TestAFullFleetCanStillReplaceANode(t *testing.T) {
	m := settledModel(t, 6, 1, 120)
	m.join(6, 7)
	m.reportRoom(0, 7, 100)
	m.must(Remove(name(0)))
	if m.settle(); m.load(0).Peers > 0 || m.mostPeers() > 102 {
		t.Fatalf("%d peers are left, and a node has %d", m.load(0).Peers, m.mostPeers())
	}
}

func TestHealingStopsShortOfTheLimitAndGoesOnWhenThereIsRoom(t *testing.T) {
	for _, end := range []func(*model, ...int){(*model).kill, (*model).lose} {
		m := settledModel(t, 6, 1, 120)
		m.must(SetHealAfter(time.Second))
		m.reportRoom(0, 6, 120)
		end(m, 0)
		if m.run(time.Minute); m.mostPeers() != 108 || HealingLacksRoom(m.s) == nil {
			t.Fatalf("a node has %d peers, and the status says %v", m.mostPeers(), HealingLacksRoom(m.s))
		}
		m.reportRoom(1, 6, 200)
		if m.run(time.Minute); m.load(0).Peers > 0 || HealingLacksRoom(m.s) != nil {
			t.Fatalf("%d peers are left, and the status says %v", m.load(0).Peers, HealingLacksRoom(m.s))
		}
	}
}

func TestARebalanceGivesASmallNodeOnlyWhatFits(t *testing.T) {
	m := settledModel(t, 6, 1, 120)
	m.join(6, 7)
	m.reportRoom(0, 6, 200)
	m.reportRoom(6, 7, 50)
	m.must(Rebalance(0))
	if m.settle(); m.load(6).Peers != 45 {
		t.Fatalf("it has %d peers", m.load(6).Peers)
	}
}

func TestARebalanceIsPlannedAgainWhenALimitFalls(t *testing.T) {
	m := settledModel(t, 6, 1, 120)
	m.join(6, 7)
	m.reportRoom(0, 7, 200)
	m.must(Rebalance(1))
	m.reportRoom(6, 7, 50)
	if m.settle(); m.load(6).Peers != 45 {
		t.Fatalf("it has %d peers", m.load(6).Peers)
	}
}

func TestZoningThatDoesNotFitIsRefused(t *testing.T) {
	m := settledModel(t, 9, 3, 90)
	m.reportRoom(0, 9, 80)
	if err := m.try(SetZoning(new(meta.Quotas("0=3,1=2")), nil)); err == nil || !strings.Contains(err.Error(), "no room") {
		t.Fatal(err)
	}
}

func TestABackupThatDoesNotFitIsRefused(t *testing.T) {
	m := newModel(t, 10, 1, 5, 100)
	m.reportRoom(0, 10, 100)
	over := func(needed, limit int64) bool { return needed > limit }
	if err := CheckRestore(m.s.Since(0), 190*megabyte, over); err != nil {
		t.Error(err)
	}
	if err := CheckRestore(m.s.Since(0), 220*megabyte, over); err == nil || !strings.Contains(err.Error(), "110 MiB") {
		t.Error(err)
	}
}

func TestTheReplacementOfANodeThatIsLostDuringItsRemovalStaysWhileItIsNeeded(t *testing.T) {
	m := settledModel(t, 6, 1, 20)
	m.kill(5)
	m.must(Remove(name(0)))
	m.lose(0, 5)
	m.run(time.Minute)
	m.join(0, 1)
	if m.run(time.Minute); m.node(0).State != meta.Leaving || m.load(0).Peers == 0 {
		t.Fatalf("it is %v, with %d peers", m.node(0).State, m.load(0).Peers)
	}
	m.join(5, 6)
	if m.run(time.Minute); m.node(0).State != meta.Removed {
		t.Fatalf("with nodes enough, it is %v", m.node(0).State)
	}
}

func TestASmallerReplacementInheritsOnlyWhatFits(t *testing.T) {
	m := settledModel(t, 9, 3, 90)
	m.reportRoom(0, 9, 100)
	m.kill(0)
	small := m.newNode(0)
	small.Room.Limit = 20 * megabyte
	m.must(Join(small))
	m.run(time.Minute)
	if m.checkLists(5, 2); m.load(0).Peers != 18 {
		t.Fatalf("it has %d peers", m.load(0).Peers)
	}
}

// A node's first report of its peers' size comes up to a second after they have, and any other's report has the root plan again.
func TestAReplacementThatHasNotReportedItsPeersDoesNotCountAsEmpty(t *testing.T) {
	m := settledModel(t, 9, 3, 90)
	m.reportRoom(0, 9, 56) // The others have no room for what it leaves.
	m.kill(0)
	small := m.newNode(0)
	small.Room.Limit = 20 * megabyte
	m.must(Join(small))
	for round := range int64(60) {
		m.run(time.Second)
		m.reportRoom(1, 2, 56-round%2)
	}
	if m.load(0).Peers != 18 {
		t.Fatalf("it has %d peers", m.load(0).Peers)
	}
}

func TestARebalanceRelievesASmallNodeWithinItsZone(t *testing.T) {
	m := newModel(t, 6, 3, 3, 60)
	m.settle()
	m.reportRoom(1, 6, 100)
	m.reportRoom(0, 1, 20)
	m.must(Rebalance(0))
	if m.settle(); m.load(0).Peers != 18 {
		t.Fatalf("it has %d peers", m.load(0).Peers)
	}
}

func TestOneSmallNodeDoesNotKeepAnotherFromLeaving(t *testing.T) {
	for small := int64(20); small < 90; small++ {
		m := settledModel(t, 9, 3, 128)
		m.join(11, 12)
		m.reportRoom(0, 9, 400)
		m.reportRoom(0, 2, 90)
		m.reportRoom(11, 12, small)
		m.must(Rebalance(0))
		m.settle()
		for _, i := range []int{4, 8} {
			if err := m.try(Remove(name(i))); err != nil {
				t.Fatal(small, err)
			}
		}
	}
}
