package main

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"
)

// audit checks a sale's answers, and what it has left in the cluster. It returns the seats that are present.
func (p *plan) audit(ctx context.Context, c rueidis.Client) (present map[string]string, _ error) {
	var wrong []error
	var mu sync.Mutex
	var work errgroup.Group
	work.SetLimit(16)
	work.Go(func() error {
		wrong = p.checkAnswers()
		return nil
	})
	present = map[string]string{}
	for orders := range slices.Chunk(p.orders, 300) {
		work.Go(func() error {
			some, err := readSeats(ctx, c, orders)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(present, some)
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return nil, errors.Join(err, firstFew(wrong))
	}
	wrong = append(wrong, p.checkSeats(present)...)
	for show := range p.capacities {
		sums, err := c.Do(ctx, c.B().Arbitrary("POOL.GET", p.pool(show)).Build()).AsIntSlice()
		if err == nil {
			err = p.checkPool(show, sums, present)
		}
		if err != nil {
			wrong = append(wrong, err)
		}
	}
	return present, firstFew(wrong)
}

// readSeats returns those of the orders' seats that are present.
func readSeats(ctx context.Context, c rueidis.Client, orders []order) (map[string]string, error) {
	var seats []string
	var reads rueidis.Commands
	for i := range orders {
		for _, seat := range orders[i].seats {
			seats, reads = append(seats, seat), append(reads, c.B().Get().Key(seat).Build())
		}
	}
	present := map[string]string{}
	for i, reply := range c.DoMulti(ctx, reads...) {
		if value, err := reply.ToString(); err == nil {
			present[seats[i]] = value
		} else if !rueidis.IsRedisNil(err) {
			return nil, err
		}
	}
	return present, nil
}
