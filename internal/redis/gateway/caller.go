package gateway

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// caller is one connection to the gateway. It implements resp.Upstream.
type caller struct {
	gateway *Gateway
	sender  *resp.Sender
	source  *source
	// account is nil until the caller has logged in. It changes only while no command is under way.
	account *account
	// opened and calls are Forward's, and kept here only to be reused.
	opened  []*line
	calls   []*client.Call
	bundler bundler

	// charged is what pays for the caller's use of the gateway.
	charged *fair.Account
	// payer stands for the caller at the nodes, which charge it for costly commands.
	payer uint32
	// scriptsCostlyUntil is a mono.Time, up to which its scripts are not tried as ordinary commands.
	scriptsCostlyUntil atomic.Int64

	connection admission.Connection
	// onlyReads is as in Expect.
	onlyReads bool

	// mu is taken after the locks of the fence.
	mu       sync.Mutex
	order    admission.Turns[holder]
	sequence admission.Sequence
	// cramped counts the commands that wait for room for a reply. None has got any since crampedAt.
	cramped   int
	crampedAt time.Time
}

func (g *Gateway) newCaller(from netip.Addr, sender *resp.Sender, account *account, charged *fair.Account) *caller {
	c := &caller{gateway: g, source: g.sources.join(from), sender: sender, account: account, charged: charged, payer: rand.Uint32()}
	c.connection.HungUp, c.connection.Stuck = c.hungUpBy, c.isStuck
	return c
}

// Forward implements resp.Upstream.
func (c *caller) Forward(commands []*resp.Forwarded) {
	// Once the commands have started, the caller may be answered, but this goroutine is the only one that could change the account.
	cluster, now := c.account.client.Load(), time.Now()
	g, writes := c.gateway, 0
	for _, f := range commands {
		if f.Writes {
			writes++
		}
	}
	if g.sources.several.Load() {
		g.sources.count(c.source, c.bundler.reads+len(commands)-writes, writes, g.pauses.instant(now))
	}

	for _, f := range commands {
		f.Permit = c.enter(f.Uses, now, &f.PermitRoom)
	}
	if writes > 0 {
		c.sender.CatchUp()
	}

	c.mu.Lock()
	for _, f := range commands {
		c.lineUp(f)
	}
	for _, l := range c.opened {
		l.takeArrivals()
	}
	c.mu.Unlock()

	// All start together, so that they share packets.
	c.bundler.start(now)
	for _, l := range c.opened {
		if cluster != nil && l.waiting[0].Permit.Stage() == admission.Clear && l.prepare(now) {
			c.calls = append(c.calls, &l.call)
		} else {
			l.advance()
		}
	}
	if len(c.calls) > 0 {
		cluster.Start(c.calls...)
	}
	clear(c.opened)
	clear(c.calls)
	c.opened, c.calls = c.opened[:0], c.calls[:0]
}

// lineUp puts a command behind the others of its slot. It is called with mu held.
func (c *caller) lineUp(f *resp.Forwarded) {
	if c.sequence.Has(f.Slot) {
		f.Place = new(admission.Place)
		c.sequence.Join(f.Place, f.Uses)
	}
	if last := c.order.Last(f.Slot); last != nil {
		if l, isLine := last.Holder.(*line); isLine {
			l.arrivals = append(l.arrivals, f)
			return
		}
	}
	l := newLine(c, f.Slot)
	l.waiting = append(l.waiting, f)
	if c.order.Join(&l.turn) {
		c.opened = append(c.opened, l)
	}
}

// refill gives a line the commands that have joined it, and reports whether it has any. If not, its turn is over.
func (c *caller) refill(l *line) bool {
	var next *turn
	c.mu.Lock()
	if l.takeArrivals(); len(l.waiting) == 0 {
		next = c.order.Leave(&l.turn)
	}
	c.mu.Unlock()
	if next != nil {
		l.noteAnswer(time.Now())
		next.Holder.takeTurn(l.answered)
	}
	return len(l.waiting) > 0
}

// senderTrust is how long a caller who was seen connected is taken to be so. It spares a pipeline
// a system call for each write.
const senderTrust = time.Millisecond

// mayWrite returns why a write must not be sent now, or nil. The caller must have been seen since the given time.
func (c *caller) mayWrite(f *resp.Forwarded, since mono.Time, now time.Time) *wire.Error {
	pauses := c.gateway.pauses
	instant := pauses.instant(now)
	if !c.sender.SeenAfter(max(since, instant.Add(-senderTrust))) && !c.sender.Connected(instant) {
		return errHungUp
	}
	if pauses.sleptOn(f.Received, now) {
		return errPaused
	}
	return nil
}

// Login implements resp.Upstream.
func (c *caller) Login(arrived time.Time, remoteAddr, user, password string) (*auth.Grant, *wire.Error) {
	account, err := c.gateway.accounts.login(c.gateway.answerBy(arrived), auth.Source(remoteAddr), user, password)
	if err != nil {
		return nil, err
	}
	c.Logout()
	c.account = account
	return account.grant, nil
}

// Logout implements resp.Upstream.
func (c *caller) Logout() {
	accounts := c.gateway.accounts
	if c.account != accounts.anonymous {
		accounts.release(c.account)
		c.account = nil
	}
}

// CutOff implements resp.Upstream.
func (c *caller) CutOff() { c.sender.Leave() }

// Close implements resp.Upstream.
func (c *caller) Close() {
	c.Logout()
	c.gateway.sources.leave(c.source)
}
