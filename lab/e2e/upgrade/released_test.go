//go:build long

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/lab/devtest"
)

// lastRelease is the commit of 0.3.0. Building it needs the repository's history.
const lastRelease = "80ef626b"

func TestARollingUpgradeFromTheLastReleaseFailsNoRequest(t *testing.T) {
	dir := t.TempDir()
	const script = `git -C ../../.. archive "$0" | tar -x -C "$1" && go build -C "$1" -buildvcs=false -pgo=off ./cmd/tutti`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, lastRelease, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	rollUnderLoad(t, func(testing.TB) string { return filepath.Join(dir, "tutti") }, devtest.Binary, compat.First)
}
