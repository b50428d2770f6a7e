package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/workload"
)

// market is the shoppers of lab/workload, who send baskets, take from pools and send requests again. Their
// keys are apart from the other clients', and lab/history judges what they were told.
type market struct {
	*workload.Market
	w       *world
	callers []*caller
	ops     []*history.Op
	// open is set while shoppers may go on, and shopping counts those who have not left.
	open     bool
	shopping int
	// guardedFrom is when guard was first called, or zero.
	guardedFrom time.Duration
	// dismissals end the shoppers' coroutines.
	dismissals []func()
	// markedSince has when each part of a request that has marks was first seen.
	markedSince map[string]time.Duration
	// windows has, for each backup among the ops, the soonest that one of its windows can have opened. Its Start is its instant, which is later.
	windows map[*history.Op]time.Duration
}

// Of every seedCycle seeds, those after the first seedsWithoutMarket have one.
const seedCycle, seedsWithoutMarket = 2000, 1500

// marketOf returns nil for a seed that has none.
func (w *world) marketOf(seed uint64) *market {
	if (seed-1)%seedCycle < seedsWithoutMarket {
		return nil
	}
	w.ensembles = max(w.ensembles, 1+w.rand.IntN(3))
	return &market{w: w, windows: map[*history.Op]time.Duration{}, Market: &workload.Market{
		Name: fmt.Sprint("m", w.rand.IntN(100)), Room: pick(w.rand, 5, 8, 60),
		Think: w.leases(pick(w.rand, 0.1, 0.4)) + w.roundTrips(1), Hold: w.leases(pick(w.rand, 0.5, 4)) + w.roundTrips(8),
	}}
}

func (m *market) newCaller() *caller {
	c := &caller{w: m.w, pass: replaying, preparesAll: len(m.callers)%4 == 2}
	m.callers = append(m.callers, c)
	c.pass.Connection = uint32(len(m.callers))
	return c
}

// record sends a command, and calls done when that is in the history.
func (m *market) record(c *caller, command workload.Command, timeout time.Duration, done func(*history.Op)) {
	w, op := m.w, command.Begin(int(c.pass.Connection), m.w.now)
	c.do(command.Args(), timeout, func(reply any, err error) {
		w.require(command.Finish(op, w.now, reply, err), "malformed reply: %q was answered %s", command.Args(), op.Error)
		m.ops = append(m.ops, op)
		if op.Spans {
			w.reach(op.Command + " across slots " + op.Outcome.String())
		} else {
			w.reach(op.Command + " " + op.Outcome.String())
		}
		w.say(nil, "%v", op)
		done(op)
	})
}

// admit lets some shoppers in, until dismiss. Each is a coroutine, which runs only within an event.
func (m *market) admit() {
	if m == nil {
		return
	}
	w := m.w
	m.open = true
	if w.chance(0.3) {
		w.every(w.storm/4, m.crowd)
	}
	if w.chance(0.3) {
		w.every(w.storm/4, m.guard)
	}
	odds := pick(w.rand, 0, 0.01, 0.05)
	mishaps := func() mishap {
		if !m.open || !w.chance(odds) {
			return noMishap
		}
		return pick(w.rand, dies, dies, freezes, isLeft, isLeft, sendsLate)
	}
	if w.chance(0.5) {
		w.every(w.storm/4, func() { m.sellOut(mishaps) })
	}
	for range pick(w.rand, 2, 4, 6) {
		c := m.newCaller()
		c.pass.Waits, c.mishap = w.chance(0.2), mishaps
		var resume func() (struct{}, bool)
		resume, dismiss := iter.Pull(func(wait func(struct{}) bool) {
			m.shopper(c, func() { resume() }, func() bool { return wait(struct{}{}) }).Shop()
			m.shopping--
		})
		m.shopping++
		m.dismissals = append(m.dismissals, dismiss)
		resume()
	}
}

// crowd makes more claims on one pool than shoppers do, so that its timers need a tree. Some are confirmed or released.
func (m *market) crowd() {
	w, c, timeout := m.w, m.newCaller(), m.w.leases(2)+m.w.roundTrips(8)
	from := history.Taking{Pool: m.Key(0, "field"), Of: 200}
	for range 60 {
		claim := workload.Claim(from, m.Key(0, m.Unique("claim")), 1+w.rand.IntN(4), w.upTo(m.Hold).Truncate(time.Millisecond)+time.Millisecond)
		next := history.Access{Key: claim.Key, If: history.VersionIs, Then: pick(w.rand, history.Expire, history.Delete)}
		m.record(c, workload.Basket(m.RequestBeside(claim.Key), claim), timeout, func(op *history.Op) {
			if next.IfVersion = op.Keys[0].Got; w.chance(0.3) && op.Outcome == history.Done {
				m.record(c, workload.Basket(m.RequestBeside(m.Key(w.rand.IntN(2), "")), next), timeout, func(*history.Op) {})
			} else if w.chance(0.2) {
				m.record(c, workload.Sums(from.Pool), timeout, func(*history.Op) {})
			}
		})
	}
}

// sellOut has a crowd race for the few units of a new pool, so that many find them gone only when they are to be decided. Winners
// confirm or release at once. Each fan then sends her request again, or cancels it.
func (m *market) sellOut(mishaps func() mishap) {
	w, timeout := m.w, m.w.leases(2)+m.w.roundTrips(8)
	callers, from := []*caller{m.newCaller(), m.newCaller()}, history.Taking{Pool: m.Key(0, m.Unique("floor"))}
	send := func(done func(), keys ...history.Access) {
		c, command := pick(w.rand, callers...), workload.Basket(m.RequestBeside(m.Key(w.rand.IntN(3), "")), keys...)
		again := func() { m.record(c, pick(w.rand, command, workload.Cancel(command)), timeout, func(*history.Op) {}) }
		c.mishap = mishaps
		w.after(w.upTo(w.roundTrips(3)), again)
		m.record(c, command, timeout, func(op *history.Op) {
			if again(); op.Outcome == history.Done {
				done()
			}
		})
	}
	order := func() {
		seat := workload.HoldFree(m.Key(1, m.Unique("place")), m.Unique("hold"), 0)
		claim := workload.Claim(from, m.Key(0, m.Unique("claim")), 1+w.rand.IntN(2), w.upTo(m.Hold).Truncate(time.Millisecond)+time.Millisecond)
		send(func() {
			end := pick(w.rand, history.Access{Key: claim.Key, IsClaim: true, Then: history.Delete}, history.Access{Key: claim.Key, IsClaim: true, Then: history.Delete},
				history.Access{Key: claim.Key, If: history.Present, Then: history.Expire, Value: claim.Value, IsClaim: true})
			send(func() {}, history.Access{Key: seat.Key, If: history.ValueIs, IfValue: seat.Value, Then: history.Delete}, end)
		}, seat, claim)
	}
	m.record(callers[0], workload.Stock(from.Pool, 4), timeout, func(*history.Op) {
		for range 12 {
			w.after(w.upTo(w.roundTrips(2)), order)
		}
	})
}

// guard does what `tutti guard` does, to the first page of each ensemble. The history must show nothing of that.
func (m *market) guard() {
	w := m.w
	m.guardedFrom = cmp.Or(m.guardedFrom, w.now)
	for _, l := range w.ledgers[1:] {
		n, page := w.leader(l.id), &kv.GuardPage{Prefix: []byte(m.Name + "{")}
		if n == nil || !m.open {
			continue
		}
		n.later(0, func() {
			n.takeOn(l.id, &kv.Request{Op: page, Pass: replaying, Finish: func(outcome kv.Outcome, _ quorum.NodeID) {
				if outcome == kv.Done && page.Guarded > 0 {
					w.reach("earlier sale guarded")
				}
			}})
		})
	}
}

// shopper returns one that calls wait to hand the goroutine back until resume. That reports false if the run has failed.
func (m *market) shopper(c *caller, resume func(), wait func() bool) *workload.Shopper {
	w := m.w
	return &workload.Shopper{
		Market: m.Market, Random: w.rand, Spans: !c.pass.Waits,
		Sleep: func(d time.Duration) bool {
			w.after(max(d, 0), resume)
			return wait() && m.open
		},
		Do: func(command workload.Command) *history.Op {
			op := &history.Op{Outcome: history.NotApplied}
			timeout := pick(w.rand, w.roundTrips(1), w.leases(2)+w.roundTrips(8), w.leases(2)+w.roundTrips(8), 20*time.Second)
			w.after(0, func() {
				m.record(c, command, timeout, func(recorded *history.Op) {
					op = recorded
					resume()
				})
			})
			wait()
			return op
		},
	}
}

// abandon frees what a run has left.
func (m *market) abandon() {
	for i := 0; m != nil && i < len(m.dismissals); i++ {
		m.dismissals[i]()
	}
}

// dismiss waits until the shoppers have left, and no coordinator has a step to take.
func (m *market) dismiss() {
	if m == nil {
		return
	}
	m.open = false
	m.w.require(m.w.within(2*time.Minute+m.w.patience(), func() bool {
		return m.shopping == 0 && !slices.ContainsFunc(m.callers, func(c *caller) bool { return c.underWay > 0 })
	}), "no recovery: a shopper is never answered")
}

// insist sends some commands at once, each until it is answered.
func (m *market) insist(commands ...workload.Command) []*history.Op {
	w, c := m.w, m.newCaller()
	ops, answered := make([]*history.Op, len(commands)), 0
	var send func(i int)
	send = func(i int) {
		m.record(c, commands[i], w.patience(), func(op *history.Op) {
			if ops[i] = op; op.Answered() {
				answered++
			} else {
				w.after(w.lease/8, func() { send(i) })
			}
		})
	}
	for i := range commands {
		send(i)
	}
	w.require(w.within(w.patience(), func() bool { return answered == len(commands) }), "no progress: only %d of %d requests are answered", answered, len(commands))
	return ops
}

// demandSettling fails if some request has had its marks for longer than it may. It must be called often.
func (m *market) demandSettling(allowed time.Duration) {
	if m == nil {
		return
	}
	w, marked := m.w, map[string]time.Duration{}
	for _, l := range w.ledgers[1:] {
		n := w.leader(l.id)
		if n == nil || n.peer(l.id).Keys.Records().Marked == 0 {
			continue
		}
		for e := range n.peer(l.id).Keys.All() {
			if _, isPart := e.PartNote(); !isPart {
				continue
			}
			since, known := m.markedSince[string(e.Key)]
			if !known {
				since = w.now
			}
			marked[string(e.Key)] = since
			w.require(w.now-since <= allowed, "keys are not freed: ensemble %d has had the marks of write %d for %v", l.id, e.Version, w.now-since)
		}
	}
	m.markedSince = marked
}

// noteRenewal counts the time of a renewal's part from no sooner than the given one.
func (m *market) noteRenewal(args [][]byte, from time.Duration) {
	if m == nil || string(args[0]) != basket.RenewCommand {
		return
	}
	r := codec.NewReader(args[2])
	part := basket.ReadPart(&r)
	for name, since := range m.markedSince {
		if strings.HasSuffix(name, string(part.Name())) {
			m.markedSince[name] = max(since, from)
		}
	}
}

// settlesWithin is the second in which abandoned marks must go, and more where leases are long or messages slow.
func (w *world) settlesWithin() time.Duration { return time.Second + w.extraLease() + w.roundTrips(3) }

func (w *world) extraLease() time.Duration {
	const defaultLease = 350 * time.Millisecond
	return max(w.lease-defaultLease, 0)
}

func (w *world) unmarked() bool {
	return !slices.ContainsFunc(w.ledgers[1:], func(l *ledger) bool {
		return w.leader(l.id) == nil || w.leader(l.id).peer(l.id).Keys.Records().Marked != 0
	})
}

func (w *world) hasRemnants() bool {
	return slices.ContainsFunc(w.ledgers[1:], func(l *ledger) bool {
		return w.leader(l.id) == nil || w.leader(l.id).peer(l.id).Keys.Records().Remnants != 0
	})
}

// stampede sends overlapping baskets at fresh seats, all at once. One coordinator among them dies. Those that
// are refused must each name a seat that somebody has, so there is a winner. In some stampedes each basket takes
// one seat and only checks its others, which invites write skew. It returns how long it took until all were answered.
func (m *market) stampede() time.Duration {
	w, round, skews := m.w, m.Unique("rush"), m.w.chance(0.5)
	var baskets []workload.Command
	for range 8 {
		var seats []history.Access
		value := m.Unique("fan")
		for _, section := range w.rand.Perm(4)[:2+w.rand.IntN(3)] {
			seat := workload.HoldFree(m.Key(section, round), value, 0)
			if skews && len(seats) > 0 {
				seat.Then = history.Nothing
			}
			seats = append(seats, seat)
		}
		baskets = append(baskets, workload.Basket(m.RequestBeside(seats[0].Key), seats...))
	}
	doomed, steps := m.newCaller(), w.rand.IntN(12)
	doomed.mishap = func() mishap {
		if steps--; steps < 0 {
			return dies
		}
		return noMishap
	}
	m.record(doomed, baskets[0], w.patience(), func(*history.Op) {})
	began := w.now
	for _, op := range m.insist(baskets[1:]...) {
		if i := slices.IndexFunc(op.Keys, func(a history.Access) bool { return a.Blamed }); i >= 0 {
			w.require(m.insist(workload.Read(op.Keys[i].Key))[0].Keys[0].Saw.Present, "refused a free seat: %v", op)
		}
	}
	took := w.now - began
	m.dismiss()
	return took
}

// audit needs a cluster that has recovered.
func (m *market) audit() {
	if m == nil {
		return
	}
	w := m.w
	m.stampede()
	m.crush()
	m.markedSince = nil
	for start := w.now; !w.unmarked() || w.now-start < m.Hold+time.Second; w.pass(w.lease / 4) {
		// A handover that the root had put off may come in between.
		m.demandSettling(2 * w.settlesWithin())
		w.require(w.now-start < w.patience(), "no recovery: a decision is never forgotten")
	}
	w.require(w.within(w.patience(), func() bool { return !w.hasRemnants() }), "no recovery: a remnant is never deleted")
	reads := workload.LastReads(m.ops)
	sums := workload.CheckSums(m.ops, m.insist(reads[0]...), m.insist(reads[1]...))
	err := errors.Join(sums, history.Check(m.ops, m.rules()).Err())
	w.require(err == nil, "%v", err)
	w.settle()
}

// glimpse records an entry that a subscriber has been sent.
func (m *market) glimpse(e table.Entry) {
	if m != nil && m.Has(string(e.Key)) && !e.Deletes() {
		m.w.reach("subscriber sees the market")
		m.ops = append(m.ops, workload.Glimpse(string(e.Key), e.Value, uint64(e.Version), 0, m.w.now))
	}
}
