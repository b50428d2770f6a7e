//go:build audit

package main

// Stories of saved replies and pools that are misused, and of baskets on a full cluster.

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A dialogue sends commands, whose words are separated by spaces, and checks each reply, or an error's code.
type dialogue struct {
	*Proc
	ids string
}

func (c dialogue) says(want, f string, a ...any) bool {
	command := fmt.Sprintf(f, a...)
	x := ask(0, c.Proc, strings.Fields(command)...)
	passing := []string{"TRYAGAIN", "CLUSTERDOWN"}
	if slices.Contains(c.cluster.gates, c.Proc) {
		passing = []string{"NOTAPPLIED"} // A node's words would make libraries send a pipeline again.
	}
	for t := now(); slices.Contains(passing, codeOf(x)) && now()-t < 5000*ms; nap(20, 50) {
		x = ask(0, c.Proc, strings.Fields(command)...)
	}
	start, open := strings.CutSuffix(want, "...")
	got := fmt.Sprint(x)
	return expect(c.ids, got == want || codeOf(x) == want || open && strings.HasPrefix(got, start), "in %s, %s answered %.200s to %.200s, not %s", episodeAt(now()), c.Proc, got, command, want)
}

// meddling has the ways to change or move a key, but for those that delete it or change its timer.
var meddling = []string{"SET %s 9", "GETSET %s 9", "MSET %s 9", "APPEND %s 9", "SETRANGE %s 0 9", "SETBIT %s 0 1", "INCR %s", "BITFIELD %s SET u8 0 57",
	"RENAME %s %[1]s2", "EVAL redis.call('SET',KEYS[1],9) 1 %s"}

func savedReplies(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	for _, p := range []*Proc{s.nodes[0], s.gates[0]} {
		c, k := dialogue{p, "P118"}, "{"+p.name+"}"
		c.says("1", "ONCE %sr INCR %[1]s", k)
		c.says("ERR", "ONCE %sr DECR %[1]s", k)
		c.says("ERR", "CAS.DO %sr DEL %[1]s", k)
		c.says("[ 1]", "MGET %sr %[1]s", k)
		for _, command := range append(meddling, "DEL %s", "GETDEL %s", "PEXPIRE %s 1", "PERSIST %s", "GETEX %s PX 1", "COPY "+k+" %s REPLACE", "CAS.DO %sx DEL %[1]s") {
			c.says("ERR", command, k+"r")
		}
		c.says("1", "ONCE %sr INCR %[1]s", k)
		c.says("NOSCRIPT", "ONCE %sr2 EVALSHA %s 1 %[1]s", k, scriptSHA)
		c.says("ERR", "CAS.DO %sr2 SET %[1]s", k)
		c.says("CROSSSLOT", "ONCE %sr2 INCR elsewhere", k)
		c.says("[0 1]", "CAS.DO %sr2 IFEQ %[1]s 2 DEL %[1]s", k)
		c.says("2", "ONCE %sr3 KEEP 200 INCR %[1]s", k)
		c.says("[0 1]", "CAS.DO %sr2 IFEQ %[1]s 2 DEL %[1]s", k)
		time.Sleep(d(200) + time.Duration(grace))
		c.says("3", "ONCE %sr3 KEEP 200 INCR %[1]s", k)

		c.ids = "P115"
		c.says("<nil>", "POOL.TAKE %sp %[1]sa 1", k)
		c.says("OK", "POOL.SET %sp 5", k)
		c.says("[...", "POOL.TAKE %sp %[1]sa 2 PX 600000", k)
		c.says("ERR", "POOL.TAKE %sp %[1]sa 3", k)
		c.says("ERR", "POOL.TAKE %sp %[1]sb 1 OF 6", k)
		for _, command := range meddling {
			c.says("GUARDED", command, k+"a")
			c.says("ERR", command, k+"p")
		}
		c.says("GUARDED", "SET %sa 9 IFEQ 2", k)
		c.says("GUARDED", "DELIFEQ %sa 2", k)
		c.says("ERR", "PEXPIREAT %sa %d XX", k, time.Now().UnixMilli()+anHour)
		c.says("ERR", "DEL %sp", k)
		c.says("OK", "POOL.SET %sp 1", k)
		c.says("[1 2 0]", "POOL.GET %sp", k)
		c.says("<nil>", "POOL.TAKE %sp %[1]smore 1 MAX 9", k)

		c.ids = "P17"
		c.says("ERR", "ONCE %sr4 KEEP %d INCR %[1]s", k, 24*anHour+1)
		c.says("ERR", "CAS.DO %sr4 %s", k, strings.Repeat("DEL "+k+" ", 1025))
		c.ids = "P120"
		c.says("ERR", "%s", map[bool]string{true: "FLUSHALL", false: "TUTTI.FLUSH 0"}[p == s.gates[0]])
		c.says("3", "GET %s", k)
	}
	dialogue{s.nodes[0], "P113"}.says("CROSSSLOT", "CAS.DO r SET a 1 SET b 1")
	c := dialogue{s.gates[0], "P118"}
	c.says("[1 ...", "CAS.DO r SET a 1 SET b 1")
	c.says("OK", "SET c 1")
	for _, command := range []string{"CAS.DO r SET a 2 SET b 2", "DEL c r", "MSET c 2 r 2", "DEL c {g0}p", "CAS.DO r2 IFEQ a 1 DEL a SET {g0}a 9"} {
		c.says("ERR", "%s", command)
		c.says("[1 1 1 2]", "MGET a b c {g0}a")
	}
	c.ids = "P136"
	for _, command := range []string{"DEL c a", "MSET c 2 {g0}a 9", "PEXPIRE b 1", "ONCE {b}r DEL b", "CAS.DO r3 IFEQ c 1 DEL a", "CAS.DO r4 IFEQ c 1 DEL c DEL a"} {
		c.says("GUARDED", "%s", command)
		c.says("[1 1 1 2]", "MGET a b c {g0}a")
	}
	c.ids = "P137"
	c.says("[1 ...", "CAS.CANCEL r")
	c.says("<nil>", "CAS.CANCEL late")
	c.says("CANCELLED", "CAS.DO late IFEQ a 1 DEL a DEL b")
	x := ask(0, c.Proc, append([]string{"DEL", "c"}, seats("slot", 64)...)...)
	expect("P17", codeOf(x) != "" && ask(time.Second, c.Proc, "GET", "c") == "1", "in %s, a DEL of 65 slots got %v", s.name, x)
}

// fullBaskets has losers use up the room for saved replies, and then fills the cluster. Open baskets can still be confirmed and released.
func fullBaskets(s *story) {
	const baskets = 40
	s.open(scenario{nodes: 5, ens: 16, hooks: true, flags: "--memory-limit 16MiB"})
	c := dialogue{s.gates[0], "P13 P119"}
	hold := func(want string, i int) {
		c.says(want, "CAS.DO hold%d IFVER a%[1]d 0 IFVER b%[1]d 0 SET a%[1]d held PX 600000 SET b%[1]d held PX 600000 TAKE {floor} {floor}%[1]d 2 OF 1000 PX 600000", i)
	}
	finish := func(i int) {
		if i%2 == 0 {
			c.says("[1 ...", "CAS.DO end%d IFEQ a%[1]d held IFEQ b%[1]d held SET a%[1]d %[2]s SET b%[1]d %[2]s PERSIST {floor}%[1]d", i, strings.Repeat("s", 250))
		} else {
			c.says("[1 0 0 0]", "CAS.DO end%d IFEQ a%[1]d held IFEQ b%[1]d held DEL a%[1]d DEL b%[1]d DEL {floor}%[1]d", i)
		}
	}
	flood := func(addresses int) {
		var refusals, sent atomic.Int64
		parallel(16, 16, func(i int) {
			loser := dialFrom(fmt.Sprint("127.0.1.", 1+i%addresses), c.addr(), false)
			for t := now(); loser != nil && refusals.Load() < 4000 && now()-t < 30000*ms; {
				var batch [][]string
				for range 20 {
					key := fmt.Sprintf("{loser%d-%d}", addresses, sent.Add(1))
					batch = append(batch, []string{"CAS.DO", key + "r", "IFVER", key, "7", "SET", key, "held", "PX", "600000"})
				}
				replies, _ := loser.do(5*time.Second, batch...)
				for _, x := range replies {
					refusals.Add(b2i(codeOf(x) == "OOM"))
				}
			}
		})
		expect("P119", refusals.Load() > 0, "in %s, all of %d replies were saved in 2 MiB", s.name, sent.Load())
	}
	for i := range baskets - 10 {
		hold("[1 ...", i)
	}
	flood(1)
	for i := range 10 {
		hold("[1 ...", baskets-1-i)
	}
	flood(16)
	parallel(10, 1, finish)
	s.fill()
	hold("OOM", baskets)
	dialogue{c.Proc, "P137"}.says("<nil>", "CAS.CANCEL unsent")
	c.says("0", "EXISTS a%d b%[1]d {floor}%[1]d hold%[1]d", baskets)
	powerCut(s.nodes...)
	start(s.nodes...)
	s.cli(patience, "status", "--wait", "30s")
	hold("[1 ...", 1) // a late copy, after its release
	parallel(baskets, 4, finish)
	c.says(fmt.Sprint([]int{1000, 0, baskets}), "POOL.GET {floor}")
}

// fill writes until the cluster refuses even small keys.
func (s *story) fill() {
	for _, size := range []int{50000, 100} {
		for i, refusals := 0, 0; refusals < 40; i++ {
			need(i < 5000, "the cluster did not fill")
			refusals += int(b2i(codeOf(ask(0, s.gates[0], "SET", fmt.Sprint("filler", size, "-", i), pad[:size])) == "OOM"))
		}
		time.Sleep(time.Second)
	}
}
