package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/durable"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func describe(e table.Entry) string { return fmt.Sprint(len(e.Value), checksum(e)) }

// fakeCut implements Cut.
type fakeCut func(ctx context.Context, ensemble int, keep func(io.Reader) error) error

func (f fakeCut) Export(ctx context.Context, ensemble int, keep func(io.Reader) error) error {
	return f(ctx, ensemble, keep)
}

func (fakeCut) At() time.Time { return time.Unix(1_700_000_000, 0) }

func (fakeCut) Release() {}

func cutOf(export fakeCut) Source {
	return func(context.Context) (Cut, error) { return export, nil }
}

// save backs up four ensembles, each of whose first stream breaks off, and returns their keys.
func save(t *testing.T, keys, valueBytes int) (dir string, want map[string]string) {
	tables, want := make([]table.Table, 4), map[string]string{}
	for i := range keys {
		e := table.Entry{Key: fmt.Append(nil, "seat", i), Value: make([]byte, valueBytes>>(i%21)), Version: table.Seq(i + 1), Expiry: table.Timer(i % 2 * i)}
		tables[slot.Ensemble(slot.Of(e.Key), len(tables))].Apply(e)
		want[string(e.Key)] = describe(e)
	}
	source := func(_ context.Context, ensemble int, keep func(io.Reader) error) error {
		var stream bytes.Buffer
		if err := Write(&stream, tables[ensemble].Snapshot()); err != nil {
			return err
		}
		if keep(bytes.NewReader(stream.Bytes()[:stream.Len()-1])) == nil {
			return errors.New("a stream that was cut short was kept")
		}
		return keep(&stream)
	}
	dir = t.TempDir()
	must(t, Save(t.Context(), dir, &Manifest{Ensembles: len(tables)}, time.Now, cutOf(source), func(int) {}))
	return dir, want
}

// An operator replays sales from that time on.
func TestABackupIsDatedAtItsInstant(t *testing.T) {
	dir, _ := save(t, 1, 1)
	b, err := Open(t.Context(), dir)
	must(t, err)
	if want := fakeCut(nil).At(); !b.Started.Equal(want) {
		t.Errorf("a backup of %v is dated %v", want, b.Started)
	}
}

func TestEveryKeyReachesItsNewEnsembleOnce(t *testing.T) {
	dir, want := save(t, 200, table.MaxValueBytes)
	b, err := Open(t.Context(), dir)
	must(t, err)
	for _, ensembles := range []int{1, 7, slot.Count} {
		var mu sync.Mutex
		got := map[string]string{}
		must(t, b.Load(t.Context(), ensembles, func(_ context.Context, ensemble int, entries []byte) error {
			mu.Lock()
			defer mu.Unlock()
			return Entries(entries, func(e table.Entry) error {
				if slot.Ensemble(slot.Of(e.Key), ensembles) != ensemble || len(entries) > table.MaxWriteBytes {
					return fmt.Errorf("%s was sent to ensemble %d, in %d bytes", e.Key, ensemble, len(entries))
				}
				got[string(e.Key)] += describe(e)
				return nil
			})
		}, func(int) {}))
		if !maps.Equal(got, want) {
			t.Errorf("%d ensembles got %d keys, which are not the %d saved", ensembles, len(got), len(want))
		}
	}
}

func TestAnyDamageIsRefused(t *testing.T) {
	dir, _ := save(t, 3, 4)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		whole, err := os.ReadFile(path)
		must(t, err)
		refused := func(what string, err error) {
			must(t, err)
			if _, err := Open(t.Context(), dir); err == nil {
				t.Errorf("%s was accepted %s", filepath.Base(path), what)
			}
		}
		for i := range len(bytes.TrimSuffix(whole, []byte("}\n"))) {
			flipped := bytes.Clone(whole)
			flipped[i] ^= 0x80
			// A name is all that there is of a field whose value is zero.
			if !strings.HasSuffix(path, ".json") || whole[i] < 'a' && whole[i] != '_' {
				refused(fmt.Sprint("with byte ", i, " changed"), os.WriteFile(path, flipped, 0o600))
			}
			refused(fmt.Sprint("cut to ", i, " bytes"), os.WriteFile(path, whole[:i], 0o600))
		}
		refused("with a byte added", os.WriteFile(path, append(bytes.Clone(whole), 0), 0o600))
		for _, other := range paths {
			if text, _ := os.ReadFile(other); other != path {
				refused("in place of another", os.WriteFile(path, text, 0o600))
			}
		}
		refused("though missing", os.Remove(path))
		must(t, os.WriteFile(path, whole, 0o600))
	}
	_, err := Open(t.Context(), dir)
	must(t, err)
}

func TestAFieldOfALaterReleaseIsNoDamage(t *testing.T) {
	const manifest = `{"format":2,"ensembles":1,"later":true,"sha256":"%x"}`
	dir, sum := t.TempDir(), sha256.Sum256(fmt.Appendf(nil, manifest, ""))
	must(t, os.WriteFile(filepath.Join(dir, manifestName), fmt.Appendf(nil, manifest, sum), 0o600))
	_, err := Open(t.Context(), dir)
	must(t, err)
}

func TestARestoreComesAfterTheBackupAndItsVersions(t *testing.T) {
	const finished = 1_800_000_000
	b := &Backup{Manifest: &Manifest{Finished: time.Unix(finished, 1), Files: []File{{Newest: 57}}}}
	if least := b.LeastGeneration(); least != finished {
		t.Errorf("the least generation is %d", least)
	}
	b.Files[0].Newest = table.FirstSeq(finished+5) + 1
	if least := b.LeastGeneration(); table.FirstSeq(least) < b.Files[0].Newest {
		t.Errorf("generation %d repeats the backup's versions", least)
	}
}

func FuzzRead(f *testing.F) {
	var keys table.Table
	keys.Apply(table.Entry{Key: []byte("seat"), Value: []byte("sold"), Version: 1})
	var stream bytes.Buffer
	must(f, Write(&stream, keys.Snapshot()))
	f.Add(stream.Bytes())
	f.Fuzz(func(_ *testing.T, b []byte) { _ = read(bytes.NewReader(b), func(table.Entry) error { return nil }) })
}

// A restore that is run again keeps the keys that are present, so no wrong one may ever be sent.
func TestNothingIsLoadedFromAFileThatHasChangedSinceItWasChecked(t *testing.T) {
	dir, want := save(t, 200, table.MaxValueBytes)
	b, err := Open(t.Context(), dir)
	must(t, err)
	path := b.Files[0].path(dir)
	whole, err := os.ReadFile(path)
	must(t, err)
	var changes [][]byte
	for _, at := range []int{100, len(whole) / 2, len(whole) - 100} {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 1
		changes = append(changes, flipped, whole[:at])
	}
	other, err := os.ReadFile(b.Files[1].path(dir))
	must(t, err)
	for i, changed := range append(changes, other, append(bytes.Clone(whole), 0)) {
		must(t, os.WriteFile(path, changed, 0o600))
		err := b.Load(t.Context(), 1, func(_ context.Context, _ int, entries []byte) error {
			return Entries(entries, func(e table.Entry) error {
				if describe(e) != want[string(e.Key)] {
					t.Errorf("change %d: %.20q was sent, and is not as it was saved", i, e.Key)
				}
				return nil
			})
		}, func(int) {})
		if err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("change %d: the load ends with %v", i, err)
		}
	}
}

// seatSource gives one ensemble with one seat, after calling before.
func seatSource(owner string, before func()) Source {
	return cutOf(func(_ context.Context, _ int, keep func(io.Reader) error) error {
		var keys table.Table
		keys.Apply(table.Entry{Key: []byte("seat"), Value: []byte(owner), Version: 1})
		var stream bytes.Buffer
		before()
		return errors.Join(Write(&stream, keys.Snapshot()), keep(&stream))
	})
}

func TestOnlyOneBackupIsSavedToADirectory(t *testing.T) {
	for name, meddle := range map[string]func(dir string){
		"they start together":              func(string) {},
		"the second removes the directory": func(dir string) { must(t, os.RemoveAll(dir)) },
		"the second empties the directory": func(dir string) {
			paths, _ := filepath.Glob(filepath.Join(dir, "*"))
			for _, path := range paths {
				must(t, os.Remove(path))
			}
		},
	} {
		dir := filepath.Join(t.TempDir(), "new", "friday")
		first, second := &Manifest{Ensembles: 1}, &Manifest{Ensembles: 1}
		var secondErr error
		firstErr := Save(t.Context(), dir, first, time.Now, seatSource("ann", func() {
			meddle(dir)
			secondErr = Save(t.Context(), dir, second, time.Now, seatSource("bob", func() {}), func(int) {})
		}), func(int) {})
		if (firstErr == nil) == (secondErr == nil) {
			t.Fatalf("%s: the first ends with %v, and the second with %v", name, firstErr, secondErr)
		}
		saved := first
		if secondErr == nil {
			saved = second
		}
		if b, err := Open(t.Context(), dir); err != nil || b.ID() != saved.ID() {
			t.Errorf("%s: the backup that was saved is not there: %v", name, err)
		}
	}
}

func TestABackupHoldsNothingOfACutThatWasLost(t *testing.T) {
	const ensembles = 4 * Parallel
	cuts := 0
	source := func(context.Context) (Cut, error) {
		cuts++
		first := cuts == 1
		return fakeCut(func(_ context.Context, ensemble int, keep func(io.Reader) error) error {
			if first && ensemble == ensembles-1 {
				return ErrCutLost
			}
			var stored table.Table
			if first || ensemble == 1 {
				stored.Apply(table.Entry{Key: []byte("seat"), Version: table.Seq(cuts)})
			}
			var stream bytes.Buffer
			return errors.Join(Write(&stream, stored.Snapshot()), keep(&stream))
		}), nil
	}
	dir, m := t.TempDir(), &Manifest{Ensembles: ensembles}
	must(t, Save(t.Context(), dir, m, time.Now, source, func(int) {}))
	files, _ := filepath.Glob(filepath.Join(dir, "*.keys"))
	if total := m.Total(); total.Keys != 1 || total.Newest != 2 || len(files) != 1 {
		t.Errorf("want the one key of the second cut, got %+v in %d files", total, len(files))
	}
}

func TestABackupThatLosesAFileMeanwhileIsNotSaved(t *testing.T) {
	dir := t.TempDir()
	lose := func(int) { must(t, os.Remove(new(File).path(dir))) }
	if Save(t.Context(), dir, &Manifest{Ensembles: 1}, time.Now, seatSource("ann", func() {}), lose) == nil {
		t.Error("it is said to be saved")
	}
}

// Its streams end with a digest of another kind, under the same format number.
func TestABackupOfAnEarlierReleaseIsRead(t *testing.T) {
	dir, want := save(t, 3, 4)
	m, err := readManifest(dir)
	must(t, err)
	for i := range m.Files {
		f := &m.Files[i]
		stream, err := os.ReadFile(f.path(dir))
		must(t, err)
		stream[len(stream)-1] ^= 1
		f.SHA256 = fmt.Sprintf("%x", sha256.Sum256(stream))
		must(t, os.WriteFile(f.path(dir), stream, 0o600))
	}
	manifest, err := createNew(filepath.Join(dir, claimName))
	must(t, err)
	must(t, errors.Join(m.write(dir, manifest), manifest.Close()))
	b, err := Open(t.Context(), dir)
	must(t, err)
	left := len(want)
	must(t, b.Load(t.Context(), 1, func(_ context.Context, _ int, entries []byte) error {
		return Entries(entries, func(table.Entry) error { left--; return nil })
	}, func(int) {}))
	if left != 0 {
		t.Errorf("%d keys were not loaded", left)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func TestABackupThatFailsRemovesNoFileOfItsSuccessor(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "friday")
	replaced := readerFunc(func([]byte) (int, error) {
		must(t, os.RemoveAll(dir))
		must(t, Save(t.Context(), dir, &Manifest{Ensembles: 1}, time.Now, seatSource("bob", func() {}), func(int) {}))
		return 0, io.EOF
	})
	source := func(_ context.Context, _ int, keep func(io.Reader) error) error { return keep(replaced) }
	if Save(t.Context(), dir, &Manifest{Ensembles: 1}, time.Now, cutOf(source), func(int) {}) == nil {
		t.Error("the first backup is said to be saved")
	}
	_, err := Open(t.Context(), dir)
	must(t, err)
}

// A name outlasts a power cut only if the directory that has it was synced afterwards.
func TestEveryNameOnTheWayToABackupIsSynced(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	synced := map[string]bool{}
	syncDir = func(dir string) error {
		names, _ := os.ReadDir(dir)
		for _, name := range names {
			synced[filepath.Join(dir, name.Name())] = true
		}
		return nil
	}
	defer func() { syncDir = durable.SyncDir }()
	// Another program has just made two of the parents, and the backup makes the third.
	must(t, os.MkdirAll(filepath.Join(top, "backups", "2027"), 0o700))
	dir := filepath.Join(top, "backups", "2027", "january", "friday")
	empty := cutOf(func(_ context.Context, _ int, keep func(io.Reader) error) error {
		var stream bytes.Buffer
		return errors.Join(Write(&stream, new(table.Table).Snapshot()), keep(&stream))
	})
	must(t, Save(t.Context(), dir, &Manifest{Ensembles: 1}, time.Now, empty, func(int) {}))
	for name := filepath.Join(dir, manifestName); name != top; name = filepath.Dir(name) {
		if !synced[name] {
			t.Errorf("a power cut could take away %s", name)
		}
	}

	syncDir = func(dir string) error {
		if dir == top {
			return errors.New("the disk has failed")
		}
		return nil
	}
	if Save(t.Context(), dir+"2", &Manifest{Ensembles: 1}, time.Now, empty, func(int) {}) == nil {
		t.Error("a backup was saved although a parent could not be synced")
	}
}
