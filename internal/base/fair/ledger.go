// Package fair shares a process among its clients by one rule: memory and time are charged to the
// client that causes them, and in a shortage the client that has the most pays first.
//
// A client is an address and a user. It has an Account for each of its connections, and the rule
// is applied again among those, because programs behind one address often share a user.
//
// A Pool is something that is held, such as memory. A Queue is something that takes time. The Rota shares the
// processors among all that is too small to go through a Queue.
package fair

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// ClientID tells clients apart.
type ClientID struct {
	Address netip.Addr
	// User is empty for a connection that has not logged in.
	User string
}

// Ledger is the accounts of one process. One lock covers it, with all its pools and queues. Nothing
// else is locked or waited for meanwhile, so a caller may hold any lock of its own.
type Ledger struct {
	began time.Time

	mu      sync.Mutex
	clients map[ClientID]*client
}

// NewLedger returns a ledger without accounts.
func NewLedger() *Ledger { return &Ledger{began: time.Now(), clients: make(map[ClientID]*client)} }

// Now reads the ledger's clock.
func (l *Ledger) Now() time.Duration { return time.Since(l.began) }

type client struct {
	id ClientID
	// ties counts its accounts and its holdings. It is forgotten when it has neither.
	ties int
	used usage
	// level is what the last of its accounts that had to wait had used. A new account starts there,
	// so that nobody gets ahead by reconnecting.
	level usage
	// own is nil until OwnQueue.
	own *Queue
}

// Account is what one connection is charged. It may be used on any goroutine.
type Account struct {
	ledger *Ledger
	recall func(repaid <-chan struct{})
	// recalls counts the pools that are waiting to be repaid.
	recalls atomic.Int32

	client *client
	// owes is how much of what has been recalled it still holds, in all pools.
	owes int
	used usage
	// known is set once some work of its own has begun. Until then it has its client's level for a past.
	known bool
	// queued is the cost of all that it is waiting to do.
	queued time.Duration
}

// Open returns a new account. A pool calls recall, on a goroutine of its own, when the account must give
// back all that it has from that pool. It can borrow no more there until it has, and then repaid is closed.
func (l *Ledger) Open(id ClientID, recall func(repaid <-chan struct{})) *Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := &Account{ledger: l, recall: recall}
	a.join(id)
	return a
}

// Recalled reports whether some pool is waiting to be repaid. It takes no lock.
func (a *Account) Recalled() bool { return a.recalls.Load() > 0 }

// Owes returns how much the pools are waiting to be repaid.
func (a *Account) Owes() int {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	return a.owes
}

// Move makes the account another client's. What it holds already stays charged to the former one.
func (a *Account) Move(id ClientID) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if id != a.client.id {
		a.leave()
		a.join(id)
	}
}

// Close must be called once, when the connection has ended.
func (a *Account) Close() {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	a.leave()
}

func (a *Account) join(id ClientID) {
	clients := a.ledger.clients
	if clients[id] == nil {
		clients[id] = &client{id: id}
	}
	a.client = clients[id]
	a.client.ties++
}

func (a *Account) leave() { a.ledger.untie(a.client) }

func (l *Ledger) untie(c *client) {
	if c.ties--; c.ties == 0 && l.clients[c.id] == c {
		delete(l.clients, c.id)
	}
}

// recent returns the time that the account has lately used.
func (a *Account) recent(now time.Duration) time.Duration {
	if !a.known {
		return a.client.level.at(now)
	}
	return a.used.at(now)
}

func (a *Account) charge(now, cost time.Duration) {
	a.used = usage{max(a.recent(now)+cost, 0), now}
	a.client.used = usage{max(a.client.used.at(now)+cost, 0), now}
}

// halfLife is how soon the time that a client has used counts for half.
const halfLife = time.Second

// usage is an amount of time as it stood at an instant, since when it has faded.
type usage struct{ amount, asOf time.Duration }

func (u usage) at(now time.Duration) time.Duration {
	return time.Duration(float64(u.amount) * math.Exp2(float64(u.asOf-now)/float64(halfLife)))
}

// rank orders usages as at does, but needs no common instant, so it can be the key of a heap.
func (u usage) rank() float64 {
	return math.Log2(float64(u.amount+1)) + float64(u.asOf)/float64(halfLife)
}
