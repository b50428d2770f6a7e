package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
)

var generatedSizes = flag.Uint64("sizes", 24, "how many sizes of disks and repairs to generate")

// judgeDisk does for a node what its store would, on a disk that is full at the given size of the keys.
func judgeDisk(n *node, full int64) {
	brim, level := full+full/16, room.Plenty
	if needs := n.core.DiskNeeds(); needs > brim {
		level = room.Overfull
	} else if needs > full {
		level = room.Full
	}
	n.core.SetDiskCapacity(full, full+full/8)
	n.core.SetDiskBrim(brim)
	n.core.SetDiskRoom(level)
}

// A node misses the overwriting of some or all of its keys, and a little growth. Its disk is not full with the result.
func TestANodeWithRoomForItsKeysCatchesUpWhateverItHasMissed(t *testing.T) {
	t.Parallel()
	for seed := range *generatedSizes {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			p := calm(5, 5)
			p.ensembles, p.repairLimits = 1+r.IntN(16), repair.Limits{Keys: 16, Bytes: 8 << 10}
			value := make([]byte, 200+r.IntN(4000))
			keys := (1<<20 + r.IntN(1<<20)) / p.ensembles / len(value)
			missed, percentFull := keys*(50+r.IntN(51))/100, int64(80+r.IntN(19))
			tell(t, p, func(s *story) {
				s.settle()
				cast, c := s.nodes, s.nodes[2]
				writeAll := func(op bulk) {
					for id := range quorum.EnsembleID(p.ensembles) {
						n := s.leader(id)
						n.step(func() { n.takeOn(id, &kv.Request{Op: op, Finish: func(kv.Outcome, quorum.NodeID) {}}) })
					}
					s.pass(s.lease)
				}
				writeAll(bulk{count: keys, value: value})
				c.crash()
				s.pass(s.leases(4))
				writeAll(bulk{count: missed, value: value})
				writeAll(bulk{first: keys, count: 1})
				full := cast[0].core.DiskNeeds() * 100 / percentFull
				c.boot()
				caughtUp := s.within(5*time.Minute, func() bool {
					judgeDisk(c, full)
					s.require(c.core.DiskNeeds() < full+full/4, "the keys and drafts take %d bytes of %d", c.core.DiskNeeds(), full)
					for id := range quorum.EnsembleID(p.ensembles) {
						if !c.peer(id).Proven() || c.peer(id).Mark != cast[0].peer(id).Mark {
							return false
						}
					}
					return true
				})
				s.require(caughtUp, "%d ensembles of %d keys have not caught up with %d each, on a disk that is %d%% full", p.ensembles, keys, missed, percentFull)
				judgeDisk(c, ample)
			})
		})
	}
}
