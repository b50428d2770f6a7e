package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/codec"
)

// A checkpoint moves log records into Pebble. It sorts them, keeps the last change of each key,
// and hands Pebble one finished table, which costs a fraction of inserting them one by one. The
// same table says which commit it reaches, so both take effect together.

const (
	formatVersion = 1
	// The caller's keys are stored after dataPrefix, which sorts before positionKey.
	dataPrefix  = 'd'
	positionKey = "p"

	tableName = "checkpoint.sst"
)

// position is how far the checkpoints have got.
type position struct {
	commits uint64
	salt    uint32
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
		return p, false, errFormat
	}
	return position{r.Uint(), uint32(r.Uint())}, true, r.Finish()
}

// checkpoint makes the records in an image durable in Pebble. They end with the given commit.
func (s *Store) checkpoint(image []byte, commits uint64) error {
	points, ranges, err := index(image, &s.checkpoints)
	if err != nil {
		return err
	}
	path := s.fs.PathJoin(s.dir, tableName)
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	err = errors.Join(writePoints(w, image, points, ranges, &s.checkpoints), writeRanges(w, image, ranges),
		w.Set([]byte(positionKey), position{commits, s.salt}.encode()), w.Close())
	if err != nil {
		return err
	}
	return s.db.Ingest(context.Background(), []string{path})
}

// writePoints writes the last change of each key, unless a range has removed it since. Within
// one table, Pebble's ranges hide only what older tables hold.
func writePoints(w *sstable.Writer, image []byte, points, ranges []sorted, pace *pacer) error {
	var covering []sorted
	stored := []byte{dataPrefix}
	for p := range lastOfEachKey(image, points, pace) {
		c := p.change(image)
		stored = append(stored[:1], c.key...)
		for len(ranges) > 0 && bytes.Compare(ranges[0].key(image), c.key) <= 0 {
			covering, ranges = append(covering, ranges[0]), ranges[1:]
		}
		covering = slices.DeleteFunc(covering, func(r sorted) bool { return bytes.Compare(r.change(image).value, c.key) <= 0 })
		var err error
		switch {
		case slices.ContainsFunc(covering, func(r sorted) bool { return r.at > p.at }):
		case c.kind == set:
			err = w.Set(stored, c.value)
		default:
			err = w.Delete(stored)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
		if err := w.DeleteRange(append([]byte{dataPrefix}, from...), append([]byte{dataPrefix}, to...)); err != nil {
			return err
		}
	}
	return nil
}
