package node

import (
	"os"
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is a trial of a loop for each lane, which takes all that has queued for it in one go. It is only for
// measuring, since a read may overtake a write of its own chain that is still queued.
//
// TUTTI_LOOPS=requests hands the loops only requests, and TUTTI_LOOPS=all also the messages of other nodes.
var loopsTakeRequests, loopsTakeParcels = os.Getenv("TUTTI_LOOPS") != "", os.Getenv("TUTTI_LOOPS") == "all"

type inbox struct {
	wake chan struct{}

	mu sync.Mutex
	work
}

type work struct {
	submissions []core.Submission
	deliveries  []delivery
}

type delivery struct {
	from   quorum.NodeID
	parcel *core.Parcel
	done   *sync.WaitGroup
}

func (n *Node) offer(requests []*kv.Request) {
	var addressed laneSet
	for _, req := range requests {
		id := n.owner(req.Slot)
		i := core.LaneIndex(id, len(n.lanes))
		in := &n.lanes[i].inbox
		in.mu.Lock()
		in.submissions = append(in.submissions, core.Submission{Ensemble: id, Request: req})
		in.mu.Unlock()
		addressed |= 1 << i
	}
	for i, l := range n.lanes {
		signalIf(addressed&(1<<i) != 0, l.inbox.wake)
	}
}

// offerParcels returns when they have been delivered, since they point into the caller's buffer.
func (n *Node) offerParcels(from quorum.NodeID, parcels []core.Parcel) {
	var done sync.WaitGroup
	for i := range parcels {
		if in := &n.lanes[i].inbox; !parcels[i].Empty() {
			done.Add(1)
			in.mu.Lock()
			in.deliveries = append(in.deliveries, delivery{from, &parcels[i], &done})
			in.mu.Unlock()
			signalIf(true, in.wake)
		}
	}
	done.Wait()
}

func (l *lane) loop() {
	var taken work
	var hints []table.Hint
	for {
		select {
		case <-l.inbox.wake:
		case <-l.node.closing.Done():
			return
		}
		l.inbox.mu.Lock()
		taken, l.inbox.work = l.inbox.work, work{taken.submissions[:0], taken.deliveries[:0]}
		l.inbox.mu.Unlock()
		lanes{l}.visit(1, func(int, *lane) {
			for _, d := range taken.deliveries {
				l.core.Deliver(d.from, d.parcel)
				d.done.Done()
			}
			for some := range slices.Chunk(taken.submissions, 32) {
				hints = hints[:0]
				for _, s := range some {
					hints = append(hints, s.Hints...)
				}
				for l.node.core.Prefetch(hints); len(some) > 0; {
					some = l.core.Submit(some...)
				}
			}
		})
		l.node.follow()
	}
}
