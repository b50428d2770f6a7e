package onsale

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// paced stands in for the network's delay. In a synctest bubble it makes a closed loop run at an
// exact rate, whatever the machine, so that a sale of many seconds takes a moment.
type paced struct{ Store }

func (p paced) Start(ops []*Op) { startAfter(2*time.Millisecond, p.Store, ops) }

func startAfter(delay time.Duration, s Store, ops []*Op) {
	ops = append([]*Op(nil), ops...)
	time.AfterFunc(delay, func() { s.Start(ops) })
}

func smallSale(s *fakeStore) Config {
	c := Defaults()
	c.Connect = func(context.Context) (Store, error) { return paced{s}, nil }
	c.Seats, c.Hold, c.Duration, c.AuditWithin = 3000, 300*time.Millisecond, 4*time.Second, 2*time.Second
	c.Reads, c.Writes, c.Concurrency, c.Workers = 3, 1, 40, 2
	return c
}

func run(t *testing.T, c Config) *Report {
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Error(err)
	}
	time.Sleep(c.Hold) // lets the fake's late writes land
	return r
}

func TestCorrectStorePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := smallSale(newFakeStore(flawless))
		c.Duration = keptFor + 5*time.Second
		r := run(t, c)
		if err := r.Err(); err != nil {
			t.Fatal(err)
		}
		if a := r.Audit; a.Sold == 0 || a.Sold+a.Held+a.Free != c.Seats {
			t.Errorf("audit: %+v", a)
		}
		s := r.Between(r.Began.Add(c.Duration-time.Second), r.Ended.Add(time.Second))
		if s.Holds.Count < 50 || s.Refusals.Count == 0 || s.FollowUps.Count == 0 || s.Unknown.Count == 0 {
			t.Errorf("the sale dried up: %+v", s)
		}
	})
}

func TestEveryFlawIsCaught(t *testing.T) {
	for name, test := range map[string]struct {
		flaw  flaw
		fault Fault
	}{
		"double sale":          {sellsTwice, DoubleSale},
		"stale read":           {readsStale, StaleRead},
		"lost sale":            {losesSales, LostHold},
		"torn group":           {tearsGroups, TornGroup},
		"early expiry":         {expiresEarly, LostHold},
		"half a hold":          {expiresApart, TornGroup},
		"write after timeout":  {appliesAfterTimeout, UndoneTimeout},
		"revert after timeout": {revertsAfterTimeout, UndoneTimeout},
		"refused but applied":  {appliesRefused, Phantom},
		"refused but free":     {refusesFree, FalseRefusal},
		"version reused":       {reusesVersions, BadVersion},
		"corrupt value":        {corruptsValues, Phantom},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := run(t, smallSale(newFakeStore(test.flaw)))
				if r.Verdict.Wrong[test.fault] == 0 || r.Err() == nil {
					t.Fatalf("found %v, but no %s", r.Verdict.Wrong, test.fault)
				}
			})
		})
	}
}

func TestAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if r := run(t, smallSale(newFakeStore(failsAudit))); r.Err() == nil || r.Audit.Unread != 3000 {
			t.Errorf("an audit that read nothing passed: %+v", r.Audit)
		}

		// Everything is lost after the last write, when only the audit can notice.
		store := newFakeStore(flawless)
		c := smallSale(store)
		c.Connect = func(context.Context) (Store, error) { return paced{amnesiac{store}}, nil }
		if r := run(t, c); r.Verdict.Wrong[LostHold] == 0 {
			t.Errorf("the audit missed the loss of every seat: %+v", r.Verdict)
		}
	})
}

type amnesiac struct{ *fakeStore }

func (a amnesiac) Start(ops []*Op) {
	if a.mu.Lock(); len(ops[0].Keys) == rowSeats {
		clear(a.entries)
	}
	a.mu.Unlock()
	a.fakeStore.Start(ops)
}

// share runs one sale from a copy for each store, and returns their records.
func share(t *testing.T, stores ...*fakeStore) []*Saved {
	saved := make([]*Saved, len(stores))
	var copies sync.WaitGroup
	for i, store := range stores {
		copies.Go(func() {
			var record bytes.Buffer
			c := smallSale(store)
			c.Sale, c.Copy, c.Copies, c.Record = "gig", i, len(stores), &record
			if err := run(t, c).Err(); err != nil {
				t.Errorf("copy %d by itself: %v", i, err)
			}
			if _, err := Load(bytes.NewReader(record.Bytes()[:record.Len()-1])); err == nil {
				t.Error("a record that was cut short was accepted")
			}
			var err error
			if saved[i], err = Load(bytes.NewReader(record.Bytes())); err != nil {
				t.Error(err)
			}
		})
	}
	copies.Wait()
	return saved
}

func TestCopiesShareASale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore(flawless)
		saved := share(t, store, store, store)
		for _, skew := range []time.Duration{0, MaxSkew} {
			r, err := Replay(t.Context(), skew, saved...)
			if err != nil || r.Err() != nil || !r.CrossChecked {
				t.Fatalf("skew %v: %v, %v", skew, err, r.Err())
			}
			var holds int64
			for _, s := range saved {
				holds += s.Report.Summary.Holds.Count
			}
			r.Cut(Phase{Name: "late", Began: r.Began.Add(time.Second)}, Phase{Name: "early", Began: r.Began})
			early, late := r.Phases[0].Summary, r.Phases[1].Summary
			if r.Summary.Holds.Count != holds || early.Holds.Count+late.Holds.Count != holds || early.Seconds != 1 {
				t.Errorf("%d holds became %d, and phases %+v", holds, r.Summary.Holds.Count, r.Phases)
			}
		}
		if _, err := Replay(t.Context(), 0, saved[:2]...); err == nil {
			t.Error("a missing record went unnoticed")
		}
	})
}

// Each copy talks to a leader of its own, and by itself sees nothing wrong.
func TestSplitBrainShowsOnlyAcrossCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := Replay(t.Context(), MaxSkew, share(t, newFakeStore(flawless), newFakeStore(flawless))...)
		if err != nil || r.Verdict.Wrong[DoubleSale] == 0 || r.Verdict.Wrong[LostHold] == 0 {
			t.Fatalf("%v, %v", err, r.Verdict.Wrong)
		}
	})
}

func TestBacklogDoesNotCountAsThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore(flawless)
		c := smallSale(store)
		c.Connect = func(context.Context) (Store, error) { return sluggish{store}, nil }
		c.Duration, c.AuditWithin = time.Second, time.Hour
		if s := run(t, c).Summary; s.Seconds < 5 {
			t.Errorf("answers that took 5 s were counted over %v s", s.Seconds)
		}
	})
}

type sluggish struct{ Store }

func (s sluggish) Start(ops []*Op) { startAfter(5*time.Second, s.Store, ops) }

// stalling blocks the generator itself, once. Otherwise it answers at once.
type stalling struct {
	*fakeStore
	once sync.Once
}

func (s *stalling) Start(ops []*Op) {
	s.once.Do(func() { time.Sleep(300 * time.Millisecond) })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, op := range ops {
		op.Finish(s.run(op), nil)
	}
}

func TestOpenLoopCountsFromTheSchedule(t *testing.T) {
	store := newFakeStore(flawless)
	store.quiet = true
	c := smallSale(store)
	c.Connect = func(context.Context) (Store, error) { return &stalling{fakeStore: store}, nil }
	c.Concurrency, c.Reads, c.Writes, c.Duration, c.AuditWithin = 0, 3000, 1000, 400*time.Millisecond, time.Minute
	r := run(t, c)
	s := r.Summary
	if writes := s.Holds.Count + s.FollowUps.Count + s.Refusals.Count; s.Reads.Count != 1200 || writes != 400 || r.Err() != nil {
		t.Errorf("%d reads and %d writes: %v", s.Reads.Count, writes, r.Err())
	}
	if s.Reads.P50 < 90 || s.Lag.P50 < 90 || s.Reads.Max < 300 {
		t.Errorf("the stall was hidden: %+v", s)
	}
	if s.OutageMs > s.Lag.Max/2 {
		t.Errorf("a lag of %v ms was taken for an outage of %v ms", s.Lag.Max, s.OutageMs)
	}
}

func TestOutageSpansFailures(t *testing.T) {
	var tally tally
	request := func(row int32, due, ended time.Duration, o Outcome) {
		tally.count(&event{block: block{row: row}, sent: int64(due), ended: int64(ended), outcome: o}, int64(due), nil, nil)
	}
	request(1, 0, time.Second, Unknown)
	request(2, 0, time.Second, NotApplied)
	request(1, time.Second, 2*time.Second, NotApplied)
	request(1, 2*time.Second, 3*time.Second, Done)
	request(2, 9*time.Second, 10*time.Second, Done)
	if a, b := tally.seconds.at(2).Outage, tally.seconds.at(9).Outage; a != 3*time.Second || b != time.Second {
		t.Errorf("outages of %v and %v", a, b)
	}
}

func TestLagIsNoOutage(t *testing.T) {
	const ms = int64(time.Millisecond)
	for name, c := range map[string]struct{ due, sent, ended, outage int64 }{
		"answered before the stall":     {900, 900, 950, 50},
		"sent late":                     {1000, 2000, 2003, 3},
		"its answer lay unread":         {995, 995, 2010, 15},
		"seen as the stall was noticed": {995, 995, 1999, 5},
		"unanswered before the stall":   {200, 200, 2010, 810},
		"unanswered long after it":      {995, 995, 2995, 2000},
	} {
		var tally tally
		tally.ran(1000*ms, 2000*ms)
		tally.ran(2020*ms, 2040*ms)
		tally.count(&event{sent: c.sent * ms, ended: c.ended * ms}, c.due*ms, nil, nil)
		s := tally.at(c.due * ms).summarize(time.Second)
		if s.OutageMs != float64(c.outage) || s.Reads.Max != float64(c.ended-c.due) {
			t.Errorf("%s: an outage of %v ms, and a wait of %v ms", name, s.OutageMs, s.Reads.Max)
		}
	}
}

func TestHistogram(t *testing.T) {
	var h, decoded Histogram
	for i := range 100_000 {
		h.Add(time.Duration(i+1) * time.Microsecond)
	}
	l := h.Latency(2 * time.Second)
	if l.PerSecond != 50_000 || l.P50 < 50 || l.P50 > 50.8 || l.P99 < 99 || l.P999 < 99.9 || l.P999 > 100 || l.Max != 100 {
		t.Errorf("%+v", l)
	}
	text, _ := json.Marshal(h)
	if err := json.Unmarshal(text, &decoded); err != nil || !reflect.DeepEqual(h, decoded) {
		t.Errorf("the histogram changed in JSON: %v", err)
	}
}

func TestPicks(t *testing.T) {
	c := Defaults()
	v, random := newVenue(&c), rand.New(rand.NewPCG(1, 2))
	rows := make([]int, v.rows)
	for range 1_000_000 {
		b := v.pick(random)
		if rows[b.row]++; b.count < 1 || b.count > maxParty || b.first+b.count > rowSeats {
			t.Fatal(b)
		}
	}
	if rows[0] < 49_000 || rows[0] > 51_000 || rows[1] > rows[0] || rows[10] < 3*rows[100] {
		t.Errorf("rows 0, 1, 10 and 100 were picked %d, %d, %d and %d times", rows[0], rows[1], rows[10], rows[100])
	}
}
