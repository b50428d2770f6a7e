// Package hosts stands between Tutti and DNS. It remembers the last addresses that each name had, and goes by
// them whenever DNS is slow, fails, or denies the name. See journal/names-and-readiness.md.
//
// A remembered address may have passed to another machine, so whoever dials one must check who answers.
package hosts

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// headStart is how long DNS has to answer before the last addresses are used. It is shorter than any
	// timeout by which a node is judged.
	headStart = 20 * time.Millisecond
	// firstHeadStart replaces it for addresses from an earlier run, which are likelier to be out of date.
	firstHeadStart = 250 * time.Millisecond
	// A name is looked up at most every askEvery or, beside look-ups that hang, every repeatEvery.
	askEvery    = 100 * time.Millisecond
	repeatEvery = time.Second
	// Expect renews a name after renewEvery or, among many names, after renewEach for each of them.
	renewEvery, renewEach = 4 * time.Second, 250 * time.Millisecond
	// mostExpected bounds the look-ups that Expect has under way, each of which takes sockets.
	mostExpected = 8
	// mostTries bounds Retry, since some names get other addresses at every look-up.
	mostTries = 5
	// retryPatience allows for one lost query, which a resolver repeats after 5 s.
	retryPatience = 6 * time.Second
)

// Known is the process's Book. It is shared, as the system's resolver is.
var Known = NewBook(func(host string) ([]netip.Addr, error) {
	// A resolver of its own keeps this look-up from joining an earlier one that hangs.
	resolver := net.Resolver{PreferGo: net.DefaultResolver.PreferGo, Dial: net.DefaultResolver.Dial}
	return resolver.LookupNetIP(context.Background(), "ip", host)
})

// Book has the addresses of names. It is safe for concurrent use.
type Book struct {
	lookUp    func(host string) ([]netip.Addr, error)
	expecting chan struct{}

	mu      sync.Mutex
	entries map[string]*entry
	// changes counts the times that a name has got other addresses.
	changes int
	// answered is closed, and replaced, whenever a look-up ends.
	answered chan struct{}
}

type entry struct {
	// addrs is never changed in place, and never emptied.
	addrs []netip.Addr
	// learnt is when the look-up that gave addrs began. It is zero if they come from an earlier run.
	learnt time.Time
	// err is that of the last look-up to end.
	err error
	// asked is when the last look-up began, and pending how many have not ended.
	asked   time.Time
	pending int
	// overdue is when the head start ends. Only a look-up that finds none pending gets one.
	overdue time.Time
}

// NewBook returns an empty Book. Look-ups outlast their callers, so lookUp must give up by itself.
func NewBook(lookUp func(host string) ([]netip.Addr, error)) *Book {
	return &Book{lookUp: lookUp, expecting: make(chan struct{}, mostExpected), entries: map[string]*entry{}, answered: make(chan struct{})}
}

// Find returns at least one address of a host, or an error. It waits for DNS only if the name has never had one.
// The caller must not change the result.
func (b *Book) Find(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.refresh(host)
	if e.addrs != nil {
		b.awaitFor(ctx, time.Until(e.overdue), func() bool { return e.pending == 0 })
		return e.addrs, nil
	}
	// Any answer will do, since further look-ups may begin for ever.
	last := e.err
	if !b.await(ctx, func() bool { return e.addrs != nil || e.pending == 0 || e.err != last }) {
		return nil, fmt.Errorf("DNS has not answered for %s: %w", host, ctx.Err())
	}
	if e.addrs == nil {
		return nil, e.err
	}
	return e.addrs, nil
}

// Expect looks up the host of a HOST:PORT in the background, unless that has lately been done. DNS may be down by the next
// dial, and the host may have moved since the last, so call this again and again.
func (b *Book) Expect(hostPort string) {
	host, _, _ := net.SplitHostPort(hostPort)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	e, rest := b.entry(host), repeatEvery
	if e.addrs != nil {
		rest = max(renewEvery, time.Duration(len(b.entries))*renewEach)
	}
	if e.pending == 0 && time.Since(e.asked) >= rest {
		b.begin(e, func() ([]netip.Addr, error) {
			b.expecting <- struct{}{}
			defer func() { <-b.expecting }()
			return b.lookUp(host)
		})
	}
}

// Retry is for a caller that would otherwise give up at its first failure, which old addresses may have caused.
// It then waits for the look-ups that are under way, and tries again each time that one brings new addresses.
func (b *Book) Retry(ctx context.Context, try func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for tries := 1; ; tries++ {
		before := b.changes
		b.mu.Unlock()
		err := try()
		b.mu.Lock()
		if err == nil || tries == mostTries {
			return err
		}
		b.awaitFor(ctx, retryPatience, func() bool { return b.changes != before || !b.has(func(e *entry) bool { return e.pending > 0 }) })
		if b.changes == before || ctx.Err() != nil {
			return err
		}
	}
}

func (b *Book) has(matches func(*entry) bool) bool {
	for _, e := range b.entries {
		if matches(e) {
			return true
		}
	}
	return false
}

func (b *Book) entry(host string) *entry {
	if b.entries[host] == nil {
		b.entries[host] = new(entry)
	}
	return b.entries[host]
}

// refresh begins a look-up if one is due.
func (b *Book) refresh(host string) *entry {
	e := b.entry(host)
	if since := time.Since(e.asked); since >= repeatEvery || since >= askEvery && e.pending == 0 {
		b.begin(e, func() ([]netip.Addr, error) { return b.lookUp(host) })
	}
	return e
}

func (b *Book) begin(e *entry, lookUp func() ([]netip.Addr, error)) {
	began := time.Now()
	switch {
	case e.pending > 0:
	case e.asked.IsZero():
		e.overdue = began.Add(firstHeadStart)
	default:
		e.overdue = began.Add(headStart)
	}
	e.asked = began
	e.pending++
	go func() {
		addrs, err := lookUp()
		for i := range addrs {
			addrs[i] = addrs[i].Unmap()
		}
		// IPv4 comes first, and a server that rotates its answers changes nothing.
		slices.SortFunc(addrs, netip.Addr.Compare)
		b.mu.Lock()
		defer b.mu.Unlock()
		if err == nil && began.After(e.learnt) {
			if !slices.Equal(addrs, e.addrs) {
				b.changes++
			}
			e.addrs, e.learnt = addrs, began
		}
		e.err = err
		e.pending--
		close(b.answered)
		b.answered = make(chan struct{})
	}()
}

func (b *Book) awaitFor(ctx context.Context, d time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	b.await(ctx, done)
}

// await lets go of the lock until a look-up makes done true, or ctx ends. It returns done's last result.
func (b *Book) await(ctx context.Context, done func() bool) bool {
	for !done() {
		if ctx.Err() != nil {
			return false
		}
		answered := b.answered
		b.mu.Unlock()
		select {
		case <-answered:
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	return true
}
