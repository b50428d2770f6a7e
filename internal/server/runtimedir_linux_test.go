package server

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A token on a disk could be rolled back with the data.
func TestATokenIsNeverKeptOnADisk(t *testing.T) {
	dir := t.TempDir()
	if isInMemory(dir) || !isInMemory(sharedMemory) {
		t.Skip("this needs a temporary directory on a disk, and shared memory")
	}
	open := func() []byte {
		t.Helper()
		if _, err := openToken(dir, 1, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		contents, err := os.ReadFile(filepath.Join(dir, tokenFile))
		if err != nil {
			t.Fatal(err)
		}
		return contents
	}
	blank := open()
	target, err := os.Readlink(filepath.Join(dir, tokenFile))
	if err != nil || !isInMemory(target) {
		t.Fatalf("the token is at %q: %v", target, err)
	}
	defer os.Remove(target)

	// The last word of a token is a part of what it vouches for.
	vouching := bytes.Clone(blank)
	vouching[len(vouching)-1] = 1
	ofAnotherBoot := bytes.Clone(vouching)
	ofAnotherBoot[0]++
	for _, c := range []struct {
		name        string
		before      []byte
		emptied     bool
		wantedAfter []byte
	}{
		{"a restart", vouching, false, vouching},
		{"a reboot", ofAnotherBoot, false, blank},
		{"a truncation", vouching[:10], false, blank},
		{"emptying the directory", vouching, true, blank},
	} {
		if err := os.WriteFile(target, c.before, 0o600); err != nil {
			t.Fatal(err)
		}
		if c.emptied {
			os.Remove(filepath.Join(dir, tokenFile))
		}
		if !bytes.Equal(open(), c.wantedAfter) {
			t.Errorf("the token is wrong after %s", c.name)
		}
	}
}

// Two containers each have a directory of their own at one path, and share the machine's memory.
func TestNodesWithTheSamePathDoNotShareAToken(t *testing.T) {
	dir := t.TempDir()
	if isInMemory(dir) || !isInMemory(sharedMemory) {
		t.Skip("this needs a temporary directory on a disk, and shared memory")
	}
	tokenOf := func(owner quorum.NodeID) string {
		if _, err := openToken(dir, owner, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		target, _ := os.Readlink(filepath.Join(dir, tokenFile))
		t.Cleanup(func() { os.Remove(target) })
		return target
	}
	if first := tokenOf(1); first == tokenOf(2) {
		t.Errorf("both keep their token in %s", first)
	}
}

func isInMemory(path string) bool {
	in, _ := inMemory(path)
	return in
}

func TestAnUnknownFilesystemIsNotTakenForADisk(t *testing.T) {
	if _, err := openToken(filepath.Join(t.TempDir(), "gone"), 1, slog.New(slog.DiscardHandler)); !errors.Is(err, errUnknownFilesystem) {
		t.Errorf("the error is %v", err)
	}
}
