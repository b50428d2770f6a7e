//go:build audit

package main

// The load. Every loop ends when the scenario's faults have.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client/seating"
)

// Group is four keys with one hash tag, and their history.
type Group struct {
	tag, kind string
	small     bool // its values stay small
	unguarded bool // no CAS.SET keeps its blind writes from applying
	mu        sync.Mutex
	ops       []*Op
	unknown   int
	val, ver  [NK]int64 // as last seen by anybody
}

var (
	groupsMu          sync.Mutex
	groups            []*Group
	stopping, closing atomic.Bool // the load; the pollers and subscribers
	workers           sync.WaitGroup
	allKeys           = []int{0, 1, 2, 3}
	readAll           = Micro{Op: "casget", K: allKeys}
)

func newGroup(kind string) *Group {
	groupsMu.Lock()
	defer groupsMu.Unlock()
	g := &Group{tag: fmt.Sprint(kind, len(groups)), kind: kind, small: kind != "bulk" && (kind != "hot" || len(groups)%4 != 0), unguarded: rand.IntN(2) == 0}
	groups = append(groups, g)
	return g
}

func (g *Group) add(o *Op) {
	if o.Out != OK && !o.writes() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ops = append(g.ops, o)
	g.unknown += int(b2i(o.Out == Open || o.Out == HungUp))
	for n, r := range o.R {
		for j, i := range o.M[n].K {
			if r.Vers != nil {
				g.val[i], g.ver[i] = r.Vals[j], r.Vers[j]
			} else if o.M[n].Op == "casset" && r.N > 0 {
				g.val[i], g.ver[i] = o.M[n].V, r.N
			}
		}
	}
}

// micro makes up a command. Some can only be sent alone.
func (g *Group) micro(alone bool) Micro {
	g.mu.Lock()
	val, ver := g.val, g.ver
	g.mu.Unlock()
	perm := rand.Perm(NK)
	ks, one, px := perm[:1+rand.IntN(3)], perm[:1], pick[int64](0, 0, 0, 0, 20, 80, 300, 1500)
	var vers []int64
	for _, i := range ks {
		vers = append(vers, ver[i])
	}
	v, old := newID(pick(0, 0, 0, 1+int(b2i(!g.small)))), max(val[ks[0]], 0)
	switch rand.IntN(28) {
	case 0, 1, 2, 3:
		if g.unguarded {
			return Micro{Op: "msetex", K: ks, V: v, PX: px}
		}
		return Micro{Op: "casset", K: ks, Ver: vers, V: v, PX: px}
	case 4:
		if !slices.Contains(vers, 0) {
			return Micro{Op: "casdel", K: ks, Ver: vers}
		}
	case 5, 6:
		m := Micro{Op: "set", K: one, V: v, PX: px, Cond: pick("", "NX", "NX", "XX", "IFEQ", "IFNE")}
		m.Old = old * b2i(len(m.Cond) == 4)
		return m
	case 7:
		return Micro{Op: "msetex", K: ks, V: v, PX: px, Cond: pick("", "NX", "XX")}
	case 8:
		return Micro{Op: "del", K: ks}
	case 9:
		return pick(Micro{Op: "getdel", K: one}, Micro{Op: "delex", K: one}, Micro{Op: "delex", K: one, Cond: pick("IFEQ", "IFNE"), Old: old})
	case 10:
		return pick(Micro{Op: "getset", K: one, V: v}, Micro{Op: "keepttl", K: ks, V: v, Cond: pick("", "XX")})
	case 11:
		return pick(Micro{Op: "pexpire", K: one, PX: px + 10}, Micro{Op: "persist", K: one})
	case 12:
		return Micro{Op: pick("copy", map[bool]string{true: "rename", false: "copy"}[alone]), K: perm[:2]}
	case 13:
		return pick(Micro{Op: "exists", K: ks}, Micro{Op: "pttl", K: one})
	case 14, 15:
		return Micro{Op: "get", K: ks}
	case 16, 17, 18:
		return Micro{Op: "casget", K: ks}
	case 19, 20:
		if alone && watched() {
			return Micro{Op: "wait", K: ks, Ver: vers, PX: pick[int64](0, 10, 60, 200)}
		}
	}
	return readAll
}

func loop(f func()) {
	workers.Go(func() {
		for !stopping.Load() {
			f()
		}
	})
}

// load is all the clients of a scenario. Pauses are multiplied by ease.
type load struct {
	*Cluster
	ease   int
	gos    []goClient
	steady goClient // waits long enough for a failover
	finals []func() // checks for the end, after the last power cut
	mu     sync.Mutex
}

func (l *load) atEnd(f func()) { l.mu.Lock(); l.finals = append(l.finals, f); l.mu.Unlock() }

// doer returns clients of every kind in turn.
func (l *load) doer(i int) doer {
	if i%3 == 0 {
		return l.gos[i/3%len(l.gos)]
	}
	w := newPlain(l.Cluster, []string{"", "direct", "gateway"}[i%3], []time.Duration{d(400), d(6000), d(6000), d(30), d(6000)}[i/3%5])
	w.proxied = i/3%7 == 5
	return w
}

func startLoad(c *Cluster, ease int) *load {
	l := &load{Cluster: c, ease: ease, steady: dialGo(c, "127.0.0.1", false, d(5000))}
	for i := range 3 {
		l.gos = append(l.gos, dialGo(c, "127.0.0.1", i == 2, d(3), d(30), d(200), d(3000), d(3000), d(3000)))
	}
	l.hotGroups()
	l.ledger()
	l.holds()
	for i := range 6 {
		l.pipelines(i)
	}
	l.refusedWatches()
	l.sale()
	l.bestAvailable()
	l.surveys()
	l.timeOfDay()
	return l
}

// hotGroups has four clients race in each of several groups, with every kind of request.
func (l *load) hotGroups() {
	for h := range 12 {
		var cur atomic.Pointer[Group]
		cur.Store(newGroup("hot"))
		for i := range 4 {
			w := l.doer(h*4 + i)
			stock, isPlain := w.(*plain)
			loop(func() {
				g := cur.Load()
				g.mu.Lock()
				full := len(g.ops) > 120 || g.unknown >= 3
				g.mu.Unlock()
				if full {
					if cur.Load() == g {
						cur.Store(newGroup("hot"))
					}
					return
				}
				via, m := pick("", "", "", "", "", "script", "script", "exec", "exec", "fail"), []Micro{g.micro(true)}
				if via == "exec" && !isPlain {
					via = ""
				}
				for via == "" && m[0].Op == "wait" && isPlain && stock.who == "direct" { // Only a gateway takes CAS.WAIT.
					m[0] = g.micro(true)
				}
				if via != "" {
					m = nil
					for range 1 + rand.IntN(3) {
						m = append(m, g.micro(false))
					}
				}
				o := w.do(g, via, m...)
				if o.Out >= HungUp && rand.IntN(3) == 0 {
					o = w.do(g, via, m...) // a stock client's resend
				}
				if o.Out >= Final { // settle it at once, often on another connection
					pick(w, doer(pick(l.gos...))).do(g, "", readAll)
				}
				nap(0, 30*l.ease)
			})
		}
	}
}

// ledger writes groups once. An unknown outcome is read at once; all are read at random, and at the end.
func (l *load) ledger() {
	for i := range 18 {
		w := l.doer(i)
		loop(func() {
			g := newGroup("ledger")
			o := w.do(g, "", Micro{Op: "casset", K: []int{0, 1}, Ver: []int64{0, 0}, V: newID(pick(0, 0, 1))})
			if o.Out == HungUp && o.Who == "gateway" {
				time.Sleep(time.Duration(o.Settled - now()))
			}
			for try := 0; o.Out != OK && try < 30 && !stopping.Load() && pick(w, doer(pick(l.gos...))).do(g, "", readAll).Out != OK; try++ {
				nap(1, 100)
			}
			nap(0, 100*l.ease)
		})
	}
	for i := range 6 {
		w := l.doer(i)
		loop(func() {
			groupsMu.Lock()
			n := len(groups)
			g := groups[n-1-rand.IntN(min(n, pick(100, 1000, n)))]
			groupsMu.Unlock()
			w.do(g, "", readAll)
			nap(0, 10*l.ease)
		})
	}
	// Readers that stay with one node, whatever it says, so that a deposed leader is asked about keys that others write.
	for _, n := range l.nodes {
		w := newPlain(l.Cluster, "direct", d(6000))
		loop(func() {
			groupsMu.Lock()
			g := groups[len(groups)-1-rand.IntN(min(len(groups), 40))]
			groupsMu.Unlock()
			w.route[w.routeOf(g.tag)] = n.addr()
			w.once(g, "", []Micro{readAll})
			nap(0, 10*l.ease)
		})
	}
}

// bulk rewrites large values, so that faults meet rounds of the snapshot, reused segments and long repairs.
func (l *load) bulk() {
	var gs []*Group
	for range 10 {
		gs = append(gs, newGroup("bulk"))
	}
	loop(func() {
		g, k := pick(gs...), []int{rand.IntN(NK)}
		l.steady.do(g, "", pick(Micro{Op: "set", K: k, V: newID(3)}, Micro{Op: "getset", K: k, V: newID(pick(2, 3))}, Micro{Op: "casget", K: k}))
		nap(50, 150)
	})
}

// holds takes four seats, reads them across their expiry, and sometimes confirms at the last moment.
func (l *load) holds() {
	for i := range 24 {
		w := l.doer(i)
		if i%3 == 0 {
			w = l.steady
		}
		loop(func() {
			g, px := newGroup("hold"), int64(100+rand.IntN(500*l.ease))
			px = min(px, 1500)
			h := Micro{Op: "casset", K: allKeys, Ver: make([]int64, NK), V: newID(0), PX: px}
			o := w.do(g, "", h)
			if o.Out != OK {
				nap(20, 100)
				return
			}
			v, bySeat, confirm := o.R[0].N, i%2 == 0, rand.IntN(3) == 0
			time.Sleep(time.Duration(o.Call + px*ms - 5*ms - now()))
			for n := range 60 {
				m := readAll
				if bySeat && n < 3 {
					m = Micro{Op: "casget", K: []int{3}}
				} else if bySeat && n == 3 {
					nap(0, 100)
				} else if confirm && rand.IntN(3) == 0 {
					m = Micro{Op: "casset", K: allKeys, Ver: []int64{v, v, v, v}, V: newID(0)}
				}
				r := w.do(g, "", m)
				if r.Out == OK && len(m.K) == NK && (r.R[0].N > 0 || m.Op == "casget" && !slices.Contains(r.R[0].Vals, h.V)) || r.Out >= HungUp || stopping.Load() {
					break
				}
				nap(1, 3+min(n*n, 60))
			}
		})
	}
}

// pipelines is the only writer of some keys. It sends SET key n GET and GET, many at once, so each reply
// must show the last write that was acknowledged before it, or a later one that timed out.
func (l *load) pipelines(id int) {
	w := newPlain(l.Cluster, []string{"direct", "gateway"}[id%2], d(8000))
	ids, stopIDs := map[string]string{"direct": "P6", "gateway": "P45"}[w.who], map[string]string{"direct": "P35", "gateway": "P50"}[w.who]
	type line struct {
		tag      string
		possible []int64
		late     []int64 // unanswered when its server was shutting down
	}
	var n int64
	newLines := func() (lines []*line) {
		for range 1 + 2*b2i(w.who == "gateway") {
			n++
			k := &line{tag: fmt.Sprintf("pipe%d-%d", id, n), possible: []int64{0}}
			lines = append(lines, k)
			l.atEnd(func() {
				x, err := l.steady.insist("GET", "{"+k.tag+"}")
				if checked("B1 "+ids, "pipelines' keys read at the end", 1); err != nil {
					broken("P63", "the last read of %s: %v", k.tag, err)
				} else if !slices.Contains(k.possible, atoi(x)) {
					broken("B1 "+ids, "%s ends as %v, not one of %v", k.tag, x, k.possible)
				} else if slices.Contains(k.late, atoi(x)) {
					broken(stopIDs, "write %v of %s was run by a server that was shutting down, and never answered", x, k.tag)
				}
			})
		}
		return lines
	}
	lines := newLines()
	loop(func() {
		c, addr := w.connect(lines[0].tag)
		if c == nil {
			return
		}
		var cmds [][]string
		var on []*line
		for range 1 + rand.IntN(40) {
			k := pick(lines...)
			n++
			on, cmds = append(on, k), append(cmds, pick([]string{"GET", "{" + k.tag + "}"}, []string{"SET", "{" + k.tag + "}", itoa(n), "GET"}))
		}
		call, goodbye := now(), false
		err := c.send(w.patience, cmds...)
		from := c.sent
		for i, cmd := range cmds {
			var x any
			if err == nil && !goodbye {
				c.SetDeadline(time.Now().Add(w.patience))
				x, err = c.read()
			}
			k, write := on[i], cmd[0] == "SET"
			a := &Answer{Who: w.who, At: w.at(addr), What: "pipelined " + cmd[0], Code: codeOf(x), Call: call, From: from, Ret: now(), Patience: int64(w.patience), Write: write, Ordinary: true, Piped: i > 0}
			if goodbye = goodbye || a.Code == "GOODBYE"; goodbye {
				a.Code = "GOODBYE"
				checked("P35", "requests cut off by GOODBYE", 1)
			} else if err != nil {
				a.Code = failureCode(err)
			} else if overlap("term", a.At, call, a.Ret) > 0 {
				checked(stopIDs, "pipelined commands answered during a shutdown", 1)
			}
			from, a.Changed = a.Ret, write && a.Code == ""
			observe(a)
			w.learn(k.tag, x)
			switch {
			case a.Code == "":
				if !slices.Contains(k.possible, atoi(x)) {
					broken(ids+" B2", "%v showed %v, not one of %v, in %s", a, x, k.possible, episodeAt(a.Ret))
				}
				if k.possible = []int64{atoi(x)}; write {
					k.possible[0] = atoi(cmd[2])
				}
			case write && (a.Code == "TIMEOUT" || err != nil):
				if k.possible = append(k.possible, atoi(cmd[2])); a.Code == "conn" && overlap("term", a.At, a.Ret-ms, a.Ret) > 0 {
					k.late = append(k.late, atoi(cmd[2]))
				}
			}
		}
		if checked(ids, "pipelined commands", len(cmds)); err != nil || goodbye {
			w.hangUp(lines[0].tag, addr)
		}
		if err != nil || rand.IntN(200) == 0 {
			lines = newLines()
		}
		nap(0, 40*l.ease)
	})
}

// refusedWatches sends WATCH while leaders come and go, and goes on whatever it is told. No transaction may then run.
func (l *load) refusedWatches() {
	w, n := newPlain(l.Cluster, "gateway", d(6000)), 0
	loop(func() {
		defer nap(0, 300)
		n++
		tag := fmt.Sprint("watched", n)
		key := keyOf(tag, 0)
		c, addr := w.connect(tag)
		if c == nil {
			return
		}
		defer w.hangUp(tag, addr)
		between := pick([]string{"GET", key}, []string{"UNWATCH"}, []string{"DISCARD"}, []string{"EXEC"})
		out, err := c.do(w.patience, []string{"WATCH", key}, between, []string{"MULTI"}, []string{"SET", key, "1"}, []string{"EXEC"})
		if stored, _ := l.steady.call(d(3000), "GET", key); err == nil {
			checked("P4 P48", "transactions after a WATCH", 1)
			if codeOf(out[0]) == "" || codeOf(out[4]) == "" || stored != nil {
				broken("P4 P48", "at %s, a WATCH, %v and a transaction got %v, and left %v, in %s", w.at(addr), between, out, stored, episodeAt(now()))
			}
		}
	})
}

type silence struct{}

func (silence) Printf(context.Context, string, ...any) {}

// sale has go-redis, which resends by itself, sell pairs of seats by the pattern of clients.md.
func (l *load) sale() {
	redis.SetLogger(silence{})
	var mu sync.Mutex
	sold := map[string]string{}
	l.atEnd(func() {
		for seat, order := range sold {
			if x, err := l.steady.insist("GET", seat); x != order {
				broken("B1 P40", "%s was confirmed as %s, and ends as %v (%v)", seat, order, x, err)
			}
		}
	})
	for i := range 8 {
		var c redis.UniversalClient
		if through := dialer("127.0.0.1", i%4 >= 2); i%2 == 0 {
			c = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{l.gates[0].addr(), l.gates[1].addr()}, Password: login.password, Dialer: through, ReadTimeout: d(500), DialTimeout: d(500)})
		} else {
			c = redis.NewClient(&redis.Options{Addr: l.gates[i/2%2].addr(), Password: login.password, Dialer: through})
		}
		send := func(args ...any) (any, bool) { // until it is answered
			for ; !stopping.Load(); nap(5, 50) {
				a := &Answer{Who: "go-redis", At: "~", What: args[0].(string), Call: now()}
				x, err := c.Do(context.Background(), args...).Result()
				if a.Ret = now(); err == nil || err == redis.Nil {
					observe(a)
					return x, true
				}
				a.Code = "conn"
				observe(a)
				if cc, ok := c.(*redis.ClusterClient); ok {
					cc.ReloadState(context.Background())
				}
			}
			return nil, false
		}
		both := func(a, b, want string) (version any) {
			if x, ok := send("CAS.GET", a, b); ok {
				if p, q := x.([]any)[0].([]any), x.([]any)[1].([]any); p[0] == want && q[0] == want && p[1] == q[1] {
					return p[1]
				}
			}
			return nil
		}
		loop(func() {
			defer nap(0, 30*l.ease)
			row, at, order := now()/(300*ms)-rand.Int64N(4), rand.IntN(9), itoa(newID(0))
			a, b := fmt.Sprintf("{row%d}%d", row, at), fmt.Sprintf("{row%d}%d", row, at+1)
			v, _ := send("CAS.SET", a, 0, "hold:"+order, b, 0, "hold:"+order, "PX", 200)
			if v == nil {
				v = both(a, b, "hold:"+order)
			}
			if checked("P40", "attempts to buy", 1); v == nil || rand.IntN(5) == 0 {
				return
			}
			if nap(0, 250); rand.IntN(4) == 0 {
				send("CAS.DEL", a, v, b, v)
				return
			}
			sale := fmt.Sprintf("sold:%s:%v:2", order, v)
			if won, _ := send("CAS.SET", a, v, sale, b, v, sale); won != nil || both(a, b, sale) != nil {
				mu.Lock()
				defer mu.Unlock()
				for _, seat := range []string{a, b} {
					if checked("B2 P40", "seats sold by go-redis", 1); sold[seat] != "" {
						broken("B2 P40", "%s was sold twice, as %s and %s, in %s", seat, sold[seat], sale, episodeAt(now()))
					}
					sold[seat] = sale
				}
			}
		})
	}
}

// bestAvailable fills small blocks through best.lua. Its holds outlast the scenario, so no seat ever comes free.
func (l *load) bestAvailable() {
	var mu sync.Mutex
	var current atomic.Int64
	owner := map[string]string{}
	for range 3 {
		loop(func() {
			defer nap(0, 100*l.ease)
			n, order, count := current.Load(), itoa(newID(0)), 1+rand.IntN(4)
			b := seating.Block{Name: fmt.Sprintf("{block%d}", n), Rows: 3, RowSeats: 10}
			ask := func() (seating.Hold, error) {
				return b.HoldBest(context.Background(), l.steady.Client, order, count, 2*time.Hour)
			}
			h, err := ask()
			for ; err != nil && !errors.Is(err, seating.ErrSoldOut) && !errors.Is(err, seating.ErrOrderUsed) && !stopping.Load(); h, err = ask() {
				nap(5, 50)
			}
			switch {
			case errors.Is(err, seating.ErrOrderUsed):
				broken("P93", "order %s was untouched, and got ORDERUSED in %s", order, episodeAt(now()))
			case errors.Is(err, seating.ErrSoldOut):
				current.CompareAndSwap(n, n+1)
				for row := 1; row <= b.Rows; row++ {
					seats, err := l.steady.MGet(context.Background(), b.Seats(seating.Hold{Row: row, First: 1, Count: b.RowSeats})...)
					free := 0
					for _, s := range seats {
						if free = (free + 1) * int(b2i(s.Version == 0)); free == count && err == nil {
							broken("P93", "%s was sold out for %d seats, but row %d has them, in %s", b.Name, count, row, episodeAt(now()))
						}
					}
				}
				checked("P93", "sold out", 1)
			case err == nil:
				if again, err := ask(); err == nil && again != h || errors.Is(err, seating.ErrSoldOut) || errors.Is(err, seating.ErrOrderUsed) {
					broken("P93", "order %s got %v, and then %v (%v), in %s", order, h, again, err, episodeAt(now()))
				}
				checked("P93", "holds, each asked for twice", 1)
				mu.Lock()
				defer mu.Unlock()
				for _, seat := range b.Seats(h) {
					if owner[seat] != "" {
						broken("B2 P93", "%s is held by both %s and %s, in %s", seat, owner[seat], order, episodeAt(now()))
					}
					owner[seat] = order
					l.atEnd(func() {
						if x, err := l.steady.insist("GET", seat); x != "hold:"+order {
							broken("B1 P8", "%s was held by %s for two hours, and ends as %v (%v)", seat, order, x, err)
						}
					})
				}
			}
		})
	}
}

// surveys times a gateway's answers to commands that have no key.
func (l *load) surveys() {
	w := newPlain(l.Cluster, "gateway", d(6000))
	loop(func() {
		nap(100, 500)
		if c, addr := w.connect(""); c != nil && watched() {
			cmd := pick([]string{"DBSIZE"}, []string{"SCAN", "0", "COUNT", "100"}, []string{"CLUSTER", "KEYSLOT", "k"}, []string{"PING"}, []string{"EVAL", "return 1", "0"})
			a := &Answer{Who: w.who, At: w.at(addr), What: cmd[0], Call: now(), Patience: int64(w.patience), Keyless: true}
			out, err := c.do(w.patience, cmd)
			if a.From, a.Ret, a.Code = c.sent, now(), codeOf(out[0]); err != nil {
				a.Code = failureCode(err)
				w.hangUp("", addr)
			}
			observe(a)
		}
	})
}

// timeOfDay compares the time that leaders go by with the machine's.
func (l *load) timeOfDay() {
	loop(func() {
		defer nap(10, 30*l.ease)
		from := time.Now()
		x, err := l.steady.call(d(1000), "EVAL", "return redis.call('TIME')", "1", fmt.Sprint("time", rand.IntN(1000)))
		if list, _ := x.([]any); err == nil && len(list) == 2 && overlap("allclocks", "", now()-int64(time.Since(from)), now()) == 0 {
			t := time.Unix(atoi(list[0]), atoi(list[1])*1000)
			off := max(from.Sub(t), time.Until(t), 0)
			checked("P19", "readings of a leader's time", 1)
			if checked("P19", "worst error, ms", off.Milliseconds()); off > d(250) {
				broken("P19", "a leader's time was wrong by %v in %s", off, episodeAt(now()))
			}
		}
	})
}

// probes write to many ensembles all the time, and keep the times of their successes.
type probes struct {
	name string
	mu   sync.Mutex
	ens  []int
	won  [][]int64
	over atomic.Bool
}

// startProbes does not wait for one write before it starts the next, so that a write which is stuck hides nothing.
func startProbes(c *Cluster, name string, most, size int, write func(args ...string) bool) *probes {
	n := min(c.ens, most)
	p := &probes{name: name, won: make([][]int64, n)}
	for i := range n {
		p.ens = append(p.ens, i*c.ens/n)
		key := "{" + c.tagIn("p", p.ens[i]) + "}" + strings.ReplaceAll(name, " ", "")
		workers.Go(func() {
			for nap(0, 100); !stopping.Load() && !p.over.Load(); time.Sleep(d(100)) {
				workers.Go(func() {
					if write("SET", key, pad[:size]) {
						p.mu.Lock()
						p.won[i] = append(p.won[i], now())
						p.mu.Unlock()
					}
				})
			}
		})
	}
	return p
}

func (w goClient) probe(args ...string) bool {
	a := &Answer{Who: "go", At: w.at, What: "probe", Call: now(), From: now(), Patience: 2000 * ms, Write: true, Ordinary: len(args[2]) < 1000}
	_, err := w.call(d(2000), args...)
	_, a.Code = outcomeOf(err)
	a.Ret, a.Changed = now(), err == nil
	observe(a)
	return err == nil
}

// stale counts the ensembles that have taken no write since some time.
func (p *probes) stale(since int64) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.won {
		n += int(b2i(len(w) == 0 || w[len(w)-1] < since))
	}
	return n
}

// await returns whether every ensemble takes a write within the limit.
func (p *probes) await(limit time.Duration) bool {
	for t := now(); p.stale(t+20*ms) > 0; time.Sleep(d(10)) {
		if now()-t > int64(limit) {
			return false
		}
	}
	return true
}

// outage returns the longest time for which an ensemble took no write, less any stalls of the harness or of the machine's disk.
func (p *probes) outage(from, to int64) (longest int64, text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, won := range p.won {
		at, _ := slices.BinarySearch(won, from)
		for last := from; last < to; at++ {
			t := to
			if at < len(won) {
				t = min(to, won[at])
			}
			if t-last > longest {
				if stalls := overlap("stall disk", "", last, t); t-last-stalls > longest {
					longest = t - last - stalls
					text = fmt.Sprintf("ensemble %d took no write from %s for %.2f s from %.2f s (of which the machine stalled %.2f)", p.ens[i], p.name, secs(t-last), secs(last), secs(stalls))
				}
			}
			last = t
		}
	}
	return longest, text
}
