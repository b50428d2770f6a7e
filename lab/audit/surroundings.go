//go:build audit

package main

// Stories in which the surroundings change: who has an address, which cluster is there, the reader of the logs, the room on the disks.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
)

// reused gives the address of a node that was removed, or is just dead, to an unrelated cluster. Leaders then fail over.
func reused(removed bool) func(*story) {
	return func(s *story) {
		s.open(scenario{nodes: 5, ens: 32})
		learner := dialGo(s.Cluster, "127.0.0.1", false) // it and the first gateway are never told the address, and learn it
		defer learner.Close()
		leaver := s.join(1)[0]
		s.require("rebalance", "--wait")
		told := dialGo(s.Cluster, "127.0.0.1", false)
		defer told.Close()
		tills := []till{at(s.gates[0], 0), learner.till, at(s.openGateway(), 0), told.till}
		for i, t := range tills {
			s.sell(t, seats(fmt.Sprint("seat", i, "-"), 40), "ann")
		}
		sold := len(s.sold)
		need(sold > 0, "nothing was sold")
		if leaver.killed.Store(true); removed {
			s.require("remove", leaver.name)
			time.Sleep(2 * time.Second)
		}
		kill(leaver)
		s.nodes = s.nodes[:5]
		other := &Cluster{dir: filepath.Join(s.home, "other"), base: leaver.port, flags: nodeFlags, ens: []int{16, 32}[s.r.IntN(2)]}
		s.all = append(s.all, other)
		n := other.addNode()
		n.args[slices.Index(n.args, "--join")+1] = n.addr()
		start(n)
		other.found("--peers", "1")
		for round := 0; round < 7 && len(s.twice) == 0; round++ {
			victims := s.shuffled()[:[]int{1, 1, 1, 2, 1, 5, 1}[round]]
			freeze(victims...)
			var wg sync.WaitGroup
			wg.Go(func() { time.Sleep(d(700 + 500*len(victims))); thaw(victims...) })
			for i, t := range tills {
				wg.Go(func() { s.sell(t, seats(fmt.Sprint("seat", i, "-"), 40), "bob") })
				wg.Go(func() { s.sell(t, seats(fmt.Sprint("new", round, "-", i, "-"), 20), "bob") })
			}
			wg.Wait()
			time.Sleep(time.Second)
		}
		othersGateway := other.addGateway()
		start(othersGateway)
		size := ask(5*time.Second, othersGateway, "DBSIZE")
		expect("P43", size == int64(0), "in %s, gateways and Go clients wrote %v keys to an unrelated cluster", s.name, size)
		for i, t := range tills {
			round := 0
			expect("P52", until(10*time.Second, func() bool { round++; return s.sell(t, seats(fmt.Sprint("last", round, "-", i, "-"), 40), "cy") == 40 }),
				"in %s, %s is not served although five nodes run", s.name, []string{"a gateway", "a Go client"}[i%2])
		}
		kill(n)
		s.settle("P43", s.nodes[0], "after another cluster had taken a node's address")
	}
}

// gatewayOf starts a gateway for a cluster that has taken the place of the story's first.
func (s *story) gatewayOf(c *Cluster) *Proc {
	kill(s.gates...)
	g := c.addGateway()
	start(g)
	return g
}

// A seatMap is what a subscriber shows. It goes by the latest message about each key, so it does not matter how a watch starts again.
type seatMap struct {
	name, prefix string
	sync.Mutex
	values map[string]string
	in     map[string]int // the ensemble that told of each key
	asOf   time.Time
}

func (m *seatMap) take(kind string, ens int, items map[string]string, asOf time.Time) {
	m.Lock()
	defer m.Unlock()
	for key, e := range m.in {
		if kind == "start" || kind == "snapshot" && e == ens {
			delete(m.values, key)
			delete(m.in, key)
		}
	}
	for key, v := range items {
		m.values[key], m.in[key] = v, ens
	}
	if kind == "progress" && !asOf.IsZero() {
		m.asOf = asOf
	}
}

func (m *seatMap) subscribe(ctx context.Context, g *Proc) {
	for ; ctx.Err() == nil; time.Sleep(d(100)) {
		c := dial(g.addr())
		if c == nil {
			continue
		}
		for err := c.send(d(2000), []string{"SUBSCRIBE", "watch:" + m.prefix}); err == nil && ctx.Err() == nil; {
			c.SetDeadline(time.Now().Add(d(2000)))
			var x any
			x, err = c.read()
			var e struct {
				Type     string
				Ensemble int
				AsOf     int64 `json:"as_of"`
				Items    []struct{ Key, Value string }
			}
			if l, _ := x.([]any); len(l) == 3 && l[0] == "message" {
				json.Unmarshal([]byte(l[2].(string)), &e)
			}
			if e.Type == "error" || codeOf(x) != "" {
				break
			}
			items, asOf := map[string]string{}, time.Time{}
			for _, it := range e.Items {
				items[it.Key] = it.Value
			}
			if e.AsOf != 0 {
				asOf = time.UnixMilli(e.AsOf - 1)
			}
			m.take(e.Type, e.Ensemble, items, asOf)
		}
		c.Close()
	}
}

func (m *seatMap) watch(ctx context.Context, w goClient) {
	for ; ctx.Err() == nil; time.Sleep(d(100)) {
		for e, err := range w.Watch(ctx, m.prefix) {
			if err != nil {
				m.take("start", 0, nil, time.Time{})
				break
			}
			items := map[string]string{}
			for _, it := range e.Items {
				items[it.Key] = string(it.Value)
			}
			m.take(kindOf(e), e.Ensemble, items, e.AsOf)
		}
	}
}

// replaced puts a restored or a new cluster at the addresses of the old one, under a gateway and subscribers.
// None of those may use it. A new gateway must, once it is open.
func replaced(before, after int, restore bool) func(*story) {
	return func(s *story) {
		s.open(scenario{nodes: 5, ens: before})
		g, keys := s.gates[0], append(seats("seat:", 100), seats("row:{1}:", 4)...)
		for _, key := range keys {
			need(ask(5*time.Second, g, "SET", key, "free") == "OK", "a write failed")
		}
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		var subs []*seatMap
		add := func(kind, prefix string) *seatMap {
			subs = append(subs, &seatMap{name: kind + " of " + prefix, prefix: prefix, values: map[string]string{}, in: map[string]int{}})
			return subs[len(subs)-1]
		}
		for _, prefix := range []string{"seat:", "row:{1}:"} {
			go add("a gateway's subscriber", prefix).subscribe(ctx, g)
			w := dialGo(s.Cluster, "127.0.0.1", false)
			defer w.Close()
			go add("a Go watch", prefix).watch(ctx, w)
		}
		for _, m := range subs {
			need(until(20*time.Second, func() bool { m.Lock(); defer m.Unlock(); return !m.asOf.IsZero() }), "%s did not start", m.name)
		}
		backup := filepath.Join(s.home, "backup")
		s.require("backup", backup)
		term(s.nodes...)
		stopped := time.Now()
		c := s.machines(scenario{nodes: 5, ens: after})
		if restore {
			c.require("restore", backup, "--expect", "5", "--ensembles", itoa(after))
			early := ask(time.Second, c.nodes[0], "SET", keys[0], "sold")
			expect("P97", codeOf(early) != "", "in %s, a write got %v before the cluster was opened", s.name, early)
			c.require("open")
		} else {
			c.found()
		}

		for _, key := range keys {
			need(ask(10*time.Second, c.nodes[0], "SET", key, "sold") == "OK", "a write to the new cluster failed")
		}
		stale := ask(3*time.Second, g, "SET", keys[77], "resold")
		expect("P97", codeOf(stale) != "", "in %s, the old cluster's gateway got %v from the new one", s.name, stale)
		for _, m := range subs {
			m.Lock()
			moved := m.asOf.After(stopped) || slices.Contains(slices.Collect(maps.Values(m.values)), "sold")
			m.Unlock()
			expect("P97 P23", !moved, "in %s, %s has gone on with the new cluster", s.name, m.name)
		}
		checked("P97", "clients of a cluster that was replaced", 1+len(subs))
		g = s.gatewayOf(c)
		x := ask(10*time.Second, g, "CAS.GET", keys[77])
		l, _ := x.([]any)
		if !expect("P50", len(l) == 1 && l[0].([]any)[0] == "sold", "in %s, the gateway answers %v about a sold seat", s.name, x) {
			return
		}
		woken := make(chan any)
		go func() { woken <- dial(g.addr()).call("CAS.WAIT", "8000", keys[77], fmt.Sprint(l[0].([]any)[1])) }()
		time.Sleep(d(200))
		ask(5*time.Second, c.nodes[0], "SET", keys[77], "sold")
		t := now()
		x = <-woken
		_, changed := x.([]any)
		expect("P26", changed && now()-t-overlap("stall disk", "", t, now()) < 3000*ms, "in %s, a wait got %v, %.1f s after a change", s.name, x, secs(now()-t))
	}
}

// tickets has scripts pass versions about as text, on a restored cluster. A holder whose time is up must not buy another's seat.
func tickets(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	backup := filepath.Join(s.home, "backup")
	s.require("backup", backup)
	kill(s.nodes...)
	c := s.machines(scenario{nodes: 5, ens: 16})
	c.require("restore", backup, "--expect", "5")
	c.require("open")
	for i, text := range []string{"tostring(v)", "v .. ''", "cjson.encode(v)", "table.concat({v})", "string.format('%s', v)"} {
		hold := "local v = redis.call('CAS.SET', KEYS[1], 0, 'hold', 'PX', ARGV[1]) return v and " + text
		confirm := "local v = redis.call('CAS.GET', KEYS[1])[1][2] return " + text + " == ARGV[1] and redis.call('SET', KEYS[1], 'sold')"
		stolen := 0
		for _, key := range seats(fmt.Sprint("seat", i, "-"), 4) {
			ann, ok := ask(5*time.Second, c.nodes[0], "EVAL", hold, "1", key, "20").(string)
			time.Sleep(d(40))
			if _, bob := ask(0, c.nodes[0], "EVAL", hold, "1", key, "600000").(string); ok && bob {
				checked("P7", "versions passed through scripts after a restore", 1)
				stolen += int(b2i(ask(0, c.nodes[0], "EVAL", confirm, "1", key, ann) == "OK"))
			}
		}
		expect("P7", stolen == 0, "in %s, two versions of a key were the same to a script's %s, and %d of 4 held seats went to an earlier holder", s.name, text, stolen)
	}
}

const pythonPipeline = `import sys, redis
port, password, first, own = sys.argv[1:]
p = redis.Redis('127.0.0.1', int(port), password=password or None).pipeline(transaction=False)
p.get(first); p.incr(own + 'count'); p.set(own + 'seat', 'ann', nx=True)
try: p.execute()
except Exception: pass`

// resend has stock clients, at their defaults, send one pipeline each. It reads from an ensemble that has no majority,
// and writes to one that has. No connection to a gateway breaks, so nothing excuses a write that is run twice.
func resend(s *story) {
	s.open(scenario{nodes: 9, ens: 128})
	g := s.gates[0]
	doc, _ := newViews().poll(s.nodes[0])
	victims := doc.Ensembles[1+s.r.IntN(s.ens)].Lists[0][:3]
	kill(slices.DeleteFunc(slices.Clone(s.nodes), func(n *Proc) bool { return !slices.Contains(victims, n.name) })...)
	time.Sleep(4 * time.Second)
	failed := make([]bool, s.ens)
	parallel(s.ens, s.ens, func(e int) { failed[e] = ask(0, g, "SET", "{"+s.tagIn("t", e)+"}", "1") != "OK" })
	need(slices.Contains(failed, true) && slices.Contains(failed, false), "all ensembles serve, or none does")
	down, up := "{"+s.tagIn("t", slices.Index(failed, true))+"}", "{"+s.tagIn("t", slices.Index(failed, false))+"}"

	redis.SetLogger(silence{})
	goRedis := func(c redis.UniversalClient, first bool) func(string) {
		return func(own string) {
			defer c.Close()
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			defer cancel()
			p := c.Pipeline()
			if first {
				p.Get(ctx, down)
			}
			p.Incr(ctx, own+"count")
			p.SetNX(ctx, own+"seat", "ann", 0)
			if !first {
				p.Set(ctx, down, "1", 0)
			}
			p.Exec(ctx)
		}
	}
	clients := map[string]func(own string){}
	for where, first := range map[string]bool{"first": true, "last": false} {
		clients["go-redis at a gateway, refused "+where] = goRedis(redis.NewClient(&redis.Options{Addr: g.addr(), Password: login.password}), first)
		clients["go-redis's cluster client at a gateway, refused "+where] = goRedis(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{g.addr()}, Password: login.password}), first)
	}
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import redis").Run() == nil {
			clients["redis-py at a gateway"] = func(own string) {
				exec.Command("timeout", "20", python, "-c", pythonPipeline, itoa(g.port), login.password, down, own).Run()
			}
		}
	}
	var wg sync.WaitGroup
	for name, send := range clients {
		wg.Go(func() {
			t := now()
			send(up + name)
			n := ask(5*time.Second, g, "GET", up+name+"count")
			logf("%s: the counter is %v after %.1f s", name, n, secs(now()-t))
			checked("P101", "pipelines of stock clients of which a part was refused", 1)
			expect("P96 P101", atoi(n) <= 1, "in %s, one INCR was applied %v times by %s", s.name, n, name)
		})
	}
	wg.Wait()
}

// logReaders has whatever reads the logs of the nodes and the gateway stop reading, or exit. One node then dies.
func logReaders(closed bool) func(*story) {
	return func(s *story) {
		s.Cluster = s.machines(scenario{nodes: 5, ens: 16})
		s.found()
		kill(s.nodes...)
		g := s.addGateway()
		var readers []*os.File
		for _, p := range slices.Concat(s.nodes, s.gates) {
			var fds [2]int
			must(syscall.Pipe2(fds[:], syscall.O_CLOEXEC))
			readers, p.log = append(readers, os.NewFile(uintptr(fds[0]), "reader")), os.NewFile(uintptr(fds[1]), "writer")
			defer readers[len(readers)-1].Close()
			defer p.log.Close()
			start(p)
		}
		s.require("status", "--healthy", "--wait", "60s")
		need(s.sell(at(g, 10*time.Second), seats("early", 40), "ann") > 0, "the gateway does not serve")
		ns := s.rootLast()
		for i, p := range slices.Concat(s.nodes, s.gates) {
			if closed {
				readers[i].Close()
				p.signal(syscall.SIGHUP)
				continue
			}
			filler, err := syscall.Open(fmt.Sprint("/proc/self/fd/", p.log.Fd()), syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
			for must(err); err == nil; {
				_, err = syscall.Write(filler, []byte("\n"))
			}
			syscall.Close(filler)
		}
		kill(ns[4])
		time.Sleep(failover)
		for t, round := now(), 0; now()-t < 20000*ms; time.Sleep(time.Second) {
			round++
			failed := 0
			parallel(s.ens, s.ens, func(e int) {
				if ask(failover, g, "SET", "{"+s.tagIn("t", e)+"}", itoa(round)) != "OK" {
					s.mu.Lock()
					failed++
					s.mu.Unlock()
				}
			})
			if !expect("P52 P108", failed == 0, "in %s, %d of %d ensembles take no writes %.0f s after one node died", s.name, failed, s.ens, secs(now()-t)+2) {
				break
			}
		}
		for _, p := range []*Proc{g, ns[0]} {
			p.killed.Store(true)
			p.signal(syscall.SIGTERM)
			expect("P63", until(15*time.Second, func() bool { return !p.alive() }), "in %s, %s still runs 15 s after SIGTERM", s.name, p)
		}
	}
}

// fillDisks fills small disks with holds, and confirms each with a value that is 200 bytes longer. Or it overwrites values that
// compress well with others of the same length, which may be refused. Either way all can then be deleted, and the cluster grows again.
func fillDisks(overwrite bool) func(*story) {
	return func(s *story) {
		s.open(scenario{nodes: 5, ens: 16, disk: "64m"})
		defer s.unmount()
		g, width, most, used := s.gates[0], 400, 10000, 0
		random := func(n int) string { used = (used + n) % (1 << 20); return pad[used:][:n] }
		first, second := func() string { return random(100) }, func() string { return random(300) }
		if overwrite {
			width, most = 25, 1200
			first, second = func() string { return strings.Repeat("\x00", 4000) }, func() string { return random(4000) }
		}
		keys := func(row int) []string { return seats(fmt.Sprintf("{row%d}:", row), width) }
		pairs := func(row int, value func() string, args ...string) []string {
			for _, key := range keys(row) {
				args = append(args, key, value())
			}
			return args
		}
		rows := 0
		var x any
		for ; rows < most; rows++ {
			args := pairs(rows, first, "MSETEX", itoa(width))
			if !overwrite {
				args = append(args, "PX", "3600000")
			}
			if x = ask(3*time.Second, g, args...); x != int64(1) {
				break
			}
		}
		logf("%d keys were written; the last reply was %v", rows*width, x)
		need(rows > 0 && (overwrite || rows < most), "the disks did not fill")
		for row := range rows {
			if x = ask(10*time.Second, g, pairs(row, second, "MSET")...); x != "OK" {
				expect("P13", overwrite, "in %s, a full cluster confirmed %d of %d rows of holds, and then said %v", s.name, row, rows, x)
				break
			}
			checked("P13", "keys rewritten on full disks", width)
		}
		for row := range rows + 1 {
			if x = ask(20*time.Second, g, append([]string{"DEL"}, keys(row)...)...); codeOf(x) != "" {
				broken("P13", "in %s, a cluster that only its clients had filled deleted %d of %d rows, and then said %v", s.name, row, rows, x)
				return
			}
		}
		x = ask(30*time.Second, g, "SET", "new", pad[:1000])
		expect("P13", x == "OK", "in %s, a new key got %v after all had been deleted", s.name, x)
	}
}

// doomed lets a leader hear that its earlier writes are safe while its later ones reach nobody, and then ends it.
// Whatever a subscriber has been shown must be in the store afterwards.
func doomed(s *story) {
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	w := dialGo(s.Cluster, "127.0.0.1", false)
	defer w.Close()
	go func() {
		for e := range w.Watch(ctx, "seat") {
			s.mu.Lock()
			for _, it := range e.Items {
				if ctx.Err() == nil && it.Version != 0 {
					s.sold[it.Key] = string(it.Value)
				}
			}
			s.mu.Unlock()
		}
	}()
	for round, n := range s.shuffled()[:3] {
		time.Sleep(time.Second)
		var wg sync.WaitGroup
		wg.Go(func() {
			for i := range 400 {
				wg.Go(func() { w.till("SET", fmt.Sprint("seat", round, "-", i), "sold") })
				time.Sleep(d(1))
			}
		})
		late := map[string]link{}
		for _, other := range s.nodes {
			late[other.name] = link{Delay: d(100)}
		}
		n.afflict(func(f *faults) { f.From = late })
		time.Sleep(d(150))
		for _, other := range s.nodes {
			if other != n {
				other.afflict(func(f *faults) { f.From = map[string]link{n.name: {Loss: 1}} })
			}
		}
		time.Sleep(d(300))
		kill(n)
		wg.Wait()
		for _, p := range s.nodes {
			p.afflict(func(f *faults) { *f = faults{} })
		}
		start(n)
		s.require("status", "--healthy", "--wait", "60s")
	}
	s.mu.Lock()
	cancel()
	s.mu.Unlock()
	missing := 0
	for key, v := range s.sold {
		x := ask(5*time.Second, s.gates[0], "GET", key)
		missing += int(b2i(codeOf(x) == "" && x != v))
	}
	checked("P20", "keys shown to a subscriber around a doomed leader, read back", len(s.sold))
	expect("P20", missing == 0, "in %s, a subscriber was shown %d writes that the store does not have", s.name, missing)
}

// mtuReboots has a leader lose large packets, which small writes do not notice. Two followers reboot in turn, and need repairs.
func mtuReboots(s *story) {
	s.open(scenario{nodes: 5, ens: 1})
	g := s.gates[0]
	n, _ := s.leaderOf("k")
	s.require("prefer", n.name, "--leaders", "1")
	stop := s.trade(at(g, 0), "a-seat-with-a-name-so-long-that-a-few-of-them-fill-a-packet-")
	defer stop()
	time.Sleep(time.Second)
	drop(fmt.Sprintf("meta skgid %d tcp sport != {%d,%d} meta length > 1500", n.gid, n.port, n.port+2))
	for _, other := range slices.DeleteFunc(s.shuffled(), func(p *Proc) bool { return p == n })[:2] {
		kill(other)
		time.Sleep(3 * time.Second)
		start(other)
		time.Sleep(8 * time.Second)
	}
	x := ask(10*time.Second, g, "SET", "large", pad[:2000])
	expect("P52 P54", x == "OK", "in %s, with one faulty node of five, a write of 2,000 bytes got %v for 10 s", s.name, x)
	drop()
	stop()
	s.settle("P52", g, "after a leader had lost large packets")
}
