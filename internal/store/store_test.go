package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/store/witness"
)

func TestABatchOfManyPiecesKeepsItsOrder(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, disk)
	b := s.NewBatch()
	for i := range 100 {
		s.save(b, fmt.Sprint(i%70), fmt.Sprint(i, string(make([]byte, pieceBytes/20))))
	}
	must(t, s.Commit(b))
	must(t, s.Close())
	got, err := load(disk)
	must(t, err)
	if !maps.Equal(got, s.want) {
		t.Errorf("%d keys were read back, and some are wrong or missing", len(got))
	}
}

func TestCommitsSurviveCrashes(t *testing.T) {
	t.Parallel()
	key := rapid.StringOfN(rapid.RuneFrom([]rune("\x00adt")), 0, 2, -1)
	padding := rapid.SampledFrom([]int{0, 0, 0, 3000, 20_000, minUnitBytes})
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewCrashableMem()
		s := mustOpen(t, disk)
		defer func() { s.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				b := s.NewBatch()
				for range rapid.IntRange(0, 4).Draw(t, "changes") {
					k, other := key.Draw(t, "key"), key.Draw(t, "other")
					switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); {
					case kind == 7:
						s.clear(b)
					case kind >= 5:
						s.delete(b, k)
					default:
						s.save(b, k, other+string(make([]byte, padding.Draw(t, "padding"))))
					}
				}
				must(t, s.commit(b))
			},
			"round": func(t *rapid.T) { must(t, s.snapshotRound()) },
			"slice": func(t *rapid.T) { must(t, s.snapshotSlice(1)) },
			"tend":  func(t *rapid.T) { must(t, s.tend()) },
			"crash": func(t *rapid.T) {
				kept, seed := rapid.IntRange(0, 100).Draw(t, "kept"), rapid.Uint64().Draw(t, "seed")
				disk = crash(disk, kept, seed)
				must(t, s.Close())
				if got, err := load(crash(disk, 0, 0)); err != nil || !maps.Equal(got, s.want) {
					t.Fatalf("after a crash: %.3q, %v; want %.3q", got, err, s.want)
				}
				s = mustOpen(t, disk)
			},
		})
	})
}

// beforeWrites calls a function before each operation that changes the disk.
func beforeWrites(disk vfs.FS, before func(errorfs.Op)) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			before(op)
		}
		return nil
	}))
}

// A crash before any one disk operation, from creation through rounds of the snapshot to a restart, leaves
// every acknowledged commit, all or nothing of the next, and nothing that passes for corruption.
func TestCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	disk, acknowledged, crashes := vfs.NewCrashableMem(), 0, 0
	var inTurn sync.Mutex // A frame and its echo are written at once.
	watched := beforeWrites(disk, func(errorfs.Op) {
		inTurn.Lock()
		defer inTurn.Unlock()
		crashes++
		after := crash(disk, crashes%3*50, uint64(crashes))
		s := mustOpen(t, after)
		for i := range acknowledged {
			if len(s.want[fmt.Sprint(i)]) != 30_000 {
				t.Fatalf("commit %d of %d is lost", i, acknowledged)
			}
		}
		if s.want[fmt.Sprint(acknowledged)] != s.want[fmt.Sprint("twin", acknowledged)] {
			t.Fatalf("half of commit %d is there", acknowledged)
		}
		// What is left of that commit must not get mixed up with a later one.
		must(t, errors.Join(s.put("later", strings.Repeat("l", minUnitBytes)), s.Close()))
		if got, err := load(after); err != nil || !maps.Equal(got, s.want) {
			t.Fatalf("a second start finds %d of %d keys: %v", len(got), len(s.want), err)
		}
	})
	for range 2 {
		s := mustOpen(t, watched)
		for range 12 {
			b := s.NewBatch()
			s.delete(b, fmt.Sprint("twin", acknowledged-1))
			s.save(b, fmt.Sprint("twin", acknowledged), strings.Repeat("v", 30_000))
			s.save(b, fmt.Sprint(acknowledged), strings.Repeat("v", 30_000))
			must(t, s.commit(b))
			if acknowledged++; acknowledged%4 == 3 {
				must(t, errors.Join(s.snapshotRound(), s.tend()))
			}
		}
		if s.log.start == 1 {
			t.Fatal("no segment was ever freed")
		}
		must(t, s.Close())
	}
}

// A first start takes few operations, so each is tried both with and without what has not been synced.
func TestCrashAtEveryOperationOfAFirstStart(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, beforeWrites(disk, func(errorfs.Op) {
		for _, kept := range []int{0, 100} {
			again := mustOpen(t, crash(disk, kept, 1))
			must(t, errors.Join(again.put("key", "value"), again.Close()))
		}
	}))
	must(t, s.Close())
}

// A node goes on committing while the keeper makes, fills and removes segments. Here the power fails before each
// of its writes to the disk, and each round has a commit before a later one of them.
func TestCrashWhileCommitsOverlapTheKeeper(t *testing.T) {
	t.Parallel()
	var (
		s       *user
		keeping bool
		// writesLeft is how many of the keeper's writes go by before the next commit.
		writesLeft, overlapped, crashes int
	)
	disk := vfs.NewCrashableMem()
	commit := func() { must(t, s.put(fmt.Sprint(len(s.want)), strings.Repeat("v", 20_000))) }
	s = mustOpen(t, beforeWrites(disk, func(errorfs.Op) {
		if !keeping {
			return
		}
		if writesLeft--; writesLeft == -1 {
			keeping = false
			commit()
			keeping = true
			overlapped++
		}
		crashes++
		if got, err := load(crash(disk, crashes%3*50, uint64(crashes))); err != nil || !maps.Equal(got, s.want) {
			t.Fatalf("a crash leaves %d of %d commits: %v", len(got), len(s.want), err)
		}
	}))
	defer s.Close()
	const rounds = 20
	for round := range rounds {
		commit()
		s.ballast.shrink(0)
		must(t, s.ballast.grow(10*s.space.unit))
		keeping, writesLeft = true, round
		must(t, errors.Join(s.ballast.prepare(), s.ballast.grow(20*s.space.unit)))
		s.ballast.shrink(10 * s.space.unit)
		keeping = false
	}
	if overlapped < rounds {
		t.Fatalf("only %d commits overlapped", overlapped)
	}
}

// Whoever makes the sync, no commit succeeds after it has failed, it is not tried again, and nothing is lost.
func TestAFailedSyncIsFinal(t *testing.T) {
	t.Parallel()
	named := func(path string) func(*user) []string { return func(*user) []string { return []string{path} } }
	head := func(s *user) []string { return []string{s.dir.join(s.log.head.name())} }
	unwritten := func(s *user) (paths []string) {
		for _, spare := range s.ballast.spare {
			if spare.size == 0 {
				paths = append(paths, s.dir.join(spare.name()))
			}
		}
		return paths
	}
	for name, c := range map[string]struct {
		// The first sync of any of the files fails. The keeper runs only if it is to make that sync.
		files    func(*user) []string
		byKeeper bool
	}{
		"log":                   {head, false},
		"next segment":          {unwritten, false},
		"directory by a commit": {named(dir), false},
		"zeroes":                {unwritten, true},
		"witness":               {named(dir + "/" + witness.Name), true},
		"directory":             {named(dir), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var files atomic.Pointer[[]string]
				var syncs atomic.Int32
				files.Store(new([]string))
				disk, open := vfs.NewCrashableMem(), mustOpen
				if c.byKeeper {
					open = mustOpenWithKeeper
				}
				s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
					if isSync && slices.Contains(*files.Load(), op.Path) && syncs.Add(1) == 1 {
						return errorfs.ErrInjected
					}
					return nil
				})))
				defer s.Close()
				must(t, s.put("first", "kept"))
				synctest.Wait()
				files.Store(new(c.files(s)))
				var acknowledged, tried contents
				var err error
				for syncs.Load() == 0 {
					if must(t, err); len(s.want) > 200 {
						t.Fatal("the sync is never made")
					}
					acknowledged = maps.Clone(s.want)
					if err = s.put(fmt.Sprint(len(s.want)), strings.Repeat("v", 20_000)); err == nil {
						acknowledged = maps.Clone(s.want)
					}
					tried = maps.Clone(s.want)
					time.Sleep(lookEvery / 8)
					synctest.Wait()
				}
				if !c.byKeeper && !errors.Is(err, errorfs.ErrInjected) {
					t.Errorf("the commit whose sync failed returned %v", err)
				}
				time.Sleep(2 * lookEvery)
				for _, err := range []error{s.put("next", ""), s.put("later", ""), s.Close()} {
					if !errors.Is(err, errorfs.ErrInjected) {
						t.Errorf("after the failure: %v", err)
					}
				}
				if syncs.Load() != 1 {
					t.Errorf("there were %d syncs", syncs.Load())
				}
				// The commit that failed may have its echo.
				if got, err := load(crash(disk, 0, 0)); err != nil || !maps.Equal(got, acknowledged) && !maps.Equal(got, tried) {
					t.Errorf("a restart finds %d of %d commits: %v", len(got), len(acknowledged), err)
				}
			})
		})
	}
}

// unlocked lets a store open the files of one that is halted, as if its process had ended.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// A process dies after making a segment and before syncing the directory. The next one finds the file in
// the kernel's cache and commits to it, and then the power fails.
func TestARestartDoesNotBuildOnAnUnsyncedSegment(t *testing.T) {
	disk := vfs.NewCrashableMem()
	dying := mustOpen(t, unlocked{disk})
	must(t, dying.put("a", "1"))
	dying.ballast.shrink(0)
	must(t, dying.dir.sync())
	for range 2 * ballastSegments {
		_, err := dying.ballast.make(minUnitBytes, true)
		must(t, err)
	}

	s := mustOpen(t, unlocked{disk})
	must(t, errors.Join(s.put("b", strings.Repeat("2", minUnitBytes)), s.Close()))
	if got, err := load(crash(disk, 0, 0)); err != nil || !maps.Equal(got, s.want) {
		t.Errorf("%d keys are left: %v", len(got), err)
	}
}

// killed returns the disk of a store whose process was killed, with commits in several segments, of
// which some have been used before.
func killed(t *testing.T) (*vfs.MemFS, contents) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, disk)
	defer s.Close()
	for i := range 40 {
		must(t, s.put(fmt.Sprint("key", i), fmt.Sprint(rand.New(rand.NewPCG(uint64(i), 0)).Perm(20+i%3*600))))
		if i%10 == 9 && i < 30 {
			must(t, s.snapshotRound())
		}
	}
	if s.log.start == 1 || len(s.log.closed) == 0 {
		t.Fatal("the log is too short")
	}
	return crash(disk, 100, 0), s.want
}

func rewrite(t *testing.T, disk vfs.FS, path string, edit func([]byte) []byte) {
	f, err := disk.Open(path)
	must(t, err)
	b, err := io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	f, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(edit(b))
	must(t, errors.Join(err, f.Close()))
}

func TestDamageIsHarmlessOrReported(t *testing.T) {
	t.Parallel()
	original, want := killed(t)
	damageEachFile(t, original, want, 40, "segment", formatName)
}

// damageEachFile hurts each file in the given number of places. That must matter to files with each of the given parts of their names.
func damageEachFile(t *testing.T, original *vfs.MemFS, want contents, places int64, kinds ...string) {
	names, err := original.List(dir)
	must(t, err)
	reported := map[string]int{}
	for _, name := range names {
		path := dir + "/" + name
		try := func(what string, damage func(vfs.FS)) {
			disk := crash(original, 100, 0)
			damage(disk)
			if got, err := load(disk); errors.Is(err, ErrCorrupt) {
				reported[name]++
			} else if err != nil || !maps.Equal(got, want) {
				t.Errorf("%s %s: %d of %d keys, error %v", name, what, len(got), len(want), err)
			}
		}
		try("removed", func(disk vfs.FS) { must(t, disk.Remove(path)) })
		info, err := original.Stat(path)
		must(t, err)
		for at := int64(0); at < info.Size(); at += info.Size()/places + 1 {
			try(fmt.Sprint("cut at ", at), func(disk vfs.FS) {
				rewrite(t, disk, path, func(b []byte) []byte { return b[:at] })
			})
			try(fmt.Sprint("flipped at ", at), func(disk vfs.FS) {
				rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 0x10; return b })
			})
		}
	}
	for _, kind := range kinds {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, kind) && reported[name] > 0 }) {
			t.Errorf("no damage to %s mattered: %v", kind, reported)
		}
	}
}

func TestLosingAllButOneFileIsNotEmptiness(t *testing.T) {
	for _, kept := range []string{witness.Name, "segment", formatName} {
		disk, _ := killed(t)
		names, _ := disk.List(dir)
		for _, name := range slices.DeleteFunc(names, func(n string) bool { return strings.HasPrefix(n, kept) }) {
			must(t, disk.Remove(dir+"/"+name))
		}
		for range 2 {
			if _, err := load(disk); !errors.Is(err, ErrCorrupt) {
				t.Errorf("with only %s: %v", kept, err)
			}
		}
	}
}

func TestOnARealDisk(t *testing.T) {
	path := t.TempDir() + "/a/b"
	s, err := start(vfs.Default, path)
	must(t, err)
	if _, err := Open(path, Options{}); !errors.Is(err, ErrInUse) {
		t.Errorf("second Open: %v", err)
	}
	before := s.DiskBytes()
	must(t, s.put("key", strings.Repeat("v", 5000)))
	if free, known := s.FreeBytes(); !known || free == 0 || s.DiskBytes() < before+5000 {
		t.Errorf("free %d, %v; used %d, then %d", free, known, before, s.DiskBytes())
	}
	must(t, s.Close())
	if s.Close() == nil {
		t.Error("closed twice")
	}

	again, err := Open(path, Options{})
	must(t, err)
	defer again.Close()
	stop := errors.New("stop")
	if err := again.Replay(func(int, []byte) error { return stop }); err != stop {
		t.Errorf("Replay returned %v", err)
	}
}

func TestAStoreOfALaterFormatIsNotCalledDamaged(t *testing.T) {
	disk, _ := killed(t)
	rewrite(t, disk, dir+"/"+formatName, func([]byte) []byte {
		later := []byte{formatVersion + 1}
		return codec.AppendFixed(later, uint64(checksum(later)))
	})
	if _, err := load(disk); !errors.Is(err, ErrFormat) || errors.Is(err, ErrCorrupt) {
		t.Errorf("the start returned %v", err)
	}
}

func TestPartitionZeroIsReplayedFirst(t *testing.T) {
	disk, _ := killed(t)
	s, err := Open(dir, Options{FS: disk})
	must(t, err)
	defer s.Close()
	var own, others atomic.Int64
	must(t, s.Replay(func(partition int, _ []byte) error {
		if partition > 0 {
			others.Add(1)
		} else if own.Add(1); others.Load() > 0 {
			return errors.New("a record of partition zero came late")
		}
		return nil
	}))
	if own.Load() == 0 || others.Load() == 0 {
		t.Errorf("there were %d and %d records", own.Load(), others.Load())
	}
}

// BenchmarkCommit writes 100-byte values, and as much again of the snapshot of 100 MB of data.
func BenchmarkCommit(b *testing.B) {
	const dataBytes = 100 << 20
	for _, writes := range []int{1, 16, 256, 1024} {
		b.Run(fmt.Sprint(writes), func(b *testing.B) {
			s, err := Open(b.TempDir(), Options{})
			must(b, err)
			defer s.Close()
			s.Expect(dataBytes, 0)
			value := make([]byte, 100)
			var took []time.Duration
			for b.Loop() {
				batch := s.NewBatch()
				for i := range writes {
					batch.Save(i, value)
				}
				for s.Snapshot(batch, func(at snapshot.Cursor, bytes int) snapshot.Cursor {
					batch.Save(1, zeroes()[:bytes])
					return at + snapshot.Round/dataBytes*snapshot.Cursor(bytes)
				}) {
				}
				start := time.Now()
				must(b, s.Commit(batch))
				took = append(took, time.Since(start))
			}
			slices.Sort(took)
			b.ReportMetric(float64(writes*b.N)/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
		})
	}
}
