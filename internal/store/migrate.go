package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/store/legacy"
)

// A store of format 2 is read into memory, and written out as one round of the snapshot, beside the old files.
// Then legacy.Retire takes the old store away in one step. Before that step the old release can still run, and
// every start begins the migration again. After it the old release refuses the directory, and the rest of its
// files are only in the way.

// Converter makes records of what a store of format 2 holds.
type Converter interface {
	// LoadOld takes in one entry. They come in the order of their keys.
	LoadOld(key, value []byte) error
	// Converted follows the last entry. It returns a source that saves all that there is to the given function.
	Converted(save func(partition int, record []byte)) (Source, error)
	// MayGrowTo is as in Store.Expect.
	MayGrowTo() int64
}

func migrate(dir directory, o Options) error {
	names, err := dir.fs.List(dir.path)
	if err != nil {
		return err
	}
	if legacy.IsCurrent(names) {
		if err := convert(dir, o); err != nil {
			return err
		}
		if err := legacy.Retire(dir.fs, dir.path, dir.sync); err != nil {
			return err
		}
		o.Log.Info("the data directory now has a new format, which earlier releases cannot read", "dir", dir.path, "format", formatVersion)
	} else if !slices.Contains(names, formatName) || !slices.ContainsFunc(names, legacy.Owns) {
		return nil
	}
	// The last process may have died before the old store's end was synced.
	if err := dir.sync(); err != nil {
		return err
	}
	return dir.remove(legacy.Owns)
}

func convert(dir directory, o Options) error {
	if o.Convert == nil {
		return ErrFormat
	}
	o.Log.Info("converting the data directory of an earlier release", "dir", dir.path)
	commits, err := legacy.Read(dir.fs, dir.path, func(key, value []byte) error {
		if err := o.Convert.LoadOld(key, value); err != nil {
			return rejection{err}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var batch *Batch
	source, err := o.Convert.Converted(func(partition int, record []byte) { batch.Save(partition, record) })
	if err != nil {
		return rejection{err}
	}
	s := newStore(dir, o)
	eachBatch := func(use func() error) error {
		for cursor := snapshot.Cursor(0); !cursor.Laps(0); cursor += batch.advance {
			batch = new(Batch)
			batch.addSlice(source, cursor, int(s.space.unit/2))
			if err := use(); err != nil {
				return err
			}
		}
		return nil
	}
	var bytes int64
	_ = eachBatch(func() error { bytes += int64(batch.Len() + 2*blockBytes); return nil })
	s.space.held.Store(bytes)
	// One segment is for the end of the last, and one for the copy of the last frame that the first start makes.
	needed := bytes + 2*int64(s.space.segmentBytes(0))

	if short := s.shortfallAfterConversion(bytes, o.Convert.MayGrowTo()); short > 0 {
		return rejection{fmt.Errorf("data directory %s has not been upgraded, because this release reserves room for the confirms of holds, and would have to refuse some: "+
			"free %d MiB on its disk, and start again, or run the earlier release, which still can", dir.path, short>>20+1)}
	}

	// The numbers go on from the old store's, since the two share their witness.
	s.log.start, s.log.last, s.log.head.salt = commits+1, commits, newSalt()
	err = s.makeRoomToConvert(needed)
	if err == nil {
		err = errors.Join(eachBatch(func() error { return s.log.append(batch, true) }), s.closeFiles())
	}
	if err == nil {
		err = dir.writeFormat(s.log.head.salt)
	}
	if err == nil && o.Converted != nil {
		err = o.Converted()
	}
	if isNoRoom(err) {
		err = errors.Join(err, dir.remove(isOfThisFormat))
		return fmt.Errorf("to be converted to this release's format it needs %d MiB of free space, which it will mostly give back; "+
			"free that much outside this directory, and start again, or run the earlier release, which still can: %w", needed>>20+2, err)
	}
	return err
}

// shortfallAfterConversion returns by how much the store would be overfull once the old files are gone, if its holds are to blame.
func (s *Store) shortfallAfterConversion(held, mayGrowTo int64) int64 {
	names, err := s.dir.fs.List(s.dir.path)
	if err != nil || mayGrowTo <= held || s.ballast.measure(true) != nil {
		return 0
	}
	var freed int64
	for _, name := range names {
		if info, err := s.dir.fs.Stat(s.dir.join(name)); err == nil {
			freed += info.Size()
		}
	}
	s.space.expected.Store(mayGrowTo)
	defer s.space.expected.Store(0)
	return mayGrowTo - s.space.brim() - freed - legacy.BallastBytes(names, s.space.unit)
}

func isOfThisFormat(name string) bool {
	return name == formatName || name == temporaryName || segmentNamed(name) != nil
}

// makeRoomToConvert gives up the old store's ballast only if that is both needed and enough.
func (s *Store) makeRoomToConvert(needed int64) error {
	// An earlier attempt may be out of date, since the old release may have run again.
	if err := errors.Join(s.dir.remove(isOfThisFormat), s.dir.sync()); err != nil {
		return err
	}
	names, err := s.dir.fs.List(s.dir.path)
	if err != nil {
		return err
	}
	_ = s.ballast.measure(true)
	if free := s.space.unclaimed.Load(); free+legacy.BallastBytes(names, s.space.unit) < needed {
		return syscall.ENOSPC
	} else if free < needed {
		if err := errors.Join(s.dir.remove(legacy.IsBallast), s.dir.sync()); err != nil {
			return err
		}
	}
	return s.ballast.grow(needed)
}
