package mux

import (
	"math"
	"sync/atomic"
)

// Link is a request's position in its chain. A node starts the requests of a chain in order, and runs none after one that it
// has turned down. A refusal comes before the next one's turn, unless the request had run and changed nothing.
//
// The zero Link is that of a request which stands alone. The methods may be called on any goroutine.
type Link struct {
	// firstRefused is shared by the chain.
	firstRefused *atomic.Int32
	position     int32
}

// NewChain returns the Link of a chain's first request.
func NewChain() Link {
	l := Link{firstRefused: new(atomic.Int32)}
	l.firstRefused.Store(math.MaxInt32)
	return l
}

// Next returns the Link of the following request.
func (l Link) Next() Link { return Link{l.firstRefused, l.position + 1} }

// Follows reports whether an earlier request is in the chain.
func (l Link) Follows() bool { return l.position > 0 }

// Break keeps the later requests from running.
func (l Link) Break() {
	for l.firstRefused != nil {
		first := l.firstRefused.Load()
		if first <= l.position || l.firstRefused.CompareAndSwap(first, l.position) {
			return
		}
	}
}

// IsBroken reports whether an earlier request has been turned down, so that this one would overtake it.
func (l Link) IsBroken() bool {
	return l.firstRefused != nil && l.firstRefused.Load() < l.position
}
