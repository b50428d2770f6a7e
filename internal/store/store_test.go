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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

const dir = "/node/store"

type contents map[string]string

func mustOpen(t rapid.TB, disk vfs.FS) *Store {
	t.Helper()
	s, err := Open(dir, Options{FS: disk})
	must(t, err)
	return s
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// load does what a starting node does, and closes the store again.
func load(disk vfs.FS) (contents, error) {
	s, err := Open(dir, Options{FS: disk})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	got, last := contents{}, ""
	return got, s.Scan(func(key, value []byte) error {
		if len(got) > 0 && string(key) <= last {
			return fmt.Errorf("%q came after %q", key, last)
		}
		last = string(key)
		got[last] = string(value)
		return nil
	})
}

func put(s *Store, key, value string) error {
	b := s.NewBatch()
	b.Set([]byte(key), []byte(value))
	return s.Commit(b)
}

func checkpointNow(s *Store) error {
	return s.fuse.run(func() error {
		s.work.Lock()
		defer s.work.Unlock()
		if !s.other.empty() {
			if err := s.checkpoint(); err != nil {
				return err
			}
		}
		return s.checkpoint()
	})
}

// compactNow takes at most the given number of steps.
func compactNow(s *Store, steps int) error {
	return s.fuse.run(func() (err error) {
		s.work.Lock()
		defer s.work.Unlock()
		if s.compaction == nil {
			err = s.beginCompaction()
		}
		for ; err == nil && s.compaction != nil && steps > 0; steps-- {
			err = s.compactStep()
		}
		return err
	})
}

func crash(disk *vfs.MemFS, keepPercent int, seed uint64) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keepPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func TestABatchOfManyPiecesKeepsItsOrder(t *testing.T) {
	disk, want := vfs.NewMem(), contents{}
	s := mustOpen(t, disk)
	b := s.NewBatch()
	for i := range 100 {
		key, value := fmt.Sprint(i%70), fmt.Sprint(i, string(make([]byte, pieceBytes/20)))
		b.Set([]byte(key), []byte(value))
		want[key] = value
	}
	must(t, s.Commit(b))
	must(t, s.Close())
	got, err := load(disk)
	must(t, err)
	if !maps.Equal(got, want) {
		t.Errorf("%d keys were read back, and some are wrong or missing", len(got))
	}
}

func TestCommitsSurviveCrashes(t *testing.T) {
	key := rapid.StringOfN(rapid.RuneFrom([]rune("\x00adt")), 0, 2, -1)
	rapid.Check(t, func(t *rapid.T) {
		disk, want := vfs.NewCrashableMem(), contents{}
		linking := &exclusiveLinks{FS: disk}
		// Each step of a compaction copies a key or two.
		open := func() *Store {
			s := mustOpen(t, linking)
			s.stepBytes = 4
			return s
		}
		s := open()
		defer func() { s.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				b := s.NewBatch()
				for range rapid.IntRange(0, 4).Draw(t, "changes") {
					k, other := key.Draw(t, "key"), key.Draw(t, "other")
					switch kind := rapid.IntRange(0, 3).Draw(t, "kind"); {
					case kind == 0:
						b.Delete([]byte(k))
						delete(want, k)
					case kind == 1:
						b.DeleteRange([]byte(k), []byte(other))
						maps.DeleteFunc(want, func(x, _ string) bool { return k <= x && x < other })
					default:
						b.Set([]byte(k), []byte(other))
						want[k] = other
					}
				}
				must(t, s.Commit(b))
			},
			"checkpoint": func(t *rapid.T) { must(t, checkpointNow(s)) },
			"compact":    func(t *rapid.T) { must(t, compactNow(s, 1)) },
			"crash": func(t *rapid.T) {
				kept, seed := rapid.IntRange(0, 100).Draw(t, "kept"), rapid.Uint64().Draw(t, "seed")
				linking.mu.Lock()
				disk = crash(disk, kept, seed)
				linking.mu.Unlock()
				must(t, s.Close())
				if got, err := load(crash(disk, 0, 0)); err != nil || !maps.Equal(got, want) {
					t.Fatalf("after a crash: %q, %v; want %q", got, err, want)
				}
				linking = &exclusiveLinks{FS: disk}
				s = open()
			},
		})
	})
}

// exclusiveLinks lets a test keep MemFS.CrashClone from overlapping MemFS.Link, with which it deadlocks.
type exclusiveLinks struct {
	vfs.FS
	mu sync.Mutex
}

func (fs *exclusiveLinks) Link(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Link(from, to)
}

// A crash before any one disk operation, from creation through flushes to a restart, leaves
// every acknowledged commit, and nothing that passes for corruption.
func TestCrashAtEveryOperation(t *testing.T) {
	type image struct {
		disk         *vfs.MemFS
		acknowledged int
	}
	var acknowledged atomic.Int64
	images := make(chan image, 10_000)
	disk := vfs.NewCrashableMem()
	linking := &exclusiveLinks{FS: disk}
	watched := errorfs.Wrap(linking, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			linking.mu.Lock()
			defer linking.mu.Unlock()
			n := int(acknowledged.Load())
			images <- image{crash(disk, len(images)%3*50, uint64(len(images))), n}
		}
		return nil
	}))
	for range 2 {
		s := mustOpen(t, watched)
		for range 12 {
			must(t, put(s, fmt.Sprint(acknowledged.Load()), strings.Repeat("v", 30_000)))
			if acknowledged.Add(1)%4 == 3 {
				must(t, checkpointNow(s))
			}
		}
		s.stepBytes = 200_000
		must(t, compactNow(s, 100))
		must(t, s.Close())
	}
	close(images)
	for im := range images {
		got, err := load(im.disk)
		must(t, err)
		for i := range im.acknowledged {
			if len(got[fmt.Sprint(i)]) != 30_000 {
				t.Fatalf("commit %d of %d is lost", i, im.acknowledged)
			}
		}
	}
}

// A node goes on committing while checkpoints and compactions run. Here the power fails before each
// of their writes to the disk, and each round has a commit before a later one of them.
func TestCrashWhileCommitsOverlapCheckpoints(t *testing.T) {
	type image struct {
		disk         *vfs.MemFS
		acknowledged int
	}
	// turn is held by whoever is committing, and guards these. s is nil unless commits may overlap.
	var (
		turn         sync.Mutex
		s            *Store
		acknowledged int
		images       []image
		// writesLeft is how many of those writes go by before the next commit.
		writesLeft int
	)
	disk := vfs.NewCrashableMem()
	linking := &exclusiveLinks{FS: disk}
	commit := func() {
		err := put(s, fmt.Sprint(acknowledged), "v")
		if err != nil {
			t.Error(err)
			return
		}
		acknowledged++
	}
	opened := mustOpen(t, errorfs.Wrap(linking, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// A commit would wait for the lock that is held while the witness or a log is written.
		ofCommit := strings.HasSuffix(op.Path, ".log") || strings.HasSuffix(op.Path, witnessName)
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || ofCommit || !turn.TryLock() {
			return nil
		}
		defer turn.Unlock()
		if s == nil {
			return nil
		}
		if writesLeft == 0 {
			commit()
		}
		writesLeft--
		linking.mu.Lock()
		defer linking.mu.Unlock()
		images = append(images, image{crash(disk, len(images)%3*50, uint64(len(images))), acknowledged})
		return nil
	})))
	const rounds = 20
	for round := range rounds {
		turn.Lock()
		s = opened
		writesLeft = round
		commit()
		turn.Unlock()
		must(t, checkpointNow(opened))
		turn.Lock()
		writesLeft = round
		turn.Unlock()
		must(t, compactNow(opened, 100))
	}
	turn.Lock()
	s = nil
	turn.Unlock()
	must(t, opened.Close())

	if acknowledged < 2*rounds {
		t.Fatalf("only %d commits overlapped", acknowledged-rounds)
	}
	for _, im := range images {
		got, err := load(im.disk)
		must(t, err)
		if len(got) != im.acknowledged {
			t.Fatalf("a crash leaves %d of %d commits", len(got), im.acknowledged)
		}
	}
}

func TestAFailedSyncIsFinal(t *testing.T) {
	for _, file := range []string{".log", tableName, replacementName, "directory"} {
		t.Run(file, func(t *testing.T) {
			var armed atomic.Bool
			var syncs atomic.Int32
			disk := vfs.NewCrashableMem()
			s := mustOpen(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
				isTarget := strings.Contains(op.Path, file) || file == "directory" && op.Path == dir
				if armed.Load() && isSync && isTarget && syncs.Add(1) == 1 {
					return errorfs.ErrInjected
				}
				return nil
			})))
			must(t, put(s, "first", "kept"))
			armed.Store(true)
			acknowledged, value := 1, strings.Repeat("v", 1<<20)
			for ; put(s, fmt.Sprint(acknowledged), value) == nil; acknowledged++ {
				if acknowledged > 200 {
					t.Fatal("commits go on succeeding")
				}
			}
			for _, err := range []error{put(s, "later", ""), s.Close()} {
				if !errors.Is(err, errorfs.ErrInjected) {
					t.Errorf("after the failure: %v", err)
				}
			}
			if file == ".log" && (acknowledged != 1 || syncs.Load() != 1) {
				t.Errorf("%d commits succeeded, with %d syncs", acknowledged, syncs.Load())
			}
			if got, err := load(crash(disk, 0, 0)); err != nil || len(got) < acknowledged {
				t.Errorf("a restart finds %d of %d commits: %v", len(got), acknowledged, err)
			}
		})
	}
}

// unlocked lets a store open the files of one that is halted, as if its process had ended.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// A process dies after replacing the manifest and before syncing the directory. The next one finds
// the new manifest in the kernel's cache and builds on it, and then the power fails.
func TestARestartDoesNotBuildOnAnUnsyncedManifest(t *testing.T) {
	for name, work := range map[string]func(*Store) error{
		"checkpoint": func(s *Store) error { must(t, put(s, "b", "2")); return checkpointNow(s) },
		"compaction": func(s *Store) error { return compactNow(s, 1) },
	} {
		var armed, replaced atomic.Bool
		disk := vfs.NewCrashableMem()
		dying := mustOpen(t, errorfs.Wrap(unlocked{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if armed.Load() && op.Kind == errorfs.OpRename {
				replaced.Store(true)
			}
			if replaced.Load() && op.Kind == errorfs.OpFileSync {
				return errorfs.ErrInjected
			}
			return nil
		})))
		must(t, put(dying, "a", "1"))
		must(t, checkpointNow(dying))
		must(t, put(dying, "b", "2"))
		must(t, checkpointNow(dying))
		armed.Store(true)
		if work(dying) == nil {
			t.Fatalf("the %s did not fail", name)
		}

		s := mustOpen(t, unlocked{disk})
		must(t, put(s, "c", "3"))
		must(t, s.Close())
		if got, err := load(crash(disk, 0, 0)); err != nil || !maps.Equal(got, contents{"a": "1", "b": "2", "c": "3"}) {
			t.Errorf("after dying in a %s: %q, %v", name, got, err)
		}
	}
}

// killed returns the disk of a store whose process was killed, with commits in tables and
// in the log.
func killed(t *testing.T) (*vfs.MemFS, contents) {
	disk, want := vfs.NewCrashableMem(), contents{}
	s := mustOpen(t, disk)
	defer s.Close()
	for i := range 40 {
		key := fmt.Sprint("key", i)
		want[key] = fmt.Sprint(rand.New(rand.NewPCG(uint64(i), 0)).Perm(20))
		must(t, put(s, key, want[key]))
		if i%10 == 9 && i < 30 {
			must(t, checkpointNow(s))
		}
	}
	return crash(disk, 100, 0), want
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
	original, want := killed(t)
	names, err := original.List(dir)
	must(t, err)
	reported := map[string]int{}
	for _, name := range names {
		path := dir + "/" + name
		try := func(what string, damage func(vfs.FS)) {
			disk := crash(original, 100, 0)
			damage(disk)
			if got, err := load(disk); errors.Is(err, ErrCorrupt) {
				reported[strings.Trim(name, "0123456789-")]++
			} else if err != nil || !maps.Equal(got, want) {
				t.Errorf("%s %s: %d of %d keys, error %v", name, what, len(got), len(want), err)
			}
		}
		try("removed", func(disk vfs.FS) { must(t, disk.Remove(path)) })
		info, err := original.Stat(path)
		must(t, err)
		for at := int64(0); at < info.Size(); at += info.Size()/40 + 1 {
			try(fmt.Sprint("cut at ", at), func(disk vfs.FS) {
				rewrite(t, disk, path, func(b []byte) []byte { return b[:at] })
			})
			try(fmt.Sprint("flipped at ", at), func(disk vfs.FS) {
				rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 0x10; return b })
			})
		}
	}
	for _, kind := range []string{logNames[1], ".sst", "MANIFEST"} {
		if reported[kind] == 0 {
			t.Errorf("no damage to %s mattered: %v", kind, reported)
		}
	}
}

func TestLosingAllButOneFileIsNotEmptiness(t *testing.T) {
	for _, kept := range []string{witnessName, ".sst"} {
		disk, _ := killed(t)
		names, _ := disk.List(dir)
		for _, name := range slices.DeleteFunc(names, func(n string) bool { return strings.HasSuffix(n, kept) }) {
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
	s, err := Open(path, Options{})
	must(t, err)
	if _, err := Open(path, Options{}); !errors.Is(err, ErrInUse) {
		t.Errorf("second Open: %v", err)
	}
	before := s.DiskBytes()
	must(t, put(s, "key", strings.Repeat("v", 5000)))
	if free, err := s.FreeBytes(); err != nil || free == 0 || s.DiskBytes() < before+5000 {
		t.Errorf("free %d, %v; used %d, then %d", free, err, before, s.DiskBytes())
	}
	must(t, s.Close())
	if s.Close() == nil {
		t.Error("closed twice")
	}

	s, err = Open(path, Options{})
	must(t, err)
	defer s.Close()
	stop := errors.New("stop")
	if err := s.Scan(func(_, _ []byte) error { return stop }); err != stop {
		t.Errorf("Scan returned %v", err)
	}
}

// BenchmarkCommit writes 100-byte values to ten million keys under 4,096 prefixes.
func BenchmarkCommit(b *testing.B) {
	for _, writes := range []int{1, 16, 256, 1024} {
		b.Run(fmt.Sprint(writes), func(b *testing.B) {
			s, err := Open(b.TempDir(), Options{})
			must(b, err)
			defer s.Close()
			random := rand.NewChaCha8([32]byte{})
			key, value := []byte{}, make([]byte, 100)
			var took []time.Duration
			for b.Loop() {
				batch := s.NewBatch()
				for range writes {
					n := random.Uint64() % 10_000_000
					key = fmt.Appendf(key[:0], "%03x:seat:%d", n%4096, n)
					random.Read(value)
					batch.Set(key, value)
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
