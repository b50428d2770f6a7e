//go:build audit

package main

// Purchases: baskets of up to 64 slots whose keys are written only once, so that what became of each can be read at any later time.
// They come in pairs that want one seat in common, and all take from a few pools.

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const ample = 1_000_000_000 // the capacity of those pools

type purchase struct {
	*deal
	rival         *purchase
	seats         []string // the first is the one that its rival wants too
	pool, claim   string   // or empty
	amount        int64
	held, watched bool
	cancelled     bool // CAS.CANCEL replied null
	read, applied bool // the last read succeeded; and found it
}

// refused reports whether its sender was told that it changed nothing.
func (r *deal) refused() bool {
	t := r.whole()
	list, _ := t.reply.([]any)
	return t.out == No || r.args[0] == "CAS.DO" && list != nil && list[0] == int64(0) || r.args[0] == "MSETNX" && t.reply == int64(0)
}
func (p *purchase) won() bool { return p.whole().out == OK && !p.refused() }

func (m *market) newPair(pool string) (pair [2]*purchase) {
	prefix := somePrefix()
	common := fmt.Sprintf("%s{common%d}", prefix, newID(0))
	for i := range pair {
		p := &purchase{deal: &deal{id: newID(0), writes: true}, seats: []string{common}, watched: prefix != ""}
		for j := range pick(1, 1, 2, 2, 3, pick(4, 5, 6, 8, 61)) {
			p.seats = append(p.seats, fmt.Sprintf("%s{own%d-%d}", prefix, p.id, j))
		}
		if pair[i] = p; rand.IntN(5) == 0 {
			p.args = []string{"MSETNX"}
			for _, seat := range p.seats {
				p.args = append(p.args, seat, itoa(p.id))
			}
			continue
		}
		for _, seat := range p.seats {
			p.args = append(p.args, "IFVER", seat, "0", "SET", seat, itoa(p.id))
		}
		if rand.IntN(4) == 0 { // a guard alone, on a key that never exists
			p.args = append(p.args, "IFVER", common+"closed", "0")
		}
		p.pool, p.claim, p.amount, p.held = pool, pool+itoa(p.id), 1+rand.Int64N(6), rand.IntN(2) == 0
		if p.args = append(p.args, "TAKE", pool, p.claim, itoa(p.amount), "OF", itoa(ample)); p.held {
			p.args = append(p.args, "PX", itoa(anHour))
		}
		p.home = fmt.Sprintf("own%d-%d", p.id, pick(0, 99))
		p.name("CAS.DO", anHour)
	}
	pair[0].rival, pair[1].rival = pair[1], pair[0]
	m.mu.Lock()
	defer m.mu.Unlock()
	m.purchases = append(m.purchases, pair[:]...)
	return pair
}

// race has a Go client and a gateway's caller send one pair after another.
func (m *market) race(n int) {
	gateway := newPlain(m.Cluster, "gateway", []time.Duration{d(6000), d(400), d(30)}[n%3])
	loop(func() {
		pair, by := m.newPair(fmt.Sprintf("{pool%d}", rand.IntN(2))), []courier{pick(m.gos...), gateway}
		parallel(2, 2, func(i int) {
			if p := pair[i]; p.send(by[i]).out != OK && p.named() && rand.IntN(2) == 0 {
				p.send(m.steady)
			}
		})
		nap(0, 4*m.pause)
	})
}

// keys returns all that it writes.
func (p *purchase) keys() []string {
	if p.claim == "" {
		return p.seats
	}
	return append(slices.Clone(p.seats), p.claim)
}

// owns reports whether one of those has the value that it wrote.
func (p *purchase) owns(key string, value any) bool {
	return key == p.claim && value == itoa(p.amount) || value == itoa(p.id) && key != p.claim
}

// stocktake returns the purchases that an idle cluster has. Each must be whole, and the pools' sums must be theirs.
func (m *market) stocktake(w goClient, ids, where string) map[*purchase]bool {
	has, sums := map[*purchase]bool{}, map[string][2]int64{}
	var unread atomic.Bool
	parallel(len(m.purchases), 32, func(i int) {
		p, parts := m.purchases[i], 0
		if unread.Load() {
			return
		}
		values, err := w.insist(append([]string{"MGET"}, p.keys()...)...)
		if p.read = err == nil; !p.read {
			unread.Store(true)
			broken("P63 P116", "%s, the keys of a purchase cannot be read: %v: %v", where, err, p)
			return
		}
		for j, key := range p.keys() {
			parts += int(b2i(p.owns(key, values.([]any)[j])))
		}
		if parts != 0 && parts != len(p.keys()) {
			broken(ids, "%s, only a part of a purchase is there: %v: %v", where, values, p)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		sum := sums[p.pool]
		if parts > 0 {
			has[p] = true
			sum[b2i(!p.held)] += p.amount
		}
		sums[p.pool] = sum
	})
	if unread.Load() {
		return has
	}
	checked(ids, "purchases found whole or absent", len(m.purchases))
	delete(sums, "")
	for pool, sum := range sums {
		got, err := w.insist("POOL.GET", pool)
		expect("P115", err == nil && (got == nil && sum == [2]int64{} || reflect.DeepEqual(got, []any{int64(ample), sum[0], sum[1]})), "%s, %s is %v (%v), and its claims are %v", where, pool, got, err, sum)
	}
	return has
}

// judge compares what its sender was told with what became of it. Some are then sent again.
func (p *purchase) judge(w goClient) {
	switch t := p.whole(); {
	case !p.read || !p.rival.read:
	case p.cancelled && (p.applied || t.out == OK):
		broken("P137", "in %s, a purchase ran although its cancel got null: %v", episodeAt(p.tries[0].ret), p)
	case p.won() && !p.applied:
		broken("B1 P113", "a purchase that was acknowledged in %s is gone: %v", episodeAt(t.ret), p)
	case p.refused() && p.applied:
		broken("P29 P113", "a purchase that was refused in %s has applied: %v", episodeAt(p.tries[0].ret), p)
	case t.out == OK && !p.applied && (!p.rival.applied || p.rival.whole().call > t.ret):
		broken("P113 P115", "in %s, a purchase was refused although nobody had its seats: %v; its rival: %v", episodeAt(t.ret), p, p.rival)
	case p.applied && p.named() && (t.out != OK || rand.IntN(10) == 0):
		reply, err := w.insist(p.args...)
		list, _ := reply.([]any)
		if checked("P114", "copies sent after a last power cut", 1); len(list) == 0 || list[0] != int64(1) || t.out == OK && !reflect.DeepEqual(reply, t.reply) {
			broken("P114", "in the end, a copy of a purchase that had applied got %v (%v): %v", reply, err, p)
		}
	}
}

// look reads its keys one by one. Once one has shown it, all must.
func (p *purchase) look(w goClient) {
	for _, key := range p.keys() {
		value, err := w.insist("GET", key)
		if err != nil {
			return
		} else if p.witnessed && !p.owns(key, value) {
			broken("P113", "in %s, %s was %v after another key had shown %v", episodeAt(now()), key, value, p)
		}
		p.witnessed = p.witnessed || p.owns(key, value)
	}
}

// orphans has a gateway fail with purchases at every stage, for at least some time. Their keys must be free within a
// second, unless the rest of the episode stops ensembles. Copies and rivals are then sent, before the gateway is back.
func orphans(fail func(x *X, g *Proc), length time.Duration) func(*X) {
	return func(x *X) {
		x.still()
		g, pool := x.gateway(), fmt.Sprintf("{orphans%d}", now())
		var sent []*purchase
		var callers []*plain
		for range 40 {
			w := newPlain(x.Cluster, "gateway", pick(d(300), length+5*time.Second))
			w.route[0] = g.addr()
			w.connect("")
			sent, callers = append(sent, x.market.newPair(pool)[0]), append(callers, w)
		}
		x.afflictAll(func(f *faults) { f.SyncDelay = d(15) })
		var wg sync.WaitGroup
		for i, p := range sent {
			wg.Go(func() { p.send(callers[i]); callers[i].close() })
			time.Sleep(d(2))
		}
		fail(x, g)
		failed := now()
		if x.healHooks(); len(x.inner) > 0 {
			x.run(x.inner)
			x.resumes("", patience)
			failed = now()
		}
		parallel(len(sent), len(sent), func(i int) {
			asked := now()
			x.steady.insist("GET", pick(sent[i].keys()...))
			took := now() - failed - overlap("stall disk", "", failed, now())
			checked("P116", "reads that waited for a failed coordinator", b2i(now()-asked > 200*ms))
			checked("P116", "worst time until a key was free, ms", took/ms)
			expect("P116", took < 1050*ms, "in %s, a key of purchase %d was free only after %.2f s", x.name, sent[i].id, secs(took))
		})
		parallel(len(sent), len(sent), func(i int) {
			p := sent[i]
			if p.look(x.steady); p.named() && i%3 == 0 {
				p.send(x.steady)
			} else if i%3 == 1 {
				p.rival.send(x.steady)
			}
		})
		time.Sleep(length - time.Duration(now()-failed))
		drop()
		thaw(g)
		start(g)
		wg.Wait()
		x.wait(500, 500)
	}
}

// rush keeps many purchases at every stage during the rest of the episode.
func rush(x *X) {
	x.afflictAll(func(f *faults) { f.SyncDelay = d(30) })
	defer x.healHooks()
	var over atomic.Bool
	defer x.background(func() {
		parallel(48, 48, func(int) {
			for ; !over.Load(); nap(0, 60) {
				x.market.newPair("{pool0}")[0].send(x.steady)
			}
		})
	})()
	x.in(2000, 2000)
	over.Store(true)
}

var marketEpisodes = map[string]func(*X){
	"follow":            follow,
	"rush":              rush,
	"coordinatorkill":   orphans(func(_ *X, g *Proc) { kill(g) }, time.Second),
	"coordinatorfreeze": orphans(func(_ *X, g *Proc) { freeze(g) }, 0),
	"coordinatorsleep":  orphans(func(_ *X, g *Proc) { freeze(g) }, 13*time.Second), // longer than a ticket lasts
	"coordinatorcut": orphans(func(x *X, g *Proc) {
		addSpan("outage", "", now(), now()+5000*ms)
		drop(toward([]*Proc{g}, x.nodes)...)
	}, 0),
}
