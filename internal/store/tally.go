package store

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/codec"
)

// Pebble takes damage in its manifest, or near the end of its log, for a write that a crash
// cut short, and does not miss a log that is gone. It then opens with commits missing. Two
// records catch that.
//
// The tally is merged into every batch, so a commit missing from the middle leaves its count
// short of its last number. The witness is a file that is given each commit's number once
// that commit is durable, so a commit missing from the end leaves the tally behind it. The
// witness is synced only on Close: a power cut can make it forget, but never accuse falsely.
type tally struct{ count, last uint64 }

var tallyKey = []byte{'t'}

const witnessName = "WITNESS"

var tallyMerger = &pebble.Merger{
	Name: "tutti.tally.1",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		t := new(tally)
		return t, t.MergeNewer(value)
	},
}

func (t tally) encode() []byte { return codec.AppendUint(codec.AppendUint(nil, t.count), t.last) }

// MergeNewer implements pebble.ValueMerger.
func (t *tally) MergeNewer(value []byte) error {
	r := codec.NewReader(value)
	t.count += r.Uint()
	t.last = max(t.last, r.Uint())
	return r.Finish()
}

// MergeOlder implements pebble.ValueMerger.
func (t *tally) MergeOlder(value []byte) error { return t.MergeNewer(value) }

// Finish implements pebble.ValueMerger.
func (t *tally) Finish(bool) ([]byte, io.Closer, error) { return t.encode(), nil, nil }

// audit checks that no commit is missing, and opens the witness.
func (s *Store) audit() error {
	var t tally
	value, closer, err := s.db.Get(tallyKey)
	if err == nil {
		err = errors.Join(t.MergeNewer(value), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	s.witness, err = s.fs.OpenReadWrite(s.fs.PathJoin(s.dir, witnessName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	witnessed, err := s.witnessed()
	if s.commits = max(t.last, witnessed); err == nil && t.count != s.commits {
		err = fmt.Errorf("only %d of its %d commits are left", t.count, s.commits)
	}
	if err == nil {
		err = syncDir(s.fs, s.dir)
	}
	if err != nil {
		return errors.Join(err, s.witness.Close())
	}
	return nil
}

// testify writes the number and its complement, so that a torn write says nothing.
func (s *Store) testify() error {
	_, err := s.witness.WriteAt(codec.AppendFixed(codec.AppendFixed(nil, s.commits), ^s.commits), 0)
	return err
}

func (s *Store) witnessed() (uint64, error) {
	var b [16]byte
	n, err := s.witness.ReadAt(b[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	r := codec.NewReader(b[:n])
	if commits := r.Fixed(); r.Fixed() == ^commits {
		return commits, nil
	}
	return 0, nil
}
