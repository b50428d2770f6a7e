package store

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// command runs one that takes root, and returns what it printed.
func command(t *testing.T, words ...string) string {
	t.Helper()
	out, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v: %s", words, err, out)
	}
	return strings.TrimSpace(string(out))
}

// mountVolatile mounts a real filesystem on a disk that has a volatile cache, and returns the file that holds what has left that cache.
// The disk is a loop device on another. The upper one leaves its writes in the pages of the lower, until it is told to flush them.
func mountVolatile(t *testing.T, mountPoint string) (image string) {
	image = filepath.Join(t.TempDir(), "image")
	command(t, "mkfs.ext4", "-q", "-b", "4096", image, "96m")
	out, err := exec.Command("losetup", "--find", "--show", image).CombinedOutput()
	if err != nil {
		t.Skipf("this test needs loop devices, which take root: %v: %s", err, out)
	}
	lower := strings.TrimSpace(string(out))
	t.Cleanup(func() { command(t, "losetup", "--detach", lower) })
	upper := command(t, "losetup", "--find", "--show", "--direct-io=off", lower)
	t.Cleanup(func() { command(t, "losetup", "--detach", upper) })
	command(t, "mount", upper, mountPoint)
	t.Cleanup(func() { command(t, "umount", "--lazy", mountPoint) })
	return image
}

// atOneInstant reads a file that the kernel may be writing to.
func atOneInstant(t *testing.T, path string) []byte {
	for last := []byte(nil); ; {
		now, err := os.ReadFile(path)
		must(t, err)
		if bytes.Equal(now, last) {
			return now
		}
		last = now
	}
}

// The other tests of power cuts have a simulated disk, and so never use the queue or the kernel's own syncs.
func TestTheKernelHasFlushedEveryAcknowledgedCommit(t *testing.T) {
	skipIfShort(t)
	running, rebooted := t.TempDir(), t.TempDir()
	image := mountVolatile(t, running)
	s, err := Open(running+"/store", Options{})
	must(t, err)
	defer s.Close()
	want := map[string]string{}
	for i, size := range []int{10, 10, 5000, 10, 900_000, 10, 200_000, 10, 5000, 10} {
		key, value := fmt.Sprint(i), strings.Repeat("v", size)
		b := s.NewBatch()
		b.Save(1, []byte(key+"="+value))
		must(t, s.Commit(b))
		want[key] = value

		must(t, os.WriteFile(image+".cut", atOneInstant(t, image), 0o600))
		command(t, "mount", "-o", "loop", image+".cut", rebooted)
		got, err := records(rebooted + "/store")
		command(t, "umount", rebooted)
		if err != nil || !maps.Equal(got, want) {
			t.Fatalf("after a power cut a start finds %d of %d commits: %v", len(got), len(want), err)
		}
	}
}

func records(path string) (map[string]string, error) {
	s, err := Open(path, Options{})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	found := map[string]string{}
	return found, s.Replay(func(_ int, record []byte) error {
		key, value, _ := strings.Cut(string(record), "=")
		found[key] = value
		return nil
	})
}
