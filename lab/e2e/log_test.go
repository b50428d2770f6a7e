package e2e

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// fullPipe returns a pipe to which the next write will block.
func fullPipe(t *testing.T) (r, w *os.File) {
	r, w, err := os.Pipe()
	devtest.Must(t, err)
	t.Cleanup(func() {
		r.Close()
		w.Close()
	})
	raw, err := w.SyscallConn()
	devtest.Must(t, err)
	devtest.Must(t, raw.Control(func(fd uintptr) {
		for size := 4096; size > 0; {
			if _, err := syscall.Write(int(fd), make([]byte, size)); err != nil {
				size /= 2
			}
		}
		devtest.Must(t, syscall.SetNonblock(int(fd), false))
	}))
	return r, w
}

func TestNeitherTheReaderOfTheLogNorAHangUpStopsAProcess(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"stalled", "gone"} {
		t.Run(fate, func(t *testing.T) {
			reader, log := fullPipe(t)
			if fate == "gone" {
				reader.Close()
			}
			cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
				cmd.Stdout, cmd.Stderr = log, log
				return nil
			}})
			ctx := devtest.Context(t)
			gateway, err := cluster.AddGateway(ctx)
			devtest.Must(t, err)
			c := redis.NewClient(&redis.Options{Addr: gateway.Addr})
			defer c.Close()
			for _, n := range append(cluster.Nodes(), gateway) {
				devtest.Must(t, syscall.Kill(n.PID(), syscall.SIGHUP))
			}
			cluster.Nodes()[0].Kill()
			setSeats(ctx, t, c, "sold")
			for _, n := range append(cluster.Nodes()[1:], gateway) {
				if !n.Running() {
					t.Fatalf("%s has died", n)
				}
				// This is the time that the systemd unit allows.
				ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
				devtest.Must(t, n.Terminate(ctx))
				cancel()
			}
		})
	}
}
