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
		cmd := exec.CommandContext(ctx, interpreter, script, addr, channel)
		cmd.Stderr = os.Stderr
		output, err := cmd.StdoutPipe()
		devtest.Must(t, err)
		devtest.Must(t, cmd.Start())
		t.Cleanup(func() { cmd.Wait() })
		go func() {
			for lines := bufio.NewScanner(output); lines.Scan(); {
				select {
				case messages <- lines.Text():
				case <-ctx.Done():
				}
			}
		}()
	}
}
