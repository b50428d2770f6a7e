package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
)

// A node serves a connection in order, and cannot tell a gateway's callers apart. So a run that is not
// ordinary gets a connection to itself, where the node can make it wait. There are only so many places
// for such runs, and the gateway shares them among its callers by what the nodes say that they cost.
const (
	// placeCost is the most that a run is expected to cost if it needs one place. The runs of a caller
	// whose last ones cost more take more places, so few of those are under way, and one soon ends.
	placeCost = time.Millisecond
	// A first run is taken to be a little costly, so that a crowd of newcomers cannot fill every place.
	mostPlacesOfARun, placesOfAFirstRun = 25, 3
	// placesPerNode leaves spare connections for runs that have been given up and are still being served.
	placesPerNode = client.MaxCostly / 2
	// allPlaces keeps the connections to a large cluster within the descriptors that are set aside.
	allPlaces = 4096
)

// places has a queue for each node, so that one which is frozen holds up no run for another.
type places struct {
	ledger *fair.Ledger
	byNode sync.Map // of *fair.Queue, by address
}

func (p *places) of(cluster *client.Client, slot int) *fair.Queue {
	addr := cluster.SlotLeader(slot)
	q, known := p.byNode.Load(addr)
	if !known {
		count := min(allPlaces/len(cluster.Addrs()), placesPerNode)
		q, _ = p.byNode.LoadOrStore(addr, p.ledger.NewQueue(fair.Capacity{Window: time.Duration(count) * placeCost}))
	}
	return q.(*fair.Queue)
}

// permit is a run's stay in a node's queue. The zero permit is none.
type permit struct {
	queue    *fair.Queue
	expected time.Duration
}

func (p permit) taken() bool { return p.queue != nil }

// placeFor returns the place that a caller's next run would take.
func (c *caller) placeFor(cluster *client.Client, slot int) permit {
	expected := placesOfAFirstRun * placeCost
	if lately := time.Duration(c.lately.Load()); lately > 0 {
		expected = min(max(lately, placeCost), mostPlacesOfARun*placeCost)
	}
	return permit{c.gateway.places.of(cluster, slot), expected}
}

// runsAreBrief reports whether the caller's last costly runs proved so cheap that its scripts should be tried as ordinary commands.
func (c *caller) runsAreBrief() bool {
	const brief = 10 * time.Microsecond
	lately := time.Duration(c.lately.Load())
	return lately > 0 && lately < brief
}

// leave gives up a place, if it is one, after a run of the given cost.
func (c *caller) leave(p *permit, cost time.Duration) {
	if p.taken() {
		p.queue.Leave(c.charged, p.expected, cost)
		*p = permit{}
	}
}

// noteCost keeps a moving average, since a busy machine can make any one run seem costly.
func (c *caller) noteCost(cost time.Duration) {
	lately := cmp.Or(c.lately.Load(), int64(cost))
	c.lately.Store(max((3*lately+int64(cost))/4, 1))
}

// noteCutShort is for a run that a node had no time to finish. That may have cost little only because it spent its time on
// conflicts with the others. Few such runs then get as much done as many, and each ends far sooner.
func (c *caller) noteCutShort() {
	c.lately.Store(max(c.lately.Load(), int64(mostPlacesOfARun*placeCost)))
}

// inTurn runs ask once one of the gateway's other queues has room, unless ctx ends first.
// The caller is charged for as long as ask takes.
func (c *caller) inTurn(ctx context.Context, q *fair.Queue, ask func()) {
	if !q.Enter(ctx, c.charged, placeCost) {
		return
	}
	began := time.Now()
	ask()
	q.Leave(c.charged, placeCost, time.Since(began))
}
