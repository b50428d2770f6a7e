// Package rush sends a crowd of fans at one block, each asking for the best seats that are left, and
// checks every answer.
package rush

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
	"github.com/brightgate/tutti/internal/base/wait"
)

// The ways to buy.
const (
	// ByScript has the server choose the seats.
	ByScript = "script"
	// ByCAS reads the block, chooses seats, tries CAS.SET, and starts again if another fan was quicker.
	ByCAS = "cas"
)

// Config describes a rush.
type Config struct {
	Buy      string `json:"buy"`
	Fans     int    `json:"fans"`
	Rows     int    `json:"rows"`
	RowSeats int    `json:"row_seats"`
	// Within is the time over which the fans arrive. If it is zero, they all come at once.
	Within time.Duration `json:"within_ns"`
	// Release is the share of fans who give their seats back at once.
	Release float64 `json:"release"`
}

const (
	maxParty = 6
	// patience is how long a fan keeps trying. A hold outlasts any rush.
	patience, holdFor = 2 * time.Minute, time.Hour
)

// Report is the result of a rush. The waits are from a fan's first request until it has seats or is
// told "sold out".
type Report struct {
	Config  Config  `json:"config"`
	Held    int     `json:"held"`
	SoldOut int     `json:"sold_out"`
	GaveUp  int     `json:"gave_up"`
	Tries   int     `json:"tries"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Max     float64 `json:"max_ms"`
	// Failures counts the fans by the last failure, other than a lost race, that made them try again.
	Failures map[string]int `json:"failures,omitempty"`
	// Wrong describes each wrong answer.
	Wrong []string `json:"wrong"`

	obstacle error
}

// visit is what happened to one fan. Times count from the start of the rush.
type visit struct {
	order string
	party int
	// lastAsked is when the request was sent that got the answer.
	arrived, lastAsked, answered time.Duration
	tries                        int
	lastFailure                  error
	// hold is zero if the fan was told "sold out", or gave up with err.
	hold seating.Hold
	err  error
	// releasing and released bound the release, if there was one.
	releasing, released time.Duration
	refusals            []refusal
	// doubted is set once a hold may have applied unseen.
	doubted bool
	// wrong describes an answer that the fan's own requests contradict.
	wrong string
}

// refusal is a request for some seats that was told that one of them was taken.
type refusal struct {
	first           int
	asked, answered time.Duration
}

// mayHaveApplied reports whether a write that has failed may have taken effect.
func mayHaveApplied(err error) bool {
	return err != nil && !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrNotApplied)
}

// store is the part of the client that fans use, apart from the script.
type store interface {
	MGet(ctx context.Context, keys ...string) ([]client.Item, error)
	CompareAndSet(ctx context.Context, ttl time.Duration, items ...client.Item) (client.Version, error)
	CompareAndDelete(ctx context.Context, items ...client.Item) error
}

type rush struct {
	Config
	store  store
	client *client.Client
	block  seating.Block
	seats  []string
	began  time.Time
}

func (r *rush) now() time.Duration { return time.Since(r.began) }

func (c Config) validate() error {
	switch {
	case c.Buy != ByScript && c.Buy != ByCAS:
		return fmt.Errorf("fans buy by %q or by %q", ByScript, ByCAS)
	case min(c.Fans, c.Rows, c.RowSeats) < 1 || c.Rows*c.RowSeats > seating.MaxSeats:
		return fmt.Errorf("a rush needs fans, and a block of 1 to %d seats", seating.MaxSeats)
	case c.Within < 0 || c.Within > holdFor/2:
		return fmt.Errorf("the fans must arrive within %v", holdFor/2)
	}
	return nil
}

// Run holds a rush for a fresh block. Its error means that it could not; see also Report.Err.
func Run(ctx context.Context, tutti *client.Client, c Config) (*Report, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	r := &rush{Config: c, client: tutti, store: tutti}
	r.block = seating.Block{Name: "{" + strings.ToLower(rand.Text()[:8]) + "}", Rows: c.Rows, RowSeats: c.RowSeats}
	for row := 1; row <= c.Rows; row++ {
		r.seats = append(r.seats, r.block.Seats(seating.Hold{Row: row, First: 1, Count: c.RowSeats})...)
	}
	if _, err := r.readBlock(ctx); err != nil { // This also opens the connection.
		return nil, err
	}
	visits := make([]visit, c.Fans)
	doors := make(chan struct{})
	var fans sync.WaitGroup
	for i := range visits {
		visits[i] = visit{order: strconv.Itoa(i), party: 1 + mathrand.IntN(maxParty)}
		fans.Go(func() {
			<-doors
			wait.For(ctx, c.Within/time.Duration(c.Fans)*time.Duration(i))
			r.visit(ctx, &visits[i])
		})
	}
	r.began = time.Now()
	close(doors)
	fans.Wait()
	final, err := r.readBlock(ctx)
	if err != nil {
		return nil, fmt.Errorf("the audit could not read the block: %w", err)
	}
	if err := r.readTimers(ctx, visits); err != nil {
		return nil, fmt.Errorf("the audit could not read the timers: %w", err)
	}
	return r.report(visits, final), nil
}

func (r *rush) readBlock(ctx context.Context) (seats []client.Item, err error) {
	err = insist(ctx, func() error {
		seats, err = r.store.MGet(ctx, r.seats...)
		return err
	})
	return seats, err
}

// insist repeats a step until it succeeds. After a lost race it does so at once.
func insist(ctx context.Context, step func() error) error {
	for began := time.Now(); ; {
		err := step()
		reply, _ := errors.AsType[client.ServerError](err)
		hopeless := slices.Contains([]string{"ERR", "NOAUTH", "NOPERM", "OOM"}, reply.Code())
		hopeless = hopeless || errors.Is(err, seating.ErrOrderUsed)
		if err == nil || hopeless || ctx.Err() != nil || time.Since(began) > patience {
			return err
		}
		if !errors.Is(err, client.ErrRefused) {
			wait.For(ctx, mathrand.N(20*time.Millisecond))
		}
	}
}

func (r *rush) visit(ctx context.Context, v *visit) {
	try := r.tryScript
	if r.Buy == ByCAS {
		try = r.tryCAS
	}
	v.arrived = r.now()
	v.err = insist(ctx, func() (err error) {
		v.lastAsked = r.now()
		v.tries++
		v.hold, err = try(ctx, v)
		if err != nil && !errors.Is(err, client.ErrRefused) {
			v.lastFailure = err
		}
		return err
	})
	v.answered = r.now()
	if v.hold.Count == 0 || mathrand.Float64() >= r.Release {
		return
	}
	var seats []client.Item
	for _, key := range r.block.Seats(v.hold) {
		seats = append(seats, client.Item{Key: key, Version: v.hold.Version})
	}
	v.releasing = r.now()
	doubted := false
	v.err = insist(ctx, func() error {
		err := r.store.CompareAndDelete(ctx, seats...)
		if doubted = doubted || mayHaveApplied(err); !errors.Is(err, client.ErrRefused) {
			return err
		}
		if !doubted {
			v.wrong = "was refused the release of its own seats"
		}
		return nil
	})
	v.released = r.now()
}

func (r *rush) tryScript(ctx context.Context, v *visit) (seating.Hold, error) {
	hold, err := r.block.HoldBest(ctx, r.client, v.order, v.party, holdFor)
	if errors.Is(err, seating.ErrSoldOut) {
		return seating.Hold{}, nil
	}
	return hold, err
}

// tryCAS asks for the first seats that fit. A fan who has lost a race takes any that fit, at random:
// if all kept asking for the same ones, each round would have only one winner.
func (r *rush) tryCAS(ctx context.Context, v *visit) (seating.Hold, error) {
	seats, err := r.store.MGet(ctx, r.seats...)
	if err != nil {
		return seating.Hold{}, err
	}
	value := "hold:" + v.order
	if at := slices.IndexFunc(seats, func(seat client.Item) bool { return string(seat.Value) == value }); at >= 0 {
		if !v.doubted {
			v.wrong = "has seats, though it was told that none of its holds had applied"
		}
		return r.holdAt(at, v.party, seats[at].Version), nil
	}
	places := r.places(v.party, func(at int) bool { return seats[at].Version == 0 })
	if len(places) == 0 {
		return seating.Hold{}, nil
	}
	at := places[0]
	if v.tries > 1 {
		at = places[mathrand.IntN(len(places))]
	}
	var wanted []client.Item
	for _, key := range r.seats[at : at+v.party] {
		wanted = append(wanted, client.Item{Key: key, Value: []byte(value)})
	}
	asked := r.now()
	version, err := r.store.CompareAndSet(ctx, holdFor, wanted...)
	if errors.Is(err, client.ErrRefused) {
		v.refusals = append(v.refusals, refusal{at, asked, r.now()})
	}
	if err != nil {
		v.doubted = v.doubted || mayHaveApplied(err)
		return seating.Hold{}, err
	}
	return r.holdAt(at, v.party, version), nil
}

// A seat's index counts through the block from 0, row by row.

func (c Config) holdAt(index, count int, version client.Version) seating.Hold {
	return seating.Hold{Row: index/c.RowSeats + 1, First: index%c.RowSeats + 1, Count: count, Version: version}
}

func (c Config) indexOf(h seating.Hold) int { return (h.Row-1)*c.RowSeats + h.First - 1 }

// places returns the index of the first seat of every place where a party fits.
func (c Config) places(party int, isFree func(index int) bool) (firsts []int) {
	adjacent := 0
	for at := range c.Rows * c.RowSeats {
		if at%c.RowSeats == 0 {
			adjacent = 0
		}
		if !isFree(at) {
			adjacent = 0
			continue
		}
		adjacent++
		if adjacent >= party {
			firsts = append(firsts, at-party+1)
		}
	}
	return firsts
}

func (c Config) report(visits []visit, final []client.Item) *Report {
	r := &Report{Config: c, Failures: make(map[string]int)}
	var waits []time.Duration
	for _, v := range visits {
		waits = append(waits, v.answered-v.arrived)
		r.Tries += v.tries
		if v.lastFailure != nil {
			r.Failures[v.lastFailure.Error()]++
		}
		switch {
		case v.err != nil:
			r.GaveUp++
			r.obstacle = v.err
		case v.hold.Count > 0:
			r.Held++
		default:
			r.SoldOut++
		}
	}
	slices.Sort(waits)
	percentile := func(p int) float64 { return 1000 * waits[(len(waits)*p-1)/100].Seconds() }
	r.P50 = percentile(50)
	r.P99 = percentile(99)
	r.Max = percentile(100)
	if r.GaveUp == 0 { // A fan who gave up may hold any seats.
		r.Wrong = c.check(visits, final)
	}
	return r
}

// Err returns why the rush did not pass, or nil.
func (r *Report) Err() error {
	switch {
	case r.GaveUp > 0:
		return fmt.Errorf("%d fans gave up, so the answers could not be checked: %w", r.GaveUp, r.obstacle)
	case len(r.Wrong) > 0:
		return fmt.Errorf("%d wrong answers, the first: %s", len(r.Wrong), r.Wrong[0])
	}
	return nil
}

// Print writes the report for people to read.
func (r *Report) Print(w io.Writer) {
	c := r.Config
	fmt.Fprintf(w, "%d fans for %d seats, buying by %s: %d got seats and %d were told \"sold out\", in %d tries\n",
		c.Fans, c.Rows*c.RowSeats, c.Buy, r.Held, r.SoldOut, r.Tries)
	fmt.Fprintf(w, "from first request to answer: p50 %.1f ms, p99 %.1f ms, max %.1f ms\n", r.P50, r.P99, r.Max)
	for _, reason := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(w, "  %d fans tried again after: %s\n", r.Failures[reason], reason)
	}
	if r.Err() == nil {
		fmt.Fprintln(w, "every answer checked: no seat held twice, no hold lost, nobody told \"sold out\" while seats were free")
	}
}
