package main

import (
	"context"
	"net"
	"net/rpc"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestTheOfficeGetsEveryAnswerOfItsSellers(t *testing.T) {
	// Each hold is refused, with the number of its order.
	dialers["numbering"] = func(context.Context, *cluster) (sender, error) {
		return func(_ context.Context, words ...string) ([]int64, error) {
			_, digits, _ := strings.Cut(words[1], ":hold:o")
			n, _ := strconv.ParseInt(digits, 10, 64)
			return []int64{0, n}, nil
		}, nil
	}
	defer delete(dialers, "numbering")
	var team sellers
	for i := range 3 {
		server := rpc.NewServer()
		if err := server.Register(&Seller{ctx: t.Context(), options: new(options), born: time.Now().Add(time.Duration(i-1) * time.Hour)}); err != nil {
			t.Fatal(err)
		}
		near, far := net.Pipe()
		defer near.Close()
		go server.ServeConn(far)
		team = append(team, rpc.NewClient(near))
	}
	terms := Terms{Seed: 1, Rate: 1000, Length: 100 * time.Millisecond}
	s := terms.newSale()
	if err := team.prepare(terms, "numbering"); err != nil {
		t.Fatal(err)
	}
	if err := team.play(s, terms.Length); err != nil {
		t.Fatal(err)
	}
	for n, o := range s.orders {
		if !o.hold.refused() || o.hold.reply[1] != int64(n) || o.hold.sent < o.hold.due {
			t.Fatalf("order %d has the hold %+v", n, o.hold)
		}
	}
	if len(s.orders) < 50 || s.skew <= 0 || s.skew > time.Minute {
		t.Errorf("there were %d orders, and the clocks are taken to be %v out", len(s.orders), s.skew)
	}
}

func TestOnlyWhatTheSkewExplainsIsExcused(t *testing.T) {
	for second, isWrong := range map[float64]bool{2.9: false, 2.5: true} {
		// The seat's first holder lets it go at second 3.
		s := &sale{plan: rightSale(), skew: 100 * time.Millisecond}
		s.orders[5].hold, s.orders[6].hold = answered(second, 1), call{}
		if s.checkAnswers() == nil {
			t.Fatalf("a win at %v s is right without any skew", second)
		}
		if s.allowForSkew(); (s.checkAnswers() != nil) != isWrong {
			t.Errorf("a win at %v s gives %v", second, s.checkAnswers())
		}
	}
}
