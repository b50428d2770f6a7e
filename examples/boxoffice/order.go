package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
)

// Office sells seats. It remembers nothing between calls, so any number of processes may serve the
// same customer at once, and any of them may die or freeze between any two lines.
type Office struct {
	store
	holdTime time.Duration
}

// Hold takes the wanted seats and adds them to the customer's order, which it opens if need be. It is
// safe to repeat if the request has an id. If it crashes half way, the seats' own timer frees them.
func (o *Office) Hold(ctx context.Context, name string, request Hold) error {
	if err := request.check(); err != nil {
		return err
	}
	wish, err := o.makeWish(ctx, name, request)
	if err != nil {
		return refusalIfFull(err)
	}
	if !wish.isOpen() {
		return wish.answer()
	}
	return o.fulfil(ctx, name, wish)
}

// Resume carries on with the wishes of any requests that were cut short, so that the customer is never
// told of seats that she cannot see.
func (o *Office) Resume(ctx context.Context, name string) error {
	customer, err := o.Settle(ctx, name)
	if err != nil {
		return err
	}
	// A block that is down must not keep her from the rest. Its wish then stays open, and counted.
	ctx, cancel := context.WithTimeout(ctx, patience/10)
	defer cancel()
	for _, wish := range customer.Wishes {
		if time.Now().Before(wish.Ends) {
			_ = o.fulfil(ctx, name, wish)
		}
	}
	return nil
}

// fulfil takes the seats of an open wish, and answers it. Any number of processes may do so at once.
func (o *Office) fulfil(ctx context.Context, name string, wish Wish) (err error) {
	hold := wish.Hold
	if hold.wantsBest() {
		err = o.takeBest(ctx, &hold)
	} else {
		err = o.take(ctx, hold)
	}
	var refusal Refusal
	if err != nil && !errors.As(refusalIfFull(err), &refusal) {
		return err
	}

	err = o.answerWish(ctx, name, wish.ID, hold, refusal)
	if refusalIfFull(err) == errFull {
		err = o.answerWish(ctx, name, wish.ID, hold, errFull)
	}
	if refusal == "" && errors.As(err, new(Refusal)) {
		_ = o.free(ctx, hold) // if this fails, the timer does it
	}
	return err
}

// makeWish counts a request against the customer's limit, unless an earlier copy of it has been.
func (o *Office) makeWish(ctx context.Context, name string, request Hold) (wish Wish, err error) {
	if err := o.Resume(ctx, name); err != nil {
		return wish, err
	}
	id, mayBeCopy, after := cmp.Or(request.ID, rand.Text()), request.ID != "", request.After
	request.ID, request.After = rand.Text(), 0
	err = o.update(ctx, name, func(c *Customer) error {
		c.tidyWishes()
		if earlier := c.wish(id); earlier != nil {
			wish = *earlier
			return nil
		}
		// So many wishes have come since that this may be a copy of one that has been forgotten.
		if mayBeCopy && c.Asked-keptWishes > after {
			return errStale
		}
		c.Asked++
		wish = Wish{ID: id, Hold: request, Ends: time.Now().Add(o.holdTime)}
		if refusal := c.mayAdd(request); refusal != "" {
			wish.refuse(refusal)
		}
		c.Wishes = append(c.Wishes, wish)
		return nil
	})
	return wish, err
}

// answerWish grants a wish whose seats have been taken, or else notes why they were not. Only the first
// answer counts. If it returns a refusal, the hold is in no order and never will be.
func (o *Office) answerWish(ctx context.Context, name, id string, hold Hold, refusal Refusal) error {
	var answer error
	err := o.update(ctx, name, func(c *Customer) error {
		w := c.wish(id)
		switch {
		case c.hasHold(hold):
			answer = nil
			return nil
		case w == nil || w.Hold.ID != hold.ID || !w.isOpen():
			if answer = errEnded; w != nil && w.Refusal != "" {
				answer = w.Refusal
			}
			return nil
		case refusal == errTaken && c.hasSeatOf(hold):
			w.refuse(errOwnSeat)
		case refusal != "":
			w.refuse(refusal)
		case time.Until(w.Ends) < o.holdTime/2: // The whole order would end with it.
			w.refuse(errTooSlow)
		case c.Order != nil && c.Order.State != choosing:
			w.refuse(errBusy)
		default:
			c.grant(w, hold, rand.Text())
		}
		answer = w.answer()
		return nil
	})
	return cmp.Or(err, answer)
}

// Pay buys all the seats of an order at the price that was shown, or none. It is safe to repeat.
func (o *Office) Pay(ctx context.Context, name string, shown Quote) error {
	asShown := func(order Order) bool { return order.matches(shown) }
	customer, err := o.close(ctx, name, asShown, paying)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(customer.Bought, asShown):
		return nil
	case slices.ContainsFunc(customer.orders(), func(order Order) bool { return order.ID == shown.Order }):
		return errChanged
	}
	return errEnded
}

// Cancel frees the seats of an order, unless it is too late. It is safe to repeat.
func (o *Office) Cancel(ctx context.Context, name, orderID string) error {
	customer, err := o.close(ctx, name, func(order Order) bool { return order.ID == orderID }, cancelled)
	if err == nil && customer.hasBought(orderID) {
		return Refusal("That order has been paid for.")
	}
	return err
}

// close ends the choosing of seats, if the open order is the one meant, and sees it through. The test
// and the change are one compare-and-set, so no hold can be added between them.
func (o *Office) close(ctx context.Context, name string, isMeant func(Order) bool, next State) (Customer, error) {
	err := o.update(ctx, name, func(c *Customer) error {
		if c.Order != nil && c.Order.State == choosing && isMeant(*c.Order) {
			c.Order.State = next
		}
		return nil
	})
	if err != nil {
		return Customer{}, err
	}
	return o.Settle(ctx, name)
}

// Settle takes a customer's order as far as it can go. Paying and recovering are both this function.
// Each turn does the work of one state, and then saves the next, provided that nobody else has saved
// anything meanwhile. So of several processes that race, or wake up late, only one decides.
func (o *Office) Settle(ctx context.Context, name string) (Customer, error) {
	for {
		customer, version, err := o.load(ctx, name)
		if err != nil || !customer.Order.needsWork() {
			return customer, err
		}
		outbox, err := o.advance(ctx, name, &customer)
		if err != nil {
			return customer, err
		}
		err = o.save(ctx, name, customer, version, outbox...)
		if err != nil && !shouldReadAgain(err) {
			return customer, err
		}
	}
}

// advance does to the seats what the order's state calls for, and gives the order its next state.
// It returns any keys that must be written together with that.
func (o *Office) advance(ctx context.Context, name string, c *Customer) ([]client.Item, error) {
	order := c.Order
	switch order.State {
	case choosing: // and out of time
		order.State = cancelled

	case paying:
		// Every timer must go before the order is confirmed. Otherwise a long crash just after
		// that would let some of its seats expire, and be sold to somebody else.
		for _, hold := range order.Holds {
			isPinned, err := o.pin(ctx, name, order.ID, hold)
			if err != nil {
				return nil, err
			}
			if !isPinned {
				order.State = cancelled
				return nil, nil
			}
		}
		order.State = confirmed
		c.Bought = append(c.Bought, *order)
		return []client.Item{outboxEntry(order.sale(name))}, nil

	case confirmed:
		for _, hold := range order.Holds {
			if err := o.markSold(ctx, hold, order.ID); err != nil {
				return nil, err
			}
		}
		c.Order = nil

	case cancelled:
		// The order is forgotten only after its seats are free, since nothing else leads to a pinned seat.
		for _, hold := range order.Holds {
			if err := o.free(ctx, hold); err != nil {
				return nil, err
			}
		}
		c.Order = nil
	}
	return nil, nil
}

// take holds the very seats that were asked for.
func (o *Office) take(ctx context.Context, hold Hold) error {
	for {
		seats, err := o.read(ctx, hold.keys()...)
		if err != nil || string(seats[0].Value) == held+hold.ID {
			return err
		}
		for i := range seats {
			if seats[i].Version != 0 {
				return errTaken
			}
			seats[i].Value = []byte(held + hold.ID)
		}
		err = o.write(ctx, o.holdTime, seats...)
		if !shouldReadAgain(err) {
			return err
		}
	}
}

// takeBest has a script on the server choose the seats and hold them, and fills in which they are.
func (o *Office) takeBest(ctx context.Context, hold *Hold) error {
	for {
		err := o.step("hold the best seats", func() error {
			best, err := hall[hold.Block].HoldBest(ctx, o.tutti, hold.ID, hold.Count, o.holdTime)
			hold.Row = best.Row
			hold.First = best.First
			return err
		})
		if errors.Is(err, seating.ErrSoldOut) {
			return errSoldOut
		}
		if errors.Is(err, seating.ErrOrderUsed) { // another copy of the request has got further
			return errEnded
		}
		if !errors.Is(err, client.ErrUnknown) { // asked again, the script gives the same seats
			return err
		}
	}
}

// pin removes the timer of a hold, and reports whether all its seats are now pinned.
func (o *Office) pin(ctx context.Context, name, orderID string, hold Hold) (bool, error) {
	for {
		seats, err := o.seatsWith(ctx, hold, held+hold.ID, pinned+hold.ID)
		if err != nil || len(seats) < hold.Count {
			return false, err
		}
		if !slices.ContainsFunc(seats, func(seat client.Item) bool { return string(seat.Value) == held+hold.ID }) {
			return true, nil
		}
		// These may be the seats of a late hold, if this process was frozen. So it asks about the order only now:
		// whoever cancels it from here on must free what was read, and the write then fails or is undone.
		customer, _, err := o.load(ctx, name)
		if err != nil || customer.Order == nil || customer.Order.ID != orderID || customer.Order.State != paying {
			return false, err
		}
		if err := o.relabel(ctx, seats, pinned+hold.ID); !shouldReadAgain(err) {
			return err == nil, err
		}
	}
}

// markSold gives a hold's pinned seats to their order.
func (o *Office) markSold(ctx context.Context, hold Hold, orderID string) error {
	for {
		seats, err := o.seatsWith(ctx, hold, pinned+hold.ID)
		if err != nil || len(seats) == 0 {
			return err
		}
		if err := o.relabel(ctx, seats, sold+orderID); !shouldReadAgain(err) {
			return err
		}
	}
}

// free puts those of a hold's seats that are still its own on sale again.
func (o *Office) free(ctx context.Context, hold Hold) error {
	for {
		seats, err := o.seatsWith(ctx, hold, held+hold.ID, pinned+hold.ID)
		if err != nil || len(seats) == 0 {
			return err
		}
		err = o.step("free seats", func() error {
			return o.tutti.CompareAndDelete(ctx, seats...)
		})
		if !shouldReadAgain(err) {
			return err
		}
	}
}

// seatsWith reads a hold's seats, and returns those that have one of the values. No seat speaks for the others: once the
// hold has run out, a process that wakes late can give its id to the best seats of that time, which may be some of these.
func (o *Office) seatsWith(ctx context.Context, hold Hold, values ...string) ([]client.Item, error) {
	seats, err := o.read(ctx, hold.keys()...)
	return slices.DeleteFunc(seats, func(seat client.Item) bool { return !slices.Contains(values, string(seat.Value)) }), err
}

// relabel gives seats that have just been read a new value, and no timer.
func (o *Office) relabel(ctx context.Context, seats []client.Item, value string) error {
	for i := range seats {
		seats[i].Value = []byte(value)
	}
	return o.write(ctx, 0, seats...)
}
