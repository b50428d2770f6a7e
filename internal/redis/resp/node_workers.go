package resp

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/budget"
)

// A worker runs one costly chain of frames, so that its connection need not wait with it. It is a conn of its own, whose
// input is the chain, and whose replies go out through the connection's socket. It pays as a stock client's connection does
// at a gateway, from the account of the chain's payer.

const (
	// workerBytes is about what a worker holds besides its chain. The pool of memory thus bounds their number.
	workerBytes = 16 << 10
	// longestChain is how long a worker goes on starting requests. It turns down the rest, since their sender hears of none before the last.
	longestChain = 50 * time.Millisecond
	// A payer is forgotten after payerLingers without work, when little is left of its past. Beyond mostPayers, that
	// is as soon as it has none, since only a worker borrows memory for it.
	payerLingers, mostPayers = 4 * time.Second, 256
)

// workers has those of one connection.
type workers struct {
	conn    *conn
	running sync.WaitGroup

	mu      sync.Mutex
	payers  map[uint32]*payer
	pruneAt time.Duration
	// callers has those that have a worker, and inGroup counts the workers of each group.
	callers map[uint32]callerAtWork
	inGroup [lastGroup]int
}

// callerAtWork is an address behind a gateway. It passes for one of a few groups, each of which has a client's share. It
// joins the emptiest, so the modest keep away from the greedy.
type callerAtWork struct{ group, running int }

// payer is what lasts from one chain to the next. Its times are the ledger's.
type payer struct {
	id      uint32
	account *fair.Account
	running int
	group   int
	endedAt time.Duration
	// member, unless nil, and cutShort are what its last worker has left.
	member   *fair.Member
	cutShort string
}

// start copies a chain, and runs it. It reports false if there is no memory for that.
func (ws *workers) start(t mux.Terms, chain []byte) bool {
	c := ws.conn
	w := &conn{server: c.server, socket: c.socket, address: c.address, chargedAs: c.chargedAs, counters: c.counters, session: c.session}
	w.budget = budget.Budget{Shared: c.budget.Shared, Life: c.budget.Life, End: c.budget.End}
	p := ws.enter(t, w)
	if !w.budget.Memory.Cover(p.account, &w.inputLoan, workerBytes+len(chain)) {
		ws.leave(t, p, w)
		return false
	}
	w.profile.id, w.profile.from = c.profile.id, c.profile.from
	w.profile.client.Store(c.profile.client.Load())
	w.inbox.conn, w.input, w.delays.sent = w, bytes.Clone(chain), &w.replies
	w.replies.init(w)
	w.replies.outlet, w.replies.anyOrder = &c.replies, true
	w.local = newLocal(w, 0)
	w.executor, w.local.tx.Pass = w.local, c.local.tx.Pass
	w.frames = &framing{connection: rand.Uint32(), began: w.budget.Ledger.Now()}
	ws.running.Go(func() {
		w.work()
		ws.leave(t, p, w)
	})
	return true
}

// work is serve for a worker.
func (c *conn) work() {
	c.budget.Member.Start()
	c.takeTurn(keepBatch)
	c.runBatch() // chainSize has found the frames well formed.
	c.budget.Member.Stop()
	c.replies.settle()
	c.budget.Cover(&c.inputLoan, 0)
	c.budget.Cover(&c.argsLoan, 0)
}

// enter gives a new worker its payer's account.
func (ws *workers) enter(t mux.Terms, w *conn) *payer {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if now := w.budget.Ledger.Now(); now >= ws.pruneAt {
		ws.pruneAt = now + payerLingers
		ws.prune(now - payerLingers)
	}
	p := ws.payers[t.Payer]
	if p == nil {
		p = &payer{id: t.Payer, account: w.budget.Ledger.Open(w.chargedAs, ws.recall)}
		ws.payers[t.Payer] = p
	}
	caller := ws.callers[t.Caller]
	if fewest := slices.Min(ws.inGroup[:]); caller.running > 0 {
		p.group = caller.group
	} else if ws.inGroup[p.group] > fewest {
		p.group = slices.Index(ws.inGroup[:], fewest)
	}
	ws.callers[t.Caller] = callerAtWork{p.group, caller.running + 1}
	ws.inGroup[p.group]++
	p.running++

	id := inGroup(w.chargedAs, int64(1+p.group))
	p.account.Move(id)
	if p.member == nil {
		p.member = w.budget.Rota.Join(id)
	}
	p.member.Move(id)
	w.budget.Account, w.budget.Member, w.cutShort, p.member = p.account, p.member, p.cutShort, nil
	return p
}

func (ws *workers) leave(t mux.Terms, p *payer, w *conn) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	caller := ws.callers[t.Caller]
	ws.inGroup[caller.group]--
	if caller.running--; caller.running > 0 {
		ws.callers[t.Caller] = caller
	} else {
		delete(ws.callers, t.Caller)
	}
	if p.member != nil {
		p.member.Leave()
	}
	p.running--
	p.member, p.cutShort, p.endedAt = w.budget.Member, w.cutShort, w.budget.Ledger.Now()
	if p.running == 0 && len(ws.payers) > mostPayers {
		ws.forget(p)
	}
}

// prune forgets the payers that have had no work since the given time.
func (ws *workers) prune(since time.Duration) {
	for _, p := range ws.payers {
		if p.running == 0 && p.endedAt <= since {
			ws.forget(p)
		}
	}
}

func (ws *workers) forget(p *payer) {
	p.member.Leave()
	p.account.Close()
	delete(ws.payers, p.id)
}

// recall is conn.recall for a payer. A worker repays by itself within its patience, unless its replies are not being taken.
func (ws *workers) recall(repaid <-chan struct{}) {
	for {
		select {
		case <-repaid:
			return
		case <-time.After(repayWithin):
		}
		if ws.conn.replies.stuck() {
			ws.conn.evict()
			return
		}
	}
}

// close returns when all have sent their replies.
func (ws *workers) close() {
	ws.running.Wait()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.prune(ws.conn.budget.Ledger.Now())
}
