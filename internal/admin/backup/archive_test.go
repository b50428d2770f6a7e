package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// followed is a cluster of tables, and the archive that follows it. Cut n is at second n, plus skew.
type followed struct {
	*Archive
	t          *testing.T
	random     *rand.Rand
	tables     [4]table.Table
	pinned     map[quorum.EnsembleID]table.Snapshot
	cuts, skew int
	warnings   []error
}

func second(n int) time.Time { return time.Unix(1_800_000_000+int64(n), 0) }

func follow(t *testing.T, keep time.Duration) *followed {
	f := &followed{t: t, random: rand.New(rand.NewPCG(3, 4))}
	f.open(t.TempDir(), keep)
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *followed) open(dir string, keep time.Duration) {
	archive, err := OpenArchive(f.t.Context(), dir, keep, func(err error) { f.warnings = append(f.warnings, err) })
	must(f.t, err)
	f.Archive = archive
}

func (f *followed) restart() {
	f.Close()
	f.open(f.dir, f.keep)
}

// basis gives each ensemble a clock of its own.
func (f *followed) basis(ensemble int) kv.Basis {
	now := table.Times{Elapsed: elapsed.Time(1e6 * (f.cuts + 1000*ensemble + 1))}
	return kv.Basis{Keys: &f.tables[ensemble], Now: now, Next: table.Seq(f.cuts + 1)}
}

// change sells, holds and releases seats.
func (f *followed) change(keys int) {
	for range keys {
		seat := f.random.IntN(1000)
		b := f.basis(seat % len(f.tables))
		e := table.Entry{Key: fmt.Append(nil, "seat", seat), Value: fmt.Append(nil, f.random.Int()), Version: b.Next}
		switch f.random.IntN(4) {
		case 0:
			e = table.Entry{Key: e.Key}
		case 1:
			e.Expiry = ^table.Timer(b.Now.Elapsed + 3e6)
		}
		b.Keys.Apply(e)
	}
}

// cut calls meanwhile when the file is half written, and waits for any fold or check.
func (f *followed) cut(meanwhile func() error) error {
	f.cuts++
	before, after := f.pinned, map[quorum.EnsembleID]table.Snapshot{}
	for i := range f.tables {
		after[quorum.EnsembleID(i)] = f.basis(i).Snapshot()
	}
	if f.Base() == 0 {
		before = nil
	}
	var stream bytes.Buffer
	must(f.t, WriteChanges(&stream, before, after))
	err := f.Add(f.t.Context(), "ours", Manifest{Ensembles: len(f.tables)}, Step{uint64(f.cuts), second(f.cuts + f.skew), func(_ context.Context, keep func(io.Reader) error) error {
		if keep(bytes.NewReader(stream.Bytes()[:f.random.IntN(stream.Len())])) == nil {
			return errors.New("a stream that was cut short was kept")
		}
		return errors.Join(meanwhile(), keep(&stream))
	}})
	if err == nil {
		f.pinned = after
	}
	if f.reread != nil {
		f.reread <- <-f.reread
	}
	return err
}

func (f *followed) step(changes int) {
	f.change(changes)
	must(f.t, f.cut(func() error { return nil }))
}

// plain returns what a plain backup of the last cut has.
func (f *followed) plain() map[string]string {
	want := map[string]string{}
	for _, keys := range f.pinned {
		var stream bytes.Buffer
		must(f.t, Write(&stream, keys))
		must(f.t, read(&stream, func(e table.Entry) error { want[string(e.Key)] = describe(e); return nil }))
	}
	return want
}

func (f *followed) files() []cutFile {
	files, err := listCuts(f.dir)
	must(f.t, err)
	return files
}

func wantCut(t *testing.T, dir string, at time.Time, cut int, want map[string]string) (id uint64) {
	t.Helper()
	b, err := OpenAt(t.Context(), dir, at)
	must(t, err)
	defer b.Close()
	var mu sync.Mutex
	got := map[string]string{}
	must(t, b.Load(t.Context(), 3, func(_ context.Context, _ int, entries []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return Entries(entries, func(e table.Entry) error { got[string(e.Key)] += describe(e); return nil })
	}, func(int) {}))
	if !b.Started.Equal(second(cut)) || !maps.Equal(got, want) || b.Total().Keys != len(want) {
		t.Fatalf("got %d keys of %v, which are not the %d of cut %d", len(got), b.Started, len(want), cut)
	}
	return b.ID()
}

func wantError(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Errorf("want an error with %q, got %v", phrase, err)
	}
}

func TestEveryCutWithinTheRetentionRestoresAsAPlainBackupWould(t *testing.T) {
	const cuts, kept = 40, 10
	f, want := follow(t, kept*time.Second), map[int]map[string]string{}
	for cut := 1; cut <= cuts; cut++ {
		switch cut % 7 {
		case 2:
			delete(f.pinned, 1) // It has a new leader.
		case 4:
			f.restart()
		case 5:
			f.tables[2] = table.Table{}
			delete(f.pinned, quorum.EnsembleID(2+cut%2))
		}
		f.step(cut % 3 * 600)
		want[cut] = f.plain()
	}
	for cut := cuts - kept; cut <= cuts; cut++ {
		wantCut(t, f.dir, second(cut), cut, want[cut])
		wantCut(t, f.dir, second(cut+1).Add(-1), cut, want[cut])
	}
	wantCut(t, f.dir, time.Time{}, cuts, want[cuts])
	_, err := OpenAt(t.Context(), f.dir, second(cuts-2*kept))
	wantError(t, err, "its earliest is at "+Stamp(f.files()[0].at))
	must(t, errors.Join(f.warnings...))
}

func TestACutSavesOnlyWhatHasChanged(t *testing.T) {
	f := follow(t, time.Hour)
	f.tables[0].Apply(table.Entry{Key: []byte("plan"), Value: make([]byte, table.MaxValueBytes), Version: 1})
	f.step(5000)
	f.restart()
	f.step(1)
	info, err := os.Stat(f.last.path(f.dir))
	must(t, err)
	if info.Size() > 500 {
		t.Errorf("one change took %d bytes", info.Size())
	}
	// A restore that was interrupted must know its cut again after a fold.
	id := wantCut(t, f.dir, second(2), 2, f.plain())
	_, err = fold(t.Context(), f.dir, f.files())
	must(t, err)
	if wantCut(t, f.dir, second(2), 2, f.plain()) != id {
		t.Error("a fold has changed the cut's id")
	}
}

func TestAnIdleClusterTakesBoundedSpaceToo(t *testing.T) {
	f := follow(t, 0)
	f.tables[0].Apply(table.Entry{Key: []byte("plan"), Value: make([]byte, table.MaxValueBytes), Version: 1})
	for range longestChain + 2 {
		f.step(0)
	}
	if files := f.files(); len(files) != 2 {
		t.Errorf("there are %d files", len(files))
	}
}

func TestAFollowerThatIsKilledOrFailsLeavesTheLastCut(t *testing.T) {
	f := follow(t, 0)
	f.step(1000)
	for range 8 {
		last, want, left := f.cuts, f.plain(), t.TempDir()
		f.change(1000)
		wantError(t, f.cut(func() error {
			must(t, os.CopyFS(left, os.DirFS(f.dir)))
			return ErrCutLost
		}), ErrCutLost.Error())
		wantCut(t, f.dir, time.Time{}, last, want)
		wantCut(t, left, time.Time{}, last, want)
		f.Close()
		f.open(left, 0)
		f.step(10)
		wantCut(t, left, time.Time{}, f.cuts, f.plain())
		if litter, _ := filepath.Glob(filepath.Join(left, "*"+unfinishedSuffix)); len(litter) > 0 {
			t.Fatal("left behind:", litter)
		}
	}
	must(t, errors.Join(f.warnings...))
}

func TestAnyDamageToAChainIsRefused(t *testing.T) {
	f := follow(t, time.Hour)
	f.step(8)
	f.step(2)
	f.step(2)
	for i, file := range f.files() {
		path := file.path(f.dir)
		whole, err := os.ReadFile(path)
		must(t, err)
		refused := func(err error) {
			must(t, err)
			_, err = Open(t.Context(), f.dir)
			wantError(t, err, "damaged")
		}
		for at := range whole {
			flipped := bytes.Clone(whole)
			flipped[at] ^= 1
			// A file that is truncated and written again is synced, which is slow.
			refused(errors.Join(os.Remove(path), os.WriteFile(path, flipped, 0o600)))
			refused(os.Truncate(path, int64(at)))
		}
		if err := os.Remove(path); i < 2 {
			refused(err)
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
	wantCut(t, f.dir, time.Time{}, 3, f.plain())
}

func TestAFollowerDoesNotBuildOnDamage(t *testing.T) {
	for name, harm := range map[string]func(*followed, string){
		"found at a start": func(f *followed, path string) { must(f.t, os.Truncate(path, 50)); f.restart() },
		"deleted":          func(f *followed, path string) { must(f.t, os.Remove(path)); f.step(1) },
		"found while idle": func(f *followed, path string) { must(f.t, os.Truncate(path, 50)); f.step(0); f.step(0) },
		"found by a fold": func(f *followed, path string) {
			must(f.t, os.Truncate(path, 50))
			for i := 0; i < 10 && f.Base() != 0; i++ {
				f.step(2000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := follow(t, time.Hour)
			f.step(1000)
			f.step(10)
			harm(f, f.last.path(f.dir))
			f.step(10)
			wantCut(t, f.dir, time.Time{}, f.cuts, f.plain())
			wantError(t, errors.Join(f.warnings...), "whole copy")
		})
	}
}

func TestARestoreOutlastsTheDeletionOfItsFiles(t *testing.T) {
	f := follow(t, 0)
	f.step(100)
	b, err := Open(t.Context(), f.dir)
	must(t, err)
	defer b.Close()
	for f.files()[0].number == 1 {
		f.step(1000)
	}
	must(t, b.Load(t.Context(), 1, func(context.Context, int, []byte) error { return nil }, func(int) {}))
}

func TestADirectoryHasOneFollowerAndOneCluster(t *testing.T) {
	f := follow(t, time.Hour)
	f.step(1)
	_, err := OpenArchive(t.Context(), f.dir, 0, nil)
	wantError(t, err, "another backup --follow")
	wantError(t, Save(t.Context(), f.dir, nil, nil, nil, nil), "not empty")
	f.restart()
	wantError(t, f.Add(t.Context(), "theirs", Manifest{}, Step{}), "has the cuts of cluster ours")

	must(t, os.WriteFile(cutFile{9, second(9), "theirs", true}.path(f.dir), nil, 0o600))
	_, err = Open(t.Context(), f.dir)
	wantError(t, err, "two clusters")

	must(t, os.Remove(filepath.Join(f.dir, lockName)))
	wantError(t, f.Accepts("ours"), "no longer this backup's")

	plain, _ := save(t, 1, 1)
	_, err = OpenArchive(t.Context(), plain, 0, nil)
	wantError(t, err, "not empty")
	_, err = OpenAt(t.Context(), plain, time.Unix(1, 0))
	wantError(t, err, "no cut at or before")
}

func TestASeriesOutlastsARestartAndIsNotCopied(t *testing.T) {
	f, copied := follow(t, time.Hour), t.TempDir()
	first := f.Series()
	if f.restart(); f.Series() != first {
		t.Error("a follower that has restarted would take a second place")
	}
	must(t, os.CopyFS(copied, os.DirFS(f.dir)))
	f.Close()
	if f.open(copied, time.Hour); f.Series() == first {
		t.Error("two followers would drop each other's cuts")
	}
}

func TestAFullDiskIsPrunedAndReadsAsOneFault(t *testing.T) {
	f := follow(t, time.Hour)
	for range 10 {
		f.step(2000)
	}
	want := f.plain()
	f.keep = time.Second
	f.restart()
	for range 2 {
		wantError(t, f.cut(func() error {
			return &os.PathError{Op: "write", Path: filepath.Join(f.dir, fmt.Sprint(f.cuts)), Err: syscall.ENOSPC}
		}), f.dir+": no space")
	}
	if files := f.files(); files[0].number == 1 || lastWhole(files) != 0 {
		t.Errorf("these files are left: %v", files)
	}
	wantCut(t, f.dir, time.Time{}, 10, want)
}

func TestARestoreDoesWithoutDamagedFoldsWhileTheirSourcesLast(t *testing.T) {
	f, folds := follow(t, time.Hour), 0
	for range 11 {
		f.step(2000)
	}
	for _, file := range f.files()[1:] {
		if file.whole {
			folds++
			must(t, os.Truncate(file.path(f.dir), 50))
		}
	}
	wantCut(t, f.dir, time.Time{}, 11, f.plain())
	b, err := Open(t.Context(), f.dir)
	must(t, err)
	if b.Close(); folds < 2 || len(b.Skipped) != folds || !b.OneOfMany {
		t.Errorf("of %d damaged files it names %v, and OneOfMany is %v", folds, b.Skipped, b.OneOfMany)
	}
	must(t, os.Remove(f.files()[0].path(f.dir)))
	_, err = Open(t.Context(), f.dir)
	wantError(t, err, "damaged")
}

// The room that docs/operations.md asks for rests on this.
func TestAnIdleEnsembleWithHoldsAdds25BytesToACut(t *testing.T) {
	f := follow(t, time.Hour)
	f.step(1000)
	var idle, none bytes.Buffer
	must(t, errors.Join(WriteChanges(&idle, f.pinned, f.pinned), WriteChanges(&none, nil, nil)))
	if added := idle.Len() - none.Len(); added != 25*len(f.pinned) {
		t.Errorf("%d ensembles add %d bytes", len(f.pinned), added)
	}
}

func TestAStepOfTheClocksDeletesNoHistoryAndMisleadsNoRestore(t *testing.T) {
	// Cuts 5 and 6 are misdated, and the clocks go back across the time after the given cut.
	for skew, doubtful := range map[int]int{7200: 8, -3600: 2} {
		f, want := follow(t, time.Minute), map[int]map[string]string{}
		for cut := 1; cut <= 10; cut++ {
			f.skew = map[int]int{5: skew, 6: skew}[cut]
			f.step(2000)
			want[cut] = f.plain()
		}
		for _, cut := range []int{1, 2, 8, 10} {
			wantCut(t, f.dir, second(cut), cut, want[cut])
		}
		sure := 10 - doubtful
		wantCut(t, f.dir, second(sure).Add(time.Millisecond), sure, want[sure])
		_, err := OpenAt(t.Context(), f.dir, second(doubtful).Add(time.Millisecond))
		wantError(t, err, "exact time")
		wantError(t, err, Stamp(second(doubtful)))
		wantError(t, errors.Join(f.warnings...), "gone back")
	}
}

func TestAWholeCopyThatDoesNotFitMakesRoomAndSparesTheLastSoundCut(t *testing.T) {
	f := follow(t, time.Hour)
	for range 11 {
		f.step(2000)
	}
	want, files := f.plain(), f.files()
	must(t, os.Truncate(files[lastWhole(files)].path(f.dir), 50))
	f.keep = time.Second
	f.restart()
	for range 2 {
		wantError(t, f.cut(func() error { return syscall.ENOSPC }), "no space")
	}
	if left := f.files(); len(left) == len(files) {
		t.Errorf("these files are left: %v", left)
	}
	wantCut(t, f.dir, time.Time{}, 11, want)
}
