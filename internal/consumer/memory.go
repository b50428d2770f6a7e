package consumer

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/feed"
)

// This file says how large a fetch may be, and when it may start.

const (
	// fetchedAtOnce bounds the bytes of one group's fetches, however many consumers it has. Decoding takes a few times as much.
	fetchedAtOnce = 4 * feed.MaxBytes
	leastFetched  = 64 << 10
)

var errCrowded = errors.New("the group's other consumers are fetching too much here; give a smaller COUNT")

// A gauge is what a group's last fetches have shown.
type gauge struct {
	// entryBytes is the size of their entries, and mostBytes what their link carries in time. Each is zero until it is known.
	entryBytes, mostBytes atomic.Int64
}

func (g *gauge) most() int64 { return cmp.Or(g.mostBytes.Load(), feed.MaxBytes) }

// fitting returns how many of some entries one fetch is likely to bring.
func (g *gauge) fitting(count int) int {
	return min(count, int(g.most()/max(g.entryBytes.Load(), 1))+1)
}

// A loan is the memory of one fetch, until its entries have been handed out or dropped.
type loan struct {
	*Group
	bytes int64
}

// borrow waits a while for memory that so many entries are unlikely to exceed.
func (g *Group) borrow(ctx context.Context, count int) (loan, error) {
	const margin = 4
	l := loan{g, g.gauge.most()}
	if each := g.gauge.entryBytes.Load(); count == 0 {
		return loan{g, 0}, nil
	} else if each > 0 {
		l.bytes = min(l.bytes, max(margin*each*int64(count), leastFetched))
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if g.memory.Acquire(ctx, l.bytes) != nil {
		return l, errCrowded
	}
	return l, nil
}

func (l loan) repay() { l.memory.Release(l.bytes) }

// note takes in how a fetch has gone. One that has run out of time would do so again, unless the next is smaller.
func (l loan) note(fetched []feed.News, took time.Duration) {
	count, bytes := 0, 0
	for _, news := range fetched {
		for i := range news.Entries {
			count, bytes = count+1, bytes+news.Entries[i].Size()
		}
	}
	if count > 0 {
		l.gauge.entryBytes.Store(int64(bytes / count))
	}
	switch most := l.gauge.most(); {
	case took >= patience:
		l.gauge.mostBytes.Store(max(most/4, leastFetched))
	case took < patience/3 && count > 0:
		l.gauge.mostBytes.Store(min(2*most, feed.MaxBytes))
	}
}
