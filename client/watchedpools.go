package client

import (
	"bytes"
	"strconv"

	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// watchedPools has those of one ensemble, by their keys. A node sends a pool's item and its sums apart, and this puts them together.
type watchedPools map[string]*watchedPool

type watchedPool struct {
	// item is the last that has come, or is Deleted if there is none. It has no Pool.
	item Change
	sums frame.Sums
	// isStale is set while the caller has not been given those sums.
	isStale bool
}

// poolSums is how a write has left a key. It has come after so many of its event's items.
type poolSums struct {
	key string
	frame.Sums
	write Version
	after int
}

// join takes in what one event has, and returns the items for the caller. An event may have many writes, and so a key
// may be a pool in some of its items only.
func (ps watchedPools) join(items []Change, news []poolSums) []Change {
	// Latest has each key's item that no sums have followed yet, and last its last of all.
	latest, last := map[string]int{}, map[string]int{}
	for i := 0; i < len(items) && len(news) > 0; i++ {
		last[items[i].Key] = i
	}
	next := 0
	takeItems := func(end int) {
		for ; next < end; next++ {
			if ps.take(&items[next]); len(news) > 0 {
				latest[items[next].Key] = next
			}
		}
	}
	for _, n := range news {
		takeItems(n.after)
		i, follows := latest[n.key]
		delete(latest, n.key)
		switch p := ps[n.key]; {
		case !n.IsPool:
			delete(ps, n.key)
		case p == nil:
			ps[n.key] = &watchedPool{item: Change{Deleted: true}, sums: n.Sums}
			follows = follows && (i == last[n.key] || items[i].Version >= n.write)
		case p.sums != n.Sums:
			p.sums, p.isStale = n.Sums, true
		}
		if follows {
			ps.take(&items[i])
		}
	}
	takeItems(len(items))
	for _, n := range news {
		if p := ps[n.key]; p != nil && p.isStale && !p.item.Deleted {
			items = append(items, p.give())
		}
	}
	return items
}

// take gives an item the sums that its key has now.
func (ps watchedPools) take(item *Change) {
	item.Pool = nil
	if p := ps[item.Key]; p != nil {
		p.item = *item
		*item = p.give()
	}
}

func (p *watchedPool) give() Change {
	item := p.item
	if p.isStale = false; !item.Deleted {
		capacity, _ := strconv.ParseInt(string(item.Value), 10, 64)
		item.Value, item.Pool = bytes.Clone(item.Value), &Pool{capacity, p.sums.Held, p.sums.Sold}
	}
	return item
}
