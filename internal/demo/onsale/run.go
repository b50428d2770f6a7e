package onsale

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/memory"
	"github.com/brightgate/tutti/internal/base/wait"
)

// sale is what the workers of one copy share.
type sale struct {
	config     Config
	venue      *venue
	checker    *checker
	pool       *poolBooks
	bystanders []bool // by row; nil without Config.Apart
	workers    []*worker
	record     *recordWriter
	origin     time.Time
	originUnix int64
	began      int64
	report     Report
}

// now is the time of day when the sale was set up, advanced by the monotonic clock.
func (s *sale) now() int64 { return s.originUnix + int64(time.Since(s.origin)) }

// Run holds a sale, audits every seat and returns the report, whose Err says whether it passed.
// Run's own error means that the sale could not be held, or that the context ended first.
func Run(ctx context.Context, c Config) (*Report, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	s := newSale(c)
	err := s.connect(ctx)
	if err == nil {
		err = s.run(ctx)
	}
	for _, w := range s.workers {
		w.store.Close()
	}
	if err != nil {
		return nil, err
	}
	for _, w := range s.workers {
		w.await(context.WithoutCancel(ctx), 1) // reads of an audit that ran out of time
	}
	return s.conclude()
}

func newSale(c Config) *sale {
	c.Sale = cmp.Or(c.Sale, strings.ToLower(rand.Text()[:8]))
	c.Workers = cmp.Or(c.Workers, c.chooseWorkers())
	if c.Concurrency > 0 {
		c.Workers = min(c.Workers, c.Concurrency)
	} else {
		// No worker wakes for a tick in which nothing falls due.
		c.Tick = max(c.Tick, (time.Duration(c.Workers)*time.Second-1)/time.Duration(c.Reads+c.Writes)+1)
	}
	if !c.hasPool() {
		c.Pool = 0
	}
	s := &sale{config: c, venue: newVenue(&c), checker: newChecker(&c, c.Copy), origin: time.Now()}
	s.originUnix = s.origin.UnixNano()
	s.pool = &poolBooks{timers: make(map[int64]int64), nextGrain: s.originUnix / timerGrain}
	if c.Copies == 1 {
		s.checker.copy = everyCopy
	}
	if c.Apart != nil {
		for row := range int32(s.venue.rows) {
			s.bystanders = append(s.bystanders, !c.Apart(s.venue.appendKeys(nil, block{row: row, count: 1})[0]))
		}
	}
	if c.Record != nil {
		s.record = newRecordWriter(c.Record)
	}
	return s
}

func (s *sale) connect(ctx context.Context) error {
	c := &s.config
	for i := range c.Workers {
		store, err := c.Connect(ctx)
		if err != nil {
			return err
		}
		w := &worker{sale: s, store: store, inbox: &inbox{sale: s, arrived: make(chan struct{}, 1)}, fans: fans{
			config: c, venue: s.venue, worker: i,
			random: mathrand.New(mathrand.NewPCG(mathrand.Uint64(), mathrand.Uint64())),
			quota:  int(c.Occupancy * float64(c.Seats) / float64(c.Copies*c.Workers)),
		}}
		w.poolWork = poolWork{standing: w.fans, probes: make(map[*Op][]*order)}
		w.standing.standing = true
		w.standing.quota = min(w.fans.quota, int(c.Occupancy*float64(c.Pool-c.Claims))/c.Workers)
		if s.record != nil {
			w.recorder = s.record.recorder(i)
		}
		w.planAudit()
		s.workers = append(s.workers, w)
	}
	return nil
}

func (s *sale) run(ctx context.Context) error {
	c := &s.config
	if c.hasPool() {
		if err := s.stockPool(ctx); err != nil {
			return err
		}
	}
	gatherHugePages()
	if c.Concurrency == 0 {
		defer reserveMemory(c.Reads + c.Writes)()
	}
	if !wait.For(ctx, time.Until(c.StartAt)) {
		return ctx.Err()
	}
	s.began = s.now()
	errs := make([]error, c.Workers)
	var selling sync.WaitGroup
	for i, w := range s.workers {
		selling.Go(func() {
			if c.Concurrency > 0 {
				w.closedLoop(ctx, (c.Concurrency+i)/c.Workers)
			} else {
				errs[i] = w.openLoop(ctx, s.began+int64(c.Tick)*int64(i)/int64(c.Workers))
			}
		})
	}
	s.watch(&selling)

	// The sale lasts until its last answer. Otherwise a store that fell behind would be credited
	// with the rate that it was offered, and the audit would prove nothing about the last writes.
	for _, w := range s.workers {
		w.await(ctx, 1)
	}
	s.report.Began, s.report.Ended = time.Unix(0, s.began).UTC(), time.Unix(0, s.now()).UTC()

	auditCtx, cancel := context.WithTimeout(ctx, c.AuditWithin)
	defer cancel()
	var auditing sync.WaitGroup
	for _, w := range s.workers {
		auditing.Go(func() {
			w.runAudit(auditCtx)
			if _, opaque := w.store.(TimersHidden); !opaque {
				w.readTimers(auditCtx)
			}
			w.recountClaims(auditCtx)
		})
	}
	if auditing.Wait(); c.hasPool() {
		s.auditPool(auditCtx)
	}
	return errors.Join(append(errs, ctx.Err())...)
}

// gatherHugePages is for the venue's keys. Each request takes some at random, and would wait for the address to be translated.
func gatherHugePages() {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	memory.HugePages{}.Gather(uintptr(stats.HeapSys), func(time.Duration) bool { return true })
}

// reserveMemory keeps the generator's own start out of an open loop's figures. A Go program begins
// with a tiny heap, and at a high rate it would collect a dozen times in the first moments, and take
// a page fault for all that it allocated.
func reserveMemory(rate int) (release func()) {
	const bytesPerRequestASecond, page = 200, 4 << 10
	size := min(rate*bytesPerRequestASecond, 512<<20)
	ballast := make([]byte, size) // never touched: it only puts off the next collection
	room := make([]byte, size)
	for i := 0; i < size; i += page {
		room[i] = 1
	}
	runtime.GC()
	return func() { runtime.KeepAlive(ballast) }
}

// watch gathers the workers' figures once a second until they have stopped sending.
func (s *sale) watch(selling *sync.WaitGroup) {
	over := make(chan struct{})
	go func() {
		selling.Wait()
		close(over)
	}()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for last := s.began; ; {
		select {
		case <-over:
			return
		case <-ticker.C:
		}
		now, fresh := s.now(), s.gather()
		if s.config.Progress != nil {
			s.config.Progress(time.Duration(now-s.began), fresh.summarize(time.Duration(now-last)))
		}
		last = now
	}
}

// gather moves the workers' figures into the report, and returns their sum.
func (s *sale) gather() *Second {
	var sum Second
	for _, w := range s.workers {
		w.mu.Lock()
		seconds, failures := w.tally.take()
		w.mu.Unlock()
		for _, second := range seconds {
			s.report.Timeline.add(second)
			sum.add(second)
		}
		s.report.Failures.addAll(failures)
	}
	return &sum
}

func (s *sale) conclude() (*Report, error) {
	s.gather()
	r := s.report
	r.Config, r.Copies, r.Verdict = s.config, []int{s.config.Copy}, s.checker.verdict
	r.CrossChecked = s.config.Copies == 1
	r.Summary = r.whole()
	for _, w := range s.workers {
		r.Audit.add(w.audit.Audit)
	}
	if s.record != nil {
		if err := s.record.close(&r); err != nil {
			return nil, fmt.Errorf("saving the record: %w", err)
		}
	}
	return &r, nil
}
