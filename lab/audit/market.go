//go:build audit

package main

// The market is the load of baskets, pools and requests that name themselves: stalls, purchases, and subscribers to both.

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

const watchedPrefix = "m:"

// somePrefix leaves most keys unwatched, since a subscriber's record has every snapshot.
func somePrefix() string { return pick(watchedPrefix, "", "", "") }

type market struct {
	*load
	pause     int // the most ms between a client's requests
	subs      []*subscriber
	mu        sync.Mutex
	stalls    []*stall
	purchases []*purchase
	glances   []glance
}

// openMarket starts a light load, or a busy one for the scenarios that are about it.
func openMarket(w *watching, busy bool) *market {
	m, crowds := &market{load: w.load, pause: 40 * w.ease}, 2
	if busy {
		m.pause, crowds = 10, 6
		m.lastMoments()
		m.cancels()
		m.glance()
		for range 3 {
			m.pipelines()
		}
	}
	for i := range crowds {
		m.haggle(i + int(*seed%4))
	}
	for i := range crowds / 2 {
		m.race(i)
	}
	m.subs = []*subscriber{newSubscriber("the market's Go watch", watchedPrefix), newSubscriber("the market's gateway subscriber", watchedPrefix)}
	go w.goWatch(m.subs[0], dialGo(m.Cluster, "127.0.0.1", false))
	go w.subscribe(m.subs[1], busy)
	return m
}

// close reads everything, after the last power cut.
func (m *market) close() {
	parallel(len(m.stalls), 32, func(i int) { m.stalls[i].readLast(m.steady) })
	for p := range m.stocktake(m.steady, "P113", "in the end") {
		p.applied = true
	}
	parallel(len(m.purchases), 32, func(i int) { m.purchases[i].judge(m.steady) })
}

// checkRestored compares a restored cluster with what was sent and answered around its backup.
func (m *market) checkRestored(w goClient, b backup) {
	time.Sleep(d(1500)) // the short timers end
	parallel(len(m.stalls), 32, func(i int) { m.stalls[i].readRestored(w, b) })
	has := m.stocktake(w, "P79 P117", "in a restored backup")
	newestIn, oldestOut := b.from, b.to
	var again []*purchase
	for _, p := range m.purchases {
		switch t := p.whole(); {
		case has[p] && !p.applied:
			broken("P117", "a backup has a write that was undone: %v", p)
		case has[p]:
			if newestIn = max(newestIn, t.call); p.named() && t.out == OK && t.ret > b.from-2000*ms {
				again = append(again, p)
			}
		case p.applied && t.out == OK:
			oldestOut = min(oldestOut, t.ret)
		}
	}
	expect("P79 P117", newestIn <= oldestOut, "the purchases of a backup put it after %.3f s, and before %.3f s", secs(newestIn), secs(oldestOut))
	parallel(len(again), 32, func(i int) {
		reply, err := w.insist(again[i].args...)
		if checked("P114", "copies sent to a restored cluster", 1); fmt.Sprint(reply) != fmt.Sprint(again[i].whole().reply) {
			broken("P114", "a restored cluster answered %v (%v) to a copy of %v", reply, err, again[i])
		}
	})
}

func (m *market) verdict() {
	deals, seats := map[int64]*deal{}, map[string]bool{}
	var answered []*purchase
	for _, s := range m.stalls {
		for _, mv := range s.moves {
			deals[mv.id] = mv.deal
		}
	}
	for _, p := range m.purchases {
		if deals[p.id] = p.deal; p.watched && p.won() {
			answered = append(answered, p)
		}
		for _, seat := range p.seats {
			seats[seat] = true
		}
	}
	slices.SortFunc(answered, func(a, b *purchase) int { return cmp.Compare(a.whole().ret, b.whole().ret) })
	for _, s := range m.subs {
		s.checkDeals(deals, seats, answered)
	}
	for _, p := range m.purchases {
		if p.witnessed && p.read && !p.applied {
			broken("P117", "a watcher or a reader was shown a write that was undone: %v", p)
		}
	}
	m.judgeGlances()
	judgeStalls(m.stalls)
}

// checkDeals notes whose values a subscriber was shown. It must keep the seats of purchases, which nobody
// deletes, and must have those of each one that was answered before the time of a progress message.
func (s *subscriber) checkDeals(deals map[int64]*deal, seats map[string]bool, answered []*purchase) {
	s.mu.Lock()
	defer s.mu.Unlock()
	owner, seatsOf, version := map[string]int64{}, map[int][]string{}, map[int]int64{}
	for _, m := range s.got {
		wrong := func(ids, f string, a ...any) {
			broken(ids, "%s, at %.3f s in %s, %s", s.name, secs(m.at), episodeAt(m.at), fmt.Sprintf(f, a...))
		}
		for ; len(answered) > 0 && answered[0].whole().ret < m.asOf; answered = answered[1:] {
			p := answered[0]
			if checked("P23", "purchases that a subscriber had to have", 1); slices.ContainsFunc(p.seats, func(seat string) bool { return owner[seat] != p.id }) {
				wrong("P23", "lacks as of %.4f s a part of %v", secs(m.asOf), p)
			}
		}
		if m.kind != "snapshot" && m.kind != "changes" {
			continue
		}
		if m.ver < version[m.ens] {
			wrong("P21", "got version %d of ensemble %d after %d", m.ver, m.ens, version[m.ens])
		}
		if version[m.ens] = m.ver; m.kind == "snapshot" && slices.ContainsFunc(seatsOf[m.ens], func(seat string) bool { return m.items[seat].n == 0 }) {
			wrong("P20 P117", "got a snapshot of ensemble %d without a seat that it had seen sold", m.ens)
		}
		for key, c := range m.items {
			if was := owner[key]; was != 0 && was != c.n {
				wrong("P20 P117", "saw %s go from %d to %d", key, was, c.n)
			} else if was == 0 && c.n != 0 && seats[key] {
				owner[key], seatsOf[m.ens] = c.n, append(seatsOf[m.ens], key)
			}
			if r := deals[c.n]; c.n != 0 && (r == nil || !r.witnessed && r.refused()) {
				wrong("P20 P117", "was shown %s as %d, from %v", key, c.n, r)
			} else if c.n != 0 && !r.witnessed {
				r.witnessed = true
				checked("P117", "writes shown to subscribers, which had to have applied", 1)
			}
		}
	}
}
