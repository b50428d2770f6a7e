package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/lab/history"
)

// Config describes a load.
type Config struct {
	// Addrs returns the nodes' addresses. It is called again, to find nodes that join.
	Addrs func() []string
	// Name is the cluster's.
	Name string
	// Ensembles is how many the cluster has.
	Ensembles int
	Seed      uint64
	// Lease is the cluster's. It may be left zero if it is no more than half a second.
	Lease time.Duration
	// Gateways, if there are any, adds clients that use only these addresses.
	Gateways []string
	// Baskets adds the shoppers and mixers.
	Baskets bool
	// DialRemote, if set, adds remote clients, whose connections it opens and may spoil.
	DialRemote func(ctx context.Context, network, addr string) (net.Conn, error)
}

const (
	fans, tinkerers, stockClients    = 6, 3, 3
	remoteClients, firstRemoteClient = 6, 50
	// thinkTime is the longest pause between one client's requests.
	thinkTime = 8 * time.Millisecond
	// hotRows is how many rows of each kind are in use at once. A row is retired after rowUses,
	// which keeps the checker's searches short.
	hotRows, rowUses, rowSeats = 4, 400, 4

	// ProbeEvery is the pause between writes to each probed ensemble, and so the resolution of Gaps.
	ProbeEvery      = 50 * time.Millisecond
	maxProbes       = 64
	maxRemoteProbes = 16
	probeUses       = 1000
)

// address is the cluster's, as the Go client takes it.
func (c Config) address() []string {
	return []string{c.Name + "@" + strings.Join(c.Addrs(), ",")}
}

// Load is a running mix of clients that share a Recorder:
//
//   - fans, who race for a few seats, then confirm, release or abandon their holds;
//   - tinkerers, who send every other command to a few keys;
//   - stock clients, who do both through a gateway of the load's own, and run transactions;
//   - loiterers, who let holds of several seats run out, and watch how they end;
//   - timekeepers, who read each of their holds the moment that it must be gone;
//   - scripters, who do as fans and tinkerers do, but from Lua, by EVAL and EVALSHA;
//   - transactors, who put scripts between MULTI and EXEC;
//   - editors, who change parts of values, and combine, rename and copy keys;
//   - shoppers, if asked for, who send baskets across slots, take from pools and send requests again, and a watch of their keys;
//   - mixers, who do the same to a few keys on which the other commands run too;
//   - remote clients of those three kinds, if asked for, whose links can be made to fail;
//   - callers of gateways, if asked for, who do as stock clients do and also send pipelines;
//   - lockers, with gateways only, who take, extend and release locks as the usual libraries do;
//   - a reader on every node, whether it leads or not and whether it answers or not;
//   - a probe on every ensemble, up to 64, which writes steadily and so finds outages.
type Load struct {
	*Recorder
	cfg           Config
	seats, others rows
	// edited rows are apart from the others, since a value that is computed cannot be traced to its writer.
	edited      rows
	locks       Locks
	punctuality punctuality
	// Market is nil without Config.Baskets.
	Market *Market
	// probes has a hash tag for each probed ensemble.
	probes []string
	// remoteProbes is the same for the probes that write through the remote Go client.
	remoteProbes []string
	// remote is the Go client of the remote clients, or nil.
	remote *client.Client
	// gateway is the stock clients'.
	gateway *gateway.Gateway

	ctx         context.Context
	cancel      context.CancelFunc
	stopGateway func() error
	clients     sync.WaitGroup
}

// Start begins a load. The context bounds only the connecting.
func Start(ctx context.Context, cfg Config) (*Load, error) {
	r, err := NewRecorder(ctx, cfg.address())
	if err != nil {
		return nil, err
	}
	r.rules.UnderWay = max(1500*time.Millisecond, 2*cfg.Lease+500*time.Millisecond)
	// Every load has its own keys, so that several can use one cluster.
	run := fmt.Sprintf("%06x", rand.Uint32()>>8)
	l := &Load{Recorder: r, cfg: cfg, seats: rows{name: "seats" + run}, others: rows{name: "keys" + run}}
	if l.gateway, err = gateway.Start(gateway.Config{Addrs: cfg.address(), Listen: "127.0.0.1:0"}); err != nil {
		r.Close()
		return nil, err
	}
	l.stopGateway = sync.OnceValue(l.gateway.Stop)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	for who := 1; who <= fans+tinkerers+stockClients+loiterers; who++ {
		a := l.newActor(who)
		switch {
		case who <= fans:
			l.repeat(a.think, a.shop)
		case who <= fans+tinkerers:
			l.repeat(a.think, a.tinker)
		case who <= fans+tinkerers+stockClients:
			l.clients.Go(a.actAsStockClient)
		default:
			l.clients.Go(func() { a.loiter(fmt.Sprintf("loiter%s.%d", run, who)) })
		}
	}
	l.probes = l.startProbes("probe"+run, maxProbes, l.client, 0)
	l.startReaders()
	l.startScriptersAndEditors(run)
	l.startTransactors()
	l.startTimekeepers(run)
	if len(cfg.Gateways) > 0 {
		l.startGatewayCallers()
		l.startLockers(run)
	}
	if cfg.DialRemote != nil {
		if err := l.startRemoteClients(ctx, run); err != nil {
			l.Stop()
			l.Close()
			return nil, err
		}
	}
	if cfg.Baskets {
		l.startShoppers(run)
		l.startMixers(run)
	}
	return l, nil
}

// startRemoteClients adds fans, tinkerers and stock clients who contend for the same keys as the others.
func (l *Load) startRemoteClients(ctx context.Context, run string) error {
	remote, err := client.Dial(ctx, client.Options{Addrs: l.cfg.address(), Timeout: clientTimeout, Dial: l.cfg.DialRemote})
	if err != nil {
		return err
	}
	l.remote = remote
	l.remoteProbes = l.startProbes("remote"+run, maxRemoteProbes, remote, firstRemoteClient+remoteClients)
	for i := range remoteClients {
		who := firstRemoteClient + i
		a := &actor{Load: l, spoiled: true, random: rand.New(rand.NewPCG(l.cfg.Seed, uint64(who)))}
		a.do = func(c Command) *history.Op { return l.doThrough(remote, who, c) }
		switch i % 3 {
		case 0:
			l.repeat(a.think, a.shop)
		case 1:
			l.repeat(a.think, a.tinker)
		default:
			l.clients.Go(a.actAsStockClient)
		}
	}
	return nil
}

// Stop ends the load, and returns when every request is in the history.
func (l *Load) Stop() {
	l.cancel()
	l.clients.Wait()
	_ = l.stopGateway()
	if l.remote != nil {
		_ = l.remote.Close()
		l.remote = nil
	}
}

// Audit stops the load, checks that every probed ensemble takes a write, and goes on as
// Recorder.Audit does.
func (l *Load) Audit(ctx context.Context) history.Verdicts {
	l.Stop()
	since := l.Now()
	inParallel(l.probes, func(tag string) {
		_, _ = l.Insist(ctx, func() Command { return Put(tag+"last", l.Unique("p")) })
	})
	// An ensemble's elapsed clock may stand still while it is out. The checker's own second covers a failover.
	// Nothing is known of an ensemble without a probe, so it may have been out whenever another was.
	ensembleOf := func(key string) int { return slot.Ensemble(slot.Of(key), l.cfg.Ensembles) }
	probed := map[int]bool{}
	for _, tag := range l.probes {
		probed[ensembleOf(tag)] = true
	}
	for _, gap := range l.Gaps(time.Second, since) {
		covers := func(key string) bool { return ensembleOf(key) == gap.Ensemble || !probed[ensembleOf(key)] }
		l.rules.Outages = append(l.rules.Outages, history.Outage{From: gap.From, To: gap.To, Covers: covers})
	}
	verdicts := l.audit(ctx, since)
	if v := l.Punctuality(); v.Checked > 0 {
		verdicts = append(verdicts, v)
	}
	if len(l.cfg.Gateways) > 0 {
		verdicts = append(verdicts, l.locks.Verdict())
	}
	return verdicts
}

func (l *Load) repeat(pause func() time.Duration, step func()) {
	l.clients.Go(func() {
		for l.sleep(pause()) {
			step()
		}
	})
}

// sleep reports whether the load is still on.
func (l *Load) sleep(d time.Duration) bool { return wait.For(l.ctx, d) }

func every(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func (l *Load) startProbes(name string, most int, via *client.Client, who int) (tags []string) {
	taken := make(map[int]bool)
	for i := 0; len(tags) < min(most, l.cfg.Ensembles); i++ {
		tag := fmt.Sprintf("{%s.%d}", name, i)
		if e := slot.Ensemble(slot.Of(tag), l.cfg.Ensembles); !taken[e] {
			taken[e] = true
			tags = append(tags, tag)
		}
	}
	for _, tag := range tags {
		uses := 0
		l.repeat(every(ProbeEvery), func() {
			l.doThrough(via, who, Put(fmt.Sprint(tag, uses/probeUses), l.Unique("p")))
			uses++
		})
	}
	return tags
}

// Gap is the time between two acknowledged writes of one probe.
type Gap struct {
	Ensemble int
	From, To time.Duration
}

// Gaps returns the times, longer than atLeast, in which a probed ensemble acknowledged no write,
// up to a time when the load was still on.
func (l *Load) Gaps(atLeast, until time.Duration) []Gap { return l.gaps(l.probes, atLeast, until) }

// RemoteGaps is Gaps as the remote Go client saw them.
func (l *Load) RemoteGaps(atLeast, until time.Duration) []Gap {
	return l.gaps(l.remoteProbes, atLeast, until)
}

func (l *Load) gaps(probes []string, atLeast, until time.Duration) (gaps []Gap) {
	last := make(map[string]time.Duration)
	note := func(tag string, at time.Duration) {
		if at = min(at, until); at-last[tag] > atLeast {
			gaps = append(gaps, Gap{slot.Ensemble(slot.Of(tag), l.cfg.Ensembles), last[tag], at})
		}
		last[tag] = at
	}
	for _, op := range l.Ops() {
		key := op.Keys[0].Key
		tag := key[:strings.IndexByte(key, '}')+1]
		if op.Outcome == history.Done && op.Writes() && slices.Contains(probes, tag) {
			note(tag, op.End)
		}
	}
	for _, tag := range probes {
		note(tag, until)
	}
	return gaps
}

func (l *Load) startReaders() {
	started := make(map[string]bool)
	l.repeat(every(100*time.Millisecond), func() {
		for _, addr := range l.cfg.Addrs() {
			if !started[addr] {
				started[addr] = true
				l.repeat(every(100*time.Millisecond), func() { l.readFrom(addr) })
			}
		}
	})
}

// readFrom keeps sending reads to one node without waiting for the replies. So a leader that
// has been cut off is still asked, and one that wakes from a freeze finds reads that began
// after its successor's writes.
func (l *Load) readFrom(addr string) {
	conn, err := l.Connect(addr)
	if err != nil {
		return
	}
	const pause, maxWaiting = 10 * time.Millisecond, 2000
	waiting := make(chan Sent, maxWaiting)
	ctx, broken := context.WithCancel(l.ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	l.clients.Go(func() {
		for sent := range waiting {
			if conn.Receive(sent).Outcome == history.Abandoned {
				broken()
			}
		}
	})
	random := rand.New(rand.NewPCG(l.cfg.Seed, uint64(conn.who)))
	for l.sleep(pause) && ctx.Err() == nil {
		kind := []*rows{&l.seats, &l.others}[random.IntN(2)]
		waiting <- conn.Send(Read(kind.pick(random).seats...))
	}
	close(waiting)
	broken()
}

// row is a few keys of one slot.
type row struct {
	seats   []string
	counter string
}

// rows deals out rows, a few at a time.
type rows struct {
	name string

	mu    sync.Mutex
	picks int
}

// pick returns a row in use, or now and then one that has been retired.
func (r *rows) pick(random *rand.Rand) row {
	r.mu.Lock()
	r.picks++
	oldest := r.picks / rowUses
	r.mu.Unlock()
	number := oldest + random.IntN(hotRows)
	if random.IntN(20) == 0 {
		number = random.IntN(oldest + 1)
	}
	tag := fmt.Sprintf("{%s.%d}", r.name, number)
	picked := row{counter: tag + "count"}
	for seat := range rowSeats {
		picked.seats = append(picked.seats, tag+string(rune('a'+seat)))
	}
	return picked
}
