// Package stampede sends many overlapping baskets at a few seats at once, and checks every answer. Requests that
// wait for each other's slots would all time out, and ones that all give way would leave no winner.
package stampede

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// Config describes a stampede. Fans and Seats are those of each round, and Basket is how many seats a fan wants.
type Config struct {
	Fans   int `json:"fans"`
	Seats  int `json:"seats"`
	Basket int `json:"basket"`
	Rounds int `json:"rounds"`
}

// Store is the part of client.Client that a stampede needs.
type Store interface {
	Do(ctx context.Context, args ...string) (any, error)
}

// A fan sends its request again for patience, which is well within the default KEEP and the hold.
const patience, holdMilliseconds = 30 * time.Second, "300000"

// Report is the result of a stampede. The waits are from the start of a round until a fan has its answer.
type Report struct {
	Config  Config         `json:"config"`
	Winners onsale.Latency `json:"winners"`
	Losers  onsale.Latency `json:"losers"`
	Resends int            `json:"resends"`
	// Wrong describes each wrong answer.
	Wrong []string `json:"wrong"`
}

type fan struct {
	name    string
	seats   []string
	reply   []any
	resends int
	waited  time.Duration
	err     error
}

func (f *fan) won() bool { return len(f.reply) == 1+len(f.seats) && f.reply[0] == int64(1) }

// blamed returns the seat whose check a refusal names, or "" if the reply is no such thing.
func (f *fan) blamed() string {
	for i, seat := range f.seats {
		if len(f.reply) == 2 && f.reply[0] == int64(0) && f.reply[1] == int64(2*i+1) {
			return seat
		}
	}
	return ""
}

// Run holds a stampede. Its error means that some request got no answer; see also Report.Err.
func Run(ctx context.Context, store Store, c Config) (*Report, error) {
	if min(c.Fans, c.Basket, c.Rounds) < 1 || c.Basket > c.Seats {
		return nil, errors.New("a stampede needs fans, rounds, and a basket from one seat to all of them")
	}
	r, began := &Report{Config: c}, time.Now()
	var winners, losers onsale.Histogram
	for range c.Rounds {
		fans, seats := c.newRound()
		race(ctx, store, fans)
		for _, f := range fans {
			if f.err != nil {
				return nil, fmt.Errorf("a fan got no answer: %w", f.err)
			}
			if r.Resends += f.resends; f.won() {
				winners.Add(f.waited)
			} else {
				losers.Add(f.waited)
			}
		}
		if err := r.check(ctx, store, fans, seats); err != nil {
			return nil, fmt.Errorf("the audit could not read a seat: %w", err)
		}
	}
	r.Winners, r.Losers = winners.Latency(time.Since(began)), losers.Latency(time.Since(began))
	return r, nil
}

func (c Config) newRound() (fans []*fan, seats []string) {
	round := strings.ToLower(rand.Text()[:8])
	for i := range c.Seats {
		seats = append(seats, fmt.Sprintf("{%s:%d}", round, i))
	}
	for i := range c.Fans {
		f := &fan{name: "fan" + strconv.Itoa(i)}
		for _, seat := range mathrand.Perm(c.Seats)[:c.Basket] {
			f.seats = append(f.seats, seats[seat])
		}
		fans = append(fans, f)
	}
	return fans, seats
}

func race(ctx context.Context, store Store, fans []*fan) {
	doors := make(chan struct{})
	var opened time.Time
	var running sync.WaitGroup
	for _, f := range fans {
		args := []string{"CAS.DO", f.seats[0] + f.name}
		for _, seat := range f.seats {
			args = append(args, "IFVER", seat, "0", "SET", seat, f.name, "PX", holdMilliseconds)
		}
		running.Go(func() {
			<-doors
			var reply any
			reply, f.resends, f.err = insist(ctx, store, args...)
			f.reply, _ = reply.([]any)
			f.waited = time.Since(opened)
		})
	}
	opened = time.Now()
	close(doors)
	running.Wait()
}

// insist sends a request again after a timeout, or after the client has refused it as busy.
func insist(ctx context.Context, store Store, args ...string) (reply any, resends int, err error) {
	for began := time.Now(); ; resends++ {
		reply, err = store.Do(ctx, args...)
		refusal, _ := errors.AsType[client.ServerError](err)
		lasting := refusal != "" && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrUnknown)
		if err == nil || lasting || time.Since(began) > patience || !wait.For(ctx, mathrand.N(20*time.Millisecond)) {
			return reply, resends, err
		}
	}
}

func (r *Report) check(ctx context.Context, store Store, fans []*fan, seats []string) error {
	wrong := func(format string, args ...any) { r.Wrong = append(r.Wrong, fmt.Sprintf(format, args...)) }
	winners := make(map[string]any)
	for _, f := range fans {
		for i := 0; i < len(f.seats) && f.won(); i++ {
			if rival := winners[f.seats[i]]; rival != nil {
				wrong("both %s and %s won %s", rival, f.name, f.seats[i])
			}
			winners[f.seats[i]] = f.name
		}
	}
	for _, f := range fans {
		if !f.won() && winners[f.blamed()] == nil {
			wrong("%s wanted %v and was answered %v, which names no seat that anybody won", f.name, f.seats, f.reply)
		}
	}
	for _, seat := range seats {
		holder, _, err := insist(ctx, store, "GET", seat)
		if err != nil {
			return err
		}
		if holder != winners[seat] {
			wrong("%s was won by %v, and is held by %v", seat, winners[seat], holder)
		}
	}
	return nil
}

// Err returns why the stampede did not pass, or nil.
func (r *Report) Err() error {
	if len(r.Wrong) > 0 {
		return fmt.Errorf("%d wrong answers, the first: %s", len(r.Wrong), r.Wrong[0])
	}
	return nil
}

// Print writes the report for people to read.
func (r *Report) Print(w io.Writer) {
	c := r.Config
	fmt.Fprintf(w, "%d rounds of %d fans, each for %d of %d seats; %d requests were sent again\n", c.Rounds, c.Fans, c.Basket, c.Seats, r.Resends)
	for i, l := range []onsale.Latency{r.Winners, r.Losers} {
		fmt.Fprintf(w, "%8d %-8s p50 %.1f ms, p99 %.1f ms, max %.1f ms\n", l.Count, [...]string{"won:", "refused:"}[i], l.P50, l.P99, l.Max)
	}
	if r.Err() == nil {
		fmt.Fprintln(w, "every answer checked: each round had a winner, no seat was won twice, nobody was refused a free seat")
	}
}
