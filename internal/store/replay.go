package store

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/codec"
)

const (
	// chunkBytes is about how much of the log is handed to the goroutines at a time, and chunksAhead how
	// far one of them may fall behind.
	chunkBytes  = 1 << 20
	chunksAhead = 16
)

// Replay visits the records that Open found, until visit fails. The slices are valid during the call. It must
// come before the first Commit.
//
// Each partition is visited in order, on one goroutine: partition zero alone, and then the others at the
// same time. The log may begin at any batch that the snapshot has lapped.
func (s *Store) Replay(visit func(partition int, record []byte) error) error {
	err := s.replay(1, func(_, partition int) bool { return partition == 0 }, visit)
	if workers := readers(); err == nil {
		err = s.replay(workers, func(worker, partition int) bool { return partition > 0 && partition%workers == worker }, visit)
	}
	if err != nil {
		return s.unreadable(err)
	}
	return nil
}

// replay shows every chunk to every worker, which skips the records that are not its own. With one worker for
// each core that costs little, and nothing has to be copied or sorted.
func (s *Store) replay(workers int, takes func(worker, partition int) bool, visit func(int, []byte) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	queues := make([]chan []byte, workers)
	for worker := range queues {
		queues[worker] = make(chan []byte, chunksAhead)
		group.Go(func() error {
			for chunk := range queues[worker] {
				r := codec.NewReader(chunk)
				for r.More() {
					partition, record := int(uint32(r.Uint())), r.Bytes()
					if r.Err() != nil {
						return r.Err()
					}
					if !takes(worker, partition) {
						continue
					}
					if err := visit(partition, record); err != nil {
						return rejection{err}
					}
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer func() {
			for _, queue := range queues {
				close(queue)
			}
		}()
		return s.readCommits(func(chunk []byte) error {
			for _, queue := range queues {
				select {
				case queue <- chunk:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
	})
	return group.Wait()
}

// readCommits hands over the records of every whole commit. It uses a chunk again once a queue's worth of later
// ones, and one more, have been taken: by then every worker has gone on from it.
func (s *Store) readCommits(deliver func(chunk []byte) error) (err error) {
	var (
		in              *segment
		contents, chunk []byte
		// whole is how much of the chunk is whole commits. If begun is set, the first parts of another follow.
		whole     int
		begun     bool
		delivered [][]byte
	)
	for _, f := range s.found {
		if f.part&hasEarlier == 0 {
			// A crash may have cut the last commit short.
			chunk = chunk[:whole]
		} else if !begun {
			continue // The log starts within a commit that the snapshot has lapped.
		}
		if f.segment != in {
			if contents, err = f.segment.read(s.dir, contents); err != nil {
				return err
			}
			in = f.segment
		}
		records, err := f.recordsIn(contents, s.log.head.salt)
		if err != nil {
			return err
		}
		chunk = append(chunk, records...)
		if begun = f.part&hasLater != 0; begun {
			continue
		}
		if whole = len(chunk); whole >= chunkBytes {
			if err := deliver(chunk); err != nil {
				return err
			}
			if cap(chunk) > maxUnitBytes {
				chunk = nil
			}
			delivered, chunk, whole = append(delivered, chunk), nil, 0
			if len(delivered) > chunksAhead+1 {
				chunk, delivered = delivered[0][:0], delivered[1:]
			}
		}
	}
	return deliver(chunk[:whole])
}
