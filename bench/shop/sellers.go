package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"
)

// This file spreads one sale over several machines. Each seller plays a share of the orders through a gateway of its own. The
// office sells nothing: it follows the seats, collects every answer, and checks them as if it had played them all.

// Share is one seller's part of a sale: the orders whose numbers leave Number when divided by Of.
type Share struct {
	Terms
	Client     string
	Number, Of int
}

// Answers is what a seller has sent and got.
type Answers struct {
	// Calls has each order's hold and then its follow-up.
	Calls  []Call
	Errors map[string]int
}

// Call is a call on its way to the office.
type Call struct {
	Due, Sent, Answered time.Duration
	Reply               []int64
	TurnedAway          bool
}

// A Seller serves one office.
type Seller struct {
	ctx     context.Context
	options *options
	// born is the zero of its clock.
	born       time.Time
	sale       *sale
	closeDoors context.CancelFunc
}

// sellForOffice returns when the office has hung up.
func (o *options) sellForOffice(ctx context.Context) error {
	listener, err := net.Listen("tcp", o.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	office, err := listener.Accept()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { office.Close() })
	server := rpc.NewServer()
	if err := server.Register(&Seller{ctx: ctx, options: o, born: time.Now()}); err != nil {
		return err
	}
	server.ServeConn(office)
	return nil
}

// Clock tells the seller's time.
func (s *Seller) Clock(_ bool, now *time.Duration) error {
	*now = time.Since(s.born)
	return nil
}

// Prepare draws the plan, and connects.
func (s *Seller) Prepare(share Share, _ *bool) error {
	if dialers[share.Client] == nil || share.Rate < 1 || share.Number < 0 || share.Of < 1 {
		return fmt.Errorf("%+v is no share of a sale", share)
	}
	s.sale = share.newSale()
	var own []order
	for i := share.Number; i < len(s.sale.orders); i += share.Of {
		own = append(own, s.sale.orders[i])
	}
	s.sale.orders = own
	var open context.Context
	open, s.closeDoors = context.WithCancel(s.ctx)
	return s.sale.connect(open, runningCluster(s.options), share.Client)
}

// Play follows Prepare. It runs the sale between two times on the seller's clock.
func (s *Seller) Play(hours [2]time.Duration, answers *Answers) error {
	selling, cancel := context.WithDeadline(s.ctx, s.born.Add(hours[1]))
	defer cancel()
	context.AfterFunc(selling, s.closeDoors)
	s.sale.run(selling, s.born.Add(hours[0]))
	answers.Errors = s.sale.errors
	for _, c := range s.sale.calls(0, 1) {
		answers.Calls = append(answers.Calls, Call{c.due, c.sent, c.answered, c.reply, c.turnedAway})
	}
	return s.sale.trace(s.options.trace)
}

// calls returns those of every so many orders.
func (p *plan) calls(first, every int) (calls []*call) {
	for i := first; i < len(p.orders); i += every {
		calls = append(calls, &p.orders[i].hold, &p.orders[i].followUp)
	}
	return calls
}

// sellers is the office's connections.
type sellers []*rpc.Client

func dialSellers(ctx context.Context, addrs []string) (sellers, error) {
	all := make(sellers, len(addrs))
	giveUp := time.Now().Add(grace)
	return all, all.each(func(i int) (err error) {
		for {
			if all[i], err = rpc.Dial("tcp", addrs[i]); err == nil || time.Now().After(giveUp) || !sleep(ctx, 100*time.Millisecond) {
				return err
			}
		}
	})
}

func (all sellers) each(do func(i int) error) error {
	var group errgroup.Group
	for i := range all {
		group.Go(func() error {
			if err := do(i); err != nil {
				return fmt.Errorf("seller %d: %w", i, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (all sellers) prepare(terms Terms, client string) error {
	return all.each(func(i int) error {
		return all[i].Call("Seller.Prepare", Share{terms, client, i, len(all)}, new(bool))
	})
}

// play fills in the sale's calls, and how far their times may be out.
func (all sellers) play(s *sale, length time.Duration) error {
	const notice = time.Second
	s.began, s.errors = time.Now().Add(notice), map[string]int{}
	return all.each(func(i int) error {
		before, err := clockAt(all[i], s.began)
		if err != nil {
			return err
		}
		var answers Answers
		opens := (before.from + before.to) / 2
		if err := all[i].Call("Seller.Play", [2]time.Duration{opens, opens + length + grace}, &answers); err != nil {
			return err
		}
		calls := s.calls(i, len(all))
		if len(calls) != len(answers.Calls) {
			return fmt.Errorf("it has %d calls, and the office %d, so they are different programs", len(answers.Calls), len(calls))
		}
		for n, c := range answers.Calls {
			*calls[n] = call{due: c.Due, sent: c.Sent, answered: c.Answered, reply: c.Reply, turnedAway: c.TurnedAway}
		}
		// The two clocks have drifted meanwhile.
		after, err := clockAt(all[i], s.began)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.skew = max(s.skew, opens-min(before.from, after.from), max(before.to, after.to)-opens)
		for kind, n := range answers.Errors {
			s.errors[kind] += n
		}
		return err
	})
}

// clockAt bounds what a seller's clock shows at an instant. It is read during each of some round trips.
func clockAt(seller *rpc.Client, instant time.Time) (stretch, error) {
	shows := stretch{-forever, forever}
	for range 20 {
		var theirs time.Duration
		asked := time.Now()
		if err := seller.Call("Seller.Clock", true, &theirs); err != nil {
			return shows, err
		}
		shows = stretch{max(shows.from, theirs+time.Until(instant)), min(shows.to, theirs+instant.Sub(asked))}
	}
	return shows, nil
}

// allowForSkew makes each call as much longer at both ends as its times may be out, so that a right answer never looks wrong.
func (s *sale) allowForSkew() {
	for _, c := range s.calls(0, 1) {
		if c.sent != 0 {
			c.sent, c.answered = cmp.Or(c.sent-s.skew, -1), c.answered+s.skew
		}
	}
}
