//go:build audit

package main

// A story is a fault that does not fit under the common load, because it ends or replaces its cluster.
// Each has a cluster of its own, and a simple record: the seats that were sold, and to whom.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

type story struct {
	*Cluster
	name, home string
	port       int
	r          *rand.Rand
	all        []*Cluster
	mu         sync.Mutex
	sold       map[string]string
	twice      []string
}

var stories = map[string]func(*story){
	"advice":        advice(1, "status"),
	"advice2":       advice(2, "status"),
	"adviceconsole": advice(1, "console"),
	"advicecutoff":  advice(1, "cutoff"),
	"advicepause":   advice(1, "pause"),
	"survivors":     survivors,
	"novolumes":     noVolumes,
	"reused":        reused(true),
	"reuseddead":    reused(false),
	"restoresame":   replaced(16, 16, true),
	"restoremore":   replaced(16, 64, true),
	"restorefewer":  replaced(64, 16, true),
	"initagain":     replaced(16, 16, false),
	"tickets":       tickets,
	"twobackups":    twoBackups,
	"resend":        resend,
	"doomed":        doomed,
	"stalledlogs":   logReaders(false),
	"closedlogs":    logReaders(true),
	"drainlink":     badMove("link"),
	"drainmtu":      badMove("mtu"),
	"repairlink":    repairOverBadLink(false),
	"repairroot":    repairOverBadLink(true),
	"pausedjoiner":  pausedJoiner,
	"drainedoff":    drainedAndOff,
	"replaceidle":   replaceIdle,
	"confirms":      fillDisks(false),
	"overwrites":    fillDisks(true),
	"queuedscripts": queuedScripts,
	"snapshots":     unreadSnapshots,
	"subscriptions": largeSubscriptions,
	"lateuploads":   lateUploads,
	"mtureboots":    mtuReboots,
	"renewal":       renewal,

	"onsale":          onSale,
	"hangups":         hangUpsAtTheOffice,
	"fullhall":        fullHall,
	"browser":         browser,
	"latecopies":      lateCopies,
	"repairfills":     repairFills,
	"fullpowercut":    fullPowerCut,
	"overfullreboots": overfullReboots,
	"fewfiles":        fewFiles,
	"busyconns":       busyConnections,
	"strangers":       strangers,
	"hotrow":          hotRow,
	"frozenscripts":   frozenScripts,
	"wronglist":       wrongList,
	"absentfounders":  absentFounders,
	"initkilled":      initKilled,
	"refounded":       refounded,
	"damagedbackup":   damagedBackup,
	"oldbackup":       oldBackup,
	"secrets":         secrets,
	"manyensembles":   manyEnsembles,
	"redirects":       redirects,
	"savedreplies":    savedReplies,
	"fullbaskets":     fullBaskets,
	"namedjoin":       namedJoin,
	"reloads":         reloads,
	"nodns":           noDNS,
	"lapsed":          lapsed,
	"punctual":        punctual,
	"timeless":        timeless,
	"gatewayhangups":  hangUpsAtAGateway,
	"onedoor":         oneDoor,
	"shortlists":      shortLists,
	"fromrelease":     fromRelease,
	"culprits":        culprits,
	"killedclient":    killedClient,
	"rollingupgrade":  rollingUpgrade,
	"listings":        listings,
	"busyreads":       busyReads,
	"partialloss":     partialLoss,
	"settings":        restoredSettings,
	"onefollower":     oneFollower,
	"feed":            feedThroughFaults,
	"show":            showOutAndIn,
	"userlimit":       userAtItsLimit,
	"anymajority":     anyMajority,
	"lostzone":        lostZone,
	"hotleader":       hotLeader,
	"tightplans":      tightPlans,
	"reserves":        reservedPayments,
	"shares":          sellersShares,
	"writelimit":      userAtItsRate,
	"feedtrimmed":     feedTrimmed,
	"feedrestored":    feedRestored,
	"feedlost":        feedLost,
	"exports":         exports,
	"guardedlater":    guardedLater,
	"readbehind":      readBehindAWrite,
	"longpipelines":   longPipelines,
	"lostreplies":     lostReplies,
}

// tell runs a scenario's stories one after another.
func (sc scenario) tell(dir string) {
	names := strings.Fields(cmp.Or(strings.ReplaceAll(*only, ",", " "), sc.stories))
	for i, name := range slices.Repeat(names, *rounds) {
		if stories[name] == nil {
			must(fmt.Errorf("there is no story %q", name))
		}
		logf("story %s", name)
		e := begin("episode", name)
		resultMu.Lock()
		result.Faults[name]++
		resultMu.Unlock()
		s := &story{name: name, home: filepath.Join(dir, itoa(i)), port: 10000 + i%20*1000, sold: map[string]string{}, r: rand.New(rand.NewPCG(*seed, uint64(slotOf(name)+i)))}
		if useNoCredentials(); *secure {
			useCredentials(filepath.Join(s.home, "keys"))
		}
		s.run()
		for _, c := range s.all {
			kill(slices.Concat(c.gates, c.nodes)...)
		}
		drop()
		os.RemoveAll(s.home)
		e.end()
	}
}

type abandoned string

// need abandons a story that cannot be set up. The others go on.
func need(ok bool, f string, a ...any) {
	if !ok {
		panic(abandoned(fmt.Sprintf(f, a...)))
	}
}

func (s *story) run() {
	defer func() {
		if r := recover(); r != nil {
			why, ok := r.(abandoned)
			if !ok {
				panic(r)
			}
			problem("%s could not be set up: %s", s.name, why)
		}
	}()
	stories[s.name](s)
}

// machines starts nodes that belong to no cluster yet. Those of a later call have the same addresses.
func (s *story) machines(sc scenario) *Cluster {
	c := sc.create(filepath.Join(s.home, itoa(len(s.all))), s.port)
	s.all = append(s.all, c)
	return c
}

func (c *Cluster) require(args ...string) string {
	out, code := c.cli(2*patience, args...)
	need(code == 0, "tutti %v: %s", args, oneLine(out))
	return out
}

func (c *Cluster) found(more ...string) {
	c.require(append([]string{"init", "--expect", itoa(len(c.nodes)), "--ensembles", itoa(c.ens)}, more...)...)
	c.require("status", "--healthy", "--wait", "60s")
}

// unmount ends the nodes, and gives back the memory of their disks.
func (c *Cluster) unmount() {
	kill(c.nodes...)
	for _, n := range c.nodes {
		syscall.Unmount(filepath.Dir(n.dir), syscall.MNT_DETACH)
	}
}

// open gives the story a healthy cluster and a gateway.
func (s *story) open(sc scenario) {
	s.Cluster = s.machines(sc)
	s.found()
	s.openGateway()
}
func (s *story) openGateway() *Proc {
	g := s.addGateway()
	start(g)
	need(ask(20*time.Second, g, "GET", "ready") == nil, "%s does not serve", g)
	return g
}

// join adds nodes, and waits until they are members.
func (s *story) join(n int) (added []*Proc) {
	for range n {
		added = append(added, s.addNode())
	}
	start(added...)
	need(until(patience, func() bool { return len(s.status().Nodes) == len(s.nodes) }), "%v did not join", added)
	time.Sleep(2 * time.Second)
	return added
}

func (s *story) shuffled() []*Proc {
	ns := slices.Clone(s.nodes)
	s.r.Shuffle(len(ns), func(i, j int) { ns[i], ns[j] = ns[j], ns[i] })
	return ns
}

// rootLast returns the nodes in any order, but with the root's leader last.
func (s *story) rootLast() []*Proc {
	root, ns := s.status().RootLeader, s.shuffled()
	slices.SortStableFunc(ns, func(a, b *Proc) int { return int(b2i(a.name == root) - b2i(b.name == root)) })
	return ns
}

func (c *Cluster) status() (st status) {
	out, _ := c.cli(20*time.Second, "status", "--json")
	json.NewDecoder(strings.NewReader(out[max(0, strings.Index(out, "{")):])).Decode(&st)
	return st
}

func until(limit time.Duration, done func() bool) bool {
	for t := now(); !done(); time.Sleep(d(100)) {
		if now()-t-overlap("stall disk", "", t, now()) > int64(limit) {
			return false
		}
	}
	return true
}

func joined(ps []*Proc, f func(*Proc) string) string {
	var l []string
	for _, p := range ps {
		l = append(l, f(p))
	}
	return strings.Join(l, ",")
}

func countAnswer(who string) {
	resultMu.Lock()
	defer resultMu.Unlock()
	result.Answers[who]++
}

// ask sends a command to a process, and follows redirections. It starts again after any other error, until its time is up.
func ask(limit time.Duration, p *Proc, args ...string) (x any) {
	for t, addr, hops := now(), p.addr(), 0; ; {
		x = respErr("conn")
		if c := dial(addr); c != nil {
			if out, err := c.do(3*time.Second, args); err == nil {
				x = out[0]
			}
			c.Close()
		}
		countAnswer("story")
		if hops++; codeOf(x) == "MOVED" && hops < 4 {
			addr = strings.Fields(fmt.Sprint(x))[2]
		} else if codeOf(x) == "" || now()-t >= int64(limit) {
			return x
		} else {
			addr, hops = p.addr(), 0
			time.Sleep(d(50))
		}
	}
}

// A till sends a command for a buyer, and returns its reply or an error reply.
type till func(args ...string) any

func at(p *Proc, limit time.Duration) till {
	return func(args ...string) any { return ask(limit, p, args...) }
}
func (w goClient) till(args ...string) any {
	countAnswer("story")
	x, err := w.call(2*time.Second, args...)
	if err != nil {
		return respErr("failed " + err.Error())
	}
	return x
}

// untilAnswered sends a command until it has an answer that another copy would not change.
func untilAnswered(t till, args ...string) (x any) {
	until(patience, func() bool {
		x = t(args...)
		return !slices.Contains([]string{"conn", "TIMEOUT", "NOTAPPLIED"}, codeOf(x))
	})
	return x
}

// applied reports whether a reply is that of a basket that has applied.
func applied(x any) bool { reply, _ := x.([]any); return len(reply) > 0 && reply[0] == int64(1) }

func seats(prefix string, n int) (l []string) {
	for i := range n {
		l = append(l, prefix+itoa(i))
	}
	return l
}

// sell tries to sell seats that must be free, and returns how many sales were acknowledged.
func (s *story) sell(t till, seats []string, buyer string, more ...string) (n int) {
	parallel(len(seats), 50, func(i int) {
		if _, won := t(append([]string{"CAS.SET", seats[i], "0", buyer}, more...)...).(int64); won {
			s.mu.Lock()
			defer s.mu.Unlock()
			if n++; s.sold[seats[i]] != "" {
				s.twice = append(s.twice, seats[i])
			} else {
				s.sold[seats[i]] = buyer
			}
		}
	})
	return n
}

// sellBasket writes seats of any slots in one request with a fresh key, and reports whether that was acknowledged.
func (s *story) sellBasket(t till, seats []string, buyer string) bool {
	args := []string{"CAS.DO", "request" + itoa(newID(0))}
	for _, seat := range seats {
		args = append(args, "SET", seat, buyer)
	}
	if reply, _ := t(args...).([]any); len(reply) == 0 || reply[0] != int64(1) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seat := range seats {
		s.sold[seat] = buyer
	}
	return true
}

// trade sells new seats all the time, until the function that it returns is called.
func (s *story) trade(t till, prefix string) (stop func()) {
	return every(d(20), func(i int) { s.sell(t, []string{prefix + itoa(i)}, "fan"+itoa(i)) })
}

// every starts f again and again, without waiting for it. The function that it returns ends that, and waits.
func every(pause time.Duration, f func(i int)) (stop func()) {
	over := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-over:
				return
			case <-time.After(pause):
				wg.Go(func() { f(i) })
			}
		}
	})
	return sync.OnceFunc(func() { close(over); wg.Wait() })
}

// settle checks that no seat was sold twice, and that every sale can be read through a process.
// It blames the promises that it is given, besides those of the brief.
func (s *story) settle(ids string, p *Proc, what string) {
	all, gone, unread, end := slices.Sorted(maps.Keys(s.sold)), 0, 0, time.Now().Add(20*time.Second)
	parallel(len(all), 50, func(i int) {
		if time.Since(end) > 10*time.Second {
			return
		}
		x := ask(time.Until(end), p, "GET", all[i])
		s.mu.Lock()
		defer s.mu.Unlock()
		if codeOf(x) != "" {
			unread++
		} else if x != s.sold[all[i]] {
			gone++
		}
	})
	checked("B1 B2 "+ids, "sales of stories read back", len(all))
	if len(s.twice) > 0 {
		broken("B2 "+ids, "in %s, %d seats were sold twice, such as %s, %s", s.name, len(s.twice), s.twice[0], what)
	}
	if gone > 0 {
		broken("B1 "+ids, "in %s, %d of %d acknowledged sales are gone, %s", s.name, gone, len(all), what)
	}
	if unread > 0 {
		broken("P63 "+ids, "in %s, %d of %d acknowledged sales could not be read in 20 s, %s", s.name, unread, len(all), what)
	}
}
