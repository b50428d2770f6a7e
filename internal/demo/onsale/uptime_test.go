package onsale

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// endless gives every hold and claim an hour.
type endless struct{ Store }

func (s endless) Start(ops []*Op) {
	for _, op := range ops {
		op.TTL = time.Hour
	}
	s.Store.Start(ops)
}

// halting has outages, during which its timers stand still.
type halting struct {
	*fakeStore
	until time.Time
}

func (s *halting) halt(d time.Duration) {
	now := time.Now()
	for key, e := range s.entries {
		if e.expiry.After(now) {
			e.expiry = e.expiry.Add(d)
			s.entries[key] = e
		}
	}
	s.until = now.Add(d)
}

func (s *halting) Start(ops []*Op) {
	s.mu.Lock()
	out := time.Now().Before(s.until)
	if s.mu.Unlock(); !out {
		s.fakeStore.Start(ops)
		return
	}
	for _, op := range ops {
		time.AfterFunc(100*time.Millisecond, func() { op.Finish(NotApplied, errors.New("injected")) })
	}
}

func TestAHoldMayEndLateOnlyByAnOutage(t *testing.T) {
	for name, standing := range map[string]float64{"seats": 0, "claims": 1} {
		sell := func(t *testing.T, wrap func(*fakeStore) Store) *Report {
			fake := newFakeStore(flawless)
			c, store := smallSale(fake), wrap(fake)
			fake.quiet, c.Standing, c.Claims, c.Concurrency, c.Duration = true, standing, 0, 2, 8*time.Second
			c.Connect = func(context.Context) (Store, error) { return paced{store}, nil }
			return run(t, c)
		}
		synctest.Test(t, func(t *testing.T) {
			if r := sell(t, func(s *fakeStore) Store { return endless{s} }); r.Verdict.Wrong[LateEnd] == 0 {
				t.Errorf("%s that never end: found %v", name, r.Verdict.Wrong)
			}
			r := sell(t, func(s *fakeStore) Store {
				h := &halting{fakeStore: s}
				s.later(time.Second, func() { h.halt(5 * time.Second) })
				return h
			})
			if r.Err() != nil {
				t.Errorf("%s that last through an outage: %v", name, r.Err())
			}
		})
	}
}
