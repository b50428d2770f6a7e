package server

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

var must = devtest.Must

func eventually(t *testing.T, try func() error) {
	t.Helper()
	must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, try))
}

func wantError(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("want an error that says %q, got: %v", phrase, err)
	}
}

// spareAddrs returns the addresses of nodes that no cluster knows of.
func spareAddrs(t *testing.T) []string {
	block, err := devcluster.ReservePorts()
	must(t, err)
	t.Cleanup(block.Release)
	addrs := make([]string, devcluster.BlockNodes)
	for i := range addrs {
		addrs[i] = fmt.Sprint("127.0.0.1:", block.First+3*i)
	}
	return addrs
}

func serveArgs(name, data, addr string, more ...string) []string {
	return append([]string{"serve", "--name", name, "--data", data, "--listen", addr}, more...)
}

// wantRefusal runs the binary, which must exit for good and say why.
func wantRefusal(t *testing.T, phrase string, args ...string) {
	t.Helper()
	wantExit(t, 78, phrase, args...)
}

func wantExit(t *testing.T, status int, phrase string, args ...string) {
	t.Helper()
	out, err := exec.CommandContext(devtest.Context(t), devtest.Binary(t), args...).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != status || !strings.Contains(string(out), phrase) {
		t.Fatalf("want exit status %d and %q, got %v:\n%s", status, phrase, err, out)
	}
}

// background runs the binary until the test ends or kill is called.
func background(t *testing.T, args ...string) (kill func()) {
	return backgroundTo(t, t.Output(), args...)
}

func backgroundTo(t *testing.T, log io.Writer, args ...string) (kill func()) {
	cmd := exec.Command(devtest.Binary(t), args...)
	cmd.Stderr = log
	must(t, cmd.Start())
	kill = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	t.Cleanup(kill)
	return kill
}

func tutti(t *testing.T, args ...string) error {
	if out, err := exec.CommandContext(devtest.Context(t), devtest.Binary(t), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func statusAt(t *testing.T, addrs ...string) (*admin.Status, error) {
	c, err := admin.NewClient(addrs, auth.Client{})
	must(t, err)
	defer c.Close()
	return c.Status(devtest.Context(t), true)
}

// waitForNodes returns when the cluster is healthy, with exactly that many nodes.
func waitForNodes(t *testing.T, nodes int, addrs ...string) (s *admin.Status) {
	t.Helper()
	eventually(t, func() (err error) {
		if s, err = statusAt(t, addrs...); err == nil && (!s.Healthy || len(s.Nodes) != nodes) {
			err = fmt.Errorf("%d nodes, %+v, %d outages", len(s.Nodes), s.Ensembles, len(s.Unavailable))
		}
		return err
	})
	return s
}

// named returns the address of whichever cluster answers at some hosts.
func named(t *testing.T, hosts ...string) (addr string) {
	eventually(t, func() error {
		s, err := statusAt(t, hosts...)
		if err == nil {
			addr = s.Address.Name.String() + "@" + strings.Join(hosts, ",")
		}
		return err
	})
	return addr
}

func dial(t *testing.T, hosts ...string) *client.Client {
	c, err := client.Dial(devtest.Context(t), client.Options{Addrs: []string{named(t, hosts...)}})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

const seats = 100

func seat(i int) string { return fmt.Sprint("seat", i) }

func sellSeats(t *testing.T, addrs ...string) {
	t.Helper()
	c := dial(t, addrs...)
	for i := range seats {
		eventually(t, func() error {
			_, err := c.Do(t.Context(), "SET", seat(i), "sold")
			return err
		})
	}
}

func wantSeatsSold(t *testing.T, addrs ...string) {
	t.Helper()
	c := dial(t, addrs...)
	for i := range seats {
		if item, err := c.Get(devtest.Context(t), seat(i)); err != nil || string(item.Value) != "sold" {
			t.Fatalf("%s is %q, %v", seat(i), item.Value, err)
		}
	}
}

func newData(t *testing.T) string { return filepath.Join(t.TempDir(), "data") }
