package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/repair"
)

// params is what one seed makes of the world. Each seed turns only some faults on, and at its
// own rates, because faults in full mixture mask each other: nothing gets far enough to go wrong.
type params struct {
	// preparesAll is that of every caller.
	preparesAll                      bool
	founders, peers, ensembles, keys int
	lease, healAfter                 time.Duration
	noPush                           bool
	// noSnapshot is as in a quiet store, whose snapshot is seldom due. Otherwise that soon saves what a peer forgot to.
	noSnapshot bool
	// tokens gives every node a runtime directory, and resumeAfter is the cluster's setting.
	tokens      bool
	resumeAfter time.Duration
	// withMajority is the cluster's --resume-with-majority.
	withMajority bool

	// storm is how long faults are made for. The gaps are means, and zero means never.
	storm, calmFirst              time.Duration
	requestGap, faultGap, taskGap time.Duration
	// valueBytes is the size of the largest values; large ones make repairs take several parts.
	valueBytes int
	holds      bool
	// repairLimits is zero for the defaults. Small ones make a few dozen keys a large ensemble.
	repairLimits repair.Limits
	// zones is how many the nodes are dealt out to, or zero.
	zones int
	// memoryLimit is zero, for none, except in stories.
	memoryLimit int64

	latency, syncTime time.Duration
	// staggered lets other events come between the parts of a sync: the snapshot, and the cut and the release of each lane.
	staggered bool
	// inOrder keeps each lane first in, first out, as TCP would.
	inOrder                       bool
	loss, duplication, straggling float64
	drift                         bool
	// wildClocks sets every system clock at random during the storm. Nothing is then promised of when dates end.
	wildClocks bool

	// faults and tasks name the kinds that are turned on.
	faults, tasks []string
	// ambushOdds is the chance that a message of the kinds in ambushKinds sets off a fault.
	ambushOdds  float64
	ambushKinds uint32
	// disaster adds a second act, in which more disks are lost than the protocol tolerates.
	disaster bool
	// upgrading is set while nodes come with the old release.
	upgrading bool
}

func drawParams(r *rand.Rand) params {
	const ms, µs = time.Millisecond, time.Microsecond
	p := params{
		peers: pick(r, 1, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5), ensembles: pick(r, 1, 1, 2, 3), keys: pick(r, 1, 2, 3, 6),
		lease: pick(r, 200*ms, 500*ms, 500*ms, 1000*ms), noPush: r.IntN(6) == 0,
		valueBytes: 8, holds: r.IntN(2) == 0,
		inOrder: r.IntN(2) == 0, drift: r.IntN(3) == 0, disaster: r.IntN(16) == 0,
		loss: pick(r, 0, 0, 0, 0.01, 0.05, 0.2), duplication: pick(r, 0, 0, 0.02, 0.2), straggling: pick(r, 0, 0, 0.005, 0.05),
		ambushOdds: pick(r, 0, 0.01, 0.05, 0.3), ambushKinds: r.Uint32() & r.Uint32(),
	}
	leases := func(choices ...float64) time.Duration { return time.Duration(pick(r, choices...) * float64(p.lease)) }
	p.founders = max(1, p.peers+pick(r, -2, 0, 0, 0, 0, 1, 1, 1, 2, 2, 4))
	p.healAfter = leases(0, 0, 2, 6)
	p.storm, p.calmFirst = leases(10, 20, 30), leases(0, 3, 3, 3)
	p.requestGap, p.faultGap, p.taskGap = leases(0.08, 0.2, 0.2, 1), leases(0.3, 1, 1, 3), leases(0, 0.5, 2, 5)
	p.latency, p.syncTime = pick(r, 200*µs, 2*ms, p.lease/50, p.lease/12), pick(r, 200*µs, 4*ms, p.lease/50, p.lease/8)
	if r.IntN(50) == 0 {
		p.valueBytes, p.keys, p.ensembles, p.requestGap = 48<<10, 24, 1, p.storm/50
	}
	p.wildClocks = r.IntN(2) == 0
	p.faults, p.tasks = some(r, faults), some(r, tasks)
	p.staggered = r.IntN(2) == 0
	return p
}

// repairLimitsOf gives every third seed small steps of repair.
func repairLimitsOf(seed uint64) repair.Limits {
	if seed%3 != 0 {
		return repair.Limits{}
	}
	keys := 4 << (seed / 3 % 3)
	return repair.Limits{Keys: keys, Bytes: 24 * keys}
}

// some returns a few of the names, about half or all; never none.
func some[T any](r *rand.Rand, kinds map[string]T) []string {
	all := slices.Sorted(maps.Keys(kinds))
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:pick(r, 1, 2, 3, len(all)/2, len(all)/2, len(all))]
}
