package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
)

func isClaim(key string) bool { return strings.HasPrefix(key, floor.Pool+":") }

func isPresent(item client.Item) bool { return item.Version != 0 }

// findSeats returns a Refusal unless the wanted seats are free. If the best are wanted, it fills in
// which those are: in the frontmost row that has enough together, and as near its middle as can be.
func (s store) findSeats(ctx context.Context, hold *Hold) error {
	if !hold.wantsBest() {
		seats, err := s.read(ctx, hold.keys()...)
		if slices.ContainsFunc(seats, isPresent) {
			return errTaken
		}
		return err
	}
	block := hall[hold.Block]
	seats, err := s.read(ctx, block.allSeats()...)
	if err != nil {
		return err
	}
	spare := block.RowSeats - hold.Count
	for row := range block.Rows {
		for left := spare / 2; left >= 0; left-- {
			for _, first := range []int{left, spare - left} {
				if !slices.ContainsFunc(seats[row*block.RowSeats+first:][:hold.Count], isPresent) {
					hold.Row, hold.First = row+1, first+1
					return nil
				}
			}
		}
	}
	return errSoldOut
}

// stillHeld reads the keys of some holds, and returns those that are still theirs, and whether that is all.
func (s store) stillHeld(ctx context.Context, holds []Hold) (own []client.Item, isWhole bool, err error) {
	all := 0
	for _, hold := range holds {
		items, err := s.read(ctx, hold.keys()...)
		if err != nil {
			return nil, false, err
		}
		all += len(items)
		for _, item := range items {
			if hold.Standing && isPresent(item) || string(item.Value) == held+hold.ID {
				own = append(own, item)
			}
		}
	}
	return own, len(own) == all, nil
}

// timeLeft returns how long an order's oldest hold still lasts. Tutti's timers decide that, since web servers' clocks may differ.
func (s store) timeLeft(ctx context.Context, order *Order) (left time.Duration, err error) {
	key := order.Holds[0].keys()[0]
	err = s.step("read the timer of "+key, func() error {
		reply, err := s.tutti.Do(ctx, "PTTL", key)
		ms, _ := reply.(int64)
		left = time.Duration(ms) * time.Millisecond
		return err
	})
	if err != nil {
		return 0, err
	}
	// If the hold has the key now, the timer was its own.
	if _, isWhole, err := s.stillHeld(ctx, order.Holds[:1]); !isWhole {
		return 0, err
	}
	return left, nil
}

// without takes one of its seats out of a hold, and returns that and what is left on either side. Standing room goes whole.
func (h Hold) without(seat int) (dropped Hold, kept []Hold) {
	if h.Standing {
		return h, nil
	}
	part := func(first, end int) Hold {
		p := h
		p.First, p.Count = first, end-first
		return p
	}
	kept = []Hold{part(h.First, seat), part(seat+1, h.First+h.Count)}
	return part(seat, seat+1), slices.DeleteFunc(kept, func(p Hold) bool { return p.Count == 0 })
}
