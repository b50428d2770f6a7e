//go:build audit

package main

// The faults. An episode starts with a healthy cluster, and is over when that is healthy again.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	lease    = 350 * time.Millisecond
	failover = 2 * time.Second // "about a lease", read generously; it is also the target of tutti chaos
	patience = 60 * time.Second
)

type backup struct {
	dir      string
	from, to int64
	holds    []longHold
	flags    []string // for its restore
}

// X is a running scenario.
type X struct {
	*load
	r       *rand.Rand
	v       *views
	p       *probes
	market  *market
	name    string   // of the episode
	inner   []string // the rest of it: "drain+kill" kills during a drain
	backups []backup
	rests   []string // promises about the data that the scenario's episodes have tried
}

func (x *X) some(n int) (ns []*Proc) {
	for _, i := range x.r.Perm(len(x.nodes))[:n] {
		ns = append(ns, x.nodes[i])
	}
	return ns
}
func (x *X) but(ns ...*Proc) []*Proc {
	return slices.DeleteFunc(slices.Clone(x.nodes), func(n *Proc) bool { return slices.Contains(ns, n) })
}
func (x *X) wait(lo, hi int) { time.Sleep(d(lo + x.r.IntN(hi-lo+1))) }

// leader returns a node that leads something, and has not been set aside.
func (x *X) leader() *Proc {
	for t := now(); ; time.Sleep(d(100)) {
		for _, n := range x.some(len(x.nodes)) {
			if m := n.metrics(); m["tutti_ensembles_leading"] > 1 && m["tutti_set_aside"] == 0 || now()-t > 20000*ms {
				logf("victim %s", n)
				return n
			}
		}
	}
}
func (x *X) two() []*Proc {
	n := x.leader()
	rest := x.but(n)
	return []*Proc{n, rest[x.r.IntN(len(rest))]}
}

// serving runs a fault through which every ensemble must go on taking writes, but for one outage of at most limit.
// It is not checked for a fault inside one that allows no service.
func (x *X) serving(ids string, limit time.Duration, p *probes, fault func()) {
	from := now()
	if fault(); overlap("outage", "", from, now()) > 0 {
		return
	}
	p.await(10 * time.Second)
	gap, text := p.outage(from, now())
	checked(ids, "faults served through", 1)
	if checked(ids, "worst outage, ms", gap/ms); gap > int64(limit) {
		broken(ids, "in %s, %s; %v is allowed", x.name, text, limit)
	}
}
func (x *X) minority(fault func()) { x.serving("P52", failover, x.p, fault) }

// outage runs a fault during which no service is due, until it has resumed.
func (x *X) outage(fault func()) {
	defer begin("outage", "").end()
	fault()
	x.resumes("", patience)
}

// resumes waits for every ensemble to take a write, and restarts the nodes that refuse their disks meanwhile.
func (x *X) resumes(ids string, limit time.Duration) {
	t := now()
	for x.p.stale(t+20*ms) > 0 && now()-t-overlap("stall disk", "", t, now()) < int64(limit) {
		x.mend()
		time.Sleep(d(20))
	}
	checked(ids, "worst time to resume, ms", (now()-t)/ms)
	if n := x.p.stale(t + 20*ms); n > 0 && ids != "" {
		out, _ := x.cli(10*time.Second, "status")
		broken(ids, "in %s, %d ensembles had not resumed after %v: %s", x.name, n, limit, oneLine(out))
	}
}

// tries notes that the data has been through a fault. The verdict is that of the histories.
func (x *X) tries(ids string) {
	checked(ids, "such faults", 1)
	x.rests = append(x.rests, strings.Fields(ids)...)
}

func (x *X) admin(args ...string) bool {
	out, code := x.cli(3*patience, args...)
	if code != 0 {
		logf("tutti %v: status %d: %s", args, code, oneLine(out[max(0, len(out)-500):]))
	}
	return code == 0
}

// insist repeats a command that faults may interrupt.
func (x *X) insist(ids string, args ...string) {
	for try := 0; !x.admin(args...); try++ {
		if time.Sleep(time.Second); try == 4 {
			broken(ids, "in %s, tutti %v failed five times", x.name, args)
			return
		}
	}
}

// mend follows the runbook: a node that refuses its damaged directory is started with an empty one.
func (x *X) mend() {
	for _, n := range x.nodes {
		if n.done != nil && !n.alive() && !n.killed.Load() {
			if n.mayExit.Load() {
				expect("P77 P78", n.code == 78, "%s, with a damaged disk, exited with status %d, not 78: %s", n, n.code, n.lastWords())
			}
			if n.code == 78 {
				n.wipe()
				n.mayExit.Store(false)
			}
			start(n)
		}
	}
}

// settle waits until the cluster is healthy, and checks that all its nodes then come to the same views.
func (x *X) settle() bool {
	x.resumes("", patience)
	for t, restarted := now(), int64(0); ; {
		x.mend()
		out, code := x.cli(20*time.Second, "status", "--healthy", "--wait", "1s")
		if code == 0 && !slices.ContainsFunc(x.nodes, func(n *Proc) bool { return !n.alive() }) {
			break
		}
		// A node that has often been set aside waits for minutes. The runbook says that a restart ends that.
		for _, n := range x.nodes {
			if now()-max(t, restarted) > 3000*ms && n.metrics()["tutti_set_aside"] == 1 && n.metrics()["tutti_set_aside_total"] > 1 {
				logf("restarting %s, which is on probation", n)
				term(n)
				start(n)
				restarted = now()
			}
		}
		if now()-t > int64(patience) {
			details, _ := x.cli(20*time.Second, "status", "--details")
			os.WriteFile(outPath("stuck.txt"), []byte(details), 0o644)
			broken("P63", "not healthy %v after %s had ended; %d probed ensembles take no writes: %s", patience, x.name, x.p.stale(now()-3000*ms), oneLine(out))
			return false
		}
	}
	checked("P63", "episodes after which the cluster healed", 1)
	t, newest := now(), 0.0
	for _, n := range x.nodes {
		newest = max(newest, n.metrics()["tutti_metadata_revision"])
	}
	for _, n := range x.nodes {
		for n.metrics()["tutti_metadata_revision"] < newest && now()-t < 20000*ms {
			time.Sleep(d(20))
		}
	}
	took := now() - t - overlap("stall disk", "", t, now())
	if checked("B5 P66", "worst time for a revision to reach all, ms", took/ms); took > 10000*ms {
		broken("B5 P66", "after %s, revision %v had not reached every node in %.1f s", x.name, newest, secs(took))
	}
	return true
}

// still waits until no node is set aside, and no leadership has moved for a while.
func (x *X) still() {
	for t, last := now(), -1.0; now()-t < 45000*ms; time.Sleep(d(1600)) {
		moves := x.total("tutti_elections_total", "tutti_handovers_total")
		if moves == last && x.total("tutti_set_aside") == 0 {
			return
		}
		last = moves
	}
}

func (x *X) run(parts []string) {
	f := episodes[parts[0]]
	if f == nil {
		must(fmt.Errorf("there is no episode %q", parts[0]))
	}
	resultMu.Lock()
	result.Faults[parts[0]]++
	resultMu.Unlock()
	x.inner = parts[1:]
	f(x)
}

// in runs the rest of the episode, or just lets time pass.
func (x *X) in(lo, hi int) {
	if len(x.inner) == 0 {
		x.wait(lo, hi)
	} else {
		x.wait(100, 400)
		x.run(x.inner)
	}
}

func (x *X) isolate(ns ...*Proc) { drop(between(ns, x.but(ns...))...) }

// deposed writes through the other nodes to ensembles that a node has led, and then reads from that node, which may not know.
// It is called before the fault, and returns a function to call after it.
func (x *X) deposed(n *Proc) (wait func()) {
	led := map[int]bool{}
	doc, _ := x.v.poll(n)
	for _, e := range doc.Ensembles {
		led[int(e.ID)] = e.Leader == n.name
	}
	var wg sync.WaitGroup
	var over atomic.Bool
	others := x.but(n)
	for i := range 12 {
		g := newGroup("deposed")
		for try := 0; !led[x.ensembleOf(g.tag)] && try < 100; try++ {
			g = newGroup("deposed")
		}
		reader, writer := newPlain(x.Cluster, "direct", d(12000)), newPlain(x.Cluster, "direct", d(3000))
		read := func() { reader.route[reader.routeOf(g.tag)] = n.addr(); reader.once(g, "", []Micro{readAll}) }
		read()
		wg.Go(func() {
			for try := 0; !over.Load() && try < 300; try++ {
				writer.route[writer.routeOf(g.tag)] = others[try%len(others)].addr()
				if time.Sleep(d(10)); i%3 == 0 || writer.once(g, "", []Micro{{Op: "set", K: []int{0}, V: newID(0)}}).Out == OK {
					read()
				}
			}
			reader.close()
			writer.close()
		})
	}
	return func() { over.Store(true); wg.Wait() }
}

// cutOff isolates a minority, which must answer nothing.
func (x *X) cutOff(ns ...*Proc) {
	defer x.deposed(ns[0])()
	x.minority(func() {
		x.isolate(ns...)
		var without []*span
		for _, n := range ns {
			without = append(without, begin("nomajority", n.name))
		}
		x.wait(2500, 3000)
		for _, s := range without {
			s.end()
		}
		drop()
	})
}

// withoutMajority is called once every ensemble has lost its majority.
func (x *X) withoutMajority(lo, hi int) {
	defer begin("nomajority", "").end()
	x.wait(1000, 1000)
	done := make(chan int)
	go func() { _, code := x.cli(d(lo-1000), "status"); done <- code }()
	x.wait(lo-1000, hi-1000)
	expect("P75", <-done != 0, "status exited 0 in %s", x.name)
}

// spoil gives a stopped node a bad disk.
func (x *X) spoil(n *Proc, how string) {
	if how == "any" {
		how = []string{"old", "old", "empty", "damaged", "damaged"}[x.r.IntN(5)]
	}
	switch x.tries("P2"); {
	case how == "old" && len(n.snaps) > 0:
		from := n.snaps[x.r.IntN(len(n.snaps))]
		sh("rm -rf %s; cp -a %s %[1]s", n.dir, from)
		logf("%s has the disk of %s", n, filepath.Base(from))
	case how == "damaged":
		n.mayExit.Store(true)
		logf("%s: %s", n, n.damage(x.r))
	default:
		n.wipe()
		logf("%s has an empty disk", n)
	}
}

// snapshots copies disks, for use as old ones, while nothing else is wrong.
func (x *X) snapshots(ns ...*Proc) {
	for _, n := range ns {
		if len(n.snaps) == 0 || x.r.IntN(3) == 0 {
			n.snapshot()
			x.p.await(5 * time.Second)
		}
	}
	if !strings.Contains(x.name, "+") { // a move would have to end first
		x.admin("status", "--healthy", "--wait", "30s")
	}
}

func badDisks(how string) func(*X) {
	return func(x *X) {
		ns := x.two()
		x.snapshots(ns...)
		x.wait(500, 500)
		x.minority(func() {
			kill(ns...)
			for _, n := range ns {
				x.spoil(n, how)
			}
			start(ns...)
			x.wait(1000, 1000)
		})
	}
}

// sharp lets writes reach three disks only. Two of those then go bad, and the third comes back last.
func sharp(byCut bool) func(*X) {
	return func(x *X) {
		ns := x.some(5)
		x.snapshots(ns[1:3]...)
		x.outage(func() {
			if byCut {
				x.isolate(ns[3:]...)
			} else {
				kill(ns[3:]...)
			}
			x.wait(1200, 1500)
			if kill(ns[1:3]...); byCut {
				x.isolate(ns[0])
			} else {
				powerCut(ns[0])
			}
			x.spoil(ns[1], "old")
			x.spoil(ns[2], []string{"old", "any"}[x.r.IntN(2)])
			start(ns[1:]...)
			x.wait(2000, 2500)
			drop()
			start(ns[0])
		})
	}
}

// background runs something beside a fault. The function that it returns waits for it.
func (x *X) background(f func()) (wait func()) {
	done := make(chan struct{})
	go func() { defer close(done); f() }()
	return func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(d(50)):
				x.mend()
			}
		}
	}
}

// moving runs a command that moves peers, and the rest of the episode once a joint view shows.
func (x *X) moving(ids string, args ...string) {
	x.serving(ids, failover, x.p, func() {
		wait := x.background(func() { x.insist(ids, args...) })
		for i := 0; i < 400 && x.v.joints() == 0; i++ {
			time.Sleep(d(5))
		}
		if len(x.inner) > 0 {
			checked(ids, "faults that met a pending view", b2i(x.v.joints() > 0))
			x.run(x.inner)
		}
		wait()
	})
	x.tries(ids)
	x.inner = nil
}

func (p *Proc) isIn(v view) bool { return slices.Contains(slices.Concat(v.Lists...), p.name) }

type status struct {
	RootLeader     string `json:"root_leader"`
	HealAfter      string `json:"heal_after"`
	ResumeAfter    string `json:"resume_after"`
	Address, Lease string
	Peers          int
	Upgrade        struct {
		Version int `json:"cluster_version"`
	}
	Ensembles struct{ Serving, Moving, Queued int }
	Nodes     []struct {
		Name, State, ID string
		Peers           int
	}
}

// even rebalances, and checks how that ends.
func (x *X) even(ids string) {
	if !x.settle() {
		return
	}
	args := []string{"rebalance", "--wait"}
	if len(x.inner) > 0 && x.ens < 1000 { // so that it lasts as long as the fault
		args = append(args, "--max-moves", "3")
	}
	x.moving(ids, args...)
	x.admin("status", "--healthy", "--wait", "60s")
	out, _ := x.cli(patience, "status", "--json")
	var s status
	json.Unmarshal([]byte(out), &s)
	mean := float64(5*x.ens) / float64(len(x.nodes))
	for _, n := range s.Nodes {
		if off := max(float64(n.Peers)-mean, mean-float64(n.Peers)); n.State == "active" {
			expect("P69", off <= max(mean/10, 1), "after %s, %s has %d peers, and the mean is %.1f", x.name, n.Name, n.Peers, mean)
		}
	}
	doc, _ := x.v.poll(x.nodes[0])
	pending := slices.IndexFunc(doc.Ensembles, func(v view) bool { return len(v.Lists) > 1 })
	expect(ids, pending < 0 && s.Ensembles.Moving+s.Ensembles.Queued == 0, "after %s a view is still pending: %+v", x.name, s.Ensembles)
}

func (x *X) clientPorts() string {
	var ports []string
	for _, n := range slices.Concat(x.nodes, x.gates) {
		ports = append(ports, itoa(n.port))
	}
	return "{" + strings.Join(ports, ",") + "}"
}
func clientFault(rule string) func(*X) {
	return func(x *X) {
		defer begin("outage", "clients").end() // No timer may stand still for it.
		s := begin("clientnet", "")
		drop(fmt.Sprintf(rule, x.clientPorts()))
		x.in(600, 1500)
		drop()
		x.wait(2500, 2500) // the kernel sends again what was lost, also from sockets that have been closed
		s.end()
	}
}

// lag makes one node slow. Its leaderships must leave within 3 s.
func lag(slow func(x *X, n *Proc, ctx context.Context)) func(*X) {
	return func(x *X) {
		n := x.leader()
		x.serving("P53", 3*time.Second+time.Second, x.p, func() {
			ctx, heal := context.WithCancel(context.Background())
			from, led := now(), now()
			var wg sync.WaitGroup
			wg.Go(func() { slow(x, n, ctx) })
			for now()-from < 8000*ms && now()-led < 1000*ms {
				if t := now(); n.metrics()["tutti_ensembles_leading"] > 0 {
					led = t
				}
				time.Sleep(d(50))
			}
			took := led - from - overlap("stall disk", "", from, led)
			if checked("P53", "worst time until its leaderships had left, ms", took/ms); took > 3000*ms {
				broken("P53", "in %s, %s still led %.2f s after it became slow (the machine stalled %.2f s of that)", x.name, n, secs(led-from), secs(led-from-took))
			}
			heal()
			wg.Wait()
			x.healHooks()
		})
		if x.name == "late" && n.metrics()["tutti_set_aside_total"] == 1 { // after a first probation, it leads again
			for t := now(); n.metrics()["tutti_ensembles_leading"] == 0 && now()-t < 40000*ms; {
				time.Sleep(d(200))
			}
			expect("P53", n.metrics()["tutti_ensembles_leading"] > 0, "%s led nothing 40 s after it was well again", n)
		}
	}
}
func stutter(ctx context.Context, n *Proc, pause, gap int) {
	for ctx.Err() == nil {
		freeze(n)
		nap(pause*3/4, pause*5/4)
		thaw(n)
		nap(gap*3/4, gap*5/4)
	}
}

// pair gives each of two nodes a lasting fault of any kind. The other three are well, so service must go on.
func pair(x *X) {
	ns, p := x.two(), x.bigProbes()
	defer p.over.Store(true)
	ctx, heal := context.WithCancel(context.Background())
	var rules []string
	var wg sync.WaitGroup
	from := func(to, sender *Proc, l link) {
		to.afflict(func(f *faults) {
			if f.From == nil {
				f.From = map[string]link{}
			}
			f.From[sender.name] = l
		})
	}
	both := func(n *Proc, out, in link) {
		for _, other := range x.but(n) {
			if out != (link{}) {
				from(other, n, out)
			}
			if in != (link{}) {
				from(n, other, in)
			}
		}
	}
	kinds := strings.Fields("kill freeze starved mute deaf late latein thin thinin lossy mtu mtuin slowdisk hungdisk clock")
	chosen := []string{kinds[x.r.IntN(len(kinds))], kinds[x.r.IntN(len(kinds))]}
	if len(x.inner) == 2 {
		chosen = x.inner
	}
	x.name = "pair+" + strings.Join(chosen, "+")
	logf("%s on %v", x.name, ns)
	x.serving("P52 P53 P54", 3*time.Second+time.Second, p, func() {
		for pass := range 2 { // first the faults that need every node to answer
			for i, n := range ns {
				if (pass == 1) != slices.Contains(kinds[:3], chosen[i]) {
					continue
				}
				switch peers := fmt.Sprintf("meta skgid %d tcp sport != {%d,%d}", n.gid, n.port, n.port+2); chosen[i] {
				case "kill":
					kill(n)
				case "freeze":
					freeze(n)
				case "starved":
					wg.Go(func() { stutter(ctx, n, 90, 10) })
				case "mute":
					both(n, link{Loss: 1}, link{})
				case "deaf":
					both(n, link{}, link{Loss: 1})
				case "late":
					both(n, link{Delay: d(150)}, link{})
				case "latein":
					both(n, link{}, link{Delay: d(150)})
				case "thin":
					both(n, link{BytesPerSecond: 30_000}, link{})
				case "thinin":
					both(n, link{}, link{BytesPerSecond: 30_000})
				case "lossy":
					rules = append(rules, peers+" numgen random mod 100 < 25")
				case "mtu":
					rules = append(rules, peers+" meta length > 1500")
				case "mtuin": // of the connections that others have opened to it
					rules = append(rules, fmt.Sprintf("tcp dport %d meta length > 1500", n.port+1))
				case "slowdisk":
					n.afflict(func(f *faults) { f.SyncDelay = d(300) })
				case "hungdisk":
					n.afflict(func(f *faults) { f.Stalled = true })
				case "clock":
					n.afflict(func(f *faults) { f.WallOffset = time.Minute })
				default:
					must(fmt.Errorf("a pair has no fault %q", chosen[i]))
				}
			}
			if pass == 0 {
				drop(rules...)
			}
		}
		x.wait(6000, 6000)
		heal()
		wg.Wait()
		thaw(ns...)
		drop()
		x.healHooks()
		start(ns...)
	})
	x.inner = nil
}

// slowElection kills a minority while some of the other disks take just over a lease to sync. Leaders can commit with such disks,
// so new ones must be elected. Each step of an election waits for them, which is why it is given 15 s.
func slowElection(slow, dead int) func(*X) {
	return func(x *X) {
		ns, delay := x.two()[:dead], d(380+x.r.IntN(60))
		x.outage(func() {
			for _, n := range append(x.but(ns...), ns...)[:slow] {
				n.afflict(func(f *faults) { f.SyncDelay = delay })
			}
			x.wait(4000, 4000)
			kill(ns...)
			x.wait(1500, 1500)
			// A write may time out on such disks, so it is enough that each ensemble answers a read.
			var down atomic.Int64
			parallel(x.ens, x.ens, func(e int) {
				served := until(15*time.Second, func() bool { _, err := x.steady.call(d(2000), "GET", "{"+x.tagIn("s", e)+"}"); return err == nil })
				down.Add(b2i(!served))
			})
			expect("P52 P104", down.Load() == 0, "in %s, %d of %d ensembles had no leader 15 s after %v died, with syncs of %v", x.name, down.Load(), x.ens, ns, delay)
			x.healHooks()
			start(ns...)
		})
	}
}

func (x *X) sends(n *Proc, l link) {
	for _, to := range x.but(n) {
		to.afflict(func(f *faults) { f.From = map[string]link{n.name: l} })
	}
}
func (x *X) healHooks() {
	for _, n := range x.nodes {
		if n.hooked {
			n.afflict(func(f *faults) { *f = faults{} })
		}
	}
}

// bigProbes writes more than fits in a small packet.
func (x *X) bigProbes() *probes {
	p := startProbes(x.Cluster, "a writer of 4 KiB", 16, 4096, x.steady.probe)
	p.await(5 * time.Second)
	return p
}

func (x *X) gateway() *Proc { return x.gates[x.r.IntN(len(x.gates))] }

func wrongClocks(offset time.Duration) func(*X) {
	return func(x *X) {
		ns := x.two()
		for _, n := range ns {
			n.afflict(func(f *faults) { f.WallOffset = offset })
		}
		x.tries("P19")
		if len(x.inner) > 0 && x.inner[0] == "apart" { // with a sound node that they outnumber
			x.outage(func() {
				x.isolate(append(ns, x.but(ns...)[0])...)
				x.wait(1000, 1000)
				kill(ns...)
				start(ns...)
				x.wait(4000, 4000)
				drop()
			})
		} else {
			x.in(3000, 3000)
		}
		x.wait(1000, 1000)
		x.healHooks()
	}
}

var episodes map[string]func(*X)

func init() {
	episodes = map[string]func(*X){
		"calm": func(x *X) { x.still(); defer begin("calm", "").end(); x.wait(4000, 4000) },

		// Processes.
		"kill": func(x *X) {
			n := x.leader()
			x.minority(func() {
				kill(n)
				x.wait(1000, 1000)
				_, code := x.cli(5*time.Second, "status", "--healthy")
				expect("P75", code != 0, "status --healthy exited 0 with %s dead", n)
				x.wait(1200, 1500)
				start(n)
			})
		},
		"kill2":   func(x *X) { ns := x.two(); x.minority(func() { kill(ns...); x.wait(2300, 2600); start(ns...) }) },
		"reboot":  func(x *X) { n := x.leader(); x.minority(func() { powerCut(n); x.wait(0, 600); start(n) }) },
		"reboot2": func(x *X) { ns := x.two(); x.minority(func() { powerCut(ns...); x.wait(0, 600); start(ns...) }) },
		"term":    func(x *X) { n := x.leader(); x.minority(func() { term(n); x.wait(0, 1000); start(n) }) },
		"freeze": func(x *X) {
			n := x.leader()
			defer x.deposed(n)()
			x.minority(func() { freeze(n); x.wait(2300, 3000); thaw(n) })
		},
		"freeze2": func(x *X) { ns := x.two(); x.minority(func() { freeze(ns...); x.wait(2300, 3000); thaw(ns...) }) },
		"hiccups": func(x *X) { // about as long as a lease, or as a plain client's patience
			x.minority(func() {
				for range 4 {
					n := x.some(1)[0]
					freeze(n)
					x.wait(50, 600)
					thaw(n)
					x.wait(200, 400)
				}
			})
		},
		"freeze8s": func(x *X) {
			n := x.leader()
			checked("B6", "ensembles led by nodes that froze for 8 s", x.v.leads()[n.name])
			x.serving("B6 P52", failover, x.p, func() {
				freeze(n)
				t := now()
				for time.Sleep(d(2000)); x.v.leads()[n.name] > 0 && now()-t < 8000*ms; {
					time.Sleep(d(100))
				}
				expect("B6", x.v.leads()[n.name] == 0, "%d ensembles had no new leader 8 s after %s froze", x.v.leads()[n.name], n)
				time.Sleep(time.Duration(t + 8000*ms - now()))
				thaw(n)
				x.wait(3000, 3000)
			})
		},
		"freezeall": func(x *X) {
			x.outage(func() {
				freeze(x.nodes...)
				x.wait(500, 3000)
				for _, n := range x.some(len(x.nodes)) {
					thaw(n)
					x.wait(0, 200)
				}
				x.resumes("P52", 5*time.Second)
			})
		},
		"crashloop": func(x *X) {
			n := x.leader()
			x.minority(func() {
				for range 6 {
					[]func(...*Proc){kill, powerCut}[x.r.IntN(2)](n)
					start(n)
					x.wait(0, 700)
				}
			})
		},
		"prefer": func(x *X) {
			x.minority(func() {
				for _, n := range x.some(2) {
					x.cli(5*time.Second, "prefer", n.name)
				}
				x.admin("rebalance", "--wait")
			})
		},
		"rolling": func(x *X) {
			x.still()
			defer begin("rolling", "").end()
			for _, n := range x.some(len(x.nodes)) {
				term(n)
				start(n)
				x.insist("P62", "status", "--healthy", "--wait", "30s")
			}
		},
		"rollready": func(x *X) {
			x.still()
			defer begin("rollready", "").end()
			for _, n := range x.some(len(x.nodes)) {
				term(n)
				start(n)
				expect("P82", until(patience, n.ready), "%s did not become ready", n)
			}
		},
		"killall": func(x *X) {
			x.outage(func() { kill(x.nodes...); x.wait(0, 500); start(x.nodes...); x.resumes("P59", 20*time.Second) })
			x.tries("P50")
		},
		"powercut": func(x *X) { // slow syncs leave much to lose
			x.outage(func() {
				delay := d([]int{0, 40, 150, 150}[x.r.IntN(4)])
				for _, n := range x.nodes {
					n.afflict(func(f *faults) { f.SyncDelay = delay })
				}
				x.wait(500, 900)
				powerCut(x.nodes...)
				x.healHooks()
				start(x.nodes...)
				x.resumes("P1 P59", 20*time.Second)
			})
			x.tries("P1")
		},
		"kill3": func(x *X) {
			ns := x.some(3)
			x.outage(func() {
				kill(ns...)
				s := begin("dead3", "")
				x.withoutMajority(7000, 7000)
				s.end()
				start(ns...)
				x.resumes("P59", 20*time.Second)
			})
		},
		"freeze3": func(x *X) {
			ns := x.some(3)
			x.outage(func() {
				freeze(ns...)
				x.wait(20, 20)
				x.withoutMajority(2500, 3000)
				thaw(ns...)
				x.resumes("P52", 5*time.Second)
			})
		},
		"dead": func(x *X) { // one machine is dead, and others reboot in turn
			ns := x.some(3)
			x.outage(func() {
				kill(ns[0])
				for _, n := range ns[1:] {
					x.wait(1500, 2000)
					powerCut(n)
					start(n)
					x.resumes("P58", 10*time.Second)
					x.wait(1500, 1500)
				}
				start(ns[0])
			})
		},
		"dead2": func(x *X) { // needs --runtime-dir
			ns := x.some(4)
			x.outage(func() {
				kill(ns[:2]...)
				x.wait(1000, 1000)
				for _, n := range ns[2:] {
					[]func(...*Proc){kill, term}[x.r.IntN(2)](n)
					start(n)
					x.resumes("P57", 10*time.Second)
				}
				start(ns...)
			})
		},
		"resume": func(x *X) {
			x.insist("P60", "set", "--resume-after", "2s")
			x.wait(1000, 1000)
			ns := x.some(len(x.nodes))
			x.snapshots(ns[1])
			x.outage(func() {
				powerCut(ns...)
				x.spoil(ns[1], "old")
				start(ns[1:]...)
				x.resumes("P60", 15*time.Second)
				start(ns[0])
			})
			x.tries("P60")
			x.settle()
			x.snapshots(ns[1:3]...) // these remember the setting
			x.insist("P61", "set", "--resume-after", "0")
			x.outage(func() {
				powerCut(ns...)
				x.spoil(ns[1], "old")
				x.spoil(ns[2], "old")
				start(ns[1:]...)
				expect("P61", x.p.stale(now()) > 0 && !x.p.await(5*time.Second), "service resumed without %s, although --resume-after was off", ns[0])
				start(ns[0])
			})
		},

		// The network between nodes.
		"isolate":  func(x *X) { x.cutOff(x.leader()) },
		"isolate2": func(x *X) { x.cutOff(x.two()...) },
		"mute": func(x *X) { // it hears all, and nobody hears it
			n := x.leader()
			x.minority(func() { x.sends(n, link{Loss: 1}); x.wait(2500, 3000); x.healHooks() })
		},
		"deaf": func(x *X) {
			n, from := x.leader(), map[string]link{}
			for _, other := range x.but(n) {
				from[other.name] = link{Loss: 1}
			}
			defer x.deposed(n)()
			x.minority(func() { n.afflict(func(f *faults) { f.From = from }); x.wait(2500, 3000); x.healHooks() })
		},
		"halfcut": func(x *X) { // the connections that one node has opened lose its packets, or those that others have opened lose theirs
			n := []*Proc{x.leader()}
			x.minority(func() {
				drop([][]string{toward(n, x.nodes), toward(x.nodes, n)}[x.r.IntN(2)]...)
				x.wait(2500, 3000)
				drop()
			})
		},
		"bridge": func(x *X) { // two pairs that reach each other only through the rest
			ns := x.some(4)
			x.minority(func() { drop(between(ns[:2], ns[2:])...); x.wait(2500, 3000); drop() })
		},
		"flap": func(x *X) {
			n := x.leader()
			x.minority(func() {
				for range 6 {
					x.isolate(n)
					x.wait(100, 500)
					drop()
					x.wait(50, 400)
				}
			})
		},
		"shatter": func(x *X) {
			ns := x.some(5)
			x.outage(func() {
				drop(append(between(ns[:2], ns[2:]), between(ns[2:4], ns[4:])...)...)
				x.withoutMajority(2500, 3000)
				drop()
				x.resumes("P52", 10*time.Second)
			})
		},
		"mtu": func(x *X) { // one node's large packets to other nodes vanish
			n, p := x.leader(), x.bigProbes()
			defer p.over.Store(true)
			x.serving("P54", 2*time.Second+time.Second, p, func() {
				drop(fmt.Sprintf("meta skgid %d tcp sport != {%d,%d} meta length > 1500", n.gid, n.port, n.port+2))
				x.wait(5000, 5000)
				out, _ := x.cli(10*time.Second, "status")
				expect("P54", strings.Contains(out, "SET ASIDE"), "5 s into %s, status does not say that %s is set aside: %s", x.name, n, oneLine(out))
				drop()
			})
		},
		"misleading": func(x *X) { // status, asked through the smaller side of a partition first
			ns := x.two()
			x.isolate(ns...)
			x.wait(2500, 2500)
			addrs := []string{ns[0].addr()}
			for _, n := range x.but(ns[0]) {
				addrs = append(addrs, n.addr())
			}
			out, _ := tutti(20*time.Second, "status", "--addr", strings.Join(addrs, ","))
			if x.p.await(2 * time.Second) {
				expect("P76", !strings.Contains(out, "recover --lost"), "with %v cut off, every ensemble takes writes and every node answers the operator, but status says: %s", ns, oneLine(strings.Split(out, "\n")[0]+" ... "+out[max(0, strings.Index(out, "Unavailable")):]))
			}
			drop()
		},

		// Slow nodes.
		"late": lag(func(x *X, n *Proc, _ context.Context) { x.sends(n, link{Delay: d(100)}) }),
		"thin": lag(func(x *X, n *Proc, _ context.Context) { x.sends(n, link{BytesPerSecond: 30_000}) }),
		"slowdisk": lag(func(x *X, n *Proc, _ context.Context) {
			n.afflict(func(f *faults) { f.SyncDelay = d(200) })
		}),
		"lossy": lag(func(x *X, n *Proc, ctx context.Context) {
			var rules []string
			for _, r := range between([]*Proc{n}, x.nodes) {
				rules = append(rules, r+" numgen random mod 100 < 15")
			}
			drop(rules...)
			<-ctx.Done()
			drop()
		}),
		"starved": lag(func(x *X, n *Proc, ctx context.Context) { stutter(ctx, n, 90, 10) }), // a tenth of the CPU, as under a quota
		"pauses":  lag(func(x *X, n *Proc, ctx context.Context) { stutter(ctx, n, 100, 230) }),
		"pair":    pair,
		"latelist": func(x *X) { // all five peers of an ensemble are late, and are a minority of the nodes
			doc, _ := x.v.poll(x.nodes[0])
			late, l := map[string]link{}, link{Delay: d(30 + x.r.IntN(40))}
			for _, name := range doc.Ensembles[1+x.r.IntN(x.ens)].Lists[0] {
				late[name] = l
			}
			x.serving("P52", 3*time.Second+time.Second, x.p, func() {
				for _, n := range x.nodes {
					n.afflict(func(f *faults) { f.From = late })
				}
				x.in(14000, 14000)
				x.healHooks()
			})
		},

		// Elections that are hard to win.
		"slowelection":  slowElection(5, 1),
		"slowelection2": slowElection(1, 2),

		// The network between clients and servers.
		"droprequests": clientFault("tcp dport %s"),
		"dropreplies":  clientFault("tcp sport %s"),
		"proxies": func(x *X) {
			proxyFaults.Store(&proxyFault{hold: d(2500), stall: .02, cutLate: .03, cutReply: .03, cutMid: .01})
			x.in(3000, 3000)
			proxyFaults.Store(nil)
		},
		"clientcut": func(x *X) {
			n, c := x.leader(), dialGo(x.Cluster, "127.0.0.9", false, d(3), d(200), d(3000))
			defer c.Close()
			p := startProbes(x.Cluster, "a cut-off Go client", 16, 10, func(args ...string) bool { _, err := c.call(d(2000), args...); return err == nil })
			defer p.over.Store(true)
			p.await(5 * time.Second)
			x.serving("P39", failover, p, func() {
				drop(fmt.Sprintf("ip saddr 127.0.0.9 tcp dport %d", n.port), fmt.Sprintf("ip daddr 127.0.0.9 tcp sport %d", n.port))
				c.at = "~"
				var wg sync.WaitGroup
				for until := now() + 4500*ms; now() < until; time.Sleep(d(10)) { // its timeouts must be final through tunnels too
					wg.Go(func() {
						if g := newGroup("ledger"); c.do(g, "", Micro{Op: "casset", K: []int{0, 1}, Ver: []int64{0, 0}, V: newID(0)}).Out != OK {
							x.steady.do(g, "", readAll)
						}
					})
				}
				drop()
				wg.Wait()
			})
		},
		"gatewaycut": func(x *X) {
			n, g := x.leader(), x.gateway()
			p := startProbes(x.Cluster, "a cut-off gateway", 12, 10, func(args ...string) bool {
				c := dial(g.addr())
				return c != nil && c.call(args...) == "OK" && c.Close() == nil
			})
			defer p.over.Store(true)
			p.await(5 * time.Second)
			x.serving("P39", failover, p, func() { drop(toward([]*Proc{g}, []*Proc{n})...); x.wait(3500, 3500); drop() })
		},

		// Gateways.
		"gatewaykill": func(x *X) {
			g := x.gateway()
			x.wait(0, 300)
			kill(g)
			x.tries("P43")
			x.in(300, 1000)
			start(g)
			x.wait(500, 500)
		},
		"gatewayterm": func(x *X) {
			g, t := x.gateway(), now()
			term(g)
			took := now() - t - overlap("stall", "", t, now())
			if checked("P50", "worst time to exit, ms", took/ms); took > 3000*ms {
				broken("P50", "in %s, %s took %.2f s to exit", x.name, g, secs(took))
			}
			start(g)
			x.wait(700, 700)
		},
		"gatewayfreeze": func(x *X) { g := x.gateway(); freeze(g); x.in(300, 3000); thaw(g); x.wait(700, 700) },
		"slowsyncs": func(x *X) { // writes stay under way for long, and leaders keep their leases
			x.outage(func() {
				delay := d(250 + x.r.IntN(300))
				for _, n := range x.some(len(x.nodes) - 2) {
					n.afflict(func(f *faults) { f.SyncDelay = delay })
				}
				x.wait(int(2*delay/time.Millisecond), int(2*delay/time.Millisecond))
				for _, e := range x.r.Perm(x.ens)[:2] {
					t := time.Now()
					if _, err := x.steady.call(d(3000), "SET", "{"+x.tagIn("s", e)+"}", "1"); err == nil {
						expect("B1", time.Since(t) >= delay, "a write was acknowledged in %v, while a majority took %v to sync", time.Since(t), delay)
					}
				}
				x.in(1000, 1500)
				x.healHooks()
			})
		},

		// Disks.
		"old":      badDisks("old"),
		"empty":    badDisks("empty"),
		"damaged":  badDisks("damaged"),
		"sharp":    sharp(false),
		"sharpcut": sharp(true),
		"powercutbad": func(x *X) {
			ns := x.some(2)
			x.snapshots(ns...)
			x.wait(500, 500)
			x.outage(func() {
				powerCut(x.nodes...)
				for _, n := range ns {
					x.spoil(n, "any")
				}
				start(x.nodes...)
				x.resumes("P1 P59", 30*time.Second)
			})
			x.tries("P1")
		},
		"hungdisk": func(x *X) {
			n := x.leader()
			x.serving("P54 P55", 2*time.Second+time.Second, x.p, func() {
				n.afflict(func(f *faults) { f.Stalled = true })
				x.wait(3500, 3500)
				x.healHooks()
			})
		},
		"hungdisks3": func(x *X) {
			x.outage(func() {
				ns := x.some(3)
				for _, n := range ns {
					n.afflict(func(f *faults) { f.Stalled = true })
				}
				x.wait(100, 100)
				for _, e := range x.r.Perm(x.ens)[:3] {
					_, err := x.steady.call(d(700), "SET", "{"+x.tagIn("s", e)+"}", "1")
					expect("B1", err != nil, "a write was acknowledged while the disks of %v were stalled", ns)
				}
				if x.r.IntN(2) == 0 {
					powerCut(ns...)
				}
				x.healHooks()
				start(ns...)
			})
		},
		"failedsync": func(x *X) {
			n := x.leader()
			x.minority(func() {
				n.killed.Store(true)
				n.afflict(func(f *faults) { f.FailSyncs = true })
				for t := now(); n.alive() && now()-t < 5000*ms; {
					time.Sleep(d(10))
				}
				expect("P55", !n.alive(), "%s still runs 5 s after its syncs began to fail", n)
				kill(n)
				x.healHooks()
				start(n)
			})
		},

		// Clocks.
		"ahead":  wrongClocks(time.Hour),
		"behind": wrongClocks(-time.Hour),
		"nextyear": func(x *X) { // every clock, for long enough that the fleet follows
			defer begin("allclocks", "").end() // P19 assumes that most are right.
			for _, n := range x.nodes {
				n.afflict(func(f *faults) { f.WallOffset = 365 * 24 * time.Hour })
			}
			x.tries("P8")
			x.in(12000, 12000)
			x.healHooks()
			x.wait(12000, 12000)
		},
		"steps": func(x *X) { // every clock at once, by 3 s and then by 42 s, and at last back by both
			defer begin("allclocks", "").end()
			step := func(by time.Duration) {
				parallel(len(x.nodes), len(x.nodes), func(i int) { x.nodes[i].afflict(func(f *faults) { f.WallOffset += by }) })
			}
			x.tries("P8")
			step(3 * time.Second)
			x.wait(1000, 4000)
			step(42 * time.Second)
			x.in(6000, 6000)
			x.healHooks()
			x.wait(12000, 12000)
		},
		"skewed": wrongClocks(700 * time.Millisecond),

		// Moves. These need more than five nodes.
		"drain": func(x *X) {
			n := x.some(1)[0]
			x.moving("B7 P68", "drain", n.name)
			x.insist("P68", "drain", "--undo", n.name)
			x.even("B7 P68")
		},
		"drainwipe": func(x *X) {
			n := x.some(1)[0]
			x.insist("P68", "drain", n.name)
			kill(n)
			n.wipe()
			start(n)
			x.wait(1000, 1000)
			x.settle()
			x.insist("P68", "rebalance", "--wait")
			doc, _ := x.v.poll(x.but(n)[0])
			expect("P70", !slices.ContainsFunc(doc.Ensembles, n.isIn), "%s was drained and wiped, and has been given peers again", n)
			x.insist("P68", "drain", "--undo", n.name)
			x.even("P68")
		},
		"oldviews": func(x *X) { // a node comes back with a disk from before some moves, and cannot hear that
			ns := x.some(2)
			n := ns[0]
			x.snapshots(n)
			x.insist("P68", "drain", ns[1].name)
			x.wait(300, 300)
			revision := n.metrics()["tutti_metadata_revision"]
			x.minority(func() {
				kill(n)
				x.spoil(n, "old")
				x.isolate(n)
				start(n)
				x.wait(1000, 1000)
				code, _ := n.get("/v1/views")
				shown := n.metrics()["tutti_metadata_revision"]
				expect("B4 P67", code != 200 && (shown == 0 || shown >= revision), "%s has an old disk and is cut off, but answers %d for its views, and shows revision %v after %v", n, code, shown, revision)
				for _, other := range x.but(n) { // and then it hears all but gossip
					other.afflict(func(f *faults) { f.Gossip = link{Loss: 1} })
				}
				drop()
				x.wait(1500, 1500)
				x.healHooks()
			})
			x.insist("P68", "drain", "--undo", ns[1].name)
			x.even("P68")
		},
		"rebalance": func(x *X) {
			n := x.some(1)[0]
			x.insist("P68", "drain", n.name)
			x.insist("P68", "drain", "--undo", n.name)
			x.even("B7 P68")
		},
		"grow": func(x *X) {
			n := x.addNode()
			start(n)
			x.v.watch(n, d(25+x.ens/8))
			for code, t := 0, now(); code != 200 && now()-t < int64(patience); time.Sleep(d(50)) {
				code, _ = n.get("/readyz")
			}
			x.even("B7 P68")
			checked("B7", "ensembles moved onto a new node", int(n.metrics()["tutti_ensembles_hosted"]))
		},
		"remove": func(x *X) {
			n := x.some(1)[0]
			n.killed.Store(true)
			x.moving("P68", "remove", n.name)
			kill(n)
			n.wipe()
			start(n)
			x.wait(1500, 1500)
			x.even("P68")
		},
		"lost": func(x *X) { // a machine never comes back from a power cut of all
			ns := x.some(len(x.nodes))
			x.outage(func() {
				powerCut(ns...)
				start(ns[1:]...)
				x.wait(1000, 1500)
				wait := x.background(func() { x.insist("P59", "recover", "--lost", ns[0].name, "--yes") })
				x.resumes("P59", 30*time.Second)
				wait()
			})
			x.tries("P59")
			ns[0].wipe()
			start(ns[0])
			x.wait(1500, 1500)
			x.even("P68")
		},
		"heal": func(x *X) {
			x.insist("P71", "set", "--heal-after", "1s")
			n := x.leader()
			defer x.deposed(n)()
			x.serving("P71", failover, x.p, func() {
				[]func(...*Proc){kill, freeze, x.isolate}[x.r.IntN(3)](n) // the last two come back believing in old views
				left := true
				for t := now(); left && now()-t < 30000*ms; time.Sleep(d(100)) {
					doc, ok := x.v.poll(x.but(n)[0])
					left = !ok || slices.ContainsFunc(doc.Ensembles, n.isIn)
				}
				expect("P71", !left, "%s still has peers 30 s after it went", n)
				drop()
				thaw(n)
				start(n)
			})
			x.insist("P71", "set", "--heal-after", "10m")
			x.even("P68")
		},
		"backup": func(x *X) {
			b := backup{dir: filepath.Join(x.dir, fmt.Sprint("backup", now()/ms)), holds: x.takeLongHolds()}
			b.from = now()
			wait := x.background(func() {
				if expect("P79", x.admin("backup", b.dir), "the backup failed in %s", x.name) {
					b.to = now()
					x.backups = append(x.backups, b)
				}
			})
			if x.wait(10, 60); len(x.inner) > 0 {
				x.run(x.inner)
			}
			wait()
		},
		"idle": func(x *X) {
			x.still()
			before := x.total("tutti_gossip_sent_bytes_total")
			x.wait(4000, 4000)
			rate := int(x.total("tutti_gossip_sent_bytes_total")-before) / 4 / len(x.nodes)
			checked("B5", "worst gossip of a node when nothing moves, bytes/s", rate)
			expect("B5", rate < 100_000, "each node gossips %d bytes/s about %d ensembles", rate, x.ens)
		},

		// Everything at once. Only two nodes ever have bad disks.
		"storm": func(x *X) {
			victims := x.some(2)
			x.snapshots(victims...)
			x.outage(func() {
				for range 24 {
					n := x.some(1)[0]
					what := []string{"kill", "reboot", "freeze", "cut", "oneway", "slow", "late", "disk", "gateway", "clock", "start", "start", "start", "start", "heal", "heal"}[x.r.IntN(16)]
					switch logf("storm: %s %s", what, n); what {
					case "kill":
						kill(n)
					case "reboot":
						powerCut(n)
						start(n)
					case "freeze":
						freeze(n)
					case "cut":
						x.isolate(x.some(1 + x.r.IntN(2))...)
					case "oneway":
						drop(toward(x.some(2), x.some(2))...)
					case "slow":
						n.afflict(func(f *faults) { f.SyncDelay = d(x.r.IntN(400)) })
					case "late":
						x.sends(n, link{Delay: d(x.r.IntN(300)), Jitter: d(100), Loss: .05})
					case "disk":
						n = victims[x.r.IntN(2)]
						kill(n)
						x.spoil(n, "old")
						start(n)
					case "gateway":
						g := x.gateway()
						kill(g)
						start(g)
					case "clock":
						victims[0].afflict(func(f *faults) { f.WallOffset = d(x.r.IntN(20000) - 10000) })
					case "start":
						thaw(x.nodes...)
						start(x.nodes...)
					case "heal":
						drop()
						x.healHooks()
					}
					x.wait(50, 700)
				}
				drop()
				thaw(x.nodes...)
				x.healHooks()
				start(x.nodes...)
			})
		},
	}
	maps.Copy(episodes, greedy)
	maps.Copy(episodes, marketEpisodes)
}
