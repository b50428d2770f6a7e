package main

import (
	"slices"
	"time"
)

// keptWishes is how many of a customer's answered wishes are remembered, so that a copy of the request
// gets the same answer.
const keptWishes = 16

// Wish is one request for seats. It is written to the customer before any seat is taken. So its seats
// count against her limit whatever becomes of the request, and a second copy of it takes no more.
type Wish struct {
	// ID is chosen by the page. The hold's id is not, since whoever knows that can free the seats.
	ID   string
	Hold Hold `json:",omitzero"`
	// Ends is when the hold's timer runs out at the earliest. It is zero once the wish has been answered.
	Ends    time.Time `json:",omitzero"`
	Refusal Refusal   `json:",omitzero"`
}

func (w Wish) isOpen() bool { return !w.Ends.IsZero() }

func (w *Wish) refuse(why Refusal) { *w = Wish{ID: w.ID, Refusal: why} }

// answer returns nil if the wish was granted.
func (w Wish) answer() error {
	if w.Refusal != "" {
		return w.Refusal
	}
	return nil
}

// wish returns nil if the customer has no such wish, or no longer.
func (c *Customer) wish(id string) *Wish {
	if i := slices.IndexFunc(c.Wishes, func(w Wish) bool { return w.ID == id }); i >= 0 {
		return &c.Wishes[i]
	}
	return nil
}

// tidyWishes refuses those whose time is up, and forgets the answers that have keptWishes later wishes.
func (c *Customer) tidyWishes() {
	for i := range c.Wishes {
		if w := &c.Wishes[i]; w.isOpen() && time.Now().After(w.Ends) {
			w.refuse(errTooSlow)
		}
	}
	surplus := len(c.Wishes) - keptWishes
	c.Wishes = slices.DeleteFunc(c.Wishes, func(w Wish) bool {
		surplus--
		return surplus >= 0 && !w.isOpen()
	})
}

// holds returns all that count against the customer's limit.
func (c Customer) holds() (holds []Hold) {
	for _, order := range c.orders() {
		holds = append(holds, order.Holds...)
	}
	for _, w := range c.Wishes {
		if w.isOpen() {
			holds = append(holds, w.Hold)
		}
	}
	return holds
}

// grant adds a wish's seats, which have been taken, to the open order or a new one.
func (c *Customer) grant(w *Wish, hold Hold, newOrderID string) {
	if c.Order == nil {
		c.Order = &Order{ID: newOrderID, State: choosing, Ends: w.Ends}
	}
	if w.Ends.Before(c.Order.Ends) {
		c.Order.Ends = w.Ends
	}
	c.Order.Holds = append(c.Order.Holds, hold)
	c.Order.Price += hold.Count * hall[hold.Block].Price
	*w = Wish{ID: w.ID, Hold: hold}
}
