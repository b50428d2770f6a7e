package store

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// A checkpoint moves a log's commits into Pebble. It sorts them, keeps the last change of each key,
// and hands Pebble one finished table, which costs a fraction of inserting them one by one. The
// same table says which commit it reaches, so both take effect together.

const (
	formatVersion = 2
	// The caller's keys are stored after dataPrefix, which sorts before positionKey.
	dataPrefix  = 'd'
	positionKey = "p"

	tableName = "table.tmp"
)

// position is how far the checkpoints have got.
type position struct {
	commits uint64
	salt    uint64
}

func (p position) encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, formatVersion), p.commits), p.salt)
}

func (s *Store) readPosition() (p position, found bool, err error) {
	value, closer, err := s.db.Get([]byte(positionKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return p, false, nil
	} else if err != nil {
		return p, false, err
	}
	defer closer.Close()
	r := codec.NewReader(value)
	if r.Uint() != formatVersion {
		return p, false, ErrFormat
	}
	return position{r.Uint(), r.Uint()}, true, r.Finish()
}

// checkpoint empties the other log into Pebble. If that is empty already, the logs change places first.
func (s *Store) checkpoint() error {
	if s.other.empty() {
		s.mu.Lock()
		s.current, s.other = s.other, s.current
		s.space.otherUsed.Store(int64(s.other.used))
		s.publishLog()
		s.mu.Unlock()
		s.announceProgress()
	}
	if s.other.empty() {
		s.other.rewind()
		return nil
	}
	if err := s.makeWritable(); err != nil {
		return err
	}
	if err := s.ingestChanges(s.other.changes, s.other.last); err != nil {
		return err
	}
	s.other.rewind()
	s.measureFree()
	s.space.otherUsed.Store(0)
	return s.shrinkOtherLog()
}

// shrinkOtherLog gives back what a log took while its checkpoint was late, or for one huge batch.
// The file is cut and not replaced, since another program could take the space of a new one.
func (s *Store) shrinkOtherLog() error {
	largest := (maxLogUnits + 1) * s.space.unit
	if s.Room() > room.Plenty {
		largest = (reservedLogUnits + 1) * s.space.unit
	}
	if int64(s.other.size) <= largest {
		return nil
	}
	return s.other.cut(int(reservedLogUnits * s.space.unit))
}

// ingestChanges makes an image durable in Pebble. It ends with the given commit.
func (s *Store) ingestChanges(image []byte, commits uint64) error {
	var ranges []sorted
	var sets, deletes int64
	size, err := s.writeTable(int64(len(image)), func(w *sstable.Writer) (err error) {
		var points []sorted
		if points, ranges, err = index(image, &s.pacer); err != nil {
			return err
		}
		if sets, deletes, err = writePoints(w, image, points, ranges, &s.pacer); err != nil {
			return err
		}
		return errors.Join(writeRanges(w, image, ranges), w.Set([]byte(positionKey), position{commits, s.salt}.encode()))
	})
	if err != nil {
		return err
	}
	if err := s.db.Ingest(context.Background(), []string{s.tablePath()}); err != nil {
		return err
	}

	s.measureTables()
	s.space.fresh.Add(size)
	if c := s.compaction; c != nil {
		c.owed += c.pace * size
	}
	g := &s.garbage
	g.checkpoints++
	g.keys += sets
	g.removedBytes += min(deletes, g.keys) * (s.space.tables.Load() / max(g.keys, 1))
	for _, r := range ranges {
		c := r.change(image)
		removed, err := s.db.EstimateDiskUsage(storedKey(c.key), storedKey(c.value))
		if err != nil {
			return err
		}
		g.removedBytes += int64(removed)
	}
	return nil
}

func storedKey(key []byte) []byte { return append([]byte{dataPrefix}, key...) }

func (s *Store) tablePath() string { return s.fs.PathJoin(s.dir, tableName) }

// writeTable leaves a synced table at tablePath, and returns its size. If it fails it leaves nothing.
// The keys and values take about the given number of bytes.
func (s *Store) writeTable(about int64, fill func(*sstable.Writer) error) (size int64, err error) {
	options := s.tuning()
	options.EnsureDefaults()
	err = s.withRoom(about+s.space.unit/2, func() error {
		// A crash may have left this name linked to a table that is in use.
		if err := s.fs.Remove(s.tablePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		file, err := s.fs.Create(s.tablePath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		output := &tableFile{file: file, buffer: bufio.NewWriterSize(file, 256<<10)}
		w := sstable.NewWriter(output, options.MakeWriterOptions(0, s.db.TableFormat()))
		err = errors.Join(fill(w), w.Close())
		if err = errors.Join(err, output.finish()); err != nil {
			return errors.Join(err, s.fs.Remove(s.tablePath()))
		}
		size = output.size
		return nil
	})
	return size, err
}

// tableFile is where Pebble's writer puts a table. It keeps a failure until finish, so that the
// writer always runs to its end and frees what it holds.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
	size   int64
}

func (f *tableFile) Write(b []byte) error {
	_, _ = f.buffer.Write(b) // Flush returns the error.
	f.size += int64(len(b))
	return nil
}

func (f *tableFile) Finish() error { return nil }
func (f *tableFile) Abort()        {}

func (f *tableFile) finish() error {
	err := f.buffer.Flush()
	if err == nil {
		err = f.file.Sync()
	}
	return errors.Join(err, f.file.Close())
}

// writePoints writes the last change of each key, unless a range has removed it since. Within
// one table, Pebble's ranges hide only what older tables hold.
func writePoints(w *sstable.Writer, image []byte, points, ranges []sorted, pace *pacer) (sets, deletes int64, err error) {
	var covering []sorted
	stored := []byte{dataPrefix}
	for p := range lastOfEachKey(image, points, pace) {
		c := p.change(image)
		stored = append(stored[:1], c.key...)
		for len(ranges) > 0 && bytes.Compare(ranges[0].key(image), c.key) <= 0 {
			covering, ranges = append(covering, ranges[0]), ranges[1:]
		}
		covering = slices.DeleteFunc(covering, func(r sorted) bool { return bytes.Compare(r.change(image).value, c.key) <= 0 })
		switch {
		case slices.ContainsFunc(covering, func(r sorted) bool { return r.at > p.at }):
		case c.kind == set:
			sets++
			err = w.Set(stored, c.value)
		default:
			deletes++
			err = w.Delete(stored)
		}
		if err != nil {
			return 0, 0, err
		}
	}
	return sets, deletes, nil
}

// writeRanges joins ranges that overlap, as Pebble requires.
func writeRanges(w *sstable.Writer, image []byte, ranges []sorted) error {
	for len(ranges) > 0 {
		from, to := ranges[0].key(image), ranges[0].change(image).value
		for ; len(ranges) > 0 && bytes.Compare(ranges[0].key(image), to) <= 0; ranges = ranges[1:] {
			if end := ranges[0].change(image).value; bytes.Compare(end, to) > 0 {
				to = end
			}
		}
		if err := w.DeleteRange(storedKey(from), storedKey(to)); err != nil {
			return err
		}
	}
	return nil
}
