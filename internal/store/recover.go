package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Damage must not pass for a write that a crash cut short. Commits are numbered, and every whole
// frame in the logs is found wherever it lies, so none can go missing before a later one. And the
// witness is a file that is given each commit's number once that commit is durable, so none can
// go missing from the end. The witness is synced within a second, not with the commit: a power
// cut can make it forget, but never accuse falsely.
const witnessName = "WITNESS"

var logNames = [2]string{"commits-a.log", "commits-b.log"}

// ErrFormat means that the store is whole, but in a format that this release cannot read.
var ErrFormat = errors.New("the store was written by another release; run that one")

// load opens everything. Unless the store is new, that needs no space but what it has set aside (see
// writeAgain), and changes nothing that a damaged store might still hold.
func (s *Store) load() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	// The logs are made only after the first checkpoint. Until then there is nothing to lose.
	isNew := !slices.ContainsFunc(names, func(name string) bool { return name == witnessName || slices.Contains(logNames[:], name) })
	hasTables := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	// The last process may have died between a rename and the sync of the directory.
	if err := syncDir(s.fs, s.dir); err != nil {
		return err
	}
	options := s.tuning()
	options.ReadOnly = !isNew
	options.ErrorIfNotExists = hasTables
	if s.db, err = pebble.Open(s.dir, options); err != nil {
		return err
	}
	s.writable = isNew
	if err := s.recover(isNew); err != nil {
		return errors.Join(err, s.closeFiles())
	}
	return nil
}

func (s *Store) recover(isNew bool) error {
	at, found, err := s.readPosition()
	switch {
	case err != nil:
		return err
	case !found && !isNew:
		return errors.New("it has a log but no checkpoint")
	case isNew && at.commits > 0:
		return errors.New("its logs are missing")
	}
	s.commits = at.commits
	s.salt = at.salt
	if !found {
		// A new store needs a checkpoint even of nothing, to save its salt.
		s.salt = rand.Uint64() | 1
		if err := s.ingestChanges(nil, 0); err != nil {
			return err
		}
	}
	if err := s.recoverLogs(); err != nil {
		return err
	}
	return syncDir(s.fs, s.dir)
}

// recoverLogs leaves the logs as they were: the newer goes on, and the older awaits its checkpoint.
func (s *Store) recoverLogs() (err error) {
	if s.witness, err = s.fs.OpenReadWrite(s.fs.PathJoin(s.dir, witnessName), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	witnessed, err := s.witnessed()
	if err != nil {
		return err
	}
	newest := witnessed
	var logs [2]*logFile
	var frames []frame
	for i, name := range logNames {
		if logs[i], err = openLog(s.fs, s.fs.PathJoin(s.dir, name), s.salt); err != nil {
			return err
		}
		s.current, s.other = logs[0], logs[1]
		found, err := logs[i].load(s.commits)
		if err != nil {
			return err
		}
		frames = append(frames, found...)
		bypassCache(logs[i].file)
	}

	// Frames overlap: a short one may have a longer copy, and a commit that found no room in one
	// log may be whole in both. Applying a run of commits a second time changes nothing.
	slices.SortFunc(frames, func(a, b frame) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	var chain []frame
	for _, f := range frames {
		newest = max(newest, f.last)
		if f.first <= s.commits+1 && f.last > s.commits {
			chain = append(chain, f)
			s.commits = f.last
		}
	}
	if s.commits < newest {
		return fmt.Errorf("only %d of its %d commits are left", s.commits, newest)
	}
	s.resume(chain)
	if len(chain) > 0 && witnessed < s.commits {
		return s.writeAgain(chain[len(chain)-1])
	}
	return nil
}

// writeAgain makes sure of the last frame, when nothing shows that its sync succeeded. If that failed,
// the frame may have been read from a cache that no later sync will write out. But it may as well be
// the only copy of an acknowledged commit, so it is never written over, even if there is no room for another.
func (s *Store) writeAgain(f frame) error {
	l := s.current
	f.at = l.used
	// Room that an earlier process set aside may be all there is, so no zeroes are written ahead.
	l.reserved = max(l.reserved, f.end())
	bytes := int64(f.end() - f.at)
	write := func() error { return l.write(f, nil, f.changes) }
	err := write()
	if isNoRoom(err) {
		// Not before the first try, since pieces that lack their blocks take whatever is free.
		s.ballast.load()
		err = s.withRoom(bytes, write)
	}
	if isNoRoom(err) {
		return fmt.Errorf("its last commit must be copied, and the disk is full; free %d KiB outside this directory, and start again: %w", bytes>>10, err)
	} else if err != nil {
		return err
	}
	l.used = f.end()
	return s.testify()
}

// resume goes on in the log that has the last frame. The other log answers for every frame up to its own last.
func (s *Store) resume(chain []frame) {
	if len(chain) == 0 {
		return
	}
	if chain[len(chain)-1].log != s.current {
		s.current, s.other = s.other, s.current
	}
	older := len(chain)
	for older > 0 && chain[older-1].log == s.current {
		older--
	}
	for _, f := range chain[:older] {
		s.other.remember(f.last, f.changes)
	}
	for _, f := range chain[older:] {
		s.current.remember(f.last, f.changes)
	}
	s.current.removesSince = time.Now() // It may have some.
	// With no room, the background may never get as far as changing logs, and a whole one would go unused.
	if s.other.empty() {
		s.current, s.other = s.other, s.current
	}
}

// testify writes the number and its complement, so that a torn write says nothing.
func (s *Store) testify() error {
	_, err := s.witness.WriteAt(codec.AppendFixed(codec.AppendFixed(s.testimony[:0], s.commits), ^s.commits), 0)
	s.witnessUnsynced.Store(true)
	return unlessNoRoom(err)
}

func (s *Store) syncWitness() error {
	if !s.witnessUnsynced.Swap(false) {
		return nil
	}
	return unlessNoRoom(s.witness.SyncData())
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
