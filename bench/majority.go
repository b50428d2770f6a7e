package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/bench/stock"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// batchesUnderWay is how many connections for writes a worker has to each master.
const batchesUnderWay = 2

// majorityStore has Valkey acknowledge a write only once it is on three of five disks. WAITAOF covers all the earlier
// writes of its connection, and holds up the later ones. So writes go in batches, on connections that carry no reads.
type majorityStore struct {
	onsale.Store
	queues  [valkeyMasters]chan pendingWrite
	writers []rueidis.Client
}

type pendingWrite struct {
	op   *onsale.Op
	done chan<- writeResult
}

type writeResult struct {
	outcome onsale.Outcome
	err     error
}

func connectMajority(masters []string, connections int) connector {
	return func(ctx context.Context) (_ onsale.Store, err error) {
		if connections > 0 {
			return nil, errors.New("valkey-majority sends its writes in batches, so it has no unpipelined form")
		}
		s := new(majorityStore)
		if s.Store, err = stock.Rueidis(rueidis.ClientOption{InitAddress: masters}, 0, s.run)(ctx); err != nil {
			return nil, err
		}
		for i := range s.queues {
			s.queues[i] = make(chan pendingWrite, 4096)
		}
		for i := range batchesUnderWay * valkeyMasters {
			master := i % valkeyMasters
			c, err := rueidis.NewClient(rueidis.ClientOption{
				InitAddress: masters[master : master+1], ForceSingleClient: true, PipelineMultiplex: -1, DisableCache: true, DisableRetry: true,
			})
			if err != nil {
				return nil, errors.Join(err, s.Close())
			}
			s.writers = append(s.writers, c)
			go writeBatches(c, s.queues[master])
		}
		return s, nil
	}
}

func (s *majorityStore) run(ctx context.Context, c rueidis.Client, op *onsale.Op) (onsale.Outcome, error) {
	if op.Kind == onsale.Read {
		return luaCommand(ctx, c, op)
	}
	done := make(chan writeResult, 1)
	s.queues[slot.Ensemble(slot.Of(op.Keys[0]), valkeyMasters)] <- pendingWrite{op, done}
	result := <-done
	return result.outcome, result.err
}

// HidesTimers is needed because the embedded Store does not pass that method on.
func (*majorityStore) HidesTimers() {}

// Close must not be called while a write is under way.
func (s *majorityStore) Close() error {
	for _, queue := range s.queues {
		close(queue)
	}
	for _, c := range s.writers {
		c.Close()
	}
	return s.Store.Close()
}

func writeBatches(c rueidis.Client, queue <-chan pendingWrite) {
	for first := range queue {
		batch := takeQueued([]pendingWrite{first}, queue)
		commands := make(rueidis.Commands, 0, len(batch)+2)
		for _, w := range batch {
			commands = append(commands, luaWrite(c, w.op))
		}
		// WAIT asks the replicas how far they are. With WAITAOF alone, an idle master hears that only once a second.
		limit := fmt.Sprint(stock.Timeout.Milliseconds() / 2)
		commands = append(commands, c.B().Arbitrary("WAIT").Args("2", limit).Build(), c.B().Arbitrary("WAITAOF").Args("1", "2", limit).Build())
		ctx, cancel := context.WithTimeout(context.Background(), stock.Timeout)
		replies := c.DoMulti(ctx, commands...)
		cancel()
		disks, err := replies[len(batch)+1].AsIntSlice()
		if err == nil && (len(disks) != 2 || disks[0] < 1 || disks[1] < 2) {
			err = fmt.Errorf("WAITAOF ran out of time with %v", disks)
		}
		for i, w := range batch {
			result := writeResult{onsale.Unsettled, err}
			if err == nil {
				result.outcome, result.err = stock.Written(w.op, replies[i])
			}
			w.done <- result
		}
	}
}

// takeQueued appends the writes that are waiting already.
func takeQueued(batch []pendingWrite, queue <-chan pendingWrite) []pendingWrite {
	for range len(queue) {
		select {
		case w := <-queue:
			batch = append(batch, w)
		default:
			return batch
		}
	}
	return batch
}
