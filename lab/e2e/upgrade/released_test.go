//go:build long

package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/lab/devtest"
)

// lastRelease is the commit of 0.3.0. Building it needs the repository's history.
const lastRelease = "80ef626b"

func buildLastRelease(t *testing.T) build {
	dir := t.TempDir()
	const script = `git -C ../../.. archive "$0" | tar -x -C "$1" && go build -C "$1" -buildvcs=false -pgo=off ./cmd/tutti`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, lastRelease, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return func(testing.TB) string { return filepath.Join(dir, "tutti") }
}

func TestARollingUpgradeFromTheLastReleaseFailsNoRequest(t *testing.T) {
	rollUnderLoad(t, buildLastRelease(t), devtest.Binary, compat.First)
}

func TestCommandsAndGoClientsFollowTrialClustersOfTheLastRelease(t *testing.T) {
	released, current, ctx := buildLastRelease(t)(t), devtest.Binary(t), devtest.Context(t)
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	defer ports.Release()
	addr := fmt.Sprint("127.0.0.1:", ports.First)
	command := func() error { return exec.CommandContext(ctx, current, "status", "--wait", "1m", "--addr", addr).Run() }
	program := func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		c, err := client.Dial(ctx, client.Options{Addrs: []string{addr}})
		if err == nil {
			c.Close()
		}
		return err
	}
	for trial, use := range []func() error{command, command, program} {
		node := exec.CommandContext(ctx, released, "serve", "--name", "n0", "--data", t.TempDir(), "--listen", addr)
		devtest.Must(t, node.Start())
		devtest.Must(t, exec.CommandContext(ctx, released, "init", "--ensembles", "1", "--peers", "1", "--addr", addr).Run())
		if err := use(); err != nil {
			t.Errorf("trial %d: %v", trial, err)
		}
		_ = node.Process.Kill()
		_ = node.Wait()
	}
}
