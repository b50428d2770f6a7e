package room

import (
	"maps"
	"slices"
	"sync"
)

// Owners says how much of each budget every client's stored replies take, in one table or in all of a node's. It follows
// from the entries, so it is the same at leaders and followers, and after a restart. Any goroutine may use it.
type Owners struct {
	mu   sync.Mutex
	held map[uint32]Use
	// largest is the last client to have grown beyond the one before it, in Replies.
	largest uint32
	// sum, unless it is nil, includes these figures.
	sum *Owners
}

// Add counts bytes for a client, or takes them off if they are negative.
func (o *Owners) Add(client uint32, p Purpose, bytes int64) {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.held == nil {
		o.held = map[uint32]Use{}
	}
	use := o.held[client]
	if use[p] += bytes; use == (Use{}) {
		delete(o.held, client)
	} else {
		o.held[client] = use
	}
	if client != o.largest && use[Replies] > o.held[o.largest][Replies] {
		o.largest = client
	}
	o.sum.Add(client, p, bytes)
}

// CountIn takes these figures out of the sum that has them, and keeps them in another from now on. Either may be nil.
func (o *Owners) CountIn(sum *Owners) {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, client := range slices.Sorted(maps.Keys(o.held)) {
		for p, bytes := range o.held[client] {
			o.sum.Add(client, Purpose(p), -bytes)
			sum.Add(client, Purpose(p), bytes)
		}
	}
	o.sum = sum
}

// Clone returns a copy that is in no sum, or nil for nil.
func (o *Owners) Clone() *Owners {
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return &Owners{held: maps.Clone(o.held)}
}

// Of returns what a client holds.
func (o *Owners) Of(client uint32) Use {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held[client]
}

// A Hoard is how much of a node's budget for Replies its greediest client holds.
type Hoard struct {
	Client uint32
	Fill   Fill
}

// Hoard returns that of a node, or zero while its budget is too empty to matter to other nodes.
func (o *Owners) Hoard(b *Budget) Hoard {
	if b.Fill() == 0 {
		return Hoard{}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return Hoard{o.largest, b.fillOf(o.held[o.largest][Replies])}
}
