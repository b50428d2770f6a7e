//go:build clients

package clients

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/brightgate/tutti/lab/devtest"
)

func init() {
	listeners["redis-py"] = scriptListener(python, "testdata/subscribe.py")
	listeners["ioredis"] = scriptListener("node", "testdata/subscribe.mjs")
}

func scriptListener(interpreter, script string) listener {
	return func(ctx context.Context, t *testing.T, addr, channel string, messages chan<- string) {
		passLines(ctx, t, messages, interpreter, script, addr, channel)
	}
}

// passLines starts a program, and hands over what it prints until ctx ends.
func passLines(ctx context.Context, t *testing.T, to chan<- string, command ...string) {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	output, err := cmd.StdoutPipe()
	devtest.Must(t, err)
	devtest.Must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			select {
			case to <- lines.Text():
			case <-ctx.Done():
			}
		}
	}()
}
