package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

const (
	// lookEvery is how often the keeper looks at the free space and the files, and syncs the witness.
	lookEvery = time.Second
	// ballastSegments is what the ballast has beyond all that is promised. With that much, a store whose disk another
	// program has filled is not even exhausted.
	ballastSegments = 20
	// readySegments is how many of them a busy store keeps written all through.
	readySegments = 2
	// returnedPerTurn is how much surplus ballast, once written, a store removes about once a second, unless its disk is short of room.
	// A filesystem that discards freed blocks holds up every sync meanwhile, for about a millisecond a megabyte, and a large delete frees gigabytes.
	returnedPerTurn = maxUnitBytes
)

// keeper is the store's one goroutine, which does what no commit should wait for.
type keeper struct {
	store *Store
	// work is held for each piece of work.
	work            sync.Mutex
	started, closed sync.Once
	running         sync.WaitGroup
	// moved has a token when the log has gone on in another segment.
	moved, closing chan struct{}
}

// start is put off until the store knows the size of its data. Before that it would give its ballast away.
func (k *keeper) start() { k.started.Do(func() { k.running.Go(k.run) }) }

func (k *keeper) stop() {
	k.started.Do(func() {})
	k.closed.Do(func() { close(k.closing) })
	k.running.Wait()
}

func (k *keeper) wake() { wait.Wake(k.moved) }

func (k *keeper) run() {
	s := k.store
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	turn := time.NewTimer(lookEvery)
	defer turn.Stop()
	var scrub scrubber
	for s.fuse.check() == nil {
		var err error
		select {
		case <-k.moved:
			err = k.tend(true)
		case <-look.C:
			s.fuse.blow(s.syncWitness())
			s.fuse.blow(scrub.look(s))
			err = k.tend(false)
		case <-turn.C:
			// Stores that share a disk have often started together, and their stalls would add up.
			turn.Reset(lookEvery/2 + rand.N(lookEvery))
			err = k.newTurn()
		case <-k.closing:
			return
		}
		// A failure fails the next commit.
		s.fuse.blow(unlessNoRoom(err))
	}
}

// newTurn goes on removing a surplus, if the last turn may have left some.
func (k *keeper) newTurn() error {
	if k.store.ballast.returned.Swap(0) < returnedPerTurn {
		return nil
	}
	return k.tend(false)
}

func (k *keeper) tend(busy bool) error {
	k.work.Lock()
	defer k.work.Unlock()
	b := &k.store.ballast
	if busy {
		if err := b.prepare(); err != nil {
			return err
		}
	}
	return b.resize(2 * b.space.unit)
}

// wanted returns the size that the ballast should have.
func (b *ballast) wanted() int64 {
	space := b.space
	log, held := space.log.Load(), space.held.Load()
	// Whatever the changes have added must be copied before they are freed.
	copies := max(held-log.snapshot, min(held, log.changes()))
	// What is expected has been promised, so no other program may take its room either.
	promised := space.expected.Load() - held
	return ballastSegments*max(log.grain, int64(space.segmentBytes(0))) + copies + promised
}

// resize gives the ballast the size that it should have, as far as that leaves the given number of bytes free.
func (b *ballast) resize(leave int64) error {
	space := b.space
	if err := b.retry(); err != nil {
		return err
	}
	_ = b.measure(true)
	wanted := b.wanted()
	roomy := space.unclaimed.Load() > wanted+space.reserve()
	if roomy {
		// Those that were made for a much smaller store would split its commits.
		least := space.segmentBytes(0) / 2
		b.removeEach(func(spare []*segment) int {
			return slices.IndexFunc(spare, func(s *segment) bool { return s.capacity < least })
		})
	}
	inTurn := func(spare []*segment, i int) int {
		if i < 0 || roomy && b.returned.Load() >= returnedPerTurn {
			return -1
		}
		b.returned.Add(int64(spare[i].size))
		return i
	}
	if b.size() > wanted+wanted/4 {
		b.removeEach(func(spare []*segment) int {
			if b.bytes <= wanted+space.unit {
				return -1
			}
			return inTurn(spare, 0)
		})
	}
	// A surplus saves making segments again, so it is of use only as far as the log can grow into it.
	useful := wanted + space.leeway()
	b.removeEach(func(spare []*segment) int {
		if b.bytes <= useful {
			return -1
		}
		return inTurn(spare, slices.IndexFunc(spare, func(s *segment) bool { return b.bytes-int64(s.capacity) >= wanted }))
	})
	err := b.grow(min(wanted, b.size()+space.unclaimed.Load()-leave))
	_ = b.measure(true)
	return err
}

// prepare writes zeroes over the segments that come next, if they are new. Otherwise commits would make the files
// grow, and each of those would wait for the filesystem's journal.
func (b *ballast) prepare() error {
	for range readySegments {
		s := b.pick(func(spare []*segment) int {
			// The last is left, in case a commit needs it meanwhile.
			i := len(spare) - 1
			for i > 0 && spare[i].size == spare[i].capacity {
				i--
			}
			if i == 0 || len(spare)-i > readySegments {
				return -1
			}
			return i
		})
		if s == nil {
			return nil
		}
		err := b.writeZeroes(s)
		if b.put(s); err != nil {
			return err
		}
	}
	return nil
}

var zeroes = sync.OnceValue(func() []byte { return aligned(maxGrowth) })

// writeZeroes takes small steps, since the disk may make a commit wait for the one under way.
func (b *ballast) writeZeroes(s *segment) error {
	file, err := b.dir.reopen(s.name())
	if err != nil {
		return err
	}
	bypassCache(file)
	at := s.size / blockBytes * blockBytes
	for ; at+maxGrowth < s.capacity && err == nil; at += maxGrowth {
		_, err = file.WriteAt(zeroes(), int64(at))
	}
	if err == nil {
		err = writeAndSync(file, zeroes()[:s.capacity-at], at)
	}
	if err == nil {
		s.size = s.capacity
	}
	return errors.Join(err, file.Close())
}
