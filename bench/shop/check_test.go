package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func answered(second float64, reply ...int64) call {
	at := time.Duration(second * float64(time.Second))
	return call{sent: at, answered: at + time.Millisecond, reply: reply}
}

// rightSale has a sale, a release, a hold that ends, and a refusal at a seat, at the pool and at a fan's limit.
func rightSale() *plan {
	p := &plan{name: "s", capacities: [shows]int{2, 9}}
	add := func(show, fan int, seat string, f fate, hold, followUp call) {
		id := fmt.Sprint(len(p.orders))
		p.orders = append(p.orders, order{id: id, show: show, fan: fan, seats: [...]string{seat, id + "b", id + "c"}, fate: f, hold: hold, followUp: followUp})
	}
	add(0, 1, "a", pays, answered(1, 1), answered(2, 1))
	add(0, 1, "b", releases, answered(1, 1), answered(3, 1))
	add(0, 2, "a", walksAway, answered(2, 0, 1), call{})
	add(0, 3, "c", walksAway, answered(2, 0, poolClause), call{})
	add(1, 1, "d", walksAway, answered(2, 0, limitClause), call{})
	add(0, 4, "b", walksAway, answered(4, 1), call{})
	add(0, 5, "b", walksAway, answered(9.5, 1), call{})
	return p
}

func TestEachKindOfWrongAnswerIsFound(t *testing.T) {
	if wrong := rightSale().checkAnswers(); wrong != nil {
		t.Fatal(wrong)
	}
	for want, spoil := range map[string]func(o []order){
		"a has 2 holders":               func(o []order) { o[2].hold = answered(20, 1) },
		"b has 2 holders":               func(o []order) { o[6].hold = answered(8.9, 1) },
		"s:pool:{s.0} has 3 holders":    func(o []order) { o[3].hold = answered(2, 1) },
		"s:limit:{s.f1} has 3 holders":  func(o []order) { o[4].hold = answered(2, 1) },
		`although "a" had room`:         func(o []order) { o[2].hold = answered(0.5, 0, 1) },
		`although "s:pool:{s.0}" had`:   func(o []order) { o[3].hold = answered(3.5, 0, poolClause) },
		`although "s:limit:{s.f1}" had`: func(o []order) { o[4].hold = answered(3.5, 0, limitClause) },
		`although "" had room`:          func(o []order) { o[2].hold = answered(2, 0, 5) },
		"its hold had not ended":        func(o []order) { o[1].followUp = answered(3, 0, 1) },
		"its hold had ended":            func(o []order) { o[0].followUp = answered(8, 1) },
		"that is no reply":              func(o []order) { o[2].hold = answered(2, 7) },
	} {
		p := rightSale()
		if spoil(p.orders); !strings.Contains(fmt.Sprint(p.checkAnswers()), want) {
			t.Errorf("want %q, and got %v", want, p.checkAnswers())
		}
	}
}

func TestWhatASaleLeavesMustMatchItsPayments(t *testing.T) {
	p, sold := rightSale(), func() map[string]string { return map[string]string{"a": "sold:0", "0b": "sold:0", "0c": "sold:0"} }
	if wrong := append(p.checkSeats(sold()), p.checkPool(0, []int64{2, 0, 1}, sold())); firstFew(wrong) != nil {
		t.Fatal(wrong)
	}
	lost, kept := sold(), sold()
	delete(lost, "0b")
	kept["b"] = "hold:6"
	if p.checkSeats(lost) == nil || p.checkSeats(kept) == nil || p.checkPool(0, []int64{2, 1, 1}, sold()) == nil {
		t.Error("a lost sale, a hold that never ends, or a wrong sum goes unnoticed")
	}
}
