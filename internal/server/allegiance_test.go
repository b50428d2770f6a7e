package server

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/lab/devtest"
)

// machine is a cluster of one node, whose data directory is on a volume of its own.
type machine struct {
	t            *testing.T
	addr, volume string
	kill         func()
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, addr: spareAddrs(t)[0], volume: filepath.Join(t.TempDir(), "volume"), kill: func() {}}
	m.restartWithoutVolume()
	must(t, m.init())
	return m
}

func (m *machine) restartWithoutVolume() {
	m.kill()
	must(m.t, os.RemoveAll(m.volume))
	m.kill = background(m.t, serveArgs("n0", filepath.Join(m.volume, "data"), m.addr)...)
}

func (m *machine) init(more ...string) error {
	return tutti(m.t, append([]string{"init", "--ensembles", "1", "--peers", "1", "--addr", m.addr}, more...)...)
}

func TestAnEmptiedNodeFoundsAClusterOnlyInPlaceOfTheOneThatItRemembers(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	first := waitForNodes(t, 1, m.addr).Cluster
	dial(t, m.addr)
	m.restartWithoutVolume()
	wantError(t, m.init(), "--replace "+first)
	must(t, m.init("--replace", first))
	second := waitForNodes(t, 1, m.addr).Cluster
	dial(t, m.addr)
	m.restartWithoutVolume()
	wantError(t, m.init("--replace", first), "--replace "+second)
}

func TestARestartedGatewayOnLoopbackFollowsARestoreButNoSecondInit(t *testing.T) {
	t.Parallel()
	m, listen, backup := newMachine(t), spareAddrs(t)[0], filepath.Join(t.TempDir(), "backup")
	stopGateway := func() {}
	// restartAndBuy tries to buy the seat through a new process, until the answer has the phrase.
	restartAndBuy := func(addr, phrase string) {
		t.Helper()
		stopGateway()
		stopGateway = background(t, "gateway", "--addr", addr, "--listen", listen)
		c := redis.NewClient(&redis.Options{Addr: listen, MaxRetries: -1})
		defer c.Close()
		eventually(t, func() error {
			bought, err := c.SetNX(devtest.Context(t), "seat", "sold", 0).Result()
			answer := fmt.Sprint(bought, " ", err)
			if strings.Contains(answer, phrase) {
				return nil
			} else if bought {
				t.Fatal("the seat was sold again")
			}
			return fmt.Errorf("the answer is %s", answer)
		})
	}
	restartAndBuy(m.addr, "true <nil>")
	restartAndBuy(m.addr, "false <nil>")

	must(t, tutti(t, "backup", backup, "--addr", m.addr))
	m.restartWithoutVolume()
	must(t, tutti(t, "restore", backup, "--addr", m.addr))
	must(t, tutti(t, "open", "--addr", m.addr))
	restartAndBuy(m.addr, "false <nil>")

	restored := waitForNodes(t, 1, m.addr).Cluster
	m.restartWithoutVolume()
	must(t, m.init("--replace", restored))
	restartAndBuy(m.addr, "has served cluster "+restored)
	restartAndBuy(waitForNodes(t, 1, m.addr).Address.String(), "true <nil>")
}

// asAnother prepares a run of the binary by a user who has another state directory.
func asAnother(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(devtest.Context(t), devtest.Binary(t), args...)
	cmd.Env, cmd.Stderr = append(cmd.Environ(), "XDG_STATE_HOME="+t.TempDir()), t.Output()
	return cmd
}

// restartAsAnother puts another user's empty node at the machine's address.
func (m *machine) restartAsAnother() {
	m.kill()
	node := asAnother(m.t, serveArgs("n0", newData(m.t), m.addr)...)
	must(m.t, node.Start())
	m.kill = func() {
		_ = node.Process.Kill()
		_ = node.Wait()
	}
	m.t.Cleanup(m.kill)
}

func TestCommandsAndGoClientsOnLoopbackFollowNoClusterOfAnotherUsers(t *testing.T) {
	t.Parallel()
	m, backup := newMachine(t), filepath.Join(t.TempDir(), "backup")
	sellSeats(t, m.addr)
	used := "where you have used cluster " + waitForNodes(t, 1, m.addr).Cluster
	must(t, tutti(t, "backup", backup, "--addr", m.addr))

	m.restartAsAnother()
	must(t, asAnother(t, "init", "--ensembles", "1", "--peers", "1", "--addr", m.addr).Run())
	wantError(t, tutti(t, "status", "--healthy", "--addr", m.addr), used)
	wantError(t, tutti(t, "backup", backup+"2", "--addr", m.addr), used)
	eventually(t, func() error {
		c, err := client.Dial(t.Context(), client.Options{Addrs: []string{m.addr}, Timeout: time.Second})
		if err == nil {
			c.Close()
			t.Fatal("a Go client has followed the second cluster")
		} else if strings.Contains(err.Error(), used) {
			return nil
		}
		return err
	})
	must(t, tutti(t, "status", "--addr", waitForNodes(t, 1, m.addr).Address.String()))

	// Whoever runs the nodes, a cluster is followed by the user who has founded it.
	m.restartAsAnother()
	must(t, tutti(t, "restore", backup, "--addr", m.addr))
	must(t, tutti(t, "open", "--addr", m.addr))
	wantSeatsSold(t, m.addr)
	m.restartAsAnother()
	must(t, m.init())
	must(t, tutti(t, "status", "--wait", "1m", "--addr", m.addr))
}
