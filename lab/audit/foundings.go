//go:build audit

package main

// Stories of how a cluster begins, begins again, and changes its lists.

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

func (c *Cluster) named(name string) *Proc {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *Proc) bool { return n.name == name })]
}
func (c *Cluster) afflictAll(change func(*faults)) {
	for _, n := range c.nodes {
		n.afflict(change)
	}
}
func without(all []*Proc, ns ...*Proc) []*Proc {
	return slices.DeleteFunc(slices.Clone(all), func(n *Proc) bool { return slices.Contains(ns, n) })
}

// wrongList stops a move in its joint views, and leaves running a majority of only one of the two lists: first of the new,
// and then of the old. No write may be acknowledged while every running node still shows that view.
func wrongList(s *story) {
	s.open(scenario{nodes: 5, ens: 64, hooks: true})
	ns := s.rootLast()
	s.sell(at(s.gates[0], d(2000)), seats("seat", 200), "ann")
	leaver, joiner := ns[0], s.join(1)[0]
	s.afflictAll(func(f *faults) { f.SyncDelay = d(120) }) // so that each stage lasts
	defer launch("drain", leaver.name, "--addr", ns[4].addr())()
	v := newViews()
	joint := func(n *Proc) (versions map[int64]int64) {
		doc, _ := v.poll(n)
		versions = map[int64]int64{}
		for _, e := range doc.Ensembles {
			if len(e.Lists) == 2 && e.ID >= 0 && e.ID < int64(s.ens) && leaver.isIn(e) && joiner.isIn(e) {
				versions[e.ID] = e.Version
			}
		}
		return versions
	}
	tried := map[*Proc]int{}
	for round := 0; round < 6 && (tried[leaver] == 0 || tried[joiner] == 0); round++ {
		gone := leaver
		if tried[leaver] > 0 {
			gone = joiner
		}
		// The root's leader goes on running, since it is the first to know of a later view.
		root := ns[4]
		until(patience, func() bool {
			name := s.status().RootLeader
			if name != "" && name != leaver.name && name != joiner.name {
				root = s.named(name)
			}
			return root.name == name
		})
		var before map[int64]int64
		for t := now(); len(before) == 0 && now()-t < 15000*ms; time.Sleep(d(5)) {
			before = joint(root)
		}
		if len(before) == 0 {
			break
		}
		time.Sleep(d(20)) // the leaders hear of it
		stopped := append(without(s.shuffled(), leaver, joiner, root)[:2], gone)
		running := without(s.nodes, stopped...)
		freeze(stopped...)
		time.Sleep(d(200))
		// A leader that has not heard of the joint view may rightly count the old list alone.
		for _, n := range running {
			shown := joint(n)
			maps.DeleteFunc(before, func(e, version int64) bool { return shown[e] != version })
		}
		var mu sync.Mutex
		acked, ids := 0, slices.Collect(maps.Keys(before))
		parallel(len(ids)*3, len(ids)*3, func(i int) {
			e, c := ids[i/3], dial(running[i%3].addr())
			if c == nil {
				return
			}
			defer c.Close()
			x := c.call("SET", "{"+s.tagIn("t", int(e))+"}", "1")
			countAnswer("story")
			if codeOf(x) == "MOVED" || slices.ContainsFunc(running, func(n *Proc) bool { return joint(n)[e] != before[e] }) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			tried[gone]++
			acked += int(b2i(x == "OK"))
		})
		logf("%d views were joint; with %v frozen, %d writes were acknowledged", len(ids), stopped, acked)
		expect("B1 B7", acked == 0, "in %s, %d writes were acknowledged in joint views while %v were frozen, which are most of one list", s.name, acked, stopped)
		thaw(stopped...)
	}
	checked("B7", "writes in a joint view with a majority of the new list only", tried[leaver])
	checked("B7", "writes in a joint view with a majority of the old list only", tried[joiner])
	need(tried[leaver] > 0, "no joint view was caught")
	s.afflictAll(func(f *faults) { *f = faults{} })
	s.moved(leaver, ns[4], "after most of a list had been frozen")
}

// absentFounders has two founders vote, be sent no state, and die, while the root is founded. One of the other three
// then loses its disk. That is the root's first bad disk, so it must come back by itself, and remember what it had decided.
func absentFounders(s *story) {
	s.Cluster = s.machines(scenario{nodes: 5, ens: 16, hooks: true})
	ns := s.shuffled()
	absent, present := ns[:2], ns[2:]
	for _, n := range ns {
		lost := map[string]filter{}
		for _, to := range ns {
			if slices.Contains(absent, n) {
				lost[to.name] = filter{Kinds: []int{poll, prepare}}
			} else if slices.Contains(absent, to) {
				lost[to.name] = filter{Kinds: []int{seal}}
			}
		}
		n.afflict(func(f *faults) { f.To = lost })
	}
	via := joined(present, (*Proc).addr)
	defer launch("init", "--expect", "5", "--ensembles", "16", "--addr", via)()
	need(until(patience, func() bool {
		doc, _ := newViews().poll(present[0])
		return len(doc.Ensembles) > 0
	}), "the root was not founded")
	time.Sleep(time.Second)
	need(codeOf(ask(0, present[0], "GET", "k")) != "" && s.status().Ensembles.Serving == 0, "the founding went on without the two")
	kill(absent...)
	need(until(patience, func() bool { _, code := tutti(patience, "set", "--heal-after", "77m", "--addr", via); return code == 0 }), "the root decides nothing")
	time.Sleep(10 * time.Second) // it gives up waiting for them
	kill(s.nodes...)
	present[s.r.IntN(3)].wipe()
	s.afflictAll(func(f *faults) { *f = faults{} })
	start(s.nodes...)
	s.cli(patience, "init", "--expect", "5", "--ensembles", "16")
	out, code := s.cli(patience, "status", "--wait", "30s")
	checked("P74", "foundings that were interrupted", 1)
	if expect("P74", code == 0, "in %s, two founders were away during init, one disk was lost, and status says: %s", s.name, oneLine(out)) {
		expect("P74", s.status().HealAfter == (77*time.Minute).String(), "in %s, the root has forgotten a decision", s.name)
		s.sell(at(ns[0], d(2000)), seats("seat", 50), "ann")
		s.settle("P74", ns[1], "after founders had been away")
	}
}

// initKilled kills init at some moment, and cuts the power of some nodes or all. It is then run again.
func initKilled(s *story) {
	for round, victims := range []int{5, 0, 1, 2, 3, 5, 5} {
		s.Cluster, s.sold = s.machines(scenario{nodes: 5, ens: 64, hooks: true}), map[string]string{}
		until(patience, func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *Proc) bool { code, _ := n.get("/healthz"); return code != 200 })
		})
		s.afflictAll(func(f *faults) { f.SyncDelay = d(100) })
		args, after := []string{"init", "--expect", "5", "--ensembles", "64"}, d(s.r.IntN(1000))
		stop := launch(append(args, "--addr", strings.Join(s.addrs(), ","))...)
		if round > 0 { // the time counts from when the first node has peers
			until(10*time.Second, func() bool { return s.total("tutti_ensembles_hosted") > 0 })
		}
		time.Sleep(after)
		stop()
		ns := s.shuffled()[:victims]
		powerCut(ns...)
		s.afflictAll(func(f *faults) { *f = faults{} })
		start(ns...)
		said, _ := s.cli(patience, args...) // it may rightly say that the cluster exists
		out, code := s.cli(patience, "status", "--healthy", "--wait", "30s")
		checked("P74", "foundings that were interrupted", 1)
		if expect("P74", code == 0, "in %s, init and %v were stopped after %v; init then said %q, and status %s", s.name, ns, after, oneLine(said), oneLine(out)) {
			for _, n := range s.nodes { // all belong to one cluster
				s.sell(at(n, d(2000)), seats("seat", 20), n.name)
			}
			s.settle("P74", s.nodes[0], "after init had been run again")
		}
		kill(s.nodes...)
	}
}

// refounded destroys three nodes, and a fourth while the root is founded again. The fifth has every sale.
func refounded(s *story) {
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	s.sell(at(s.gates[0], d(2000)), seats("seat", 100), "ann")
	s.require("status", "--healthy", "--wait", "30s")
	time.Sleep(time.Second)
	ids, ns := map[string]string{}, s.shuffled()
	for _, n := range s.status().Nodes {
		ids[n.Name] = n.ID
	}
	slices.SortFunc(ns[:2], func(a, b *Proc) int { return strings.Compare(ids[a.name], ids[b.name]) }) // the lower id founds it
	kill(ns[2:]...)
	s.recover(ns[:2], "--lost", joined(ns[2:], (*Proc).String))
	ns[1].afflict(func(f *faults) { f.Stalled = true })
	tutti(8*time.Second, "recover", "--accept-data-loss", "--yes", "--addr", joined(ns[:2], (*Proc).addr))
	kill(ns[1])
	s.recover(ns[:1], "--lost", ns[1].name)
	for range 4 {
		start(s.addNode())
	}
	s.tryToRecover(20*time.Second, ns[:1], "--accept-data-loss")
	tutti(patience, "open", "--addr", ns[0].addr()) // The first try may have given the data up already.
	out, code := tutti(patience, "status", "--wait", "20s", "--addr", ns[0].addr())
	if expect("P76", code == 0, "in %s, no command brings back the last copy, and status says: %s", s.name, oneLine(out)) {
		s.settle("P76 P105", ns[0], "although one peer that had them survived")
	}
}

// damagedBackup changes a backup's file when restore has checked it, and has not yet loaded it. Restore is then run with a sound copy.
func damagedBackup(s *story) {
	const total, row = 30000, 1000
	s.open(scenario{nodes: 5, ens: 1})
	keys := func(from int) []string { return seats(fmt.Sprintf("{hall}:%d:", from), row) }
	for from := 0; from < total; from += row {
		args := []string{"MSET"}
		for _, key := range keys(from) {
			args = append(args, key, "sold:"+key[7:])
		}
		need(ask(10*time.Second, s.gates[0], args...) == "OK", "a write failed")
	}
	sound, flaky := filepath.Join(s.home, "sound"), filepath.Join(s.home, "flaky")
	s.require("backup", sound)
	kill(s.nodes...)
	sh("cp -a %s %s", sound, flaky)
	files, _ := filepath.Glob(flaky + "/*.keys")
	need(len(files) == 1, "the backup has the files %v", files)

	first := exec.Command("timeout", slices.Concat([]string{"60", *bin, "restore", flaky, "--expect", "5", "--addr", strings.Join(s.addrs(), ",")}, operatorFlags)...)
	pipe, _ := first.StdoutPipe()
	first.Stderr = first.Stdout
	must(first.Start())
	said := bufio.NewReader(pipe)
	said.ReadString('\n') // it has checked, and waits for nodes
	b, _ := os.ReadFile(files[0])
	for _, part := range []string{"sold:", "{hall}:"} { // an owner, and a seat's name
		from := s.r.IntN(len(b) / 2)
		b[from+bytes.Index(b[from:], []byte(part))+len(part)] = 'X'
	}
	must(os.WriteFile(files[0], b, 0o600))
	c := s.machines(scenario{nodes: 5, ens: 1})
	rest, _ := io.ReadAll(said)
	refused := first.Wait() != nil
	logf("the first restore: %s", oneLine(string(rest)))
	checked("P80", "backups that changed during their restore", 1)
	if refused {
		x := ask(time.Second, c.nodes[0], append([]string{"EXISTS"}, keys(0)...)...)
		expect("P80", codeOf(x) != "" || x == int64(0), "in %s, clients see %v keys of a restore that has failed", s.name, x)
		if out, code := c.cli(patience, "restore", sound, "--expect", "5"); !expect("P80", code == 0, "in %s, the restore of a sound copy failed: %s", s.name, oneLine(out)) {
			return
		}
	}
	c.require("open")
	wrong := 0
	for from := 0; from < total; from += row {
		values, _ := ask(10*time.Second, c.nodes[0], append([]string{"MGET"}, keys(from)...)...).([]any)
		for i, key := range keys(from) {
			wrong += int(b2i(i >= len(values) || values[i] != "sold:"+key[7:]))
		}
	}
	size := ask(10*time.Second, s.gatewayOf(c), "DBSIZE")
	expect("P80", wrong == 0 && size == int64(total), "in %s, after a restore that succeeded, %d seats are wrong, and there are %v keys of %d", s.name, wrong, size, total)
}

// oldBackup restores what commit af427d5 saved.
func oldBackup(s *story) {
	s.Cluster = s.machines(scenario{nodes: 5, ens: 16})
	dir := filepath.Join(s.home, "backup")
	keys, _ := hex.DecodeString("1200000006736561743a3108736f6c643a616e6e010000000000fd3d0680f78ad7a8")
	must(os.Mkdir(dir, 0o700))
	must(os.WriteFile(dir+"/00000.keys", keys, 0o600))
	must(os.WriteFile(dir+"/manifest.json", []byte(`{"format": 1, "cluster": "daa0046c269eef3c", "ensembles": 1, "peers": 1,
		"started": "2027-01-05T13:21:45.883449476Z", "finished": "2027-01-05T13:21:45.884946248Z",
		"files": [{"ensemble": 0, "keys": 1, "bytes": 14, "newest_version": 1, "sha256": "8764d9aca5434b48c21132d98e39a2a9bae0f82d3b4aff0686b46c5d3022a733"}],
		"sha256": "5384940374583635e97fac586af83f82d2d5c30f3b51fc770381f116f0f5beea"}`), 0o600))
	if out, code := s.cli(patience, "restore", dir, "--expect", "5", "--peers", "5", "--ensembles", "16"); code != 0 {
		expect("P77", !strings.Contains(out, "damaged"), "in %s, a whole backup of an earlier release is called damaged: %s", s.name, oneLine(out))
		return
	}
	s.require("open")
	s.sold["seat:1"] = "sold:ann"
	s.settle("P77", s.nodes[0], "after the restore of an earlier release's backup")
}

// secrets looks at the one trace that the secret leaves outside: SCAN goes in the order of the keys' hashes, so
// two clusters must not agree on it. The names are ones that collide under a fast hash without a secret.
func secrets(s *story) {
	const names = 2000
	var orders [2][]any
	for i := range orders {
		s.open(scenario{nodes: 5, ens: 1})
		args := []string{"MSET"}
		for n := range names {
			if args = append(args, fmt.Sprintf("{collide}:::::::\xde\xd4\x6d\xe9\x83\x90\x97\xdb%08d", n), "1"); n%500 == 499 {
				need(ask(10*time.Second, s.gates[0], args...) == "OK", "a write failed")
				args = args[:1]
			}
		}
		for cursor := "0"; cursor != "0" || orders[i] == nil; {
			page, _ := ask(10*time.Second, s.gates[0], "SCAN", cursor, "COUNT", "10").([]any)
			need(len(page) == 2, "SCAN failed")
			cursor, orders[i] = page[0].(string), append(orders[i], page[1].([]any)...)
		}
		need(len(orders[i]) >= names, "SCAN found %d keys", len(orders[i]))
		kill(slices.Concat(s.gates, s.nodes)...)
	}
	shared := 0
	for _, name := range orders[0][:names/10] {
		shared += int(b2i(slices.Contains(orders[1][:names/10], name)))
	}
	checked("P91", "names whose places in two clusters were compared", names)
	expect("P91", shared < names/20, "in %s, two clusters share %d of their first %d names, where a tenth would be chance", s.name, shared, names/10)
}

// manyEnsembles founds the most ensembles that init allows, on five nodes that share two cores.
func manyEnsembles(s *story) {
	s.Cluster = s.machines(scenario{ens: 16384})
	for range 5 {
		s.addNode().program = []string{"taskset", "-c", strings.Join(myCores()[:min(2, len(myCores()))], ","), *bin}
	}
	start(s.nodes...)
	t := now()
	out, code := s.cli(90*time.Second, "init", "--expect", "5", "--ensembles", itoa(s.ens))
	checked("P63", "worst time to found 16,384 ensembles on two cores, ms", (now()-t)/ms)
	expect("P63", code == 0, "in %s, init had not succeeded after 90 s: %s", s.name, oneLine(out[max(0, len(out)-200):]))
}

// redirects moves peers about. After each move, every node must come to send gateways and Go clients to the leaders that serve.
func redirects(s *story) {
	s.open(scenario{nodes: 5, ens: 1024, hooks: true})
	s.join(5)
	var reads [][]string
	for e := range s.ens {
		reads = append(reads, []string{"GET", s.tagIn("t", e)})
	}
	stale := func() map[string]bool {
		var st struct {
			Details []struct {
				Slots   []int64
				Leader  string
				Serving bool
			}
		}
		_, b := s.nodes[0].get("/v1/status?ensembles")
		json.Unmarshal(b, &st)
		leaders, found := map[int]string{}, map[string]bool{}
		for _, e := range st.Details {
			if e.Serving && len(e.Slots) > 0 {
				leaders[int(e.Slots[0])*s.ens/16384] = e.Leader
			}
		}
		for _, n := range s.nodes {
			c := dial(n.addr())
			if c == nil {
				continue
			}
			replies, _ := c.do(patience, reads...)
			c.Close()
			for e, x := range replies {
				to := map[bool]string{true: n.name, false: "nobody"}[codeOf(x) == ""]
				if codeOf(x) == "MOVED" {
					to = nameAt(strings.Fields(fmt.Sprint(x))[2])
				}
				if leader := leaders[e]; leader != "" && leader != to {
					found[fmt.Sprintf("%s sends ensemble %d to %s, and %s serves it", n, e, to, leader)] = true
				}
			}
		}
		checked("B5", "routes compared with the leaders after moves", len(leaders)*len(s.nodes))
		return found
	}
	ns := s.shuffled()
	for _, step := range [][]string{{"rebalance", "--wait"}, {"drain", ns[0].name}, {"drain", ns[1].name}, {"drain", ns[2].name}, {"drain", ns[3].name}} {
		// The node that is drained hands its leaderships over, and retires without having heard from its heirs.
		s.afflictAll(func(f *faults) { f.To = map[string]filter{step[1]: {Kinds: []int{prepare, seal}}} })
		s.require(step...)
		s.afflictAll(func(f *faults) { f.To = nil })
		lasting := stale()
		until(10*time.Second, func() bool {
			still := stale()
			maps.DeleteFunc(lasting, func(route string, _ bool) bool { return !still[route] })
			return len(lasting) == 0
		})
		if !expect("B5", len(lasting) == 0, "in %s, %d routes stayed stale for 10 s after %v: %.100q", s.name, len(lasting), step, fmt.Sprint(slices.Sorted(maps.Keys(lasting)))) {
			return
		}
	}
}
