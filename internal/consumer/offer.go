package consumer

import (
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/protocol/feed"
)

// An offer is entries that have been fetched, for the home to accept. It may be out of date, since the home takes only those that are next.
type offer struct {
	spans []feed.Span
	// pending is in the order of the spans, and entries in that of their ids.
	pending []feed.Pending
	entries []*feed.Entry
	bytes   int
}

func newOffer(spans []feed.Span, fetched []feed.News) *offer {
	count := 0
	for _, news := range fetched {
		count += len(news.Entries)
	}
	o := &offer{spans: spans, pending: make([]feed.Pending, 0, count), entries: make([]*feed.Entry, 0, count)}
	for _, news := range fetched {
		for i := 0; i < len(news.Entries) && o.bytes < feed.MaxBytes; i++ {
			e := &news.Entries[i]
			o.pending, o.entries, o.bytes = append(o.pending, feed.Pending{ID: e.ID, KeyHash: e.KeyHash()}), append(o.entries, e), o.bytes+e.Size()
		}
	}
	slices.SortFunc(o.entries, func(a, b *feed.Entry) int { return a.ID.Compare(b.ID) })
	return o
}

// isFull reports whether it has all the entries that were asked for, and those are small enough to keep as many more in memory.
func (o *offer) isFull(count int) bool { return len(o.entries) == count && o.bytes < feed.MaxBytes/4 }

const (
	// mostAhead is how many of a process's consumers may each have an offer fetched ahead, and keptAhead how long that is kept.
	mostAhead = 4
	keptAhead = time.Second
)

// ahead has the offers that are fetched while readers that are behind deal with their last ones.
type ahead struct {
	mu     sync.Mutex
	offers []*comingOffer
}

type comingOffer struct {
	count int
	// ready gets nil if there is none.
	ready  chan *offer
	expiry *time.Timer
}

func (a *ahead) start(count int, prepare func() *offer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.offers) == mostAhead {
		return
	}
	c := &comingOffer{count: count, ready: make(chan *offer, 1)}
	c.expiry = time.AfterFunc(keptAhead, func() { a.remove(func(other *comingOffer) bool { return other == c }) })
	a.offers = append(a.offers, c)
	go func() { c.ready <- prepare() }()
}

// take waits for the oldest offer of up to so many entries, or returns nil.
func (a *ahead) take(count int) *offer {
	if c := a.remove(func(c *comingOffer) bool { return c.count <= count }); c != nil {
		return <-c.ready
	}
	return nil
}

// remove takes out the first that passes a test, or returns nil.
func (a *ahead) remove(test func(*comingOffer) bool) *comingOffer {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.IndexFunc(a.offers, test)
	if at < 0 {
		return nil
	}
	c := a.offers[at]
	c.expiry.Stop()
	a.offers = slices.Delete(a.offers, at, at+1)
	return c
}

func (a *ahead) clear() {
	for a.remove(func(*comingOffer) bool { return true }) != nil {
	}
}
