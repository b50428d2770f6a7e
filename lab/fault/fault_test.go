package fault

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func connected(t *testing.T, s *Switch) *Hooks {
	ours, theirs, err := socketPair()
	check(err)
	defer theirs.Close()
	conn := must(net.FileConn(theirs))
	t.Cleanup(func() { conn.Close() })
	s.connect(ours)
	return must(obey(conn, func() {}))
}

func write(disk vfs.FS, path, synced, unsynced string) vfs.File {
	f := must(disk.Create(path, vfs.WriteCategoryUnspecified))
	must(f.Write([]byte(synced)))
	check(f.Sync())
	must(f.Write([]byte(unsynced)))
	return f
}

func contents(dir string) map[string]string {
	files := make(map[string]string)
	for _, e := range must(os.ReadDir(dir)) {
		files[e.Name()] = string(must(os.ReadFile(filepath.Join(dir, e.Name()))))
	}
	return files
}

func TestPowerCutDropsWhatWasNotSynced(t *testing.T) {
	var s Switch
	disk, dir := connected(t, &s).Disk(), t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	check(write(disk, in("log"), "saved", " lost").Close())
	write(disk, in("removed"), "back", "")
	write(disk, in("recycled"), "old log", "")
	check(must(disk.OpenDir(dir)).Sync())

	write(disk, in("unnamed"), "synced, but not its directory", "")
	check(disk.Remove(in("removed")))
	must(must(disk.ReuseForWrite(in("recycled"), in("new"), vfs.WriteCategoryUnspecified)).Write([]byte("a longer new log")))
	if got := contents(dir); got["log"] != "saved lost" || got["new"] != "a longer new log" {
		t.Fatalf("before the cut: %q", got)
	}
	check(s.CutPower(0)(t.Context()))
	if got, want := contents(dir), (map[string]string{"log": "saved", "removed": "back", "recycled": "old log"}); !maps.Equal(got, want) {
		t.Errorf("after the cut: %q, want %q", got, want)
	}
}

func TestPowerCutCanTearAWrite(t *testing.T) {
	left := make(map[string]bool)
	for seed := uint64(1); seed < 40; seed += 2 {
		var s Switch
		disk, dir := connected(t, &s).Disk(), t.TempDir()
		write(disk, filepath.Join(dir, "log"), "ab", "cdef")
		check(must(disk.OpenDir(dir)).Sync())
		check(s.CutPower(seed)(t.Context()))
		left[contents(dir)["log"]] = true
	}
	if got := slices.Sorted(maps.Keys(left)); !slices.Equal(got, []string{"ab", "abcd", "abcdef"}) {
		t.Errorf("cuts left %q", got)
	}
}

// The store leaves a log uncut if its file has no Truncate, and then no power cut would meet a cut log.
func TestPowerCutUndoesATruncationThatWasNotSynced(t *testing.T) {
	var s Switch
	disk, dir := connected(t, &s).Disk(), t.TempDir()
	for _, name := range []string{"synced", "unsynced"} {
		f := write(disk, filepath.Join(dir, name), "a long log", "")
		truncater, ok := f.(interface{ Truncate(size int64) error })
		if !ok {
			t.Fatal("the file cannot be truncated")
		}
		check(truncater.Truncate(2))
		must(f.WriteAt([]byte("cut"), 2))
		if name == "synced" {
			check(f.Sync())
		}
	}
	check(must(disk.OpenDir(dir)).Sync())
	check(s.CutPower(0)(t.Context()))
	if got, want := contents(dir), (map[string]string{"synced": "a cut", "unsynced": "a long log"}); !maps.Equal(got, want) {
		t.Errorf("after the cut: %q, want %q", got, want)
	}
}

func TestBadDisks(t *testing.T) {
	var s Switch
	disk, dir := connected(t, &s).Disk(), t.TempDir()
	f := write(disk, filepath.Join(dir, "log"), "saved", " lost")

	check(s.Change(func(s *State) { *s = State{FailSyncs: true} })(t.Context()))
	if err := f.Sync(); !errors.Is(err, syscall.EIO) || contents(dir)["log"] != "saved" {
		t.Errorf("a failing sync returned %v and left %q", err, contents(dir))
	}
	check(s.Change(func(s *State) { *s = State{LowSpace: true, Full: true} })(t.Context()))
	if _, err := f.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) || must(disk.GetDiskUsage(dir)).AvailBytes != 0 {
		t.Errorf("a write to a full disk returned %v", err)
	}
	check(s.Change(func(s *State) { *s = State{Stalled: true} })(t.Context()))
	synced := make(chan error)
	go func() { synced <- f.Sync() }()
	select {
	case <-synced:
		t.Fatal("a stalled disk synced")
	case <-time.After(50 * time.Millisecond):
	}
	s.Change(func(s *State) { *s = State{} })
	check(<-synced)
}

func TestLinks(t *testing.T) {
	var s Switch
	s.Change(func(s *State) {
		s.From["cut"], s.From["held"], s.From["slow"] = Link{Loss: 1}, Link{Held: true}, Link{Jitter: 10 * time.Millisecond}
	})
	hooks := connected(t, &s)
	arrived := make(chan string, 16)
	send := func(from, text string) {
		hooks.Arriving(t.Context(), from, []byte(text), func(b []byte) { arrived <- string(b) })
	}
	go send("held", "late")
	send("cut", "never")
	send("fine", "now")
	for i := range 5 {
		send("slow", fmt.Sprint(i))
	}
	var got []string
	for range 6 {
		got = append(got, <-arrived)
	}
	s.Change(func(s *State) { clear(s.From) })
	if got := strings.Join(append(got, <-arrived), " "); got != "now 0 1 2 3 4 late" {
		t.Errorf("arrived: %s", got)
	}
}

func TestHooksNeedAnInheritedSocketPair(t *testing.T) {
	if h, err := Inherit(); h != nil || err != nil {
		t.Errorf("with nothing inherited: %v, %v", h, err)
	}
	l := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer l.Close()
	socket := must(l.File())
	defer socket.Close()
	t.Setenv(descriptorVariable, fmt.Sprint(must(syscall.Dup(int(socket.Fd())))))
	if h, err := Inherit(); h != nil || err == nil {
		t.Errorf("with a network socket: %v, %v", h, err)
	}
}
