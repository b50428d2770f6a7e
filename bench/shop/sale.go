package main

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
)

// A call is one request, with all its copies.
type call struct {
	// sent is when its first copy left, and is zero if none has.
	due, sent, answered time.Duration
	// reply is empty if no answer has come.
	reply []int64
	// turnedAway is set for a hold whose only copy was certainly not applied, and whose fan has left.
	turnedAway bool
}

func (c *call) won() bool             { return len(c.reply) > 0 && c.reply[0] == 1 }
func (c *call) refused() bool         { return len(c.reply) == 2 && c.reply[0] == 0 }
func (c *call) inDoubt() bool         { return c.sent != 0 && len(c.reply) == 0 && !c.turnedAway }
func (c *call) waited() time.Duration { return c.answered - c.due }

// Terms is all that a sale is drawn from, so that several machines can draw the same one.
type Terms struct {
	Seed                    uint64
	Rate                    int
	Length                  time.Duration
	Even, SellOut, TurnAway bool
	// AtPool gives each request key the tag of its show's pool.
	AtPool bool
	// Crowd names one of the crowds, and is the season if empty.
	Crowd string
}

func (t Terms) newSale() *sale { return &sale{plan: newPlan(t), turnsAway: t.TurnAway} }

// A sale plays a plan.
type sale struct {
	*plan
	send  sender
	began time.Time
	// turnsAway is the option of that name.
	turnsAway bool

	mu sync.Mutex
	// errors counts the copies that failed, by the first words of their errors.
	errors map[string]int
	// skew is how far the times of its calls may be out, since other machines have measured them.
	skew time.Duration
}

func (s *sale) now() time.Duration { return time.Since(s.began) }

// connect gives the sale a sender, which lasts as long as ctx.
func (s *sale) connect(ctx context.Context, c *cluster, client string) (err error) {
	if s.send, err = c.dial(ctx, client); err == nil {
		_, err = s.send(ctx, "POOL.GET", s.pool(0))
	}
	return err
}

// run returns once every order is over, or ctx has ended.
func (s *sale) run(ctx context.Context, opens time.Time) {
	var fans sync.WaitGroup
	s.began, s.errors = opens, map[string]int{}
	for i := range s.orders {
		o := &s.orders[i]
		if early := o.hold.due - s.now(); early > 0 && !sleep(ctx, early) {
			break
		}
		fans.Go(func() {
			if s.ask(ctx, &o.hold, s.holdCommand(o), s.turnsAway); o.hold.won() && o.fate != walksAway && sleep(ctx, o.think) {
				o.followUp.due = o.hold.answered + o.think
				s.ask(ctx, &o.followUp, s.followUpCommand(o), false)
			}
		})
	}
	fans.Wait()
}

// keep is the default KEEP, which the requests have.
const keep = 2 * time.Minute

// ask sends a request until it is answered, as docs/baskets.md advises. If mayLeave is set, a final refusal of its first copy ends it.
//
// A copy that comes after the reply of an earlier one has ended is a new request. So none is sent that late, with half of the
// time to spare, and the answer to one that a library has held up for so long does not count.
func (s *sale) ask(ctx context.Context, c *call, words []string, mayLeave bool) {
	c.sent = s.now()
	keptUntil := time.Duration(math.MaxInt64)
	for pause := 20 * time.Millisecond; s.now() < keptUntil-keep/2; pause = min(2*pause, time.Second) {
		sent := s.now()
		reply, err := s.send(ctx, words...)
		if err == nil && s.now() < keptUntil {
			c.reply, c.answered = reply, s.now()
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		kind := strings.Fields(err.Error())
		s.mu.Lock()
		s.errors[strings.Join(kind[:min(len(kind), 8)], " ")]++
		s.mu.Unlock()
		if kind[0] != "NOTAPPLIED" && !errors.Is(err, client.ErrNotApplied) {
			mayLeave, keptUntil = false, min(keptUntil, sent+keep)
		}
		if mayLeave {
			c.turnedAway, c.answered = true, s.now()
		}
		if mayLeave || !sleep(ctx, pause) {
			return
		}
	}
}
