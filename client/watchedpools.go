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

type poolSums struct {
	key string
	frame.Sums
}

// join takes in what one event has, and returns the items for the caller.
func (ps watchedPools) join(items []Change, news []poolSums) []Change {
	for _, n := range news {
		switch p := ps[n.key]; {
		case !n.IsPool:
			delete(ps, n.key)
		case p == nil:
			ps[n.key] = &watchedPool{item: Change{Deleted: true}, sums: n.Sums}
		case p.sums != n.Sums:
			p.sums, p.isStale = n.Sums, true
		}
	}
	for i := range items {
		if p := ps[items[i].Key]; p != nil {
			p.item = items[i]
			items[i] = p.give()
		}
	}
	for _, n := range news {
		if p := ps[n.key]; p != nil && p.isStale && !p.item.Deleted {
			items = append(items, p.give())
		}
	}
	return items
}

func (p *watchedPool) give() Change {
	item := p.item
	if p.isStale = false; !item.Deleted {
		capacity, _ := strconv.ParseInt(string(item.Value), 10, 64)
		item.Value, item.Pool = bytes.Clone(item.Value), &Pool{capacity, p.sums.Held, p.sums.Sold}
	}
	return item
}
