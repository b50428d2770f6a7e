//go:build audit

package main

// The load on stalls, where a few clients at a time fight over the same keys with every command that can span slots, name itself or use a pool.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

type stall struct {
	name    string
	narrow  bool // all its keys are in one slot
	brief   bool // most of its keys share timers, which end while requests are under way
	prefix  string
	opening stallState
	mu      sync.Mutex
	moves   []*move
	open    int // copies that were abandoned
	// These are as last seen by anybody.
	val, ver [stallKeys]int64
}

func (m *market) newStall() *stall {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := len(m.stalls)
	s := &stall{name: fmt.Sprint("stall", n), narrow: n%5 == 0, brief: n%4 == 0, prefix: somePrefix()}
	if n%3 == 0 {
		s.opening = stallState{capacity: 4, fleeting: true, limited: n%2 == 1}
	}
	m.stalls = append(m.stalls, s)
	return s
}

func (s *stall) tag(place int) string { return fmt.Sprint(s.name, "-", place*int(b2i(!s.narrow))) }
func (s *stall) pool() string         { return "{" + s.tag(placeOf[firstClaim]) + "}pool" }
func (s *stall) key(i int) string {
	if i >= counter {
		return fmt.Sprintf("{%s}%d", s.tag(placeOf[i]), i)
	}
	return fmt.Sprintf("%s{%s}%d", s.prefix, s.tag(placeOf[i]), i)
}

// words returns a clause as CAS.DO takes it. Only a limited stall uses the limit.
func (s *stall) words(c clause, limit int64) []string {
	a := []string{c.verb, s.key(c.key), itoa(c.n)}
	switch c.verb {
	case "KEEPTTL":
		return []string{"SET", a[1], a[2], "KEEPTTL"}
	case "PEXPIRE":
		return append(a[:2], itoa(c.px))
	case "DEL", "PERSIST", "INCR", "":
		return a[:2]
	case "TAKE":
		if a = []string{"TAKE", s.pool(), a[1], itoa(amountOf(c.key))}; s.opening.fleeting && !s.opening.limited {
			a = append(a, "OF", itoa(s.opening.capacity))
		}
	}
	if c.usesPool() && s.opening.limited {
		a = append(a, "MAX", itoa(limit))
	}
	if c.px > 0 {
		a = append(a, "PX", itoa(c.px))
	}
	return a
}

// basket makes up clauses that often succeed. They write no key twice.
func (s *stall) basket(id, px int64) (clauses []clause) {
	if s.brief && rand.IntN(3) == 0 {
		takes := []clause{{"TAKE", firstClaim, 0, px}, {"TAKE", firstClaim + 1, 0, px}}
		return append([]clause{{"SET", 0, id, px}, {"SET", 1, id, px}, {"SET", 3, id, px}}, takes[:rand.IntN(3)]...)
	}
	if number := (clause{"INCRBY", counter, 1, 0}); rand.IntN(5) == 0 {
		if s.val[resizable] == 0 {
			return []clause{number, {"TAKE", resizable, 0, px}}
		}
		return []clause{number, {"IFVER", resizable, s.ver[resizable], 0}, {"RESIZE", resizable, 1 + rand.Int64N(5), 0}}
	}
	for n, i := range rand.Perm(stallKeys)[:2+rand.IntN(3)] {
		check := pick(clause{verb: "IFVER", key: i, n: s.ver[i]}, clause{verb: "IFEQ", key: i, n: s.val[i]})
		if s.val[i] == 0 {
			check = clause{verb: "IFVER", key: i}
		}
		write := pick(clause{verb: "DEL", key: i}, clause{verb: "PERSIST", key: i}, clause{verb: pick("DEL", "PEXPIRE"), key: i, px: px})
		switch {
		case i < counter && (s.val[i] == 0 || rand.IntN(2) == 0):
			write = pick(clause{"SET", i, id, px}, clause{"SET", i, id, px}, clause{"KEEPTTL", i, id, 0})
		case i > counter && s.val[i] == 0:
			write = clause{verb: "TAKE", key: i, px: px}
		case i == counter:
			write = clause{"INCRBY", i, 1 + rand.Int64N(3), 0}
		case i == resizable && rand.IntN(3) > 0:
			write = clause{"RESIZE", i, 1 + rand.Int64N(4), 0}
		case write.verb == "PEXPIRE" && px == 0:
			write.verb = "PERSIST"
		}
		if n > 1 && rand.IntN(2) == 0 {
			clauses = append(clauses, check)
		} else {
			clauses = append(clauses, pick([]clause{write}, []clause{write}, []clause{check, write}, []clause{write, check})...)
		}
	}
	return clauses
}

// invent makes up a move.
func (s *stall) invent() *move {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := &move{deal: &deal{id: newID(0), writes: true}, capacity: 3 + rand.Int64N(4)}
	px, seat, claim, either := pick(0, 0, anHour, 5+rand.Int64N(300)), rand.IntN(counter), firstClaim+rand.IntN(stallKeys-firstClaim), rand.IntN(stallKeys)
	if s.brief {
		px = 3 + rand.Int64N(pick[int64](20, 100))
	}
	each := func(verb string, keys ...int) {
		for _, i := range keys {
			m.clauses = append(m.clauses, clause{verb, i, m.id * b2i(verb == "SET"), px * b2i(verb == "TAKE" || verb == "PEXPIRE")})
			m.args = append(m.args, s.words(m.clauses[len(m.clauses)-1], m.capacity)[1:]...)
		}
	}
	m.command = pick("CAS.DO", "CAS.DO", pick("MGET", "MGET", "EXISTS", "GET", "CAS.GET", "POOL.GET"), pick("MGET", "POOL.TAKE", "POOL.GET", "MSET", "DEL"),
		pick("MSET", "MSETNX", "UNLINK", "GETSET", "INCR", "EVAL", "CAS.SET", "CAS.DEL", "PERSIST", "PEXPIRE", "POOL.TAKE", "POOL.SET"))
	if len(s.moves) == 0 {
		m.command = "POOL.SET"
	}
	if m.command == "POOL.SET" && s.opening.fleeting {
		m.command = "POOL.GET"
	}
	switch m.args = []string{m.command}; m.command {
	case "CAS.DO":
		m.args, m.clauses = nil, s.basket(m.id, px)
		for _, c := range m.clauses {
			m.args = append(m.args, s.words(c, m.capacity)...)
		}
	case "MGET", "EXISTS":
		each("", rand.Perm(stallKeys)[:2+rand.IntN(stallKeys-1)]...)
		m.writes = false
	case "GET", "CAS.GET":
		each("", either)
		m.writes = false
	case "POOL.GET":
		m.args, m.writes = append(m.args, s.pool()), false
	case "POOL.SET":
		m.args = append(m.args, s.pool(), itoa(m.capacity))
	case "POOL.TAKE":
		each("TAKE", firstClaim+rand.IntN(resizable-firstClaim))
	case "MSET", "MSETNX":
		keys := rand.Perm(counter)[:2+rand.IntN(2)]
		each("SET", keys...)
		for _, i := range keys[:len(keys)*int(b2i(m.command == "MSETNX"))] {
			m.clauses = append(m.clauses, clause{verb: "IFVER", key: i})
		}
	case "DEL", "UNLINK":
		each("DEL", rand.Perm(stallKeys)[:1+rand.IntN(4)]...)
	case "GETSET":
		each("SET", seat)
	case "EVAL":
		m.args = append(m.args, "return redis.call('INCR', KEYS[1])", "1")
		fallthrough
	case "INCR":
		each("INCR", counter)
	case "PERSIST", "PEXPIRE":
		px = cmp.Or(px, 100)
		each(m.command, pick(seat, claim, claim))
	case "CAS.SET":
		m.clauses = []clause{{"IFVER", seat, s.ver[seat], 0}, {"SET", seat, m.id, 0}}
		m.args = append(m.args, s.key(seat), itoa(s.ver[seat]), itoa(m.id))
	case "CAS.DEL":
		m.clauses = []clause{{"IFVER", claim, s.ver[claim], 0}, {verb: "DEL", key: claim}}
		m.args = append(m.args, s.key(claim), itoa(s.ver[claim]))
	}
	if m.home = s.tag(placeOf[firstClaim]); m.clauses != nil {
		m.home = s.tag(placeOf[m.clauses[0].key])
	}
	if m.command == "CAS.DO" {
		m.home = pick(m.home, s.tag(rand.IntN(8)))
		m.name("CAS.DO", stallKeep)
	} else if m.writes && !s.spans(m) && rand.IntN(3) > 0 {
		m.name("ONCE", stallKeep)
	}
	s.moves = append(s.moves, m)
	return m
}

// stallKeep is short enough for nodes with little memory. No copy is sent after a quarter of it.
const stallKeep = 60_000

func (r *deal) name(command string, keep int) {
	r.args = append([]string{command, fmt.Sprintf("{%s}request%d", r.home, r.id), "KEEP", itoa(keep)}, r.args...)
}

func (s *stall) spans(m *move) bool {
	return slices.ContainsFunc(m.clauses, func(c clause) bool { return s.tag(placeOf[c.key]) != m.home })
}

// learn notes what a reply shows, so that later checks have a chance.
func (s *stall) learn(m *move, t try) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open += int(b2i(t.out >= HungUp && m.writes))
	list, _ := t.reply.([]any)
	won := m.command == "CAS.DO" && len(list) > 0 && list[0] == int64(1)
	for n, c := range m.clauses {
		switch {
		case m.command == "MGET" && n < len(list):
			s.val[c.key] = atoi(list[n])
		case m.command == "CAS.GET" && list != nil:
			s.val[c.key], s.ver[c.key] = atoi(list[0].([]any)[0]), atoi(list[0].([]any)[1])
		case m.command == "MSET" || m.command == "DEL":
			s.val[c.key] = c.n
		case won && c.verb[:2] != "IF" && len(list) > 1:
			if s.ver[c.key], list = atoi(list[1]), list[1:]; c.verb == "TAKE" {
				s.val[c.key] = amountOf(c.key)
			} else if c.verb == "INCRBY" {
				s.val[c.key], s.ver[c.key] = s.ver[c.key], 0
			} else if c.verb[0] != 'P' {
				s.val[c.key] = c.n
			}
		}
	}
}

// haggle has five clients go from one stall to the next.
func (m *market) haggle(crowd int) {
	var current atomic.Pointer[stall]
	current.Store(m.newStall())
	for i := range 5 {
		own, gateway := m.doer(crowd*5+i).(courier), newPlain(m.Cluster, "gateway", d(6000))
		var earlier []*move
		loop(func() {
			s, by := current.Load(), own
			s.mu.Lock()
			full := len(s.moves) > 80 || s.open >= 4
			s.mu.Unlock()
			if full {
				current.CompareAndSwap(s, m.newStall())
				return
			}
			mv := s.invent()
			if w, ok := by.(*plain); ok && w.who == "direct" && s.spans(mv) {
				by = gateway
			}
			var twin sync.WaitGroup
			if mv.named() && rand.IntN(10) == 0 {
				twin.Go(func() { nap(0, 3); mv.send(pick(m.gos...)) })
			}
			t := mv.send(by)
			fresh := func(since int64) bool { return now()-since < stallKeep/4*ms }
			for began, n := t.call, 0; n < 4 && fresh(began) && (t.code == "MOVED" || mv.named() && t.out != OK && rand.IntN(4) > 0); n++ {
				s.learn(mv, t)
				t = mv.send(pick(by, by, courier(m.steady)))
			}
			twin.Wait()
			if s.learn(mv, t); mv.named() && t.out == OK && rand.IntN(3) == 0 {
				earlier = append(earlier, mv)
			}
			if len(earlier) > rand.IntN(12) { // a late copy
				if fresh(earlier[0].tries[0].call) {
					earlier[0].send(pick(courier(gateway), courier(m.steady)))
				}
				earlier = earlier[1:]
			}
			nap(0, m.pause)
		})
	}
}

// read adds an MGET, which has yet to be sent.
func (s *stall) read(keys ...int) *move {
	m := &move{deal: &deal{args: []string{"MGET"}, home: s.tag(0)}, command: "MGET"}
	for _, i := range keys {
		m.args, m.clauses = append(m.args, s.key(i)), append(m.clauses, clause{key: i})
	}
	s.moves = append(s.moves, m)
	return m
}

// readRestored adds what a restored cluster has to the history, as a read during the backup.
func (s *stall) readRestored(w goClient, b backup) {
	m := s.read(rand.Perm(stallKeys)...)
	m.command = "backup"
	values, err := w.insist(m.args...)
	pool, poolErr := w.insist("POOL.GET", s.pool())
	if err = cmp.Or(err, poolErr); err != nil {
		broken("P80", "the restored %s cannot be read: %v", s.name, err)
		return
	}
	m.tries = []try{{who: "backup", call: b.from, ret: b.to, reply: append(values.([]any), pool)}}
}

// readLast adds a read of every key, and of the pool.
func (s *stall) readLast(w goClient) {
	sums := &move{deal: &deal{args: []string{"POOL.GET", s.pool()}}, command: "POOL.GET"}
	s.moves = append(s.moves, sums)
	for _, m := range []*move{s.read(rand.Perm(stallKeys)...), sums} {
		if !until(10*time.Second, func() bool { return m.send(w).out == OK }) {
			broken("P63 P116", "the last read of %s failed: %v", s.name, m.deal)
		}
	}
}

// culprit returns the turn whose answer first makes a history illegal.
func (s *stall) culprit(all []turn) turn {
	byEnd := slices.SortedFunc(slices.Values(all), func(a, b turn) int { return cmp.Compare(a.ret, b.ret) })
	return byEnd[sort.Search(len(all)-1, func(n int) bool {
		h := slices.Clone(byEnd[:n+1])
		for _, t := range byEnd[n+1:] {
			if t.out = Final; t.call < byEnd[n].ret && t.writes {
				t.move = &move{deal: &deal{}, command: t.command, clauses: t.clauses, capacity: t.capacity}
				h = append(h, t)
			}
		}
		return s.opening.check(h, 3*time.Second) == porcupine.Illegal
	})]
}

func (s *stall) report(all []turn) {
	wrong, ids := s.culprit(all), "B2 P113"
	if wrong.command == "backup" {
		ids = "P79 P117"
	} else if strings.HasPrefix(wrong.command, "POOL") || slices.ContainsFunc(wrong.clauses, clause.usesPool) {
		ids += " P115"
	}
	if slices.Contains(wrong.args, "RESIZE") || slices.Contains(wrong.args, "INCRBY") {
		ids += " P138"
	}
	var text strings.Builder
	for _, m := range s.moves {
		fmt.Fprintln(&text, map[bool]string{true: ">>", false: "  "}[m == wrong.move], m.deal, map[bool]string{true: "(watched)"}[m.witnessed])
	}
	path := outPath("illegal-" + s.name + ".txt")
	os.WriteFile(path, []byte(text.String()), 0o644)
	broken(ids, "no order of requests explains the reply to a %s at %.2f s, in %s; see %s", wrong.command, secs(wrong.ret), episodeAt(wrong.ret), path)
}

func judgeStalls(stalls []*stall) {
	parallel(len(stalls), runtime.NumCPU(), func(i int) {
		s := stalls[i]
		all := turns(s.moves)
		switch s.opening.check(all, time.Minute) {
		case porcupine.Unknown:
			problem("the history of %s is undecided", s.name)
		case porcupine.Illegal:
			s.report(all)
		}
		for _, t := range all {
			list, _ := t.reply.([]any)
			across, takes := s.spans(t.move), t.command == "POOL.TAKE" || slices.Contains(t.args, "TAKE")
			checked("P3", "answers within a slot at stalls", b2i(t.out == OK && !across))
			checked("P113", "answers across slots in checked histories", b2i(t.out == OK && across))
			checked("P113", "baskets among them that applied", b2i(t.command == "CAS.DO" && across && list != nil && list[0] == int64(1)))
			checked("B3 P113", "writes across slots with an unknown outcome", b2i(t.out != OK && across))
			checked("P115", "takes answered", b2i(t.out == OK && takes))
			checked("P115", "takes told that too few are left", b2i(t.out == OK && takes && t.reply == nil))
			checked("P115", "takes among them with a MAX", b2i(t.out == OK && takes && s.opening.limited))
			for _, verb := range []string{"RESIZE", "INCRBY"} {
				if t.out == OK && slices.Contains(t.args, verb) {
					checked("P138", "baskets with "+verb+map[bool]string{true: " that applied", false: " that were refused"}[list[0] == int64(1)], 1)
				}
			}
			checked("P115", "sums read", b2i(t.command == "POOL.GET"))
			checked("P117", "stalls read from restored backups", b2i(t.command == "backup"))
		}
	})
}
