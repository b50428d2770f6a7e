package client

import (
	"context"
	"errors"
	"strconv"
	"time"
)

// Claim is an amount that is taken from a pool. Its Key must be in the slot of the Pool. Deleting that key, or the
// end of its timer, gives the amount back.
type Claim struct {
	Pool, Key string
	Amount    int64
	// Of, unless zero, is the capacity with which the pool is made if it is absent. Such a pool ends with its last claim.
	Of int64
	// Max, unless zero, takes the place of Of, and is the most that the pool's claims may come to after this one. It may
	// differ from take to take, but lifts no capacity that SetPool has given.
	Max int64
	// TTL is how long the claim is held. Without one, it counts as sold.
	TTL time.Duration
}

func (c Claim) words(verb string) []string {
	words := []string{verb, c.Pool, c.Key, strconv.FormatInt(c.Amount, 10)}
	return appendTime(appendNumber(appendNumber(words, "OF", c.Of), "MAX", c.Max), "PX", c.TTL)
}

func appendNumber(words []string, option string, n int64) []string {
	if n == 0 {
		return words
	}
	return append(words, option, strconv.FormatInt(n, 10))
}

// Pool is how a quantity stands. Held and Sold are the sums of its claims with a timer and without.
type Pool struct{ Capacity, Held, Sold int64 }

// SetPool makes a pool, or changes its capacity. That takes no claim away.
func (c *Client) SetPool(ctx context.Context, key string, capacity int64) error {
	_, err := c.Do(ctx, "POOL.SET", key, strconv.FormatInt(capacity, 10))
	return err
}

// GetPool reads a pool, which is zero if it is absent. It pauses takes across slots until it has an exact answer.
func (c *Client) GetPool(ctx context.Context, key string) (Pool, error) {
	return poolIn(c.Do(ctx, "POOL.GET", key))
}

// GetPoolApprox is GetPool without that pause. It leaves out the takes that are under way, and counts the claims that are being changed as held.
func (c *Client) GetPoolApprox(ctx context.Context, key string) (Pool, error) {
	return poolIn(c.Do(ctx, "POOL.GET", key, "APPROX"))
}

func poolIn(reply any, err error) (Pool, error) {
	switch sums, err := numbers(reply, err); {
	case errors.Is(err, ErrRefused):
		return Pool{}, nil
	case err != nil:
		return Pool{}, err
	case len(sums) != 3:
		return Pool{}, failure(ErrNotApplied, errMalformed)
	default:
		return Pool{sums[0], sums[1], sums[2]}, nil
	}
}

// Take makes a claim, and returns its version and at least how many are left. If too few are, it returns ErrRefused.
// If the claim is live already, it returns that one, so it may be repeated after ErrUnknown.
// A repeat takes afresh once the claim has ended or been released.
func (c *Client) Take(ctx context.Context, claim Claim) (v Version, left int64, err error) {
	reply, err := numbers(c.Do(ctx, claim.words("POOL.TAKE")...))
	if err != nil {
		return 0, 0, err
	}
	return Version(reply[0]), reply[len(reply)-1], nil
}
