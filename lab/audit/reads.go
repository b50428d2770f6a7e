//go:build audit

package main

// Stories of reads that span slots: SCAN and DBSIZE through faults, and MGET among writers.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// scan returns the keys that a whole SCAN shows, or those that it had shown when it failed.
func scan(t till) (keys []string) {
	for cursor, whole := "0", false; !whole; whole = cursor == "0" {
		page, _ := t("SCAN", cursor, "COUNT", "500").([]any)
		if len(page) != 2 {
			break
		}
		for _, key := range page[1].([]any) {
			keys = append(keys, key.(string))
		}
		cursor = page[0].(string)
	}
	return keys
}

// A census is the record of keys that are written once and never deleted, and of what readers made of them.
type census struct {
	sync.Mutex
	writes map[string]span   // from the call to its acknowledgement, or to never
	shown  map[string]string // by which command
	sizes  map[span]int64    // of DBSIZE, by where and when it was asked
}

func (c *census) write(p *Proc, key string) {
	w := span{from: now(), to: never}
	if ask(0, p, "SET", key, "1") == "OK" {
		w.to = now()
	}
	c.Lock()
	defer c.Unlock()
	c.writes[key] = w
}

func (c *census) show(by string, keys ...string) {
	c.Lock()
	defer c.Unlock()
	for _, key := range keys {
		c.shown[key] = by
	}
}

func (c *census) count(p *Proc) {
	from := now()
	if n, ok := ask(0, p, "DBSIZE").(int64); ok {
		c.Lock()
		defer c.Unlock()
		c.sizes[span{who: p.name, from: from, to: now()}] = n
	}
}

// peek reads a key with a read-only script, which also tries to delete it.
func (c *census) peek(p *Proc, key string) {
	from := now()
	x := ask(0, p, "EVAL_RO", "redis.pcall('DEL', KEYS[1]) return redis.call('EXISTS', KEYS[1])", "1", key)
	if checked("P14", "read-only scripts through faults", b2i(codeOf(x) == "")); x == int64(1) {
		c.show("EVAL_RO", key)
	}
	c.Lock()
	defer c.Unlock()
	if w, ok := c.writes[key]; ok && w.to < from && x == int64(0) {
		broken("B2 P14", "EVAL_RO at %s missed %s at %.3f s, which was acknowledged at %.3f s", p, key, secs(from), secs(w.to))
	}
}

// judge compares the record with the keys that there are in the end, which are those that were ever committed.
func (c *census) judge(g *Proc) {
	all, stored := slices.Collect(maps.Keys(c.writes)), map[string]span{}
	parallel(len(all), 20, func(i int) {
		x, w := ask(patience, g, "GET", all[i]), c.writes[all[i]]
		c.Lock()
		defer c.Unlock()
		if x == "1" {
			stored[all[i]] = w
		} else if x != nil || w.to != never {
			broken("B1", "%s ends as %v", all[i], x)
		}
	})
	checked("P18", "writes beside listings that were never committed", len(all)-len(stored))
	for key, by := range c.shown {
		_, ok := stored[key]
		expect(map[string]string{"SCAN": "P18", "EVAL_RO": "P14"}[by], ok, "%s showed %s, which had ended or was never committed", by, key)
	}
	for asked, n := range c.sizes {
		var least, most int64
		for _, w := range stored {
			least += b2i(w.to < asked.from)
			most += b2i(w.from < asked.to)
		}
		expect("P18", least <= n && n <= most, "DBSIZE at %s was %d at %.3f s, when there were %d to %d keys", asked.who, n, secs(asked.from), least, most)
	}
	// A scan may miss keys while leaders change.
	expect("P18", until(20*time.Second, func() bool {
		return slices.Equal(slices.Sorted(slices.Values(scan(at(g, 0)))), slices.Sorted(maps.Keys(stored)))
	}), "after the faults, SCAN does not show just the %d keys that there are", len(stored))
}

// listings sends SCAN, DBSIZE and EVAL_RO to a gateway, and the last to nodes too, through faults that undo writes.
func listings(s *story) {
	s.open(scenario{nodes: 5, ens: 8, hooks: true})
	g, c := s.gates[0], &census{writes: map[string]span{}, shown: map[string]string{}, sizes: map[span]int64{}}
	for round, fault := range strings.Fields("kill freeze isolate shatter powercut powercut") {
		parallel(20, 20, func(i int) {
			hold := fmt.Sprint("hold", round, "-", i)
			ask(20*time.Second, g, "SET", hold, "1", "PX", "50")
			expect("P9", until(patience, func() bool { return ask(0, g, "GET", hold) == nil }), "in %s, %s does not end", s.name, hold)
		})
		key := func(i int) string { return fmt.Sprint(fault, round, "-", i) }
		stop := every(d(5), func(i int) {
			switch i % 4 {
			case 0: // A gateway makes listings wait for its own writes, so every other round goes past it.
				c.write([]*Proc{g, pick(s.nodes...)}[round%2], key(i/4))
			case 1:
				c.count(g)
			case 2:
				c.peek(pick(g, pick(s.nodes...)), key(i/4-pick(0, 1, 5, 50)))
			case 3:
				c.show("SCAN", scan(at(g, 0))...)
			}
		})
		time.Sleep(d(300))
		ns, lasts := s.shuffled(), d(1500)
		switch logf("%s of %v", fault, ns); fault {
		case "kill":
			kill(ns[:2]...)
		case "freeze":
			freeze(ns[:2]...)
		case "isolate":
			drop(between(ns[:2], ns[2:])...)
		case "shatter":
			drop(between(ns, ns)...)
		case "powercut": // while leaders still have their leases, and writes that no disk has
			for _, n := range ns {
				n.afflict(func(f *faults) { f.SyncDelay = time.Second })
			}
			time.Sleep(d(500))
			powerCut(ns...)
			for _, n := range ns {
				n.faults, lasts = faults{}, 0
			}
		}
		time.Sleep(lasts)
		drop()
		thaw(ns...)
		start(ns...)
		s.cli(2*patience, "status", "--healthy", "--wait", "60s")
		stop()
	}
	c.judge(g)
}

// busyReads reads eight slots whose keys keep changing. It compares the slowest write around each such read with that
// around a read of one key, by their medians, so that neither a slow machine nor its hiccups count. Syncs cost nothing.
func busyReads(s *story) {
	s.open(scenario{nodes: 5, ens: 16, disk: "600m"})
	defer s.unmount()
	w, keys := dialGo(s.Cluster, "127.0.0.1", false), seats("busy", 8)
	defer w.Close()
	var over atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer over.Store(true)
	slowest, began := int64(0), make([]int64, len(keys)) // of each key's last write that has ended
	for i, key := range keys {
		writers.Go(func() {
			for !over.Load() {
				t := now()
				w.till("INCR", key)
				s.mu.Lock()
				slowest, began[i] = max(slowest, now()-t), t
				s.mu.Unlock()
			}
		})
	}
	// lap waits for the writes under way, and returns the slowest since the last lap.
	lap := func() (took int64) {
		for t := now(); took == 0; s.mu.Unlock() {
			time.Sleep(d(20))
			if s.mu.Lock(); slices.Min(began) > t {
				took, slowest = slowest, 0
			}
		}
		return took
	}
	const reads = 60
	var took [2][]int64
	for i := range 2 * reads {
		x := ask(5*time.Second, s.gates[0], append([]string{"MGET"}, keys[:1+i%2*7]...)...)
		if !expect("P129", codeOf(x) == "", "in %s, a read of keys that keep changing got %v", s.name, x) {
			return
		}
		took[i%2] = append(took[i%2], lap())
	}
	slices.Sort(took[0])
	slices.Sort(took[1])
	usual, held := took[0][reads/2], took[1][reads/2]
	logf("the slowest write takes %v, and %v around a read across slots", time.Duration(usual), time.Duration(held))
	checked("P129", "worst median delay of writers, µs", (held-usual)/1000)
	expect("P129", held <= 3*usual+10*ms, "in %s, writers took %v around a read across slots, and otherwise %v", s.name, time.Duration(held), time.Duration(usual))
}
