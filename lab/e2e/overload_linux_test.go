package e2e

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/workload"
)

var (
	linkRate = flag.Int("link", 6, "megabytes a second that a node can send in BenchmarkOverloadOfAHotPool")
	hotRate  = flag.Int("hot-orders", 1500, "orders a second for the hot pool there")
)

// BenchmarkOverloadOfOrders offers several times as many orders as five nodes on one core can take, through more and more Go clients.
// Each client is then a modest one, as each of a large shop's gateways is.
func BenchmarkOverloadOfOrders(b *testing.B) {
	for _, count := range []int{1, 24, 100} {
		b.Run(fmt.Sprint("clients-", count), func(b *testing.B) {
			dialSellers(b, newStorm(b, false, 0).Cluster, count).offer(b, "fan", 3000, 12*time.Second, anyRow).report(b, "")
		})
	}
}

// BenchmarkOverloadThroughAFreeze stops a node for three seconds of such an overload, beside a light sale. It reports
// how long after the overload's end that sale last had a half second whose p99 was over twice the calm one.
func BenchmarkOverloadThroughAFreeze(b *testing.B) {
	const calm, overload, after, span = 3 * time.Second, 8 * time.Second, 6 * time.Second, 500 * time.Millisecond
	for _, count := range []int{1, 100} {
		b.Run(fmt.Sprint("clients-", count), func(b *testing.B) {
			s := newStorm(b, false, 0)
			sellers := dialSellers(b, s.Cluster, count)
			sellers.offer(b, "warm", 200, 2*time.Second, anyRow)
			var light rush
			var beside sync.WaitGroup
			beside.Go(func() { light = sellers.offer(b, "light", 100, calm+overload+after, anyRow) })
			time.Sleep(calm)
			beside.Go(func() {
				time.Sleep(3 * time.Second)
				s.Nodes()[1].Freeze()
				time.Sleep(3 * time.Second)
				s.Nodes()[1].Thaw()
			})
			sellers.offer(b, "fan", 3000, overload, anyRow).report(b, "")
			beside.Wait()
			usual, troubled := light.p99(0, calm), time.Duration(0)
			for at := time.Duration(0); at < after; at += span {
				if light.p99(calm+overload+at, calm+overload+at+span) > 2*usual {
					troubled = at + span
				}
			}
			b.ReportMetric(usual, "calm-p99-ms")
			b.ReportMetric(light.p99(calm+overload+2*time.Second, calm+overload+after), "p99-ms-from-2s-after")
			b.ReportMetric(troubled.Seconds(), "s-of-trouble-after")
		})
	}
}

// BenchmarkOverloadOfAHotPool has sellers offer more orders for one pool than its leader's link can carry. No seat or request key
// has that leader, as is usual in a large fleet. Its claims have long names, so that its link is full long before those of only four other nodes.
// Other shows sell meanwhile. It changes the loopback device, so it needs root and a network of its own:
//
//	unshare -n sh -c "ip link set lo up; go test ./lab/e2e -run '^$' -bench HotPool -benchtime 1x"
func BenchmarkOverloadOfAHotPool(b *testing.B) {
	b.Run("clients-20", func(b *testing.B) { overloadAHotPool(b, dialSellers, 20) })
	b.Run("gateways-4", func(b *testing.B) { overloadAHotPool(b, pipelineSellers, 4) })
}

func overloadAHotPool(b *testing.B, dial func(*testing.B, *devcluster.Cluster, int) sellers, count int) {
	const nodes, lasting = 5, 12 * time.Second
	if devices, _ := net.Interfaces(); slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }) {
		b.Skip("this needs a network namespace of its own")
	}
	c := devtest.Start(b, devcluster.Config{Nodes: nodes, Ensembles: 256, Attach: capLinks(b, nodes, *linkRate)})
	time.Sleep(2 * time.Second) // for the leaders to take their places
	views, err := c.Views(b.Context())
	devtest.Must(b, err)
	sellers, hot := dial(b, c, count), views.OfKey("{hot}").Leader
	var rows []string
	for i := range 5000 {
		if row := fmt.Sprintf("{row%d}", i); views.OfKey(row).Leader != hot {
			rows = append(rows, row)
		}
	}
	elsewhere := func() string { return rows[rand.IntN(len(rows))] }
	_, err = sellers[0]("POOL.SET", "{hot}pool", "100000000")
	devtest.Must(b, err)
	var others rush
	var beside sync.WaitGroup
	beside.Go(func() { others = sellers.offer(b, "other", 100, lasting, elsewhere) })
	sellers.offer(b, "fan", *hotRate, lasting, elsewhere, "{hot}pool").report(b, "")
	beside.Wait()
	others.report(b, "others-")
	setAside := 0
	for _, n := range c.Nodes() {
		for line := range strings.Lines(n.LogTail(1000)) {
			if strings.Contains(line, "this node is set aside") {
				setAside++
				b.Logf("%s led the pool at first. %s: %s", hot, n, line)
			}
		}
	}
	b.ReportMetric(float64(setAside), "set-aside")
	b.ReportMetric(0, "ns/op")
}

// capLinks limits what each node sends, to so many megabytes a second. A node's packets are known by a group id of its own.
func capLinks(b *testing.B, nodes, megabytes int) func(*devcluster.Node, *exec.Cmd) error {
	const firstGroup = 7001
	script := "tc qdisc add dev lo root handle 1: htb; nft add table ip links; nft add chain ip links out '{type filter hook output priority 0;}'"
	for group := firstGroup; group < firstGroup+nodes; group++ {
		script += fmt.Sprintf("; tc class add dev lo parent 1: classid 1:%d htb rate %dmbps burst 64k cburst 64k quantum 65536", group, megabytes)
		script += fmt.Sprintf("; nft add rule ip links out meta skgid %d meta priority set 1:%[1]d", group)
	}
	b.Cleanup(func() { exec.Command("sh", "-c", "tc qdisc del dev lo root; nft delete table ip links").Run() })
	if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		b.Skipf("this needs root, tc and nft: %v: %s", err, said)
	}
	return func(n *devcluster.Node, cmd *exec.Cmd) error {
		inGroup := exec.Command("setpriv", append([]string{"--clear-groups", fmt.Sprint("--regid=", firstGroup+n.Index), "--pdeathsig=keep"}, cmd.Args...)...)
		cmd.Path, cmd.Args = inGroup.Path, inGroup.Args
		return inGroup.Err
	}
}

// Each of the sellers sends a command, and waits for its reply.
type sellers []func(words ...string) (any, error)

func dialSellers(b *testing.B, cluster *devcluster.Cluster, count int) (all sellers) {
	for range count {
		c, err := client.Dial(b.Context(), client.Options{Addrs: cluster.Address()})
		devtest.Must(b, err)
		b.Cleanup(func() { c.Close() })
		all = append(all, func(words ...string) (any, error) { return c.Do(b.Context(), words...) })
	}
	return all
}

// pipelineSellers gives each a gateway, and one connection for all its callers.
func pipelineSellers(b *testing.B, cluster *devcluster.Cluster, count int) (all sellers) {
	for range count {
		socket, err := net.Dial("tcp", devtest.Gateway(b, cluster).Addr)
		devtest.Must(b, err)
		var sending sync.Mutex
		awaited := make(chan chan any, 1<<20)
		b.Cleanup(func() { socket.Close(); close(awaited) })
		go func() {
			in := bufio.NewReader(socket)
			for caller := range awaited {
				reply, _ := workload.ReadReply(in)
				caller <- reply
			}
		}()
		all = append(all, func(words ...string) (any, error) {
			answer := make(chan any, 1)
			sending.Lock()
			awaited <- answer
			socket.Write(request(words...))
			sending.Unlock()
			reply := <-answer
			if refusal, failed := reply.(client.ServerError); failed && refusal.Code() == "NOTAPPLIED" {
				return nil, errors.Join(client.ErrNotApplied, refusal)
			} else if failed {
				return nil, refusal
			}
			return reply, nil
		})
	}
	return all
}

// submit returns an error unless a basket applies.
func submit(send func(...string) (any, error), words []string) error {
	reply, err := send(words...)
	if numbers, _ := reply.([]any); err == nil && (len(numbers) == 0 || numbers[0] != int64(1)) {
		return fmt.Errorf("the reply is %v", reply)
	}
	return err
}

// A rush is what became of each order, in the order of their times.
type rush struct {
	perSecond int
	orders    []rushedOrder
}

type rushedOrder struct {
	// took is the hold's, in milliseconds.
	took       float64
	held, paid error
}

func anyRow() string { return fmt.Sprintf("{row%d}", rand.IntN(5000)) }

// offer sends orders at an even rate, and pays for each hold half a second later. Their keys get their tags from the function.
func (all sellers) offer(b *testing.B, name string, perSecond int, lasting time.Duration, tag func() string, pools ...string) rush {
	r := rush{perSecond, make([]rushedOrder, perSecond*int(lasting.Seconds()))}
	var fans sync.WaitGroup
	began := time.Now()
	for i := range r.orders {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		fans.Go(func() {
			c, o, fan, asked := all[i%len(all)], &r.orders[i], fmt.Sprint(name, i), time.Now()
			hold, pay := orderOf(fan, tag, pools)
			o.held = submit(c, hold)
			if o.took = time.Since(asked).Seconds() * 1000; o.held == nil {
				time.Sleep(500 * time.Millisecond)
				o.paid = submit(c, pay)
			}
		})
	}
	fans.Wait()
	return r
}

// orderOf returns a hold of three seats that nobody else wants, and its payment.
func orderOf(fan string, tag func() string, pools []string) (hold, pay []string) {
	hold, pay = []string{"CAS.DO", tag() + "hold:" + fan}, []string{"CAS.DO", tag() + "pay:" + fan}
	for i := range 3 {
		seat := fmt.Sprintf("%s%s.%d", tag(), fan, i)
		hold = append(hold, "IFVER", seat, "0", "SET", seat, "held", "PX", "60000")
		pay = append(pay, "IFEQ", seat, "held", "SET", seat, "sold")
	}
	limit := tag() + fan + "limit"
	hold, pay = append(hold, "TAKE", limit, limit+":claim", "3", "OF", "6", "PX", "60000"), append(pay, "PERSIST", limit+":claim")
	for _, pool := range pools {
		claim := pool + fan + strings.Repeat("-", 900)
		hold, pay = append(hold, "TAKE", pool, claim, "3", "PX", "60000"), append(pay, "PERSIST", claim)
	}
	return hold, pay
}

// p99 is that of the holds that were sent between two times. One that has failed counts as five seconds.
func (r rush) p99(from, to time.Duration) float64 {
	var took []float64
	for _, o := range r.orders[int(from.Seconds()*float64(r.perSecond)):int(to.Seconds()*float64(r.perSecond))] {
		if took = append(took, o.took); o.held != nil {
			took[len(took)-1] = 5000
		}
	}
	return quantile(took, 0.99)
}

func (r rush) report(b *testing.B, prefix string) {
	var sold, unpaid, unknown float64
	took := []float64{0}
	for _, o := range r.orders {
		switch {
		case errors.Is(o.held, client.ErrNotApplied):
		case o.held != nil:
			unknown++
		case o.paid != nil:
			if unpaid++; unpaid <= 3 {
				b.Log("a payment has failed:", o.paid)
			}
		default:
			sold, took = sold+1, append(took, o.took)
		}
	}
	b.ReportMetric(sold*float64(r.perSecond)/float64(len(r.orders)), prefix+"sold/s")
	b.ReportMetric(unpaid, prefix+"payments-failed")
	b.ReportMetric(unknown, prefix+"holds-unknown")
	b.ReportMetric(quantile(took, 0.99), prefix+"won-p99-ms")
}

// BenchmarkNoOverload sends a sale that five nodes can carry, through a mishap after its first three seconds. No hold should be turned away.
func BenchmarkNoOverload(b *testing.B) {
	type mishap struct {
		name    string
		lasting time.Duration
		change  func(*fault.State)
	}
	lateBy := func(delay time.Duration) func(*fault.State) {
		return func(s *fault.State) {
			for i := range 5 {
				s.From[fmt.Sprint("n", i)] = fault.Link{Delay: delay}
			}
		}
	}
	for _, m := range []mishap{
		{"a-freeze", 2 * time.Second, nil},
		{"all-disks-stall-for-200ms", 200 * time.Millisecond, func(s *fault.State) { s.Stalled = true }},
		{"commits-of-60ms", 4 * time.Second, lateBy(30 * time.Millisecond)},
		{"commits-of-110ms", 4 * time.Second, lateBy(55 * time.Millisecond)},
		{"syncs-of-100ms", 4 * time.Second, func(s *fault.State) { s.SyncDelay = 100 * time.Millisecond }},
	} {
		b.Run(m.name, func(b *testing.B) {
			var faults [5]fault.Switch
			c := devtest.Start(b, devcluster.Config{Nodes: len(faults), Ensembles: 256, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error { return faults[n.Index].Attach(cmd) }})
			time.Sleep(2 * time.Second) // for the leaders to take their places
			var beside sync.WaitGroup
			defer beside.Wait()
			beside.Go(func() {
				if time.Sleep(3 * time.Second); m.change == nil {
					c.Nodes()[1].Freeze()
					defer c.Nodes()[1].Thaw()
				}
				for i := 0; i < len(faults) && m.change != nil; i++ {
					faults[i].Change(m.change)
					defer func() { faults[i].Change(func(s *fault.State) { *s = fault.State{} }) }()
				}
				time.Sleep(m.lasting)
			})
			dialSellers(b, c, 10).offer(b, "fan", 500, 8*time.Second, anyRow).report(b, "")
			b.ReportMetric(0, "ns/op")
		})
	}
}
