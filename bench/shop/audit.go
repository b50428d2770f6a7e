package main

import (
	"context"
	"slices"

	"github.com/redis/rueidis"
)

// audit checks a sale's answers, and what it has left in the cluster. It returns the seats that are present.
func (p *plan) audit(ctx context.Context, c rueidis.Client) (present map[string]string, _ error) {
	present = map[string]string{}
	for orders := range slices.Chunk(p.orders, 300) {
		var seats []string
		var reads rueidis.Commands
		for i := range orders {
			for _, seat := range orders[i].seats {
				seats, reads = append(seats, seat), append(reads, c.B().Get().Key(seat).Build())
			}
		}
		for i, reply := range c.DoMulti(ctx, reads...) {
			if value, err := reply.ToString(); err == nil {
				present[seats[i]] = value
			} else if !rueidis.IsRedisNil(err) {
				return nil, err
			}
		}
	}
	wrong := append(p.checkAnswers(), p.checkSeats(present)...)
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
