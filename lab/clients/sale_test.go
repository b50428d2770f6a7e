package clients

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// clientTimeout is shorter than a failover, so a client that has it leaves late copies of its writes.
const clientTimeout = 500 * time.Millisecond

// sellers take part in TestSale, beside the callers.
var sellers = []caller{{"impatient go-redis", func(t testing.TB, addr string) sender {
	c := redis.NewClient(&redis.Options{Addr: addr, DialTimeout: clientTimeout, ReadTimeout: clientTimeout, WriteTimeout: clientTimeout})
	t.Cleanup(func() { c.Close() })
	return goRedisSender(c)
}}}

// TestSale has every library race for the same seats at two gateways, through a freeze, a crash and a rebalance.
// Each must go on selling while the faults last, and every seat must end up with its one buyer.
func TestSale(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{})
	gateways := []*devcluster.Node{devtest.Gateway(t, cluster), devtest.Gateway(t, cluster)}
	s := &sale{t: t, libraries: slices.Concat(callers, sellers), owners: make(map[string]string), sold: make(map[string]int)}
	ctx, stop := context.WithCancel(t.Context())
	var selling sync.WaitGroup
	defer selling.Wait()
	defer stop()
	for _, l := range s.libraries {
		for i, gateway := range gateways {
			send := l.open(t, gateway.Addr)
			selling.Go(func() { s.sell(ctx, l.name, i, send) })
		}
	}
	s.awaitSales("at the start")

	frozen, killed := cluster.Nodes()[0], cluster.Nodes()[1]
	frozen.Freeze()
	s.awaitSales("with a node frozen")
	frozen.Thaw()
	devtest.Must(t, cluster.WaitHealthy(devtest.Context(t)))
	gateways[0].Freeze()
	time.Sleep(2 * clientTimeout)
	s.awaitSales("with a gateway frozen")
	gateways[0].Thaw()
	killed.Kill()
	s.awaitSales("with a node dead")
	devtest.Must(t, killed.Start(devtest.Context(t)))
	rebalance(t, cluster)
	s.awaitSales("after a rebalance")

	s.closed.Store(true)
	selling.Wait()
	s.audit(cluster)
}

// rebalance adds a node, and moves ensembles to it.
func rebalance(t *testing.T, cluster *devcluster.Cluster) {
	ctx := devtest.Context(t)
	added, err := cluster.Add(ctx, 1)
	devtest.Must(t, err)
	devtest.Must(t, cluster.WaitAgreed(ctx))
	_, err = cluster.Admin(ctx, "rebalance", "--wait")
	devtest.Must(t, err)
	devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
		views, err := cluster.Views(ctx)
		for _, v := range views.Ensembles {
			if v.Leader == added[0].Name {
				return nil
			}
		}
		return fmt.Errorf("the new node leads nothing (%v)", err)
	}))
}

// sale is what the sellers have been told.
type sale struct {
	t         *testing.T
	libraries []caller
	orders    atomic.Int64
	closed    atomic.Bool

	mu      sync.Mutex
	owners  map[string]string // the order that bought each seat
	sold    map[string]int    // orders, by library
	refused int
}

// Orders that start at about the same time want overlapping pairs of seats in one row.
const ordersPerRow, seatsPerRow = 6, 8

func seat(row int64, n int) string { return fmt.Sprintf("{row%d}:%d", row, n) }

func (s *sale) sell(ctx context.Context, name string, seller int, send sender) {
	for ; !s.closed.Load(); time.Sleep(2 * time.Millisecond) {
		n, first := s.orders.Add(1), rand.IntN(seatsPerRow-1)
		o := order{id: fmt.Sprint(strings.ReplaceAll(name, " ", "-"), "-", seller, "-", n), seats: []string{seat(n/ordersPerRow, first), seat(n/ordersPerRow, first+1)}}
		if err := s.attempt(ctx, name, send, o); err != nil {
			if ctx.Err() == nil {
				s.t.Errorf("%s: %v", o.id, err)
			}
			return
		}
	}
}

func (s *sale) attempt(ctx context.Context, name string, send sender, o order) (err error) {
	ctx, cancel := context.WithTimeout(ctx, devtest.Patience)
	defer cancel()
	if o.version, err = send.step(ctx, "hold", o); err != nil {
		return err
	}
	if o.version != 0 && rand.IntN(4) == 0 {
		_, err = send.step(ctx, "release", o)
		return err
	}
	if o.version != 0 {
		if confirmed, err := send.step(ctx, "confirm", o); confirmed == 0 {
			return fmt.Errorf("lost its hold (%v)", err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.version == 0 {
		s.refused++
		return nil
	}
	s.sold[name]++
	for _, seat := range o.seats {
		if other, taken := s.owners[seat]; taken {
			return fmt.Errorf("bought %s, and so did %s", seat, other)
		}
		s.owners[seat] = o.id
	}
	return nil
}

// awaitSales waits until each library has sold enough to have met every node's rows.
func (s *sale) awaitSales(when string) {
	const enough = 30
	tally := func() map[string]int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return maps.Clone(s.sold)
	}
	before := tally()
	devtest.Must(s.t, devcluster.Until(devtest.Context(s.t), 20*time.Millisecond, func() error {
		now := tally()
		for _, l := range s.libraries {
			if now[l.name] < before[l.name]+enough && !s.t.Failed() {
				return fmt.Errorf("%s has stopped selling %s", l.name, when)
			}
		}
		return nil
	}))
}

// audit reads every row. A seat that nobody bought must be free, though a copy of a hold can
// arrive after the hold has been refused or released.
func (s *sale) audit(cluster *devcluster.Cluster) {
	ctx := devtest.Context(s.t)
	c, err := client.Dial(ctx, client.Options{Addrs: cluster.Address()})
	devtest.Must(s.t, err)
	defer c.Close()
	for row := range s.orders.Load()/ordersPerRow + 1 {
		var seats []string
		for n := range seatsPerRow {
			seats = append(seats, seat(row, n))
		}
		items, err := c.MGet(ctx, seats...)
		devtest.Must(s.t, err)
		for i, item := range items {
			state, rest, _ := strings.Cut(string(item.Value), ":")
			id, _, _ := strings.Cut(rest, ":")
			if owner := s.owners[seats[i]]; (owner != "" || state != "") && (state != "sold" || id != owner) {
				s.t.Errorf("%s is %q, but its buyer is %q", seats[i], item.Value, owner)
			}
		}
	}
	if s.refused == 0 {
		s.t.Error("no two orders ever wanted the same seat")
	}
	s.t.Logf("sold %v, and refused %d", s.sold, s.refused)
}
