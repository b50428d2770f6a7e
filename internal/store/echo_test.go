package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/store/witness"
)

// damageFrom zeroes the first block of every frame in the log that has the given write, or a later one.
func damageFrom(t *testing.T, disk vfs.FS, salt, write uint64) {
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range names {
		if segmentNamed(name) == nil {
			continue
		}
		rewrite(t, disk, dir+"/"+name, func(b []byte) []byte {
			for at := 0; at < len(b); at += blockBytes {
				if h, _, whole := readFrame(b[at:], salt); whole && h.last >= write {
					clear(b[at : at+blockBytes])
				}
			}
			return b
		})
	}
}

// The power fails just after a commit, or during the next, and the end of the log is damaged as well.
func TestNoAcknowledgedCommitGoesMissingInSilence(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	memory, roomy := vfs.NewCrashableMem(), newSmallDisk(256<<20)
	disk := &tearingDisk{MemFS: memory, t: t, random: rand.New(rand.NewPCG(1, 2)), unsynced: map[string][]int{}, onCut: func(*vfs.MemFS) {}}
	roomy.FS = disk
	s := mustOpen(t, roomy)
	defer s.Close()
	s.ballast.shrink(0) // Large commits then get large segments.
	var commits, write atomic.Uint64
	disk.onCut = func(after *vfs.MemFS) {
		damageFrom(t, after, s.log.head.salt, write.Load())
		if got, err := load(after); !errors.Is(err, ErrCorrupt) && uint64(len(got)) < commits.Load() {
			t.Errorf("a start finds %d of %d commits: %v", len(got), commits.Load(), err)
		}
	}
	for i, bytes := range []int{10, 10, 5000, 10, 900_000, 900_000, 10, 200_000, 10} {
		b := s.NewBatch()
		s.save(b, fmt.Sprint(i), strings.Repeat("v", bytes))
		must(t, s.Commit(b))
		commits.Add(1)
		write.Store(s.log.last)
		disk.onCut(crash(memory, 0, 0))
	}
}

func TestACommitReportsEachSyncThatAnotherFollows(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	defer s.Close()
	reports := 0
	s.OnProgress(func() { reports++ })
	must(t, s.put("small", ""))
	if reports != 0 {
		t.Errorf("a commit of one sync has made %d reports", reports)
	}
	before := s.log.last
	must(t, s.put("large", strings.Repeat("v", 4*minUnitBytes)))
	if parts := int(s.log.last - before); parts < 4 || reports != parts-1 {
		t.Errorf("a commit of %d parts has made %d reports", parts, reports)
	}
}

// fewFiles is a filesystem that has room for only so many files in the store's directory.
type fewFiles struct {
	vfs.FS
	most int
}

func (d fewFiles) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if names, _ := d.List(dir); len(names) >= d.most && !slices.Contains(names, d.PathBase(path)) {
		return nil, errDiskFull
	}
	return d.FS.OpenReadWrite(path, category)
}

// Release 0.3.0 makes no file for echoes.
func TestTheBallastMakesRoomForAMissingEcho(t *testing.T) {
	for _, lost := range [][]string{nil, {witness.Name}} {
		disk, want := killed(t)
		must(t, disk.Remove(dir+"/"+echoName))
		for _, name := range lost {
			rewrite(t, disk, dir+"/"+name, func([]byte) []byte { return nil })
		}
		names, err := disk.List(dir)
		must(t, err)
		s := mustOpen(t, fewFiles{disk, len(names)})
		if !maps.Equal(s.want, want) {
			t.Errorf("a start finds %d of %d keys", len(s.want), len(want))
		}
		must(t, s.put("seat", "sold"))
		after := crash(disk, 0, 0)
		damageFrom(t, after, s.log.head.salt, s.log.last)
		if got, err := load(after); got["seat"] != "sold" {
			t.Errorf("the next commit has no echo: %v", err)
		}
		must(t, s.Close())
	}
}

// roomyLater is fewFiles with a limit that can change.
type roomyLater struct {
	vfs.FS
	most *int
}

func (d roomyLater) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return fewFiles{d.FS, *d.most}.OpenReadWrite(path, category)
}

func TestWithoutBallastAMissingEchoHoldsUpOnlyTheCommits(t *testing.T) {
	memory := vfs.NewCrashableMem()
	disk := unlocked{unallocating{memory}}
	before := mustOpen(t, disk)
	must(t, errors.Join(before.put("seat", "held"), before.Close(), disk.Remove(dir+"/"+echoName)))
	rewrite(t, disk, dir+"/"+witness.Name, func([]byte) []byte { return nil })
	most := len(list(t, disk))
	s := mustOpen(t, roomyLater{disk, &most})
	defer s.Close()
	if s.want["seat"] != "held" {
		t.Fatalf("a start finds %v", s.want)
	}
	if err := s.put("seat", "sold"); !errors.Is(err, ErrNoRoom) {
		t.Fatalf("a commit that can have no echo gives %v", err)
	}
	most++
	must(t, s.put("seat", "sold"))
	after := crash(memory, 0, 0)
	damageFrom(t, after, s.log.head.salt, s.log.last)
	if got, err := load(after); got["seat"] != "sold" {
		t.Errorf("the commit has no echo: %v", err)
	}
}

func TestTheBallastMakesRoomForAFileBesideTheStore(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	s := mustOpen(t, disk)
	defer s.Close()
	disk.fill(false)
	must(t, s.WriteBeside(func() error {
		file, err := directory{disk, "/"}.openForWrites("identity")
		if err != nil {
			return err
		}
		return errors.Join(writeAndSync(file, make([]byte, 200), 0), file.Close())
	}))
	if err := s.WriteBeside(func() error { return errDiskFull }); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a write that still finds no room gives %v", err)
	}
}

// The log has zeroes written ahead for a commit and its copy, but the echo has no blocks for it.
func TestACommitWhoseEchoFoundNoRoomDoesNotStopAStart(t *testing.T) {
	memory, small := vfs.NewCrashableMem(), newSmallDisk(32<<20)
	small.FS = memory
	disk := unlocked{unallocating{small}}
	dying := mustOpen(t, disk)
	must(t, dying.put("a", strings.Repeat("v", 30_000)))
	small.fill(false)
	if err := dying.put("seat", "sold"); !errors.Is(err, ErrNoRoom) {
		t.Fatalf("the commit returned %v", err)
	}
	s := mustOpen(t, disk)
	defer s.Close()
	if !maps.Equal(s.want, dying.want) {
		t.Fatalf("a start finds %d of %d keys", len(s.want), len(dying.want))
	}
	// The node may now tell others of that commit.
	after := crash(memory, 0, 0)
	damageFrom(t, after, s.log.head.salt, s.log.last)
	if got, err := load(after); !errors.Is(err, ErrCorrupt) && got["seat"] != "sold" {
		t.Errorf("the commit goes missing in silence: %v", err)
	}
}
