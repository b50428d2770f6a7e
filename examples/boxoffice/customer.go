package main

import (
	"bytes"
	"slices"
	"time"
)

// Customer is all that is known of one customer. Every write for her checks the version of this one key.
// It is never deleted, so a version that was read long ago cannot become right again.
type Customer struct {
	Order  *Order // the open order, if there is one
	Bought []Order
	Wishes []Wish `json:",omitempty"` // her latest requests for tickets
	Asked  int    `json:",omitzero"`  // how many wishes she has ever made
}

// Wish is the answer to one request for tickets. It is remembered so that a copy of the request takes no more.
type Wish struct {
	ID      string  // as the page chose it
	Held    string  `json:",omitzero"` // the id of its hold
	Refusal Refusal `json:",omitzero"`
}

const keptWishes = 16

// Order is holds in any parts of the hall, of which all will be sold or none.
type Order struct {
	ID    string
	Ends  time.Time // by the clock of the server that opened it; it is only for show
	Holds []Hold
	Price int
}

// Quote is an order as its customer was shown it. An order's id is not enough to pay with, because
// another tab may have changed it since.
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

// matches reports whether the order has exactly the tickets and the price that were shown. A hold
// can only lose seats, and the price would show that.
func (o Order) matches(shown Quote) bool {
	return o.ID == shown.Order && o.Price == shown.Price && slices.Equal(o.quote().Holds, shown.Holds)
}

func (c Customer) isOpen(orderID string) bool { return c.Order != nil && c.Order.ID == orderID }

func (c Customer) purchase(orderID string) *Order {
	if i := slices.IndexFunc(c.Bought, func(o Order) bool { return o.ID == orderID }); i >= 0 {
		return &c.Bought[i]
	}
	return nil
}

// holds returns all that count against the customer's limit.
func (c Customer) holds() (holds []Hold) {
	for _, order := range c.Bought {
		holds = append(holds, order.Holds...)
	}
	if c.Order != nil {
		holds = append(holds, c.Order.Holds...)
	}
	return holds
}

// mayAdd returns a Refusal if the customer cannot have these tickets too.
func (c Customer) mayAdd(hold Hold) error {
	count := hold.Count
	for _, h := range c.holds() {
		overlaps := h.First < hold.First+hold.Count && hold.First < h.First+h.Count
		if hold.Row != 0 && h.Block == hold.Block && h.Row == hold.Row && overlaps {
			return errOwnSeat
		}
		count += h.Count
	}
	if count > seatLimit {
		return errLimit
	}
	return nil
}

// value is what is stored. A full cluster refuses any write that takes more room, and should still take payments.
// So an open order has spaces after it, which keep the room for its outbox key.
func (c Customer) value(name string) []byte {
	if c.Order == nil {
		return encode(c)
	}
	const keyOverhead = 256 // more than Tutti counts for a key, beside its name and value
	entry := outboxEntry(c.Order.sale(name))
	return append(encode(c), bytes.Repeat([]byte(" "), len(entry.Key)+len(entry.Value)+keyOverhead)...)
}

// Sale is an order that has been paid for, as the outbox and the database have it.
type Sale struct {
	Order, Customer string
	Seats           []string // and places on the floor
	Price           int
}

func (o Order) sale(customer string) Sale {
	sale := Sale{Order: o.ID, Customer: customer, Price: o.Price}
	for _, hold := range o.Holds {
		sale.Seats = append(sale.Seats, hold.tickets()...)
	}
	return sale
}
