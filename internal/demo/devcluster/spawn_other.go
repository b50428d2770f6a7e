//go:build !linux

package devcluster

import (
	"os/exec"
	"time"
)

// spawn starts a child in this process group: with no way to tie its life to ours, a
// terminal's signals are the best guard against orphans.
func spawn(cmd *exec.Cmd) error { return cmd.Start() }

// awaitStop gives SIGSTOP time to take effect, as there is no portable way to watch for that.
func awaitStop(int) { time.Sleep(20 * time.Millisecond) }
