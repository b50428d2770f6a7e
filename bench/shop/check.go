package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	forever = time.Duration(math.MaxInt64)
	// lateness is how long after its time the guarantees let a hold end.
	lateness = time.Second
)

// A stretch of time includes both its ends, and is empty if they are the wrong way round.
type stretch struct{ from, to time.Duration }

// tenure returns when an order surely had what it asked for, and when it may have had it.
func (o *order) tenure() (surely, possibly stretch) {
	hold, next := &o.hold, &o.followUp
	if !hold.won() {
		if hold.inDoubt() {
			return stretch{forever, 0}, stretch{hold.sent, forever}
		}
		return stretch{forever, 0}, stretch{forever, 0}
	}
	surely, possibly = stretch{hold.answered, hold.sent + holdTime}, stretch{hold.sent, hold.answered + holdTime + lateness}
	switch {
	case o.fate == pays && next.won():
		surely.to, possibly.to = forever, forever
	case o.fate == pays && next.inDoubt():
		possibly.to = forever
	case o.fate == releases && next.sent != 0:
		if surely.to = min(surely.to, next.sent); next.won() {
			possibly.to = min(possibly.to, next.answered)
		}
	}
	return surely, possibly
}

// A stock is something of which only so many orders may have a part at once: a seat, a show's pool, or a fan's limit.
type stock struct {
	room             int
	surely, possibly timeline
}

// A timeline counts stretches. Its ends must be sorted before it is asked.
type timeline struct{ starts, ends []time.Duration }

func (t *timeline) add(s stretch) {
	if s.from <= s.to {
		t.starts, t.ends = append(t.starts, s.from), append(t.ends, s.to)
	}
}

func (t *timeline) sort() {
	slices.Sort(t.starts)
	slices.Sort(t.ends)
}

func (t *timeline) overlapping(s stretch) int {
	begun := sort.Search(len(t.starts), func(i int) bool { return t.starts[i] > s.to })
	return begun - sort.Search(len(t.ends), func(i int) bool { return t.ends[i] >= s.from })
}

// stocksOf returns the names of an order's stocks, by the clause that fails if one has no room.
func (p *plan) stocksOf(o *order) map[int64]string {
	names := map[int64]string{poolClause: p.pool(o.show), limitClause: p.limit(o.fan)}
	for i, seat := range o.seats {
		names[int64(i+1)] = seat
	}
	return names
}

func (p *plan) stocks() map[string]*stock {
	stocks := map[string]*stock{}
	for i := range p.orders {
		o := &p.orders[i]
		surely, possibly := o.tenure()
		for clause, name := range p.stocksOf(o) {
			if stocks[name] == nil {
				stocks[name] = &stock{room: 1}
			}
			switch clause {
			case poolClause:
				stocks[name].room = p.capacities[o.show]
			case limitClause:
				stocks[name].room = fanLimit / seatsPerOrder
			}
			stocks[name].surely.add(surely)
			stocks[name].possibly.add(possibly)
		}
	}
	for _, s := range stocks {
		s.surely.sort()
		s.possibly.sort()
	}
	return stocks
}

// checkAnswers finds every win that oversells something, and every refusal that has no cause.
func (p *plan) checkAnswers() (wrong []error) {
	fail := func(o *order, format string, args ...any) {
		wrong = append(wrong, fmt.Errorf("order %s, with the hold %+v and then %+v: %s", o.id, o.hold, o.followUp, fmt.Sprintf(format, args...)))
	}
	stocks := p.stocks()
	for i := range p.orders {
		o := &p.orders[i]
		hold, next := &o.hold, &o.followUp
		switch {
		case hold.won():
			for _, name := range p.stocksOf(o) {
				if holders := stocks[name].surely.overlapping(stretch{hold.answered, hold.answered}); holders > stocks[name].room {
					fail(o, "%s has %d holders, and room for %d", name, holders, stocks[name].room)
				}
			}
		case hold.refused():
			name := p.stocksOf(o)[hold.reply[1]]
			if s := stocks[name]; s == nil || s.possibly.overlapping(stretch{hold.sent, hold.answered}) < s.room {
				fail(o, "it was refused, although %q had room", name)
			}
		case len(hold.reply) > 0:
			fail(o, "that is no reply to a hold")
		}
		switch {
		case next.won() && next.sent > hold.answered+holdTime+lateness:
			fail(o, "its hold had ended")
		case !next.won() && len(next.reply) > 0 && (!next.refused() || next.answered < hold.sent+holdTime):
			fail(o, "its hold had not ended")
		}
	}
	return wrong
}

// checkSeats compares all the seats that are present, once every hold has ended, with the payments.
func (p *plan) checkSeats(present map[string]string) (wrong []error) {
	maySell := map[[2]string]bool{}
	for i := range p.orders {
		if o := &p.orders[i]; o.fate == pays && (o.followUp.won() || o.followUp.inDoubt()) {
			for _, seat := range o.seats {
				if maySell[[2]string{seat, "sold:" + o.id}] = true; o.followUp.won() && present[seat] != "sold:"+o.id {
					wrong = append(wrong, fmt.Errorf("%s was sold to %s, and is %q", seat, o.id, present[seat]))
				}
			}
		}
	}
	for seat, value := range present {
		if !maySell[[2]string{seat, value}] {
			wrong = append(wrong, fmt.Errorf("%s is %q, for which nobody has paid", seat, value))
		}
	}
	return wrong
}

// checkPool compares the reply to POOL.GET with the seats, once every hold has ended.
func (p *plan) checkPool(show int, sums []int64, present map[string]string) error {
	var sold int64
	for i := range p.orders {
		if o := &p.orders[i]; o.show == show && present[o.seats[0]] == "sold:"+o.id {
			sold++
		}
	}
	if want := []int64{int64(p.capacities[show]), 0, sold}; !slices.Equal(sums, want) {
		return fmt.Errorf("%s has the sums %v, and should have %v", p.pool(show), sums, want)
	}
	return nil
}

// firstFew joins some errors, and counts the rest.
func firstFew(errs []error) error {
	const few = 5
	if len(errs) > few {
		errs = append(errs[:few:few], fmt.Errorf("and %d more", len(errs)-few))
	}
	return errors.Join(errs...)
}
