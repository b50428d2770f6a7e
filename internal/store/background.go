package store

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// One goroutine makes the checkpoints and the steps of compactions, one at a time.

const (
	// lookEvery is how often it looks at the free space, and tries again what found no room.
	lookEvery = time.Second
	// A log that removes something is checkpointed after this long, however little it holds.
	// Only then can the space come back.
	removalDelay         = 20 * time.Second
	removalDelayWhenFull = 2 * time.Second
)

// errClosing ends a piece of work that Close has interrupted.
var errClosing = errors.New("the store is closing")

// startBackground is put off until the first Scan has ended. Opening Pebble for writing may
// have to wait for room, and a node with none must still be able to read its data.
func (s *Store) startBackground() {
	s.started.Do(func() {
		s.background.Go(func() {
			// A failure blows the fuse, which fails the next commit.
			_ = s.fuse.run(s.maintain)
			s.announceProgress()
		})
	})
}

func (s *Store) maintain() error {
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for !s.isClosing() && s.fuse.check() == nil {
		worked, err := s.workOnce()
		s.announceProgress()
		if err = unlessNoRoom(err); err != nil && !errors.Is(err, errClosing) {
			return err
		}
		if worked {
			s.wakeBackground()
		}
		select {
		case <-s.wake:
		case <-s.closing:
		case <-look.C:
			if err := s.syncWitness(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) wakeBackground() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// announceProgress wakes a commit that is waiting for a checkpoint.
func (s *Store) announceProgress() {
	select {
	case s.progress <- struct{}{}:
	default:
	}
}

func (s *Store) isClosing() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// workOnce does the most pressing piece of work, and reports whether it finished one.
func (s *Store) workOnce() (bool, error) {
	s.work.Lock()
	defer s.work.Unlock()
	space := &s.space
	s.measureFree()
	if space.free.Load() >= recoveredUnits*space.unit && s.other.empty() {
		space.starved.Store(false)
	}
	if s.compaction == nil && !space.starved.Load() {
		s.holdRoom(2 * space.unit)
	}
	checkpointDue := s.checkpointDue()
	compactFirst := checkpointDue && !s.roomToCheckpointAndCompact()
	if s.compaction == nil && s.compactionDue(compactFirst) {
		if err := s.beginCompaction(); err != nil {
			return false, err
		}
	}

	compacting := s.compaction != nil
	behind := compacting && (compactFirst || s.compaction.owed > 0)
	s.pacer.hurry.Store(s.Room() > room.Plenty || space.logUsed.Load() > 2*space.unit || behind && checkpointDue)
	var err error
	switch {
	case checkpointDue && !behind:
		err = s.checkpoint()
		if isNoRoom(err) && compacting {
			err = s.compactStep() // which may make the room
		}
	case compacting:
		err = s.compactStep()
	default:
		return false, nil
	}
	return err == nil, err
}

// roomToCheckpointAndCompact reports whether a compaction could still be finished after the next
// checkpoint. As long as that holds, garbage alone can never fill the disk.
func (s *Store) roomToCheckpointAndCompact() bool {
	space := &s.space
	checkpoint := int64(len(s.other.changes))
	if s.other.empty() {
		checkpoint = space.logUsed.Load()
	}
	copies := space.fresh.Load() + checkpoint
	if c := s.compaction; c != nil {
		// What it has copied already needs no more room. The checkpoints made meanwhile do.
		copies -= c.fresh - c.fresh*int64(len(c.bounds)+1)/int64(c.tables+1)
	}
	return space.free.Load() >= checkpoint+copies+2*space.unit
}

func (s *Store) checkpointDue() bool {
	if !s.other.empty() || s.space.logUsed.Load() >= s.space.unit {
		return true
	}
	delay := removalDelay
	if s.Room() > room.Plenty {
		delay = removalDelayWhenFull
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	since := s.current.removesSince
	return !since.IsZero() && time.Since(since) >= delay
}

// makeWritable opens Pebble again, for writing, unless that has been done.
func (s *Store) makeWritable() error {
	if s.writable {
		return nil
	}
	err := s.db.Close()
	s.db = nil
	if err != nil {
		return err
	}
	s.db, err = pebble.Open(s.dir, s.tuning())
	s.writable = true
	if err != nil {
		// There is nothing to go back to, so this must not pass for a want of room.
		return errors.New(err.Error())
	}
	return nil
}

// Checkpoints and compactions need a few percent of a core on average, but left alone they take
// a whole one in bursts, and on a small machine clients queue behind them. So they work in
// slices, and rest between them unless they are falling behind.
const (
	workSlice = 200 * time.Microsecond
	rest      = 800 * time.Microsecond
)

type pacer struct {
	hurry atomic.Bool
	// space, unless nil, tells when the current log will soon need its own checkpoint.
	space  *space
	restAt time.Time
}

// behind reports whether there is no time to rest. It looks at the log afresh each time, because a
// checkpoint is begun by a full log, which it then replaces with an empty one.
func (p *pacer) behind() bool {
	return p.hurry.Load() || p.space != nil && p.space.logUsed.Load() >= p.space.unit*3/4
}

// breathe is called often by paced work.
func (p *pacer) breathe() {
	if !p.behind() && time.Until(p.restAt) <= 0 {
		time.Sleep(rest)
		p.restAt = time.Now().Add(workSlice)
	}
}
