package mux

import "iter"

// MaxGroup is how many requests one call may have. Their ids are consecutive.
const MaxGroup = 1 << groupBits

const groupBits, serials = 8, 1 << (32 - 8)

// Pending has the calls whose replies a connection awaits, and gives their requests ids. A call stays until the node has
// answered it, even if its caller has gone, so a late reply is never taken for another's. The zero Pending is empty.
type Pending[Call any] struct {
	// entries is in the order of sending. The first is unanswered, and has the serial number first.
	entries []entry[Call]
	first   uint32
	// room backs entries, and open counts those that are unanswered.
	room []entry[Call]
	open int
}

type entry[Call any] struct {
	call           Call
	requests, owed uint16
}

// Len counts the calls that have not had all their replies.
func (p *Pending[Call]) Len() int { return p.open }

// IsFull reports whether the oldest call must be answered before there is an id for another.
func (p *Pending[Call]) IsFull() bool { return len(p.entries) == serials }

// Add notes a call with from 1 to MaxGroup requests, and returns the id of the first.
func (p *Pending[Call]) Add(call Call, requests int) ID {
	if n := len(p.entries); n == cap(p.entries) {
		if n >= cap(p.room)/2 {
			p.room = make([]entry[Call], 4*n+16)
		}
		moved := append(p.room[:0], p.entries...)
		clear(p.entries)
		p.entries = moved
	}
	p.entries = append(p.entries, entry[Call]{call, uint16(requests), uint16(requests)})
	p.open++
	return ID(p.first+uint32(len(p.entries)-1)) << groupBits
}

// Answer is what a reply means to its sender.
type Answer[Call any] struct {
	Call Call
	// Index is the place of the request in its call, and Last is set if the call has no other left to be answered.
	Index int
	Last  bool
	// Oldest is set if no earlier call is unanswered. Later counts the calls that were sent after this one.
	Oldest bool
	Later  int
}

// Take notes a reply. It reports false if no request of that id is unanswered.
func (p *Pending[Call]) Take(id ID) (a Answer[Call], ok bool) {
	at, index := int((uint32(id>>groupBits)-p.first)%serials), int(id%MaxGroup)
	if at >= len(p.entries) || p.entries[at].owed == 0 || index >= int(p.entries[at].requests) {
		return a, false
	}
	e := &p.entries[at]
	e.owed--
	a = Answer[Call]{e.call, index, e.owed == 0, at == 0, len(p.entries) - 1 - at}
	if a.Last {
		*e = entry[Call]{}
		p.open--
	}
	for len(p.entries) > 0 && p.entries[0].owed == 0 {
		p.entries, p.first = p.entries[1:], p.first+1
	}
	return a, true
}

// Span counts the calls from the oldest that is unanswered on.
func (p *Pending[Call]) Span() int { return len(p.entries) }

// At returns one of those, or the zero Call if it has been answered.
func (p *Pending[Call]) At(i int) Call { return p.entries[i].call }

// Oldest returns the first of the unanswered calls, or nil.
func (p *Pending[Call]) Oldest() *Call {
	if len(p.entries) == 0 {
		return nil
	}
	return &p.entries[0].call
}

// All yields the unanswered calls, the oldest first. They may be changed in place.
func (p *Pending[Call]) All() iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for i := range p.entries {
			if e := &p.entries[i]; e.owed > 0 && !yield(&e.call) {
				return
			}
		}
	}
}
