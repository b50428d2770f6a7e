package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/codec"
)

// Damage near the end of a log, or of Pebble's manifest, looks just like a write that a crash
// cut short. Two things tell them apart. Commits are numbered, so none can go missing between
// the checkpoints and the logs. And the witness is a file that is given each commit's number
// once that commit is durable, so none can go missing from the end. The witness is synced only
// on Close: a power cut can make it forget, but never accuse falsely.
const witnessName = "WITNESS"

var logNames = [2]string{"commits-a.log", "commits-b.log"}

var errFormat = errors.New("the store was written by another release; run that one")

// load opens everything, and leaves every commit in Pebble and both logs free.
func (s *Store) load() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	s.options = s.tuning()
	s.options.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool {
		return name == witnessName || name == logNames[0] || strings.HasSuffix(name, ".sst")
	})
	if s.db, err = pebble.Open(s.dir, s.options); err != nil {
		return err
	}
	s.options.EnsureDefaults()
	if err := s.recover(); err != nil {
		return errors.Join(err, s.closeFiles())
	}
	return nil
}

func (s *Store) recover() error {
	at, found, err := s.readPosition()
	if err != nil {
		return err
	}
	if s.commits, s.salt = at.commits, at.salt; !found {
		s.salt = rand.Uint32()
	}
	for i, name := range logNames {
		if s.logs[i], err = openLog(s.fs, s.fs.PathJoin(s.dir, name), s.salt); err != nil {
			return err
		}
		if !found && s.logs[i].size > 0 {
			return errors.New("it has a log but no checkpoint")
		}
	}
	if s.witness, err = s.fs.OpenReadWrite(s.fs.PathJoin(s.dir, witnessName), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	witnessed, err := s.witnessed()
	if err != nil {
		return err
	}

	// Either log may be the older, so the first is read again after the second.
	var image []byte
	newest := witnessed
	for _, l := range [...]*logFile{s.logs[0], s.logs[1], s.logs[0]} {
		for number, record := range records(l.image) {
			if newest = max(newest, number); number == s.commits+1 {
				image, s.commits = append(image, record...), number
			}
		}
	}
	if s.commits < newest {
		return fmt.Errorf("only %d of its %d commits are left", s.commits, newest)
	}
	s.logs[0].image, s.logs[1].image = nil, nil
	if err := syncDir(s.fs, s.dir); err != nil {
		return err
	}
	// A new store needs a checkpoint even of nothing, to save its salt.
	if found && len(image) == 0 {
		return nil
	}
	return s.checkpoint(image, s.commits)
}

// testify writes the number and its complement, so that a torn write says nothing.
func (s *Store) testify() error {
	_, err := s.witness.WriteAt(codec.AppendFixed(codec.AppendFixed(s.testimony[:0], s.commits), ^s.commits), 0)
	return err
}

func (s *Store) witnessed() (uint64, error) {
	n, err := s.witness.ReadAt(s.testimony[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	r := codec.NewReader(s.testimony[:n])
	if commits := r.Fixed(); r.Fixed() == ^commits {
		return commits, nil
	}
	return 0, nil
}
