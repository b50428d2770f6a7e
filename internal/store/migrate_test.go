package store

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/store/legacy"
	"github.com/brightgate/tutti/internal/store/witness"
)

// unpack puts a store that a release wrote on a disk, and returns what it holds.
func unpack(t *testing.T, release string, disk vfs.FS) contents {
	if testing.Short() {
		t.Skip("the samples have logs of 13 MB, which take minutes under the race detector")
	}
	sample, err := zip.OpenReader("../../lab/e2e/upgrade/testdata/" + release + ".zip")
	must(t, err)
	defer sample.Close()
	names, err := fs.Glob(sample, "cluster/n0/store/*")
	must(t, err)
	d := directory{disk, dir}
	must(t, d.make())
	for _, name := range names {
		b, err := fs.ReadFile(sample, name)
		must(t, err)
		file, err := d.openForWrites(path.Base(name))
		must(t, err)
		must(t, errors.Join(writeAndSync(file, b, 0), file.Close()))
	}
	must(t, d.sync())
	want, err := readOld(disk)
	if must(t, err); len(want) < 100 {
		t.Fatalf("the sample has only %d entries", len(want))
	}
	return want
}

// readOld reads a store as the release that wrote it would.
func readOld(disk vfs.FS) (contents, error) {
	m := newMemory()
	_, err := legacy.Read(disk, dir, m.LoadOld)
	return m.want, err
}

func list(t *testing.T, disk vfs.FS) []string {
	names, err := disk.List(dir)
	must(t, err)
	return slices.Sorted(slices.Values(names))
}

// wantConverted requires all the data in the new format alone, and that the old release refuses the directory.
func wantConverted(t *testing.T, disk vfs.FS, want contents) {
	t.Helper()
	for range 2 {
		if got, err := load(disk); err != nil || !maps.Equal(got, want) {
			t.Fatalf("%d of %d entries are left: %v", len(got), len(want), err)
		}
	}
	if _, err := readOld(disk); err == nil || slices.ContainsFunc(list(t, disk), legacy.Owns) {
		t.Fatalf("the old store is still there: %v", list(t, disk))
	}
}

func eachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{"0.1.0", "0.2.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func TestAMigrationSurvivesAPowerCutAtEveryStep(t *testing.T) {
	eachRelease(t, func(t *testing.T, release string) {
		disk := vfs.NewCrashableMem()
		want := unpack(t, release, disk)
		var cuts, beforeTheEnd int
		check := func(after *vfs.MemFS) {
			// The old release finds all of its data, or refuses to start.
			if old, err := readOld(after); err == nil {
				if beforeTheEnd++; !maps.Equal(old, want) {
					t.Fatalf("the old release finds %d of %d entries", len(old), len(want))
				}
			}
			wantConverted(t, after, want)
		}
		tearing := &tearingDisk{MemFS: disk, t: t, random: rand.New(rand.NewPCG(1, 2)), unsynced: map[string][]int{}, onCut: check}
		var inTurn sync.Mutex // The log and its echo are written side by side.
		s := mustOpen(t, beforeWrites(tearing, func(errorfs.Op) {
			inTurn.Lock()
			defer inTurn.Unlock()
			cuts++
			check(crash(disk, cuts%3*50, uint64(cuts)))
		}))
		must(t, s.Close())
		if beforeTheEnd == 0 {
			t.Error("no cut came before the old store was retired")
		}
	})
}

// The old release has run again, and written more, after a migration that had all but finished.
func TestAnUnfinishedMigrationIsNotTrusted(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	want := unpack(t, "0.2.0", disk)
	stale := newMemory()
	stale.remember("since deleted", "")
	must(t, convert(directory{disk, dir}, Options{Convert: stale, Log: slog.New(slog.DiscardHandler)}))
	wantConverted(t, disk, want)
}

func TestAMigrationWithoutRoomChangesNothingAndSaysWhatItNeeds(t *testing.T) {
	eachRelease(t, func(t *testing.T, release string) {
		disk := newSmallDisk(32 << 20)
		want := unpack(t, release, disk)
		for _, name := range slices.DeleteFunc(list(t, disk), func(name string) bool { return !legacy.IsBallast(name) }) {
			must(t, disk.Remove(path.Join(dir, name)))
		}
		disk.fill(false)
		before := slices.DeleteFunc(list(t, disk), func(name string) bool { return name == lockName })
		_, err := load(disk)
		advice := regexp.MustCompile(`needs (\d+) MiB`).FindStringSubmatch(fmt.Sprint(err))
		if advice == nil || errors.Is(err, ErrCorrupt) {
			t.Fatalf("the start returned %v", err)
		}
		after := slices.DeleteFunc(list(t, disk), func(name string) bool { return name == lockName })
		if old, err := readOld(disk); err != nil || !maps.Equal(old, want) || !slices.Equal(before, after) {
			t.Fatalf("the old store has changed from %v to %v: %v", before, after, err)
		}
		mib, _ := strconv.ParseInt(advice[1], 10, 64)
		disk.taken -= mib << 20
		wantConverted(t, disk, want)
	})
}

func TestAMigrationOnAFullDiskUsesTheOldBallast(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(32 << 20)
	want := unpack(t, "0.2.0", disk)
	for i := range ballastSegments {
		file, err := directory{disk, dir}.openForWrites(fmt.Sprint("BALLAST-", i))
		must(t, err)
		must(t, errors.Join(file.Preallocate(0, disk.total/unitsPerDisk), file.Close()))
	}
	disk.fill(false)
	wantConverted(t, disk, want)
}

func TestDamageToAnOldStoreIsHarmlessOrReported(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	want := unpack(t, "0.2.0", disk)
	damageEachFile(t, disk, want, 5, "commits-", ".sst", "MANIFEST", "marker.manifest")
}

// A power cut has taken the witness, and the start of a log is damaged as well.
func TestDamageIsNotTakenForTheEndOfAnOldLog(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	unpack(t, "0.2.0", disk)
	must(t, disk.Remove(path.Join(dir, witness.Name)))
	for _, log := range []string{"commits-a.log", "commits-b.log"} {
		rewrite(t, disk, path.Join(dir, log), func(b []byte) []byte { clear(b[:2*blockBytes]); return b })
	}
	if got, err := load(disk); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the start finds %d entries: %v", len(got), err)
	}
}

func TestTheOldStoreStaysUntilItsOwnerHasNotedTheConversion(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	want := unpack(t, "0.2.0", disk)
	_, err := Open(dir, Options{FS: disk, Convert: newMemory(), Converted: func() error { return errDiskFull }})
	if old, _ := readOld(disk); !isNoRoom(err) || !maps.Equal(old, want) {
		t.Errorf("the old release finds %d of %d entries, after %v", len(old), len(want), err)
	}
}

// reserving is a Converter whose keys need room for confirms.
type reserving struct {
	*memory
	bytes int64
}

func (r reserving) MayGrowTo() int64 { return r.bytes }

func TestAStoreIsNotConvertedWithoutRoomForItsConfirms(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(64 << 20)
	want := unpack(t, "0.2.0", disk)
	_, err := Open(dir, Options{FS: disk, Convert: reserving{newMemory(), 60 << 20}})
	if old, _ := readOld(disk); err == nil || !strings.Contains(err.Error(), "MiB on its disk") || !maps.Equal(old, want) {
		t.Fatalf("the old release finds %d of %d entries, after %v", len(old), len(want), err)
	}
	s, err := Open(dir, Options{FS: disk, Convert: reserving{newMemory(), 40 << 20}})
	must(t, err)
	defer s.Close()
	if s.Expect(0, 40<<20); s.Room() > room.Full {
		t.Errorf("the converted store is at level %v", s.Room())
	}
}
