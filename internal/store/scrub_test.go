package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/store/witness"
)

func flip(t *testing.T, s *user, name string, at int) {
	file, err := s.dir.openForWrites(name)
	must(t, err)
	must(t, errors.Join(writeAndSync(file, []byte("rot"), at), file.Close()))
}

func TestARunningStoreNoticesDamage(t *testing.T) {
	remove := func(t *testing.T, s *user, name string) { must(t, s.dir.fs.Remove(s.dir.join(name))) }
	for name, c := range map[string]struct {
		damage  func(*testing.T, *user)
		within  time.Duration
		corrupt bool
	}{
		"the head removed":       {func(t *testing.T, s *user) { remove(t, s, s.log.head.name()) }, lookEvery, true},
		"an old segment removed": {func(t *testing.T, s *user) { remove(t, s, s.log.closed[1].name()) }, lookEvery, true},
		"the directory removed":  {func(t *testing.T, s *user) { must(t, s.dir.fs.RemoveAll(dir)) }, lookEvery, true},
		"the echo removed":       {func(t *testing.T, s *user) { remove(t, s, echoName) }, lookEvery, false},
		"rot in an old segment":  {func(t *testing.T, s *user) { flip(t, s, s.log.closed[1].name(), 100) }, shortestPass, true},
		"rot in the last frame":  {func(t *testing.T, s *user) { flip(t, s, s.log.head.name(), s.log.head.tailAt+headerBytes) }, shortestPass, true},
		"rot in the format":      {func(t *testing.T, s *user) { flip(t, s, formatName, 2) }, shortestPass, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := mustOpenWithKeeper(t, vfs.NewMem())
				defer s.Close()
				for len(s.log.closed) < 3 {
					must(t, s.put(fmt.Sprint(len(s.want)), strings.Repeat("v", 10_000)))
				}
				b := s.NewBatch()
				s.save(b, "last", "small")
				must(t, s.Commit(b))
				time.Sleep(3 * shortestPass)
				synctest.Wait()
				must(t, s.Err())
				c.damage(t, s)
				time.Sleep(c.within)
				synctest.Wait()
				if err := s.Err(); err == nil || errors.Is(err, ErrCorrupt) != c.corrupt || s.put("more", "") == nil {
					t.Errorf("after %v the store says %v", c.within, err)
				}
			})
		})
	}
}

// Passes follow each other without a pause, while commits move the newest frame, and segments are freed, reused and removed.
func TestASoundLogIsNeverCalledDamaged(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, vfs.NewMem())
	defer s.Close()
	var scrubbing errgroup.Group
	done := make(chan struct{})
	scrubbing.Go(func() error {
		for {
			select {
			case <-done:
				return nil
			default:
			}
			if err := errors.Join(new(scrubber).look(s.Store), s.tend()); err != nil {
				return err
			}
			s.ballast.shrink(10 * s.space.unit)
		}
	})
	commits := 20_000
	if testing.Short() {
		commits /= 20
	}
	for i := range commits {
		must(t, s.put(fmt.Sprint(i%7), strings.Repeat("v", []int{10, 10, 300, 10, 1500, 9000}[i%6])))
	}
	close(done)
	must(t, scrubbing.Wait())
}

func TestASegmentThatHasBeenRemovedIsNotMadeAnew(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	defer s.Close()
	for _, spare := range s.ballast.spare {
		must(t, s.dir.fs.Remove(s.dir.join(spare.name())))
	}
	if s.put("seat", "sold") == nil {
		t.Error("a commit is in a file whose name was never synced")
	}
}

// Each start copies the last frame, and dies before the witness has it. So several segments end with the same write.
func TestStartsThatWereCutShortLeaveASoundLog(t *testing.T) {
	t.Parallel()
	for commits := 1; commits <= 24; commits++ {
		disk := vfs.NewMem()
		s := mustOpen(t, disk)
		for i := range commits {
			b := s.NewBatch()
			s.save(b, fmt.Sprint(i), strings.Repeat("v", []int{20_000, 40_000}[i%2]))
			must(t, s.Commit(b))
		}
		for starts := 1; starts <= 4; starts++ {
			must(t, s.Close())
			rewrite(t, disk, s.dir.join(witness.Name), func([]byte) []byte { return nil })
			s = mustOpen(t, disk)
			for c := new(scrubber); c.next <= c.end; {
				if err := c.look(s.Store); err != nil {
					t.Fatalf("after %d commits and %d starts: %v", commits, starts, err)
				}
			}
		}
		must(t, s.Close())
	}
}
