//go:build audit

package main

// The model: a group of four keys in one slot, with values, versions and timers.

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	NK    = 4
	grace = 1000 * ms // how late a timer may be
)

// latestEnd returns when a key must be gone that was given a duration between two times. Its clock may be 0.04% slow,
// and may stand still while its ensemble is out.
func latestEnd(call, end, duration int64) int64 {
	running := end + duration + duration/2500 + grace
	for latest := running; ; {
		later := running + overlap("outage", "nodes", call, latest)
		if later == latest {
			return latest
		}
		latest = later
	}
}

type Outcome int

const (
	OK     Outcome = iota
	No             // promised never to apply
	Final          // TIMEOUT or ErrUnknown: it applies before Ret, or never
	HungUp         // abandoned, and the server knows: it applies before Settled, or never
	Open           // abandoned, or on a connection that broke: it may apply at any time
)

// Micro is one command. A value is known by its id, and 0 is absent.
type Micro struct {
	Op   string
	K    []int
	V    int64
	Ver  []int64
	PX   int64
	Cond string
	Old  int64
}
type Res struct {
	N          int64 // an integer reply; 1 for OK; 0 for null
	Vals, Vers []int64
}

// Op is one request: a command, a transaction or a script.
type Op struct {
	Who, At, Via       string // Via is "", "exec", "script", or "fail" for a script that fails at its end
	Call, Ret, Settled int64
	M                  []Micro
	R                  []Res
	Out                Outcome
	Err                string
	From, To           int64 // of "snap", which reads a restored backup: bounds on how far the old timers had run by then
}

func (m Micro) String() string {
	s := fmt.Sprint(m.Op, m.K)
	for _, f := range []struct {
		name string
		set  bool
		v    any
	}{{"value", m.V != 0, m.V}, {"versions", m.Ver != nil, m.Ver}, {"ms", m.PX != 0, m.PX}, {"if", m.Cond != "", m.Cond}, {"old", m.Old != 0, m.Old}} {
		if f.set {
			s += fmt.Sprintf(" %s=%v", f.name, f.v)
		}
	}
	return "(" + s + ")"
}
func (o *Op) String() string {
	return fmt.Sprintf("%9.4f..%9.4f %-7s %-3s %-6s %v -> %v %s %s", secs(o.Call), secs(o.Ret), o.Who, o.At, o.Via, o.M, o.R,
		[...]string{"ok", "NOT-APPLIED", "UNKNOWN-BUT-FINAL", "HUNG-UP", "OPEN"}[o.Out], o.Err)
}
func (m Micro) writes() bool {
	return !slices.Contains([]string{"get", "casget", "exists", "pttl", "wait", "snap"}, m.Op)
}
func (o *Op) writes() bool { return slices.ContainsFunc(o.M, Micro.writes) }

// rules change what is demanded. The zero value demands what is promised; the others show which promise a history breaks.
type rules struct {
	unsettled                                         func(*Op) bool // these unknown outcomes need not be final
	refused                                           func(*Op) bool // these requests may have applied after all
	skip                                              func(*Op) bool
	early, late, torn, reused, ownTimeouts, unguarded bool
}

// A key's version is -1 until a reply has shown it. Its timer ends between lo and hi; keys with the same lo end together.
type key struct {
	val, ver, floor, lo, hi int64
	guarded                 bool
}
type state struct {
	k   [NK]key
	now int64 // a time that must have passed, because a timer has ended
}

type timed struct {
	*Op
	*rules
	end int64
}

// run applies a request, and returns false if its replies cannot have come from this state.
func run(s state, o timed) (state, bool) {
	known := o.Out == OK
	var seen [NK]int64
	var wrote [NK]bool
	var one int64          // a request is one write, with one version
	var blind, barred bool // the command in hand names no version or value; such a one has changed a guarded key
	put := func(i int, v, px int64) {
		k := &s.k[i]
		barred = barred || blind && k.guarded
		k.val, k.ver, k.lo, k.hi, wrote[i] = v, -1, 0, 0, true
		if px > 0 {
			k.lo, k.hi = o.Call+px*ms, latestEnd(o.Call, o.end, px*ms)
		}
	}
	keep := func(i int, v int64, timer key) { put(i, v, 0); s.k[i].lo, s.k[i].hi = timer.lo, timer.hi }
	del := func(i int) { barred, s.k[i] = barred || blind && s.k[i].guarded, key{floor: s.k[i].floor} }
	learn := func(i int, v int64) bool {
		k := &s.k[i]
		if k.ver == -1 {
			if !o.reused && (v <= k.floor || v >= 1<<53 || wrote[i] && one != 0 && one != v) {
				return false
			}
			if wrote[i] {
				one = v
			}
			k.ver, seen[i] = v, v
		}
		return k.ver == v
	}
	for n, m := range o.M {
		var r Res
		if known {
			r = o.R[n]
		}
		var want int64
		var vals []int64
		k0 := s.k[m.K[0]]
		blind = m.Op != "casset" && m.Op != "casdel" && m.Cond != "IFEQ" && !o.unguarded
		cond := func(k key) bool {
			switch m.Cond {
			case "NX":
				return k.val == 0
			case "XX":
				return k.val != 0
			case "IFEQ":
				return k.val != 0 && k.val == m.Old
			case "IFNE":
				return k.val == 0 || k.val != m.Old
			}
			return true
		}
		match := true
		for j, v := range m.Ver {
			match = match && s.k[m.K[j]].ver == v
		}
		switch m.Op {
		case "snap":
			for j, i := range m.K {
				k := s.k[i]
				if ended := r.Vals[j] == 0 && k.lo != 0 && k.lo <= o.To; !ended && (r.Vals[j] != k.val || k.lo != 0 && k.hi < o.From) {
					return s, false
				}
			}
			continue
		case "wait":
			if match {
				break
			}
			if want = 1; r.N == 0 {
				return s, false
			}
			fallthrough
		case "get", "casget":
			for j, i := range m.K {
				vals = append(vals, s.k[i].val)
				if known && m.Op != "get" && !learn(i, r.Vers[j]) {
					return s, false
				}
			}
		case "exists":
			for _, i := range m.K {
				want += b2i(s.k[i].val != 0)
			}
		case "pttl":
			if want, r.N = 1, min(r.N, 0)+b2i(r.N >= 0); k0.val == 0 {
				want = -2
			} else if k0.lo == 0 {
				want = -1
			}
		case "set", "msetex", "keepttl":
			want = 1
			for _, i := range m.K {
				want &= b2i(cond(s.k[i]))
			}
			for _, i := range m.K {
				if want == 1 && m.Op == "keepttl" {
					keep(i, m.V, s.k[i])
				} else if want == 1 {
					put(i, m.V, m.PX)
				}
			}
		case "getset":
			vals = []int64{k0.val}
			put(m.K[0], m.V, 0)
		case "getdel":
			vals = []int64{k0.val}
			del(m.K[0])
		case "del":
			for _, i := range m.K {
				want += b2i(s.k[i].val != 0)
				del(i)
			}
		case "delex":
			if want = b2i(k0.val != 0 && cond(k0)); want == 1 {
				del(m.K[0])
			}
		case "pexpire", "persist":
			if want = b2i(k0.lo != 0 || k0.val != 0 && m.PX > 0); want == 1 {
				put(m.K[0], k0.val, m.PX)
			}
		case "copy", "rename":
			if want = b2i(k0.val != 0); want == 1 {
				if keep(m.K[1], k0.val, k0); m.Op == "rename" {
					del(m.K[0])
				}
			}
		case "casset":
			if match {
				for _, i := range m.K {
					s.k[i].guarded = true
					if put(i, m.V, m.PX); known && (r.N == 0 || !learn(i, r.N)) {
						return s, false
					}
				}
				want = r.N
			}
		case "casdel":
			if want = b2i(match); match {
				for _, i := range m.K {
					del(i)
				}
			}
		default:
			panic(m.Op)
		}
		if barred || known && (want != r.N || !slices.Equal(vals, r.Vals)) {
			return s, false
		}
	}
	for i, v := range seen {
		if wrote[i] && one != 0 && s.k[i].val != 0 {
			s.k[i].ver, v = one, one
		}
		s.k[i].floor = max(s.k[i].floor, v)
	}
	return s, true
}

// step lets any timer end that may have, and then runs the request.
func step(s state, o timed) (next []any) {
	if o.end < s.now {
		return nil
	}
	var may, forced int
	for _, m := range o.M {
		for _, i := range m.K {
			if k := s.k[i]; k.lo != 0 && (k.lo <= o.end || o.early) && m.Op != "snap" {
				for j := range NK {
					if j == i || s.k[j].lo == k.lo && !o.torn {
						may |= 1 << j
						forced |= int(b2i(k.hi < o.Call && !o.late)) << j
					}
				}
			}
		}
	}
	for sub := may; ; sub = (sub - 1) & may {
		t, whole := s, sub&forced == forced
		for i := range NK {
			if sub>>i&1 == 1 {
				for j := range NK {
					whole = whole && (o.torn || s.k[j].lo != s.k[i].lo || sub>>j&1 == 1)
				}
				t.now, t.k[i] = max(t.now, s.k[i].lo*b2i(!o.early)), key{floor: s.k[i].floor}
			}
		}
		if whole {
			if t, ok := run(t, o); ok {
				next = append(next, t)
			}
		}
		if sub == 0 {
			break
		}
	}
	if o.Out != OK {
		next = append(next, s)
	}
	return next
}

var model = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{state{}} },
	Step: func(s, in, _ any) []any { return step(s.(state), in.(timed)) },
}).ToModel()

// quiet is when the load had stopped, the faults had ended and every late request had arrived.
var quiet = never

func check(ops []*Op, r rules, limit time.Duration) porcupine.CheckResult {
	var h []porcupine.Operation
	for _, o := range ops {
		if o.Out != OK && !o.writes() || r.skip != nil && r.skip(o) {
			continue
		}
		from, end := o.Call, o.Ret
		switch {
		case o.Out == No && r.refused != nil && r.refused(o):
			end = max(end, quiet)
		case o.Out == No || o.Via == "fail":
			continue
		case o.Out == OK && o.M[0].Op == "wait" && o.R[0].N == 0:
			from = min(end, from+o.M[0].PX*ms) // null says that nothing differed when the time was up
		case o.Out == OK || r.ownTimeouts && o.Err == "gaveup":
		case o.Out == Open || r.unsettled != nil && r.unsettled(o):
			end = max(end, quiet)
		case o.Out == HungUp:
			end = o.Settled
		}
		h = append(h, porcupine.Operation{Input: timed{o, &r, end}, Call: from, Return: end})
	}
	return porcupine.CheckOperationsTimeout(model, h, limit)
}

// blame names the promises that an illegal history breaks: those without which it would be legal.
func blame(ops []*Op, lastRead int64) (ids, why string) {
	shown := map[int64]bool{}
	for _, o := range ops {
		for _, r := range o.R {
			for _, v := range r.Vals {
				shown[v] = v != 0
			}
		}
	}
	refused := func(who string, script bool) func(*Op) bool {
		return func(o *Op) bool {
			return o.Who == who && (o.Via == "fail") == script && slices.ContainsFunc(o.M, func(m Micro) bool { return shown[m.V] })
		}
	}
	unsettled := func(who string, out Outcome) func(*Op) bool {
		return func(o *Op) bool { return o.Who == who && o.Out == out }
	}
	for _, t := range []struct {
		ids, why string
		rules
	}{
		{"P10", "a hold did not end whole", rules{torn: true}},
		{"P9", "a key outlived its time by over 1 s, outages apart", rules{late: true}},
		{"P47", "a write applied over 1.5 s after its sender's hang-up", rules{unsettled: unsettled("gateway", HungUp)}},
		{"B3 P30", "a TIMEOUT was not final", rules{unsettled: unsettled("direct", Final)}},
		{"B3 P44", "a gateway's TIMEOUT was not final", rules{unsettled: unsettled("gateway", Final)}},
		{"B3 P36", "ErrUnknown was not final", rules{unsettled: unsettled("go", Final)}},
		{"P29", "a refused write applied", rules{refused: refused("direct", false)}},
		{"P29 P44", "a write that a gateway refused applied", rules{refused: refused("gateway", false)}},
		{"P29 P36", "a write applied after ErrNotApplied", rules{refused: refused("go", false)}},
		{"P14", "a script that failed changed something", rules{refused: func(o *Op) bool { return refused(o.Who, true)(o) }}},
		{"P136", "a blind write changed a guarded key", rules{unguarded: true}},
		{"P7", "a version did not grow", rules{reused: true}},
		{"B2 P25", "a wait's answer was not linearizable", rules{skip: func(o *Op) bool { return o.M[0].Op == "wait" }}},
		{"P79", "a restored backup is of no instant during the backup", rules{skip: func(o *Op) bool { return o.M[0].Op == "snap" }}},
		{"P8", "a hold ended early, or its write was lost", rules{early: true}},
		{"B1 B2", "the last read lacks an acknowledged write", rules{skip: func(o *Op) bool { return o.Call >= lastRead }}},
	} {
		if check(ops, t.rules, 3*time.Second) == porcupine.Ok {
			return t.ids, t.why
		}
	}
	return "B2 P3", "not linearizable"
}

// firstWrong returns the request whose answer first makes a history illegal.
func firstWrong(ops []*Op) *Op {
	byEnd := slices.SortedFunc(slices.Values(ops), func(a, b *Op) int { return int(a.Ret - b.Ret) })
	for n, last := range byEnd {
		h := slices.Clone(byEnd[:n+1])
		for _, o := range byEnd[n+1:] {
			if x := *o; o.Call < last.Ret && o.Out != No {
				x.Out = Open
				h = append(h, &x)
			}
		}
		if last.Out == OK && check(h, rules{}, time.Second) == porcupine.Illegal {
			return last
		}
	}
	return byEnd[len(byEnd)-1]
}

// selftest feeds the checkers hand-made histories, good and bad.
func selftest() {
	op := func(a, b int64, out Outcome, m Micro, r Res) *Op {
		return &Op{Who: "direct", Call: a * ms, Ret: b * ms, Settled: b * ms, Out: out, M: []Micro{m}, R: []Res{r}}
	}
	two := []int{0, 1}
	cas := func(a, b int64, out Outcome, v, old, px, got int64) *Op {
		return op(a, b, out, Micro{Op: "casset", K: two, Ver: []int64{old, old}, V: v, PX: px}, Res{N: got})
	}
	get := func(a, x, y int64) *Op { return op(a, a+1, OK, Micro{Op: "get", K: two}, Res{Vals: []int64{x, y}}) }
	w, hold, w2 := cas(1, 2, OK, 4, 0, 0, 1), cas(1, 2, OK, 4, 0, 100, 1), cas(5, 6, OK, 8, 1, 0, 2)
	hungUp := cas(1, 2, HungUp, 4, 0, 0, 0)
	hungUp.Who = "gateway"
	failed := cas(1, 2, No, 4, 0, 0, 0)
	failed.Via = "fail"
	for _, c := range []struct {
		want string
		h    []*Op
	}{
		{"", []*Op{w, get(3, 4, 4), w2, get(7, 8, 8)}},
		{"", []*Op{cas(1, 2, Open, 4, 0, 0, 0), get(3, 0, 0), get(5, 4, 4)}},
		{"", []*Op{hold, get(110, 4, 4), get(900, 0, 0)}},
		{"B2 P3", []*Op{w, cas(1, 2, OK, 8, 0, 0, 2)}},
		{"B2 P3", []*Op{w, w2, get(7, 4, 4)}},
		{"B2 P3", []*Op{cas(1, 9, OK, 4, 0, 0, 1), get(3, 4, 0)}},
		{"B2 P3", []*Op{cas(1, 2, Final, 4, 0, 0, 0), get(3, 4, 4), get(5, 0, 0)}},
		{"B2 P3", []*Op{hold, get(110, 0, 0), get(120, 4, 4)}},
		{"B1 B2", []*Op{w, get(9000, 0, 0)}},
		{"B3 P30", []*Op{cas(1, 2, Final, 4, 0, 0, 0), get(3, 0, 0), get(5, 4, 4)}},
		{"P47", []*Op{hungUp, get(3, 0, 0), get(5, 4, 4)}},
		{"P29", []*Op{cas(1, 2, No, 4, 0, 0, 0), get(3, 4, 4)}},
		{"P14", []*Op{failed, get(3, 4, 4)}},
		{"P8", []*Op{hold, get(98, 0, 0)}},
		{"P8", []*Op{hold, cas(3, 4, Open, 8, 7, 0, 0), get(50, 0, 0)}},
		{"P9", []*Op{hold, get(1110, 4, 4)}},
		{"P10", []*Op{hold, get(110, 4, 0)}},
		{"P7", []*Op{w, cas(5, 6, OK, 8, 1, 0, 1)}},
		{"B2 P25", []*Op{w, w2, op(3, 20, OK, Micro{Op: "wait", K: two, Ver: []int64{1, 1}, PX: 10}, Res{})}},
		{"P79", []*Op{hold, {Call: 5 * ms, Ret: 9 * ms, From: 5 * ms, To: 90 * ms, M: []Micro{{Op: "snap", K: two}}, R: []Res{{Vals: []int64{0, 0}}}}}},
		{"P79", []*Op{w, op(5, 9, OK, Micro{Op: "snap", K: two}, Res{Vals: []int64{0, 0}})}},
	} {
		got := ""
		if check(c.h, rules{}, time.Minute) != porcupine.Ok {
			got, _ = blame(c.h, 8000*ms)
		}
		if got != c.want {
			must(fmt.Errorf("selftest: got %q, not %q, for %v", got, c.want, c.h))
		}
	}
	v, complaints := newViews(), 0
	v.complain = func(string, string, ...any) { complaints++ }
	v.see("n1", viewsDoc{5, []view{{ID: 1, Version: 3, Lists: [][]string{{"a"}}}}})
	v.see("n1", viewsDoc{5, []view{{ID: 1, Version: 2, Lists: [][]string{{"a"}}}}})
	v.see("n2", viewsDoc{5, []view{{ID: 1, Version: 3, Lists: [][]string{{"b"}}}}})
	if complaints != 2 {
		must(fmt.Errorf("selftest: %d complaints about views", complaints))
	}
}
