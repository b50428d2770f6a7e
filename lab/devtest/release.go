package devtest

import (
	"os/exec"
	"path/filepath"
	"testing"
)

var releases = map[string]string{"0.1.0": "47501fc", "0.2.0": "89a749d", "0.3.0": "80ef626b", "0.4.0": "7d5a5695", "0.5.0": "b7d1bb33"}

// Release builds an earlier release, and returns its binary, which lies in its source. It needs the repository's history.
func Release(t testing.TB, release string) string {
	t.Helper()
	dir := t.TempDir()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1" && go build -C "$1" -trimpath -buildvcs=false -pgo=off ./cmd/tutti`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, releases[release], dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return filepath.Join(dir, "tutti")
}
