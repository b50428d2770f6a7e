// Package stock runs a sale through clients that are not Tutti's own.
package stock

import (
	"context"
	"time"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

// blockingStore drives a client whose calls block. Goroutines are reused and a second's requests
// share a context, so that the adapter adds as little as it can to the cost of a stock client.
type blockingStore struct {
	// do appends to op.Found for a read, of which an error means NotApplied whatever the outcome.
	do      func(context.Context, *onsale.Op) (onsale.Outcome, error)
	release func()
	jobs    chan job

	ctx     context.Context
	renewAt time.Time
}

type job struct {
	ctx context.Context
	op  *onsale.Op
}

// Timeout is the deadline of each request.
const Timeout = 5 * time.Second

// Blocking returns a store that calls do for each request, and release when it is closed.
func Blocking(release func(), do func(context.Context, *onsale.Op) (onsale.Outcome, error)) onsale.Store {
	return &blockingStore{do: do, release: release, jobs: make(chan job)}
}

func (s *blockingStore) Start(ops []*onsale.Op) {
	if now := time.Now(); now.After(s.renewAt) {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout+time.Second)
		context.AfterFunc(ctx, cancel)
		s.ctx, s.renewAt = ctx, now.Add(time.Second)
	}
	for _, op := range ops {
		select {
		case s.jobs <- job{s.ctx, op}:
		default:
			go s.work(job{s.ctx, op})
		}
	}
}

func (s *blockingStore) work(j job) {
	for ok := true; ok; j, ok = <-s.jobs {
		j.op.Found = j.op.Found[:0]
		outcome, err := s.do(j.ctx, j.op)
		if err != nil && j.op.Kind == onsale.Read {
			outcome = onsale.NotApplied
		}
		j.op.Finish(outcome, err)
	}
}

func (*blockingStore) HidesTimers() {}

func (s *blockingStore) Close() error {
	close(s.jobs)
	s.release()
	return nil
}
