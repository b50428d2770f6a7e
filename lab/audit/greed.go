//go:build audit

package main

// Greedy clients. They come from an address of their own, so they count as another client.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const greedyAddress = "127.0.0.77"

// greed runs a function on many connections for a while. Unless a fault is added, nobody else may notice.
func (x *X) greed(conns int, length time.Duration, f func(i int, until int64)) {
	x.still()
	all := append(x.but(), x.gates...)
	before, most, elections := map[*Proc]int64{}, int64(0), x.total("tutti_elections_total")
	for _, p := range all {
		before[p] = p.residentMB()
	}
	from, until := now(), now()+int64(length)
	if len(x.inner) == 0 {
		defer begin("greed", "").end()
	}
	var wg sync.WaitGroup
	for i := range conns {
		wg.Go(func() { f(i, until) })
	}
	wg.Go(func() {
		for ; now() < until; time.Sleep(d(200)) {
			for _, p := range all {
				most = max(most, p.residentMB()-before[p])
			}
		}
	})
	if len(x.inner) > 0 {
		x.wait(2000, 2000)
		x.run(x.inner)
	}
	wg.Wait()
	logf("%s: %v elections; the harness stalled %.2f s, and its disk %.2f s", x.name, x.total("tutti_elections_total")-elections,
		secs(overlap("stall", "", from, now())), secs(overlap("disk", "", from, now())))
	checked("P65", "worst growth of a process, MB", most)
	expect("P65", most < 1000, "in %s, a process grew by %d MB", x.name, most)
}

// flood overwrites 64 keys with values of 1 MiB, one at a time on each of its connections.
func flood(who string, conns int) func(*X) {
	return func(x *X) {
		x.greed(conns, 8*time.Second, func(i int, until int64) {
			w := newPlain(x.Cluster, who, 15*time.Second)
			w.from = greedyAddress
			for n := 0; now() < until; n++ {
				tag := fmt.Sprint("flood", (i*2+n%2)%64)
				c, addr := w.connect(tag)
				if c == nil {
					continue
				}
				a := &Answer{Who: who, At: nameAt(addr), What: "SET of 1 MiB", Call: now(), Patience: int64(w.patience), Write: true, Greedy: true}
				out, err := c.do(w.patience, []string{"SET", "{" + tag + "}", pad[n%1000:][:1<<20]})
				a.From, a.Ret, a.Code = c.sent, now(), codeOf(out[0])
				if w.learn(tag, out[0]); err != nil {
					a.Code = failureCode(err)
					w.hangUp(tag, addr)
				}
				observe(a)
				checked("P64", "writes of 1 MiB by the greedy client", b2i(a.Code == ""))
			}
		})
	}
}

// hoard has connections to every server send something, and then neither read nor go on. It replaces those that are closed.
func hoard(conns int, request func(tag string) []byte) func(*X) {
	return func(x *X) {
		tags := map[string]string{}
		for e := range x.ens {
			tag := x.tagIn("big", e)
			if leader := x.steady.Leader("{" + tag + "}"); tags[leader] == "" {
				tags[leader], tags[x.gates[0].addr()], tags[x.gates[1].addr()] = tag, tag, tag
				x.steady.insist("SET", "{"+tag+"}", pad[:1<<20])
			}
		}
		targets := []*Proc{x.gates[0], x.leader()}
		x.greed(conns, 5*time.Second, func(i int, until int64) {
			p := targets[i%2]
			for b := request("{" + tags[p.addr()] + "}"); now() < until; time.Sleep(d(200)) {
				if c := dialFrom(greedyAddress, p.addr(), false); c != nil {
					c.SetDeadline(born.Add(time.Duration(until)))
					if _, err := c.Write(b); err == nil {
						time.Sleep(time.Duration(until - now()))
					}
					c.Close()
				}
			}
		})
	}
}

func repeat(n int, cmd ...string) []byte { return []byte(strings.Repeat(string(encode(cmd)), n)) }

var halfSent = sync.OnceValue(func() []byte {
	big := pad[:1<<20]
	b := encode([]string{"MSET", "{h}1", big, "{h}2", big, "{h}3", big, "{h}4", big})
	return b[:len(b)-100]
})

var greedy = map[string]func(*X){
	"flood":      flood("gateway", 16),
	"wideflood":  flood("gateway", 128),
	"floodnodes": flood("direct", 16),
	"halfsent":   hoard(200, func(string) []byte { return halfSent() }),
	"unread":     hoard(100, func(key string) []byte { return repeat(20, "MGET", key, key, key, key) }),
	"unfinished": hoard(40, func(key string) []byte {
		return append(encode([]string{"MULTI"}), repeat(10, "SET", key, pad[:1<<20])...)
	}),
	"longscripts": hoard(100, func(key string) []byte { return repeat(200, "EVAL", "while true do end", "1", key) }),

	// Subscribers that never read, beside a writer of large values.
	"slowsubscribers": func(x *X) {
		x.greed(41, 5*time.Second, func(i int, until int64) {
			if c := dialFrom(greedyAddress, x.gates[i%2].addr(), false); c != nil && i > 0 {
				c.send(time.Second, []string{"SUBSCRIBE", "watch:feed:"})
				time.Sleep(time.Duration(until - now()))
				c.Close()
			} else {
				for n := 0; now() < until; n++ {
					c.call("SET", fmt.Sprint("feed:", n%20), pad[n%1000:][:100<<10])
					time.Sleep(d(10))
				}
			}
		})
		checked("P24", "subscribers that never read, beside checked writes and subscribers", 40)
	},

	// Another program takes all the free space of every disk, which the scenario makes small.
	"diskfull": func(x *X) {
		// There are holds in every ensemble, so some were led by the node that is killed.
		seats, holds := make([]string, 4*x.ens), make([]any, 4*x.ens)
		for i := range seats {
			seats[i] = keyOf(x.tagIn("diskfull", i%x.ens), i/x.ens)
			holds[i] = x.steady.hold(seats[i])
		}
		x.steady.hold("{diskfull}b")
		x.outage(func() {
			for _, n := range x.nodes {
				sh("mountpoint -q %s; head -c 1G /dev/zero >%[1]s/other || true", filepath.Dir(n.dir))
			}
			x.wait(2500, 2500)
			kill(x.nodes[0])
			start(x.nodes[0])
			parallel(len(seats), len(seats), func(i int) {
				err := x.steady.confirm(seats[i], holds[i], "sold")
				expect("P81", err == nil, "with full disks, a confirm failed: %v", err)
			})
			_, err := x.steady.insist("DEL", "{diskfull}b")
			expect("P81", err == nil, "with full disks, a delete failed: %v", err)
			for _, n := range x.nodes {
				os.Remove(filepath.Join(n.dir, "../other"))
			}
			_, err = x.steady.insist("SET", "{diskfull}c", pad[:256<<10], "PX", "1000")
			expect("P81", err == nil, "no growth once there was room again: %v", err)
		})
	},

	// Keys fill the memory limit, which the scenario sets low.
	"full": func(x *X) {
		tag := x.tagIn("full", 0)
		hold := x.steady.hold(keyOf(tag, 0))
		fill := func(i int) error {
			_, err := x.steady.call(d(5000), "SET", fmt.Sprint("fill", i), pad[:256<<10])
			return err
		}
		oom := func(err error) bool { return err != nil && strings.Contains(err.Error(), "OOM") }
		x.outage(func() {
			var stored []int
			i := 0
			for refusals := 0; i < 2000 && refusals < 20; i++ {
				if err := fill(i); err == nil {
					stored, refusals = append(stored, i), 0
				} else if oom(err) {
					refusals++
				}
			}
			expect("P13", i < 2000, "500 MB fitted under the memory limit")
			powerCut(x.nodes...)
			start(x.nodes...)
			x.resumes("P13", 20*time.Second)
			err := x.steady.confirm(keyOf(tag, 0), hold, "sold to somebody with a longer name")
			expect("P13", err == nil, "a full cluster did not confirm a hold: %v", err)
			for _, i := range stored {
				n, err := x.steady.insist("STRLEN", fmt.Sprint("fill", i))
				expect("P13", n == int64(256<<10), "fill%d has length %v in a full cluster: %v", i, n, err)
			}
			for i := range i {
				_, err := x.steady.insist("DEL", fmt.Sprint("fill", i))
				expect("P13", err == nil, "a full cluster refused a delete: %v", err)
			}
			_, err = x.steady.insist("SET", "fill", pad[:256<<10])
			expect("P13", err == nil, "no growth after the deletes: %v", err)
			x.steady.insist("DEL", "fill")
		})
	},
}
