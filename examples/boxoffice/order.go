package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/brightgate/tutti/client"
)

// Office sells tickets. Each thing that it does is one write, and it remembers nothing between calls. So any
// number of processes may serve the same customer at once, and any of them may die or freeze between any two lines.
type Office struct {
	store
	holdTime time.Duration
}

// A turn is a customer as she was just read, and the write that is being put together for her.
type turn struct {
	Customer
	basket client.Basket
	// left is the time that her open order has, or that a new one would.
	left time.Duration
	// floorIsFull is set if an earlier turn of the same call has been refused standing room.
	floorIsFull bool
}

// serve has plan change a customer and add to a basket, and writes both if the customer has changed. If the write is refused
// or times out, it reads her again and starts afresh. Its result is plan's, once that finds nothing left to do.
func (o *Office) serve(ctx context.Context, name string, plan func(*turn) error) error {
	for floorIsFull := false; ; {
		customer, version, err := o.load(ctx, name)
		if err != nil {
			return err
		}
		before, t := string(encode(customer)), turn{Customer: customer, left: o.holdTime, floorIsFull: floorIsFull}
		t.basket.IfVersion(customerKey(name), version)
		if t.Order != nil {
			if t.left, err = o.timeLeft(ctx, t.Order); err != nil {
				return err
			}
		}
		outOfTime := t.Order != nil && t.left <= 0
		if outOfTime {
			err = o.endOrder(ctx, &t)
		} else {
			err = plan(&t)
		}
		if err != nil || string(encode(t.Customer)) == before {
			return err
		}
		err = o.submit(ctx, name, t.basket.Set(customerKey(name), t.value(name), 0))
		if err == nil && !outOfTime {
			return plan(&turn{Customer: t.Customer})
		} else if err != nil && !shouldReadAgain(err) {
			return err
		}
		// A read tells why any other clause has failed, but reading a busy pool would hold up its takers.
		failed, _ := errors.AsType[client.FailedClause](err)
		floorIsFull = floorIsFull || failed > 1 && !outOfTime
	}
}

// Account returns a customer, without any order that is out of time, and the time on the clock that her order's end goes by.
func (o *Office) Account(ctx context.Context, name string) (customer Customer, now time.Time, err error) {
	err = o.serve(ctx, name, func(t *turn) error {
		if customer, now = t.Customer, time.Now(); t.Order != nil {
			now = t.Order.Ends.Add(-t.left)
		}
		return nil
	})
	return customer, now, err
}

// Hold takes the wanted tickets and adds them to the customer's order, which it opens if need be. It is
// safe to repeat if the request has an id.
func (o *Office) Hold(ctx context.Context, name string, request Hold) error {
	if err := request.check(); err != nil {
		return err
	}
	id := cmp.Or(request.ID, rand.Text())
	return refusalIfFull(o.serve(ctx, name, func(t *turn) error {
		if i := slices.IndexFunc(t.Wishes, func(w Wish) bool { return w.ID == id }); i >= 0 && t.Wishes[i].Refusal != "" {
			return t.Wishes[i].Refusal
		} else if i >= 0 {
			return nil
		}
		// So many wishes have come since that this may be a copy of one that has been forgotten.
		if request.ID != "" && t.Asked-keptWishes > request.After {
			return errStale
		}
		wish := Wish{ID: id, Held: rand.Text()}
		if err := o.add(ctx, t, request, wish.Held); errors.As(err, &wish.Refusal) {
			wish.Held = ""
		} else if err != nil {
			return err
		}
		t.Asked, t.Wishes = t.Asked+1, append(t.Wishes[max(len(t.Wishes)+1-keptWishes, 0):], wish)
		return nil
	}))
}

// add plans a hold, or returns a Refusal and plans nothing.
func (o *Office) add(ctx context.Context, t *turn, hold Hold, id string) error {
	err := t.mayAdd(hold)
	if err == nil && !hold.Standing {
		err = o.findSeats(ctx, &hold)
	} else if err == nil && t.floorIsFull {
		err = errNoRoom
	}
	if err != nil {
		return err
	}
	if t.Order == nil {
		t.Order = &Order{ID: rand.Text(), Ends: time.Now().Add(o.holdTime)}
	}
	if hold.ID, hold.After = id, 0; hold.Standing {
		hold.Price = floor.Price
		t.basket.Take(client.Claim{Pool: floor.Pool, Key: hold.keys()[0], Amount: int64(hold.Count), Of: int64(floor.Capacity), TTL: t.left})
	} else {
		hold.Price = hall[hold.Block].Price
		for _, seat := range hold.keys() {
			t.basket.IfVersion(seat, 0).Set(seat, []byte(held+hold.ID), t.left)
		}
	}
	t.Order.Holds = append(t.Order.Holds, hold)
	t.Order.Price += hold.Count * hold.Price
	return nil
}

// Pay buys all the tickets of an order at the price that was shown, or none. It is safe to repeat.
func (o *Office) Pay(ctx context.Context, name string, shown Quote) error {
	return o.serve(ctx, name, func(t *turn) error {
		order := t.purchase(shown.Order)
		if t.isOpen(shown.Order) {
			order = t.Order
		}
		switch {
		case order == nil:
			return errEnded
		case !order.matches(shown):
			return errChanged
		case order != t.Order:
			return nil
		}
		keys, isWhole, err := o.stillHeld(ctx, order.Holds)
		if err != nil {
			return err
		} else if !isWhole {
			return o.endOrder(ctx, t)
		}
		for _, item := range keys {
			if t.basket.IfVersion(item.Key, item.Version); isClaim(item.Key) {
				t.basket.Persist(item.Key)
			} else {
				t.basket.Set(item.Key, []byte(sold+order.ID), 0)
			}
		}
		entry := outboxEntry(order.sale(name))
		t.basket.Set(entry.Key, entry.Value, 0)
		t.Order, t.Bought = nil, append(t.Bought, *order)
		return nil
	})
}

// Cancel frees the tickets of an order, unless it is too late. It is safe to repeat.
func (o *Office) Cancel(ctx context.Context, name, orderID string) error {
	return o.whileOpen(ctx, name, orderID, func(t *turn) error { return o.endOrder(ctx, t) })
}

// Drop frees seat number First of the hold with the given ID, or all of a hold of standing room. It is safe to repeat.
func (o *Office) Drop(ctx context.Context, name, orderID string, ticket Hold) error {
	return refusalIfFull(o.whileOpen(ctx, name, orderID, func(t *turn) error {
		i := slices.IndexFunc(t.Order.Holds, func(h Hold) bool {
			return h.ID == ticket.ID && (h.Standing || h.First <= ticket.First && ticket.First < h.First+h.Count)
		})
		if i < 0 {
			return nil
		}
		dropped, kept := t.Order.Holds[i].without(ticket.First)
		t.Order.Price -= dropped.Count * dropped.Price
		if t.Order.Holds = slices.Replace(t.Order.Holds, i, i+1, kept...); len(t.Order.Holds) == 0 {
			t.Order = nil
		}
		return o.free(ctx, t, dropped)
	}))
}

func (o *Office) whileOpen(ctx context.Context, name, orderID string, plan func(*turn) error) error {
	return o.serve(ctx, name, func(t *turn) error {
		if t.isOpen(orderID) {
			return plan(t)
		} else if t.purchase(orderID) != nil {
			return errPaid
		}
		return nil
	})
}

func (o *Office) endOrder(ctx context.Context, t *turn) error {
	holds := t.Order.Holds
	t.Order = nil
	return o.free(ctx, t, holds...)
}

// free plans to put on sale again whatever the holds still have.
func (o *Office) free(ctx context.Context, t *turn, holds ...Hold) error {
	keys, _, err := o.stillHeld(ctx, holds)
	for _, item := range keys {
		t.basket.IfVersion(item.Key, item.Version).Delete(item.Key)
	}
	return err
}
