//go:build audit

package main

// A story of a feed. Each seat has one buyer, who resends a request until it is answered,
// so the seat's exact history is known, and every group must get just that.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const seatFeed = "feed:seats"

// A seatChange is the part of an entry that the buyer can foretell. Only a set has a version here.
type seatChange struct {
	cause, value, request string
	version               int64
}

// A feedGroup is what the consumers of one group have got.
type feedGroup struct {
	name string
	sync.Mutex
	history map[string][]seatChange // by seat, in the order of the first deliveries
	entries map[string]string       // by id
	ackedAt map[string]int64        // by id
}

func feedThroughFaults(s *story) {
	s.open(scenario{nodes: 7, ens: 32, hooks: true, tokens: true})
	s.openGateway()
	s.require("feed", "add", "seats", "--prefix", "hall:", "--max-memory", "256MiB")
	anyGateway := func(args ...string) any { return ask(0, pick(s.gates...), args...) }

	var closed, over atomic.Bool
	var buyers, consumers sync.WaitGroup
	defer over.Store(true)
	defer closed.Store(true)
	var groups []*feedGroup
	for _, name := range []string{"finance", "search"} {
		x := ask(patience, s.gates[0], "XGROUP", "CREATE", seatFeed, name, "$")
		need(x == "OK", "XGROUP CREATE got %v", x)
		g := &feedGroup{name: name, history: map[string][]seatChange{}, entries: map[string]string{}, ackedAt: map[string]int64{}}
		groups = append(groups, g)
		for _, consumer := range seats("c", 3) {
			consumers.Go(func() { g.consume(anyGateway, consumer, &over) })
		}
	}
	want := map[string][]seatChange{}
	for i := range 24 {
		buyers.Go(func() {
			history := buyAndReturn(anyGateway, i, &closed)
			s.mu.Lock()
			defer s.mu.Unlock()
			for seat, changes := range history {
				want[seat] = changes
			}
		})
	}
	s.troubleTheFeed()
	closed.Store(true)
	buyers.Wait()

	until(patience, func() bool {
		return !slices.ContainsFunc(groups, func(g *feedGroup) bool { return g.lacks(want) })
	})
	time.Sleep(3 * time.Second) // for entries that should not come
	over.Store(true)
	consumers.Wait()
	for _, g := range groups {
		g.compare(want)
	}
}

// troubleTheFeed goes through its faults in the seed's order, and mends each.
func (s *story) troubleTheFeed() {
	faults := []struct {
		name  string
		begin func(ns []*Proc)
	}{
		{"kill2", func(ns []*Proc) { kill(ns[:2]...) }},
		{"freeze2", func(ns []*Proc) { freeze(ns[:2]...) }},
		{"isolate2", func(ns []*Proc) { drop(between(ns[:2], ns[2:])...) }},
		{"powercut", func(ns []*Proc) { powerCut(ns...) }},
		{"gatewaykill", func([]*Proc) { kill(s.gates[0]) }},
		{"gatewayfreeze", func([]*Proc) { freeze(s.gates[1]) }},
		{"drain", func(ns []*Proc) {
			s.require("drain", ns[0].name)
			s.require("drain", "--undo", ns[0].name)
			s.require("rebalance", "--wait")
		}},
	}
	for _, i := range s.r.Perm(len(faults)) {
		time.Sleep(time.Second)
		logf("fault %s", faults[i].name)
		faults[i].begin(s.shuffled())
		time.Sleep(2 * time.Second)
		all := slices.Concat(s.nodes, s.gates)
		drop()
		thaw(slices.DeleteFunc(slices.Clone(all), func(p *Proc) bool { return p.frozen == nil })...)
		start(all...)
		out, code := s.cli(2*patience, "status", "--healthy", "--wait", "60s")
		expect("P63", code == 0, "in %s, the cluster is not healthy after %s: %s", s.name, faults[i].name, oneLine(out))
	}
}

// buyAndReturn holds two seats of different rows again and again. A hold lapses, or is confirmed and then refunded.
// It returns what has happened to each seat, or nothing if a request was never answered.
func buyAndReturn(t till, buyer int, closed *atomic.Bool) map[string][]seatChange {
	a, b := fmt.Sprintf("hall:{a%d}:%d", buyer%8, buyer), fmt.Sprintf("hall:{b%d}:%d", buyer%5, buyer)
	history, answered := map[string][]seatChange{}, true
	// The counter is shared, so that requests contend, and some are undone.
	do := func(cause, value string, clauses ...string) bool {
		request := "request" + itoa(newID(0))
		args := slices.Concat([]string{"CAS.DO", request}, clauses, []string{"INCRBY", "count" + itoa(buyer%6), "1"})
		var reply []any
		if !until(patience, func() bool { reply, _ = t(args...).([]any); return reply != nil }) {
			broken("P63", "%v got no answer in %v", args, patience)
			answered = false
		}
		if reply == nil || reply[0] != int64(1) {
			return false
		}
		history[a] = append(history[a], seatChange{cause, value, request, atoi(reply[1])})
		history[b] = append(history[b], seatChange{cause, value, request, atoi(reply[2])})
		return true
	}
	for ; answered && !closed.Load(); nap(5, 40) {
		hold, sold, lapses, px := "hold"+itoa(newID(0)), "sold"+itoa(newID(0)), rand.IntN(2) == 0, "600000"
		if lapses {
			px = itoa(20 + rand.IntN(200))
		}
		switch {
		case !do("set", hold, "IFVER", a, "0", "IFVER", b, "0", "SET", a, hold, "PX", px, "SET", b, hold, "PX", px):
		case lapses:
			history[a] = append(history[a], seatChange{cause: "expired"})
			history[b] = append(history[b], seatChange{cause: "expired"})
		default:
			ok := do("set", sold, "IFEQ", a, hold, "IFEQ", b, hold, "SET", a, sold, "SET", b, sold) && do("deleted", "", "IFEQ", a, sold, "IFEQ", b, sold, "DEL", a, "DEL", b)
			expect("B2", ok || !answered, "the only buyer of %s was refused a confirm or a refund of %s", a, hold)
		}
	}
	if !answered {
		return nil
	}
	return history
}

// consume is the loop of docs/feeds.md, but for dropping some replies, which others must then claim.
func (g *feedGroup) consume(t till, consumer string, over *atomic.Bool) {
	for ; !over.Load(); nap(1, 10) {
		asked := now()
		var entries []any
		x := t("XAUTOCLAIM", seatFeed, g.name, consumer, "300", "0")
		if reply, ok := x.([]any); ok {
			entries = reply[1].([]any)
		}
		if len(entries) == 0 {
			x = t("XREADGROUP", "GROUP", g.name, consumer, "COUNT", pick("5", "50", "500"), "BLOCK", "100", "STREAMS", seatFeed, ">")
			if reply, ok := x.([]any); ok {
				entries = reply[0].([]any)[1].([]any)
			}
		}
		if code := codeOf(x); code == "FEEDGAP" || code == "NOGROUP" {
			broken("P151", "%s got %v, though nothing was trimmed or given up", g.name, x)
			return
		}
		if len(entries) == 0 || rand.IntN(20) == 0 {
			continue
		}
		ids := g.take(entries, asked)
		if _, acked := t(append([]string{"XACK", seatFeed, g.name}, ids...)...).(int64); acked {
			g.Lock()
			for _, id := range ids {
				if g.ackedAt[id] == 0 {
					g.ackedAt[id] = now()
				}
			}
			g.Unlock()
		}
	}
}

// take records the reply to a request that was sent at the time asked, and returns its ids.
func (g *feedGroup) take(entries []any, asked int64) (ids []string) {
	g.Lock()
	defer g.Unlock()
	for _, entry := range entries {
		id, fields := entry.([]any)[0].(string), map[string]string{}
		for pair := range slices.Chunk(entry.([]any)[1].([]any), 2) {
			fields[pair[0].(string)] = pair[1].(string)
		}
		ids = append(ids, id)
		if first, again := g.entries[id]; again {
			checked("P151", "entries that came again", 1)
			if first != fmt.Sprint(fields) {
				broken("P151", "%s got %s as %s, and then as %v", g.name, id, first, fields)
			}
			if acked := g.ackedAt[id]; acked != 0 && acked < asked {
				broken("P151", "%s got %s again, by a request that it sent %d ms after the reply to its XACK", g.name, id, (asked-acked)/ms)
			}
			continue
		}
		g.entries[id] = fmt.Sprint(fields)
		change := seatChange{fields["cause"], fields["value"], fields["request"], 0}
		if change.cause == "set" {
			change.version = atoi(fields["version"])
		}
		g.history[fields["key"]] = append(g.history[fields["key"]], change)
	}
	return ids
}

func (g *feedGroup) lacks(want map[string][]seatChange) bool {
	g.Lock()
	defer g.Unlock()
	for seat := range want {
		if len(g.history[seat]) < len(want[seat]) {
			return true
		}
	}
	return false
}

// compare reports each seat's first difference. From outside, a change that was never recorded looks like one that was never delivered.
func (g *feedGroup) compare(want map[string][]seatChange) {
	for seat, changes := range want {
		got, same := g.history[seat], 0
		for same < min(len(got), len(changes)) && got[same] == changes[same] {
			same++
		}
		checked("P150 P151", "entries compared with their seats' histories", len(changes))
		if same < max(len(got), len(changes)) {
			broken("P150 P151", "%s got %d entries of %s for its %d changes; after %d that agree, it got %v for %v",
				g.name, len(got), seat, len(changes), same, got[same:min(same+3, len(got))], changes[same:min(same+3, len(changes))])
		}
	}
}
