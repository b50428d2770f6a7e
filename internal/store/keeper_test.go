package store

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/store/witness"
)

// These tests run the keeper's own goroutine, on a fake clock. The others do its work themselves.

// awaitLook returns when the keeper has looked once more, and has finished what it found to do.
func awaitLook() {
	time.Sleep(lookEvery)
	synctest.Wait()
}

func TestTheKeeperHoldsWhatIsExpectedThroughARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const expected = 16 << 20
		disk := newSmallDisk(32 << 20)
		u := mustOpenWithKeeper(t, disk)
		u.Expect(0, expected)
		awaitLook()
		must(t, u.Close())
		if disk.used() < expected {
			t.Fatalf("an idle store holds %d bytes, of %d that it has promised", disk.used(), expected)
		}

		s, err := Open(dir, Options{FS: disk})
		must(t, err)
		defer s.Close()
		if awaitLook(); disk.used() < expected {
			t.Errorf("a store that does not know its size yet has kept only %d bytes", disk.used())
		}
		s.Expect(0, 0)
		if awaitLook(); disk.used() > expected/2 {
			t.Errorf("a store that expects nothing has kept %d bytes", disk.used())
		}
	})
}

// Removing much at once would hold up the syncs of a sale.
func TestTheKeeperGivesALargeSurplusBackALittleAtATime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const segments = 64
		s := mustOpenWithKeeper(t, newSmallDisk(1<<30))
		defer s.Close()
		awaitLook()
		s.keeper.work.Lock()
		usual := s.ballast.size()
		for range segments {
			spare, err := s.ballast.make(1<<20, true)
			must(t, err)
			must(t, s.ballast.writeZeroes(spare))
			s.ballast.put(spare)
		}
		s.keeper.work.Unlock()
		for seconds, had := 0, s.ballast.size(); had > usual+2*s.space.unit; seconds++ {
			awaitLook()
			has := s.ballast.size()
			if had-has > usual+3*returnedPerTurn || seconds > 15 {
				t.Fatalf("in second %d, the ballast goes from %d bytes to %d", seconds, had, has)
			}
			had = has
		}
	})
}

// No time passes, so the keeper works only if commits wake it.
func TestCommitsWakeTheKeeper(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := mustOpenWithKeeper(t, vfs.NewMem())
		defer s.Close()
		for i := range 100 {
			must(t, s.put(fmt.Sprint(i), strings.Repeat("v", 20_000)))
			synctest.Wait()
			if s.ballast.size() < (ballastSegments-1)*s.space.unit {
				t.Fatalf("commit %d leaves %d bytes of ballast", i, s.ballast.size())
			}
			if next := s.ballast.spare[len(s.ballast.spare)-1]; next.size < next.capacity {
				t.Fatalf("after commit %d, the next segment has %d of %d bytes written", i, next.size, next.capacity)
			}
		}
	})
}

func TestTheKeeperSyncsTheWitness(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		s := mustOpenWithKeeper(t, disk)
		defer s.Close()
		for range 3 {
			must(t, s.put("key", "value"))
			awaitLook()
			file, err := crash(disk, 0, 0).Open(s.dir.join(witness.Name))
			must(t, err)
			if got, err := witness.Read(file); err != nil || got != s.log.last {
				t.Errorf("after a power cut the witness knows of write %d, not %d: %v", got, s.log.last, err)
			}
			must(t, file.Close())
		}
	})
}

// overstating is a disk with a quota, which does not show in its free space.
type overstating struct{ *smallDisk }

func (d overstating) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.total), TotalBytes: uint64(d.total)}, nil
}

func TestTheKeeperOutlastsAWantOfRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := newSmallDisk(32 << 20)
		s := mustOpenWithKeeper(t, overstating{disk})
		defer s.Close()
		disk.fill(false)
		s.mayGrowTo = 12 << 20
		for range 2 {
			must(t, s.put("key", "value"))
			awaitLook()
		}
		disk.unfill()
		if awaitLook(); s.ballast.size() < s.mayGrowTo {
			t.Errorf("with room again, the ballast has only %d bytes", s.ballast.size())
		}
	})
}

func TestAnIdleStoreNoticesAnotherProgram(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := newSmallDisk(32 << 20)
		s := mustOpenWithKeeper(t, disk)
		defer s.Close()
		disk.fill(false)
		if awaitLook(); s.Room() == room.Plenty {
			t.Error("a disk that has been filled has room to grow")
		}
		disk.unfill()
		if awaitLook(); s.Room() != room.Plenty {
			t.Errorf("a disk that has been emptied is at level %d", s.Room())
		}
	})
}

// Commits do not wait for the keeper here, while the data grows and shrinks. What is checked holds in whatever
// order the two run, and the race detector sees them side by side.
func TestTheKeeperWorksBesideCommits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		s := mustOpenWithKeeper(t, disk)
		defer s.Close()
		for i := range 300 {
			b := s.NewBatch()
			if i%100 == 0 {
				s.clear(b)
			}
			s.save(b, fmt.Sprint(i), strings.Repeat("v", 20_000))
			must(t, s.commit(b))
			if i%30 == 29 {
				if got, err := load(crash(disk, i/30%3*50, uint64(i))); err != nil || !maps.Equal(got, s.want) {
					t.Fatalf("a crash after commit %d leaves %d of %d keys: %v", i, len(got), len(s.want), err)
				}
				time.Sleep(lookEvery)
			}
		}
		must(t, s.Close())
	})
}
