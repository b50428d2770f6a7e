package store

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// A compaction reclaims the space of what has been overwritten or removed. Pebble's own compactions
// are made to keep reads fast, which this store does not need, and keep all their inputs until
// they end, for which a full disk has no room. So the store goes through its keys in order, in
// steps. Each step copies the live keys of a small range to a new table, and has Pebble put that
// in the place of everything else in the range. journal/full-disk.md compares the two.

const (
	// On a disk with room, a compaction starts when the garbage may be half of the rest, and
	// at least minGarbageUnits; or when there are so many checkpoints that they would slow a start.
	minGarbageUnits = 12
	maxCheckpoints  = 200
	// On a full disk any change starts one, but no sooner than this after the last.
	leastRest = 3 * time.Second
	// tablesPerStep bounds what a step reads when few of its keys are live.
	tablesPerStep = 4
)

// Every key in Pebble is between these.
var firstKey, afterLastKey = []byte{0}, []byte{0xff}

// garbage is what has happened since the last compaction began.
type garbage struct {
	checkpoints int
	// removedBytes is a guess at the size of what has been removed.
	removedBytes int64
	// keys is about how many entries all the tables hold.
	keys int64
	// restUntil keeps compactions from taking all of a full disk's time.
	restUntil time.Time
}

// compaction is one that is under way.
type compaction struct {
	began time.Time
	// next is the key at which the next step starts, and bounds those at which later tables do.
	next   []byte
	bounds [][]byte
	// tables is how many bounds there were at first.
	tables int
	// fresh is the size of the checkpoints that it will have absorbed, and keys counts what it copied.
	fresh, keys int64
	// Checkpoints go on meanwhile, and must not fill the disk before it ends. So each byte of
	// theirs adds pace to owed: the bytes that it must get through before the next checkpoint.
	pace, owed int64
}

// allowance returns how many bytes of checkpoints may pile up. Up to three times as much is in
// use when a compaction ends: those, their copies, and the checkpoints made meanwhile.
func (s *space) allowance() int64 {
	fresh := s.fresh.Load()
	outlook, _ := s.outlook()
	slack := min(s.free.Load()+fresh, outlook)
	affordable := max((slack-s.reserve())/3, min(slack, s.needed())/4)
	return max(min(s.worthCompacting(), affordable), s.unit)
}

func (s *space) worthCompacting() int64 {
	return max((s.tables.Load()-s.fresh.Load())/2, minGarbageUnits*s.unit)
}

func (s *Store) compactionDue(urgent bool) bool {
	g, space := &s.garbage, &s.space
	rested := time.Now().After(g.restUntil)
	if space.starved.Load() && !rested {
		return false
	}
	pressing := urgent || rested
	if s.Room() > room.Plenty && g.checkpoints > 0 && pressing {
		return true
	}
	fresh := space.fresh.Load()
	// A reader opens all the checkpoints at once, and more are made while a compaction runs.
	tooMany := g.checkpoints >= min(maxCheckpoints, s.maxOpenFiles/4)
	return tooMany || fresh >= space.allowance() || fresh+g.removedBytes >= space.worthCompacting()
}

func (s *Store) beginCompaction() error {
	if err := s.makeWritable(); err != nil {
		return err
	}
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	space := &s.space
	c := &compaction{began: time.Now(), next: firstKey, fresh: space.fresh.Load()}
	for _, table := range levels[len(levels)-1] {
		c.bounds = append(c.bounds, bytes.Clone(table.Smallest.UserKey))
	}
	c.tables = len(c.bounds)
	meanwhile := max(min(space.allowance(), (space.free.Load()-c.fresh)/2), space.unit)
	// Steps are measured before compression.
	c.pace = max(space.tables.Load(), space.expected.Load())/meanwhile + 1
	s.compaction = c
	s.garbage.checkpoints = 0
	s.garbage.removedBytes = 0
	return nil
}

// compactStep takes one step. If there is no room for it, it ends the compaction: the next one
// starts from the beginning, where keys may have been deleted by then.
func (s *Store) compactStep() error {
	c := s.compaction
	for len(c.bounds) > 0 && bytes.Compare(c.bounds[0], c.next) <= 0 {
		c.bounds = c.bounds[1:]
	}
	span := pebble.KeyRange{Start: c.next, End: afterLastKey}
	if len(c.bounds) >= tablesPerStep {
		span.End = c.bounds[tablesPerStep-1]
	}
	var keys int64
	_, err := s.writeTable(s.space.unit, func(w *sstable.Writer) (err error) {
		keys, span.End, err = s.copyLiveKeys(w, span)
		return err
	})
	if err == nil && keys > 0 {
		_, err = s.db.IngestAndExcise(context.Background(), []string{s.tablePath()}, nil, nil, span)
	} else if err == nil {
		err = errors.Join(s.fs.Remove(s.tablePath()), s.db.Excise(context.Background(), span))
	}
	if err != nil {
		s.endCompaction()
		s.garbage.checkpoints++
		return err
	}

	c.next = span.End
	c.keys += keys
	c.owed = max(c.owed-s.space.unit, -c.pace*s.space.unit)
	s.measureTables()
	if bytes.Equal(c.next, afterLastKey) {
		s.space.fresh.Add(-c.fresh)
		s.garbage.keys = c.keys
		s.endCompaction()
	}
	return nil
}

func (s *Store) endCompaction() {
	took := time.Since(s.compaction.began)
	s.garbage.restUntil = time.Now().Add(min(max(took, leastRest), 10*leastRest))
	s.compaction = nil
}

// copyLiveKeys copies about a unit from the start of a span, and returns where it stopped.
func (s *Store) copyLiveKeys(w *sstable.Writer, span pebble.KeyRange) (keys int64, end []byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return 0, span.End, err
	}
	end = span.End
	var copied, pausedAt int64
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		if copied >= s.stepBytes {
			end = bytes.Clone(it.Key())
			break
		}
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = w.Set(it.Key(), value)
		}
		keys++
		copied += int64(len(it.Key()) + len(value))
		if copied-pausedAt >= 8<<10 {
			pausedAt = copied
			s.pacer.breathe()
			if s.isClosing() {
				err = errClosing
			}
		}
	}
	return keys, end, errors.Join(err, it.Close())
}

// measureTables returns the size of the tables that compactions have made.
func (s *Store) measureTables() (compacted int64) {
	metrics := s.db.Metrics()
	total := metrics.Total()
	// Pebble keeps a table's file for as long as any part of it is in use.
	s.space.tables.Store(total.TablesSize - int64(total.VirtualTablesSize) + int64(metrics.Table.BackingTableSize))
	return metrics.Levels[len(metrics.Levels)-1].TablesSize
}
