package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoCopyIsSentOrBelievedOnceAnEarlierReplyMayHaveEnded(t *testing.T) {
	for name, c := range map[string]struct {
		failure         string
		outage, lastLag time.Duration
		answered        bool
	}{
		"a short outage":           {"TIMEOUT", 10 * time.Second, 0, true},
		"a long one":               {"TIMEOUT", keep * 3 / 4, 0, false},
		"a long one with no doubt": {"NOTAPPLIED", 2 * keep, 0, true},
		"a copy that is held up":   {"TIMEOUT", 10 * time.Second, keep, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &sale{began: time.Now(), errors: map[string]int{}}
			s.send = func(context.Context, ...string) ([]int64, error) {
				if s.now() < c.outage {
					return nil, errors.New(c.failure)
				}
				time.Sleep(c.lastLag)
				return []int64{0, 1}, nil
			}
			var payment call
			if s.ask(t.Context(), &payment, nil, false); payment.refused() != c.answered {
				t.Errorf("after %s, the reply is %v", name, payment.reply)
			}
		})
	}
}
