package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	shows, rowsPerShow = 20, 500
	seatsPerOrder      = 3
	// Each order also takes one place from its show's pool, and counts its seats against its fan's limit.
	fanLimit = 6
	holdTime = 5 * time.Second

	// So many orders come from a fan who has ordered before.
	returningShare = 0.15
	recentOrders   = 200
)

// A crowd is how fans behave.
type crowd struct {
	// skew is the Zipf exponent of the shows' popularity.
	skew float64
	// together has the seats of an order in one row.
	together bool
	// So many orders want a seat that a recent one wanted too. Of the winners, so many pay and release, and the rest walk away.
	contested, paying, releasing float64
	// The pool of the hottest show has room for so many of its orders.
	scarce float64
}

// The season's hottest show has a third of the orders, and sells out at about half time. The arena's has five sixths, and is sold
// out for most of the sale.
var crowds = map[string]crowd{
	"season": {skew: 1.2, contested: 0.25, paying: 0.65, releasing: 0.2, scarce: 0.27},
	"arena":  {skew: 3, together: true, contested: 0.4, paying: 0.4, releasing: 0.45, scarce: 0.12},
}

// A fate is what a fan does with an order that has won.
type fate uint8

const (
	walksAway fate = iota
	pays
	releases
)

// A plan is all the orders of a sale. Its keys begin with its name.
type plan struct {
	name       string
	orders     []order
	capacities [shows]int
	atPool     bool
}

// An order is what one fan will ask for, and later what came of that. Its times count from the start of the sale.
type order struct {
	id        string
	show, fan int
	seats     [seatsPerOrder]string
	fate      fate
	// think is how long she takes to pay or to release.
	think time.Duration

	hold, followUp call
}

// newPlan has orders arrive at random, whether or not earlier ones have been answered.
func newPlan(t Terms) *plan {
	random := rand.New(rand.NewPCG(t.Seed, 0))
	p := &plan{name: fmt.Sprintf("s%08x", random.Uint32()), atPool: t.AtPool}
	fans := crowds[cmp.Or(t.Crowd, "season")]
	popularity := rand.NewZipf(random, fans.skew, 1, shows-1)
	var byShow [shows][]int
	var given [shows][rowsPerShow]int
	recent := func(n int) int { return n - 1 - random.IntN(min(n, recentOrders)) }
	for due := time.Duration(0); due < t.Length; due += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(t.Rate)) {
		n, show := len(p.orders), int(popularity.Uint64())
		if t.Even {
			show = random.IntN(shows)
		}
		o := order{id: fmt.Sprint("o", n), show: show, fan: n, think: 200*time.Millisecond + time.Duration(random.Int64N(int64(time.Second)))}
		var row int
		for i := range o.seats {
			if i == 0 || !fans.together {
				row = random.IntN(rowsPerShow)
			}
			given[show][row]++
			o.seats[i] = fmt.Sprintf("%s:seat:{%s.%d.%d}:%d", p.name, p.name, show, row, given[show][row])
		}
		if earlier := byShow[show]; len(earlier) > 0 && random.Float64() < fans.contested {
			o.seats[random.IntN(seatsPerOrder)] = p.orders[earlier[recent(len(earlier))]].seats[random.IntN(seatsPerOrder)]
		}
		if n > 0 && random.Float64() < returningShare {
			o.fan = p.orders[recent(n)].fan
		}
		switch chance := random.Float64(); {
		case chance < fans.paying:
			o.fate = pays
		case chance < fans.paying+fans.releasing:
			o.fate = releases
		}
		o.hold.due = due
		p.orders, byShow[show] = append(p.orders, o), append(byShow[show], n)
	}
	for show := range p.capacities {
		p.capacities[show] = len(p.orders)
	}
	if t.SellOut {
		p.capacities[0] = int(fans.scarce * float64(len(byShow[0])))
	}
	return p
}

func (p *plan) pool(show int) string    { return fmt.Sprintf("%s:pool:{%[1]s.%d}", p.name, show) }
func (p *plan) limit(fan int) string    { return fmt.Sprintf("%s:limit:{%[1]s.f%d}", p.name, fan) }
func (p *plan) holdKey(o *order) string { return p.requestKey("hold", o) }

func (p *plan) requestKey(kind string, o *order) string {
	if p.atPool {
		return fmt.Sprintf("%s:%s:{%[1]s.%[3]d}:%s", p.name, kind, o.show, o.id)
	}
	return p.name + ":" + kind + ":" + o.id
}

func (p *plan) claims(o *order) []string {
	return []string{p.pool(o.show) + ":" + o.id, p.limit(o.fan) + ":" + o.id}
}

// The clauses of a hold count from 1. A check of each seat comes first, and then a write of each.
const poolClause, limitClause = 2*seatsPerOrder + 1, 2*seatsPerOrder + 2

func (p *plan) holdCommand(o *order) []string {
	words, ms, claims := []string{"CAS.DO", p.holdKey(o)}, fmt.Sprint(holdTime.Milliseconds()), p.claims(o)
	for _, seat := range o.seats {
		words = append(words, "IFVER", seat, "0")
	}
	for _, seat := range o.seats {
		words = append(words, "SET", seat, "hold:"+o.id, "PX", ms)
	}
	return append(words, "TAKE", p.pool(o.show), claims[0], "1", "PX", ms,
		"TAKE", p.limit(o.fan), claims[1], fmt.Sprint(seatsPerOrder), "OF", fmt.Sprint(fanLimit), "PX", ms)
}

func (p *plan) followUpCommand(o *order) []string {
	words := []string{"CAS.DO", p.requestKey("end", o)}
	for _, seat := range o.seats {
		words = append(words, "IFEQ", seat, "hold:"+o.id)
	}
	if o.fate == releases {
		for _, key := range slices.Concat(o.seats[:], p.claims(o)) {
			words = append(words, "DEL", key)
		}
		return words
	}
	for _, seat := range o.seats {
		words = append(words, "SET", seat, "sold:"+o.id)
	}
	for _, claim := range p.claims(o) {
		words = append(words, "PERSIST", claim)
	}
	return words
}
