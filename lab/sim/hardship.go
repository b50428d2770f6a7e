package sim

import (
	"io"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// The lasting faults of endure.go hit only a minority of each list, and all else is well meanwhile. These
// runs go further, in two ways that a majority which runs and can talk must also bear. Either most or
// all of a list is slow, while a minority may be faulty too. Or sound machines reboot beside a faulty one.
// Their clusters are larger, since a whole list is set aside only where most other nodes are quick.

// RunHardship plays one seed of those runs. If trace is not nil, the run is told to it event by event.
func RunHardship(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.params = drawParams(w.rand)
	w.repairLimits = repairLimitsOf(seed)
	w.tokens, _ = restartsOf(seed, w.lease)
	act := w.slowDownAList
	w.peers, w.healAfter, w.valueBytes = pick(w.rand, 3, 5, 5), 0, pick(w.rand, 8, 200)
	switch seed % 4 {
	case 0:
		w.founders, w.ensembles = 2*w.peers+2, 4*w.peers
		w.latency, w.syncTime = 200*time.Microsecond, 200*time.Microsecond
	case 1:
		w.founders, w.ensembles = w.peers+w.rand.IntN(3), pick(w.rand, 2, 6)
	default:
		act = w.rebootBesideAFault
		w.peers, w.founders = 5, pick(w.rand, 5, 5, 6, 7)
	}
	return w.try(func() {
		w.found()
		w.settle()
		act()
		for _, n := range w.nodes {
			w.healLastingFault(n)
		}
		w.sitOutProbations()
		w.recoverAndAudit()
	})
}

// sitOutProbations ends the faults, and waits for the nodes that have relapsed. All else must heal
// within the usual patience, and each of those gets only as much longer as its relapses have earned it.
func (w *world) sitOutProbations() {
	w.endFaults()
	due := w.now + w.patience()
	w.settleExcusing(func(n *node) bool { return n.addedProbation() > 0 })
	aside := func(n *node) bool { return n.up() && n.core.Status().Aside != "" }
	for ; slices.ContainsFunc(w.nodes, aside); w.pass(w.lease) {
		for _, n := range w.nodesWhere(aside) {
			w.require(w.now <= due+n.addedProbation(), "no recovery: %v is still set aside after its probation", n)
		}
	}
}

// addedProbation returns how much longer than a first one the node's probation may be. It does not ask
// the node, which could be wrong about that.
func (n *node) addedProbation() time.Duration {
	const first, mostDoublings = 10 * time.Second, 4
	relapses := max(n.core.Stats().SetAside, 1) - 1
	return first<<min(relapses, mostDoublings) - first
}

// slowDownAList makes most or all members of one ensemble slow. A minority may get a lasting fault too.
func (w *world) slowDownAList() {
	id := pick(w.rand, w.ledgers...).id
	list := slices.Clone(w.latest.Ensemble(id).View.Old)
	w.rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	lag, stepTime := w.drawLag()
	for _, id := range list[:pick(w.rand, len(list), len(list), len(list)-1, len(list)/2+1)] {
		w.after(w.upTo(w.leases(pick(w.rand, 0.0, 4))), func() { lag(w.node(id)) })
	}
	var victims []*node
	for _, id := range list[len(list)-w.rand.IntN(len(list)/2+1):] {
		n, fault := w.node(id), pick(w.rand, "lasting crash", pick(w.rand, slices.Sorted(maps.Keys(lastingFaults))...))
		victims = append(victims, n)
		w.after(w.upTo(w.leases(16)), func() {
			w.note(n, fault)
			lastingFaults[fault](n)
		})
	}
	// Members that are set aside stand only after 8 leases, if another seems able to. Each faulty
	// member may then spoil one election, and being set aside may cost one more.
	election := w.leases(outageLeases) + 12*(w.latency+w.syncTime) + 4*stepTime
	allowed := w.leases(8) + time.Duration(2+len(victims))*election
	w.enduredAt = w.now + w.leases(16) + 2*allowed

	watch := w.startWatch(id)
	watch.largeOdds = 0
	var committed table.Seq
	w.whileEnduring(func() {
		// On the slowest disks a write outlasts its request's patience, and is committed all the same.
		if n := w.leader(id); n != nil && stepTime > w.lease && n.peer(id).Committed().Seq > committed {
			committed, watch.servedAt = n.peer(id).Committed().Seq, w.now
		}
		if w.count(list, func(n *node) bool { return !n.up() || n.core.Status().Aside != "" }) == len(list) {
			w.reach("whole list set aside")
		}
		w.require(w.now-watch.servedAt <= allowed, "no progress: with its members slow and only %v faulty, ensemble %d has taken no write for %.1f leases",
			victims, id, float64(w.now-watch.servedAt)/float64(w.lease))
		// An answer waits for two syncs only where the disk is in use.
		w.shop()
	})
}

// drawLag returns a way to be slow, and about how long a request and its answer may then take.
func (w *world) drawLag() (lag func(*node), stepTime time.Duration) {
	if w.chance(0.4) {
		// Two leases would be a stall.
		sync := w.leases(pick(w.rand, 0.5, 0.9, 1.1, 1.5, 1.95)) - w.syncTime
		w.note(nil, "slow disks in a majority", sync)
		return func(n *node) { n.limp.sync = sync }, 2 * sync
	}
	name := pick(w.rand, slices.Sorted(maps.Keys(lags))...)
	w.note(nil, "lag in a majority", name)
	return lags[name], w.lease
}

// rebootBesideAFault gives one node of five a lasting fault, and reboots the others one at a time. Each
// must soon be proven again, or the ensemble would have less to spare with every reboot.
func (w *world) rebootBesideAFault() {
	w.enduredAt = w.now + w.leases(2*enduranceLeases)
	victim := w.leader(pick(w.rand, w.ledgers...).id)
	if victim == nil || w.chance(0.2) {
		victim = w.anyNode((*node).member)
	}
	fault := pick(w.rand, "lasting loss by size", pick(w.rand, slices.Sorted(maps.Keys(lastingFaults))...))
	w.after(w.upTo(w.leases(pick(w.rand, 1.0, 12))), func() {
		w.note(victim, fault)
		lastingFaults[fault](victim)
	})
	var watches []*lookout
	for _, l := range w.ledgers {
		watches = append(watches, w.startWatch(l.id))
	}
	m := &machines{w: w, dead: victim}
	var bootsAt time.Duration
	w.whileEnduring(func() {
		for _, lookout := range watches {
			lookout.demandProgress([]*node{victim, m.rebooted}, 2)
		}
		if !m.recovered() {
			allowed := w.leases(4*outageLeases) + 100*(w.latency+w.syncTime)
			w.require(w.now-bootsAt <= allowed, "no progress: with only %v faulty, %v is not proven %.1f leases after its reboot",
				victim, m.rebooted, float64(w.now-bootsAt)/float64(w.lease))
			return
		}
		members := w.latest.Ensemble(quorum.EnsembleID(w.rand.IntN(w.ensembles))).View.Old
		if n := w.node(pick(w.rand, members...)); n != victim && w.chance(0.1) {
			w.note(n, "reboot beside a lasting fault")
			m.rebooted, bootsAt = n, w.now+w.upTo(w.leases(pick(w.rand, 0.1, 3, 12)))
			n.crash()
			n.loseMemory()
			w.after(bootsAt-w.now, n.boot)
		}
	})
}
