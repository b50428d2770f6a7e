//go:build audit

package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

type scenario struct {
	name          string
	nodes, ens    int
	hooks, tokens bool // nodes have the fault channel; a runtime directory
	ease          int  // divides the load
	cores, busy   int  // fewer cores than a lane has; busy loops on them
	tls, bulk     bool // credentials; large values among the load
	market        bool // most of the load is baskets and pools
	flags         string
	zones         string // a letter for each node
	disk          string // the size of a disk in memory for each node
	episodes      string // in an order that the seed picks, but for those before a "|"
	stories       string // in place of all the above
	after         func(*X)
	instead       func(*Cluster)
}

// The longest come first.
var scenarios = []scenario{
	{name: "badlinks", stories: "drainlink drainmtu repairlink repairroot"},
	{name: "moves", nodes: 7, ens: 64, hooks: true, tokens: true, ease: 2, bulk: true, after: restoreBackups,
		episodes: "drain+kill2 drain+powercut rebalance+freeze rebalance+isolate2 rebalance+dead drain+old remove+reboot drainwipe oldviews lost heal backup+freeze backup+kill"},
	{name: "boxoffice", stories: "onsale hangups fullhall browser latecopies"},
	{name: "rooms", stories: "repairfills fullpowercut overfullreboots fewfiles"},
	{name: "crowds", stories: "busyconns strangers hotrow frozenscripts"},
	{name: "foundings", stories: "wronglist absentfounders initkilled refounded damagedbackup oldbackup secrets manyensembles redirects"},
	{name: "crashes", nodes: 5, ens: 32, hooks: true, ease: 1,
		episodes: "calm rolling | kill kill2 reboot reboot2 term freeze freeze2 hiccups crashloop prefer killall powercut powercut kill3 freeze3 freezeall dead failedsync slowsyncs+kill slowsyncs+freeze"},
	{name: "network", nodes: 5, ens: 32, hooks: true, ease: 1,
		episodes: "isolate isolate2 mute deaf halfcut bridge flap shatter mtu misleading clientcut gatewaycut droprequests dropreplies proxies proxies+freeze proxies+reboot slowsyncs+isolate"},
	{name: "disks", nodes: 5, ens: 32, hooks: true, tokens: true, ease: 1, bulk: true, after: loseMostDisks,
		episodes: "old empty damaged sharp sharp sharpcut powercutbad powercutbad dead2 hungdisk hungdisks3"},
	{name: "baskets", nodes: 5, ens: 32, hooks: true, tokens: true, ease: 8, market: true,
		episodes: "calm rollready | coordinatorkill coordinatorfreeze coordinatorsleep coordinatorcut coordinatorkill+kill2 coordinatorfreeze+freeze coordinatorkill+killall " +
			"rush rush+isolate2 powercut hiccups flap bridge prefer sharp proxies+reboot dropreplies slowsyncs+gatewayterm"},
	{name: "stock", nodes: 7, ens: 64, hooks: true, tokens: true, ease: 8, market: true, after: restoreBackups,
		episodes: "rush+backup rush+backup gatewayfreeze+backup backup+kill drain+coordinatorkill rebalance+freeze"},
	{name: "following", nodes: 7, ens: 64, hooks: true, tokens: true, ease: 4, bulk: true, market: true, after: restoreBackups,
		episodes: "follow+drain+kill follow+powercut"},
	{name: "pairs", nodes: 5, ens: 32, hooks: true, tokens: true, ease: 2,
		episodes: "pair pair pair pair pair pair pair"},
	{name: "scale", nodes: 10, ens: 4096, hooks: true, tokens: true, ease: 3,
		episodes: "idle rolling freeze8s grow+kill reboot2 powercut |"},
	{name: "flood", nodes: 5, ens: 32, tokens: true, ease: 2,
		episodes: "calm flood floodnodes flood+freeze wideflood wideflood+freeze |"},
	{name: "starved", nodes: 5, ens: 32, hooks: true, ease: 3, cores: 2, busy: 4,
		episodes: "clientcut mtu starved clientcut kill freeze gatewaycut kill3"},
	{name: "slow", nodes: 5, ens: 32, hooks: true, ease: 2,
		episodes: "late thin slowdisk lossy starved pauses"},
	{name: "clocks", nodes: 5, ens: 32, hooks: true, ease: 1,
		episodes: "ahead+apart behind+apart skewed+kill2 ahead+powercut behind+prefer nextyear resume"},
	{name: "steps", nodes: 7, ens: 64, hooks: true, tokens: true, ease: 2, bulk: true, after: restoreBackups,
		episodes: "steps steps+drain+kill2 steps+rebalance+freeze steps+killall steps+powercut steps+backup+kill"},
	{name: "gateways", nodes: 5, ens: 32, hooks: true, tokens: true, ease: 1, tls: true,
		episodes: "gatewaykill gatewayterm gatewayfreeze gatewayfreeze+kill gatewayfreeze+prefer gatewaykill+freeze slowsyncs+gatewaykill slowsyncs+gatewayfreeze slowsyncs+gatewayterm slowsyncs+term killall"},
	{name: "hoarders", nodes: 5, ens: 32, ease: 2, flags: "--memory-limit 64MiB", disk: "600m",
		episodes: "calm halfsent unread unfinished longscripts slowsubscribers full diskfull |"},
	{name: "storms", nodes: 7, ens: 32, hooks: true, tokens: true, ease: 2, tls: true, bulk: true,
		episodes: "storm storm drain+storm rebalance+storm"},
	{name: "advice", stories: "advice advice2 adviceconsole advicecutoff advicepause survivors novolumes"},
	{name: "addresses", stories: "reused reuseddead restoresame restoremore restorefewer initagain tickets resend"},
	{name: "upkeep", stories: "stalledlogs closedlogs renewal twobackups pausedjoiner drainedoff replaceidle"},
	{name: "brinks", stories: "confirms overwrites doomed mtureboots"},
	{name: "appetites", stories: "queuedscripts snapshots subscriptions lateuploads"},
	{name: "edges", stories: "savedreplies fullbaskets lapsed punctual timeless gatewayhangups onedoor shortlists"},
	{name: "runbooks", stories: "rollingupgrade partialloss settings onefollower"},
	{name: "outages", stories: "anymajority lostzone"},
	{name: "plans", stories: "hotleader tightplans"},
	{name: "shares", stories: "reserves shares writelimit"},
	{name: "archives", stories: "feedtrimmed feedrestored feedlost exports"},
	{name: "latecomers", stories: "guardedlater readbehind longpipelines lostreplies"},
	{name: "reads", stories: "listings busyreads"},
	{name: "sellers", stories: "feed show userlimit"},
	{name: "names", stories: "namedjoin reloads nodns"},
	{name: "tools", stories: "fromrelease culprits killedclient"},
	{name: "elections", nodes: 5, ens: 64, hooks: true, ease: 3,
		episodes: "slowelection slowelection2"},
	{name: "lists", nodes: 12, ens: 64, hooks: true, tokens: true, ease: 4,
		episodes: "latelist latelist"},
	{name: "contract", nodes: 5, ens: 16, instead: contract},
}

var nodeFlags, gateFlags []string

// useCredentials makes credentials, and has everything that starts from now on use them.
func useCredentials(dir string, flags ...string) (password map[string]string) {
	useNoCredentials()
	trust, password := credentials(dir, flags...)
	login.tls, login.password, web.Transport = trust, password["write"], &http.Transport{TLSClientConfig: trust.Clone()}
	login.admin, gateFlags = password["admin"], []string{"--ca", dir + "/ca.crt"}
	nodeFlags, operatorFlags = []string{"--credentials", dir}, []string{"--ca", dir + "/ca.crt", "--password-file", dir + "/admin.password"}
	return password
}

func useNoCredentials() {
	login.tls, login.password, login.admin, web.Transport, nodeFlags, gateFlags, operatorFlags = nil, "", "", nil, nil, nil, nil
}

// asAdmin has new connections log in with that role, until the function that it returns is called.
func asAdmin() (undo func()) {
	usual := login.password
	login.password = login.admin
	return func() { login.password = usual }
}

func (s scenario) create(dir string, base int) *Cluster {
	c := &Cluster{dir: dir, ens: s.ens, base: base, hooks: s.hooks, tokens: s.tokens, zones: s.zones, flags: append(strings.Fields(s.flags), nodeFlags...)}
	sh("mkdir -p %s/run; mount -t tmpfs -o mode=700 none %[1]s/run", dir)
	for range s.nodes {
		if n := c.addNode(); s.disk != "" {
			sh("mount -t tmpfs -o size=%s none %s", s.disk, filepath.Dir(n.dir))
		}
	}
	start(c.nodes...)
	return c
}

func (s scenario) play(dir string) {
	selftest()
	selftestStalls()
	watchTheMachine(dir)
	if s.stories != "" {
		s.tell(dir)
		return
	}
	if s.tls && !*insecure || *secure {
		useCredentials(filepath.Join(dir, "credentials"))
	}
	c := s.create(filepath.Join(dir, "cluster"), 14000)
	if out, code := c.cli(3*time.Minute, "init", "--expect", itoa(s.nodes), "--ensembles", itoa(s.ens)); code != 0 {
		must(fmt.Errorf("init: %s", out))
	}
	start(c.addGateway(), c.addGateway())
	c.cli(3*time.Minute, "status", "--healthy", "--wait", "2m")
	if s.instead != nil {
		s.instead(c)
		return
	}
	for i := range s.nodes + 4 {
		proxy(c.base + 10*i)
	}
	for _, g := range c.gates {
		proxy(g.port)
	}
	x := &X{r: rand.New(rand.NewPCG(*seed, uint64(slotOf(s.name)))), v: newViews(), name: "the start"}
	for _, n := range c.nodes {
		x.v.watch(n, d(25+s.ens/8))
	}
	x.load = startLoad(c, s.ease)
	if s.bulk {
		x.bulk()
	}
	subscribers := startWatching(x.load)
	x.market = openMarket(subscribers, s.market)
	x.p = startProbes(c, "the Go client", 64, 10, dialGo(c, "127.0.0.1", false).probe)
	var busy []*exec.Cmd
	for range cmp.Or(*busyLoops, s.busy) {
		busy = append(busy, exec.Command("timeout", "1800", "sh", "-c", "while :; do :; done"))
		must(busy[len(busy)-1].Start())
	}
	time.Sleep(time.Second)

	if *only != "" {
		s.episodes = strings.ReplaceAll(*only, ",", " ") + " |"
	}
	healthy := true
	for range *rounds {
		first, rest, ok := strings.Cut(s.episodes, "|")
		if !ok {
			first, rest = "", first
		}
		shuffled := strings.Fields(rest)
		x.r.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		for _, name := range append(strings.Fields(first), shuffled...) {
			if healthy {
				logf("episode %s", name)
				x.name = name
				e := begin("episode", name)
				x.run(strings.Split(name, "+"))
				ended := now()
				healthy = x.settle()
				e.end()
				gap, _ := x.p.outage(e.from, now())
				logf("longest outage %d ms; healthy after %d ms more", gap/ms, (now()-ended)/ms)
			}
		}
	}

	// Every timer ends. The subscribers must then have the store's state, and the disks must have all of it.
	for _, b := range busy {
		b.Process.Signal(os.Interrupt)
	}
	begin("episode", "the end")
	stopping.Store(true)
	workers.Wait()
	time.Sleep(d(1000))
	quiet = now()
	if time.Sleep(d(2600)); healthy {
		subscribers.converge()
	}
	powerCut(c.nodes...)
	start(c.nodes...)
	lastRead := never
	for t := now(); lastRead == never && now()-t < int64(patience); x.mend() {
		if _, code := c.cli(20*time.Second, "status", "--wait", "2s"); code == 0 {
			lastRead = now()
		}
	}
	if lastRead == never {
		out, _ := c.cli(20*time.Second, "status")
		broken("P1 P63", "no service %v after the last power cut: %s", patience, oneLine(out))
	} else {
		parallel(len(groups), 32, func(i int) {
			for range 2 {
				if x.steady.do(groups[i], "", readAll).Out == OK {
					return
				}
			}
			broken("P63", "the last read of %s failed", groups[i].tag)
		})
		parallel(len(x.finals), 32, func(i int) { x.finals[i]() })
		x.market.close()
		if closing.Store(true); s.after != nil && healthy {
			s.after(x)
		}
	}
	closing.Store(true)
	kill(append(x.but(), c.gates...)...)
	logf("checking %d answers and %d histories", len(answers), len(groups))
	judgeHistories(lastRead)
	subscribers.verdict()
	x.market.verdict()
	judgeAnswers()
	if len(result.Broken["B1"])+len(result.Broken["B2"]) > 0 {
		broken(strings.Join(slices.Compact(slices.Sorted(slices.Values(x.rests))), " "), "data was lost or wrong in a scenario with this kind of fault; see B1 and B2")
	}
	for _, p := range procs {
		if b, _ := os.ReadFile(p.logPath()); strings.Contains(string(b), "WARNING: DATA RACE") { // if TUTTI was built with -race
			broken("P63", "a data race; see %s", p.logPath())
		}
	}
	logf("the harness stalled for %.1f s in all, and its disk for %.1f s", secs(overlap("stall", "", 0, now())), secs(overlap("disk", "", 0, now())))
	if *record || len(result.Broken) > 0 {
		saveRecord()
	}
}

func highestVersion() (top int64) {
	for _, g := range groups {
		top = max(top, slices.Max(g.ver[:]))
	}
	return top
}

// restoreBackups restores each backup to a new cluster, interrupts that, and adds what it holds to the histories as a read.
func restoreBackups(x *X) {
	kill(x.nodes...)
	top := highestVersion()
	for i, b := range x.backups[:min(len(x.backups), 4)] {
		s := scenario{nodes: 5, ens: []int{7, 200}[i%2]}
		c := s.create(filepath.Join(x.dir, fmt.Sprint("restored", i)), 15000+1000*i)
		args := append([]string{"restore", b.dir, "--expect", "5", "--ensembles", itoa(s.ens)}, b.flags...)
		began := now()
		if _, code := c.cli(d(900+x.r.IntN(900)), args...); code != 0 {
			c.cli(2*time.Minute, args...) // It may rightly say that the first had finished.
		}
		restored := now()
		early := ask(time.Second, c.nodes[0], "GET", "k")
		expect("P97", codeOf(early) != "", "a restored cluster answered %v before it was opened", early)
		if out, code := c.cli(patience, "open"); !expect("P80", code == 0, "an interrupted restore could not be finished: %s", oneLine(out)) {
			continue
		}
		w := dialGo(c, "127.0.0.1", false, d(10000))
		w.at = "~"
		var mu sync.Mutex
		newestIn, oldestOut := int64(0), int64(math.MaxInt64)
		parallel(len(groups), 32, func(j int) {
			g := groups[j]
			o := w.do(&Group{tag: g.tag}, "", readAll)
			if o.Out != OK {
				broken("P80", "the restored %s cannot be read: %s", g.tag, o.Err)
				return
			}
			r := o.R[0]
			if slices.ContainsFunc(r.Vers, func(v int64) bool { return v != 0 && v <= top }) {
				broken("P7 P80", "restored versions %v are not above %d", r.Vers, top)
			}
			mu.Lock()
			defer mu.Unlock()
			if g.kind == "ledger" && len(g.ops) > 0 && g.ops[0].Out == OK && g.ops[0].writes() {
				if r.Vals[0] != 0 {
					newestIn = max(newestIn, g.ops[0].Call)
				} else {
					oldestOut = min(oldestOut, g.ops[0].Ret)
				}
			}
			// A duration stands still from the instant of the backup until some moment of the restore.
			g.add(&Op{Who: "backup", Call: b.from, Ret: b.to, From: b.from + o.Call - restored, To: b.to + o.Ret - began, M: []Micro{{Op: "snap", K: allKeys}}, R: []Res{{Vals: r.Vals}}})
		})
		checked("P79 P80", "groups read from restored backups", len(groups))
		expect("P79", newestIn <= oldestOut, "a backup lacks a write that was acknowledged at %.3f s, and has one sent at %.3f s", secs(oldestOut), secs(newestIn))
		b.checkLongHolds(w, began, restored)
		x.market.checkRestored(w, b)
		passVersions(w)
		w.Close()
		kill(c.nodes...)
	}
}

// loseMostDisks goes beyond what is tolerated, once the histories are complete.
func loseMostDisks(x *X) {
	x.admin("status", "--healthy", "--wait", "30s")
	ns := x.some(3)
	kill(ns...)
	for _, n := range ns {
		n.wipe()
		n.mayExit.Store(true)
	}
	start(ns...)
	time.Sleep(d(2500))
	x.cli(patience, "recover", "--accept-data-loss")
	_, err := x.steady.call(d(1500), "SET", "after", "1")
	expect("P72", err != nil, "with three disks of five empty, and no --yes, a write was acknowledged")
	x.insist("P72", "recover", "--lost", fmt.Sprintf("%s,%s,%s", ns[0], ns[1], ns[2]), "--yes")
	x.insist("P72", "recover", "--accept-data-loss", "--yes")
	closed := ask(time.Second, x.nodes[0], "SET", "after", "1")
	expect("P97", codeOf(closed) != "", "a slot that was given up answered %v before it was opened", closed)
	x.insist("P72", "open")
	_, err = x.steady.call(d(1500), "SET", "after", "1")
	expect("P97", err != nil, "a client with the old name wrote to a slot that was given up")
	renamed := dialGo(x.Cluster, "127.0.0.1", false)
	defer renamed.Close()
	renamed.insist("SET", "after", "1")
	v, err := renamed.insist("CAS.GET", "after")
	if expect("P72", err == nil, "no service after the loss was accepted: %v", err) {
		version := atoi(v.([]any)[0].([]any)[1])
		expect("P7", version > highestVersion(), "version %d after a loss of data is not above %d", version, highestVersion())
	}
}
