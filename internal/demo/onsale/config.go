// Package onsale runs a ticket on-sale against a store, and checks every answer.
//
// Fans look at a few adjacent seats, hold them, and then confirm, release or abandon the hold.
// Sold seats come back as refunds, so that a sale can go on for as long as wanted. The checker
// sees every request and reply as it happens; several copies that share a sale each save a
// record, and Replay puts all the records through the same checker.
package onsale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"
)

// Config describes a sale. Start from Defaults, since most zeros mean what they say.
type Config struct {
	// Connect opens the store once for each worker. Tutti returns one for a cluster.
	Connect func(context.Context) (Store, error) `json:"-"`

	// Seats is rounded up to whole rows.
	Seats int `json:"seats"`
	// The sale ends after Duration or, if that is zero, when Fans have tried for seats. Closing
	// Stop ends it early. All three are followed by the audit; the end of the context is not.
	Fans     int             `json:"fans"`
	Duration time.Duration   `json:"duration_ns"`
	Stop     <-chan struct{} `json:"-"`

	// Reads and Writes are this copy's requests a second, sent on schedule whatever the replies.
	// If Concurrency is set, that many are kept under way instead, and the rates give the mix.
	Reads       int `json:"reads"`
	Writes      int `json:"writes"`
	Concurrency int `json:"concurrency"`
	// Tick is the grain of the schedule: a worker's requests fall due together once a tick.
	Tick time.Duration `json:"tick_ns"`
	// Workers is how many generators run, each with connections of its own; 0 chooses.
	Workers int `json:"workers"`

	Demand
	// Release and Abandon are the shares of holds that end so. The rest are confirmed.
	Release float64 `json:"release"`
	Abandon float64 `json:"abandon"`
	// Occupancy is the share of seats sold or abandoned beyond which the oldest sales are refunded.
	Occupancy float64 `json:"occupancy"`
	// Hold is how long a hold lasts.
	Hold       time.Duration `json:"hold_ns"`
	ValueBytes int           `json:"value_bytes"`

	// Sale prefixes the keys, and must never have been used; empty picks a fresh one. Copies
	// that share a sale have the same Sale, Seats, Hold and Copies, and each its own Copy.
	Sale   string `json:"sale"`
	Copy   int    `json:"copy"`
	Copies int    `json:"copies"`
	// StartAt, if set, delays the first request, so that copies start together.
	StartAt time.Time `json:"-"`
	// Record, if set, receives every request and answer, for Replay.
	Record io.Writer `json:"-"`

	// Apart, if set, picks rows by a key of theirs. Winning holds on the rest are also reported
	// by themselves, to show what a fault does to bystanders.
	Apart func(key string) bool `json:"-"`
	// Observe, if set, is told of every request as it ends. It is called by all workers at once.
	Observe func(ended time.Time, waited time.Duration, answered bool) `json:"-"`
	// AuditWithin is how long the store has for the final reading of every seat.
	AuditWithin time.Duration `json:"-"`
	// Progress, if set, is told once a second about the requests that ended in that second.
	Progress func(elapsed time.Duration, last Summary) `json:"-"`
}

// Demand is what fans ask for.
type Demand struct {
	// Hot is the share of requests for the first row. Skew, from 0 to below 1, is the exponent
	// of the Zipf distribution over the others.
	Hot  float64 `json:"hot"`
	Skew float64 `json:"skew"`
	// Basket, unless it is zero, makes every hold a CAS.DO for seats in so many rows, which also takes from the pool.
	// Standing is the share of the writes that take, confirm or release places of the pool alone.
	Basket   int     `json:"basket,omitempty"`
	Standing float64 `json:"standing,omitempty"`
	// Pool is the capacity of that pool. Each copy has its own, and makes Claims claims on it before the sale.
	Pool   int `json:"pool,omitempty"`
	Claims int `json:"claims,omitempty"`
}

const (
	maxCopies  = 1 << 10
	maxWorkers = 1 << 6
	// maxBasket leaves a slot for the pool.
	maxBasket = 63
	// think is the least time between one answer about a hold and the next request about it.
	think = 100 * time.Millisecond
	// maxUnderWay bounds an open loop's memory. Requests that fall due beyond it are dropped.
	maxUnderWay = 1 << 19
)

// Defaults returns Brightgate's sale at a hundredth of its peak rate.
func Defaults() Config {
	return Config{
		Seats: 900_000, Fans: 3_000_000, Reads: 15_000, Writes: 600, Tick: time.Millisecond,
		Demand: Demand{Hot: 0.05, Skew: 0.7, Pool: 100_000_000}, Release: 0.3, Abandon: 0.1, Occupancy: 0.3,
		Hold: 10 * time.Second, ValueBytes: 32, Copies: 1, AuditWithin: time.Minute,
	}
}

func (c *Config) validate() error {
	var errs []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	share := func(x float64) bool { return x >= 0 && x <= 1 }
	need(c.Connect != nil, "no store to connect to")
	need(c.Seats > 0 && c.Seats <= maxRows*rowSeats, "seats must be from 1 to %d", maxRows*rowSeats)
	need(c.Reads >= 0 && c.Writes >= 0 && c.Reads+c.Writes > 0, "reads and writes must not be negative, nor both zero")
	need(c.Duration > 0 || c.Stop != nil || c.Fans > 0 && c.Writes > 0, "the sale would never end: give it a duration")
	need(c.Concurrency >= 0, "concurrency must not be negative")
	need(c.Tick >= 10*time.Microsecond && c.Tick <= time.Second, "the tick must be from 10µs to 1s")
	need(c.Workers >= 0 && c.Workers <= maxWorkers, "workers must be at most %d", maxWorkers)
	need(share(c.Hot) && share(c.Occupancy), "hot and occupancy are shares, from 0 to 1")
	need(share(c.Release) && share(c.Abandon) && share(c.Release+c.Abandon), "release and abandon are shares that add up to at most 1")
	need(c.Skew >= 0 && c.Skew < 1, "skew must be at least 0 and below 1")
	need(c.Hold >= time.Millisecond, "a hold must last at least 1ms")
	need(c.ValueBytes >= labelBytes, "values need at least %d bytes", labelBytes)
	need(c.Basket >= 0 && c.Basket <= min(maxBasket, rowsFor(c.Seats)), "a basket may have up to %d rows, and no more than the seats make at %d a row", maxBasket, rowSeats)
	need(share(c.Standing), "standing is a share, from 0 to 1")
	need(!c.hasPool() || c.Claims >= 0 && c.Claims < c.Pool, "the pool must be larger than the number of claims, and that not negative")
	need(c.hasPool() || c.Claims == 0, "claims need a sale that uses the pool: give it baskets or standing room")
	need(c.Copy >= 0 && c.Copy < c.Copies && c.Copies <= maxCopies, "copy must be from 0 to copies-1, and copies at most %d", maxCopies)
	need(c.Copies == 1 || c.Sale != "", "copies need the name of the sale that they share")
	return errors.Join(errs...)
}

func (c *Config) hasPool() bool { return c.Basket > 0 || c.Standing > 0 }

// chooseWorkers uses few, since each divides the packets and wakes once a tick, but two where
// it can: only separate connections can be routed to different leaders at one time.
func (c *Config) chooseWorkers() int {
	const ratePerWorker = 200_000
	most := min(max(runtime.GOMAXPROCS(0)/2, 1), maxWorkers)
	if c.Concurrency > 0 {
		return min(most, (c.Concurrency+255)/256)
	}
	return min(most, max(2, (c.Reads+c.Writes)/ratePerWorker+1))
}
