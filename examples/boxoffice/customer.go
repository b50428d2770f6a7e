package main

import (
	"slices"
	"time"
)

// Customer is all that is known of one customer. It is one key, so one compare-and-set both checks
// the limit and decides an order. It is never deleted, so a version that was read long ago cannot
// become right again.
type Customer struct {
	Order  *Order // the open order, if there is one
	Bought []Order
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
	return slices.ContainsFunc(c.orders(), func(o Order) bool { return slices.Contains(o.Holds, hold) })
}

// mayAdd says why the customer cannot have count more seats, or returns nil.
func (c Customer) mayAdd(count int) error {
	if c.Order != nil && c.Order.State != choosing {
		return errBusy
	}
	for _, order := range c.orders() {
		for _, hold := range order.Holds {
			count += hold.Count
		}
	}
	if count > seatLimit {
		return errLimit
	}
	return nil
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
