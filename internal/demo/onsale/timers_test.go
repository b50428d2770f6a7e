package onsale

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func (s *fakeStore) timeLeft(key string) int64 {
	switch e := s.get(key, time.Now()); {
	case e.Version == 0:
		return -2
	case e.expiry.IsZero():
		return -1
	default:
		return time.Until(e.expiry).Milliseconds()
	}
}

func TestAWrongTimerIsFoundThoughItEndsAfterTheRun(t *testing.T) {
	for name, flaw := range map[string]flaw{"kept by a sale": keepsTimers, "short": expiresEarly, "long": expiresApart} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := smallSale(newFakeStore(flaw))
				c.Hold = 20 * time.Second
				if r := run(t, c); r.Err() == nil || r.Verdict.Wrong[WrongTimer] == 0 {
					t.Errorf("found %v", r.Verdict.Wrong)
				}
			})
		})
	}
}

// meddling does something before each PTTL, and passes it on if that returns true.
type meddling struct {
	*fakeStore
	meddle func(*Op) bool
}

func (m meddling) Start(ops []*Op) {
	for _, op := range ops {
		if len(op.Command) == 0 || m.meddle(op) {
			m.fakeStore.Start([]*Op{op})
		}
	}
}

func TestAnAuditThatCannotReadTheTimersDoesNotPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := meddling{newFakeStore(flawless), func(op *Op) bool {
			op.Finish(NotApplied, context.DeadlineExceeded)
			return false
		}}
		c := smallSale(store.fakeStore)
		c.Connect = func(context.Context) (Store, error) { return paced{store}, nil }
		if r := run(t, c); r.Err() == nil || r.Audit.Unread != r.Audit.Sold+r.Audit.Held {
			t.Errorf("got %v and %+v", r.Err(), r.Audit)
		}
	})
}

func TestAHoldMayEndJustBeforeItsTimerIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore(flawless)
		c := smallSale(store)
		slow := meddling{store, func(op *Op) bool {
			startAfter(2*c.Hold, store, []*Op{op})
			return false
		}}
		c.Connect, c.AuditWithin = func(context.Context) (Store, error) { return paced{slow}, nil }, time.Minute
		if r := run(t, c); r.Err() != nil || r.Audit.Held == 0 {
			t.Errorf("got %v and %+v", r.Err(), r.Audit)
		}
	})
}
