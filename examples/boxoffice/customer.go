package main

import (
	"bytes"
	"slices"
	"time"
)

// Customer is all that is known of one customer. It is one key, so one compare-and-set both checks
// the limit and decides an order. It is never deleted, so a version that was read long ago cannot
// become right again.
type Customer struct {
	Order  *Order // the open order, if there is one
	Bought []Order
	Wishes []Wish `json:",omitempty"` // her latest requests for seats
	Asked  int    `json:",omitzero"`  // how many wishes she has ever made
}

// Order is holds in any rows and blocks, of which all will be sold or none.
type Order struct {
	ID    string
	State State
	Ends  time.Time // when the timer of its first hold runs out
	Holds []Hold
	// Price grows as each hold is added, and is never worked out again, since prices may change meanwhile.
	Price int
}

// Quote is an order as its customer was shown it. An order's id is not enough to pay with, because
// another tab may have added seats since.
type Quote struct {
	Order string
	Holds []string // their ids
	Price int
}

func (o Order) quote() Quote {
	quote := Quote{Order: o.ID, Price: o.Price}
	for _, hold := range o.Holds {
		quote.Holds = append(quote.Holds, hold.ID)
	}
	return quote
}

// matches reports whether the order has exactly the seats and the price that were shown.
func (o Order) matches(shown Quote) bool {
	return o.ID == shown.Order && o.Price == shown.Price && slices.Equal(o.quote().Holds, shown.Holds)
}

// State says what must happen to an order next. It only moves down this list.
type State string

const (
	choosing  State = "choosing"  // holds may be added
	paying    State = "paying"    // the holds are being pinned
	confirmed State = "confirmed" // every seat is pinned or sold, and all will be sold
	cancelled State = "cancelled" // no seat is sold, and all will be freed
)

// needsWork reports whether the order can move on without its customer.
func (o *Order) needsWork() bool {
	if o == nil {
		return false
	}
	return o.State != choosing || time.Now().After(o.Ends)
}

// orders returns what was bought, and the open order unless it is among those already.
func (c Customer) orders() []Order {
	if c.Order == nil || c.Order.State == confirmed {
		return c.Bought
	}
	return append(slices.Clone(c.Bought), *c.Order)
}

func (c Customer) hasBought(orderID string) bool {
	return slices.ContainsFunc(c.Bought, func(o Order) bool { return o.ID == orderID })
}

func (c Customer) hasHold(hold Hold) bool {
	isIt := func(h Hold) bool { return h.ID == hold.ID }
	return slices.ContainsFunc(c.orders(), func(o Order) bool { return slices.ContainsFunc(o.Holds, isIt) })
}

// hasSeatOf reports whether another of the customer's holds has one of these chosen seats.
func (c Customer) hasSeatOf(hold Hold) bool {
	return !hold.wantsBest() && slices.ContainsFunc(c.holds(), func(h Hold) bool {
		overlaps := h.First < hold.First+hold.Count && hold.First < h.First+h.Count
		return h.ID != hold.ID && h.Block == hold.Block && h.Row == hold.Row && overlaps
	})
}

// mayAdd says why the customer cannot have these seats too, if there is a reason.
func (c Customer) mayAdd(hold Hold) Refusal {
	count := hold.Count
	for _, other := range c.holds() {
		count += other.Count
	}
	switch {
	case c.Order != nil && c.Order.State != choosing:
		return errBusy
	case c.hasSeatOf(hold):
		return errOwnSeat
	case count > seatLimit:
		return errLimit
	}
	return ""
}

// value is what is stored. A full cluster refuses any write that takes more room, and a payment must not
// stop there with its seats pinned. So an order that may yet be confirmed has spaces after it, which keep
// the room for its confirmation and its outbox key.
func (c Customer) value(name string) []byte {
	value := encode(c)
	if c.Order == nil || c.Order.State == confirmed || c.Order.State == cancelled {
		return value
	}
	const keyOverhead = 256 // more than Tutti counts for a key, beside its name and value
	order := *c.Order
	order.State = confirmed
	c.Order, c.Bought = &order, append(slices.Clone(c.Bought), order)
	entry := outboxEntry(order.sale(name))
	room := len(encode(c)) + len(entry.Key) + len(entry.Value) + keyOverhead
	return append(value, bytes.Repeat([]byte(" "), room-len(value))...)
}

// Sale is a confirmed order, as the outbox and the database have it.
type Sale struct {
	Order, Customer string
	Seats           []string
	Price           int
}

func (o Order) sale(customer string) Sale {
	sale := Sale{Order: o.ID, Customer: customer, Price: o.Price}
	for _, hold := range o.Holds {
		sale.Seats = append(sale.Seats, hold.keys()...)
	}
	return sale
}
