package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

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
	m.restartWithoutVolume()
	wantError(t, m.init(), "--replace "+first)
	must(t, m.init("--replace", first))
	second := waitForNodes(t, 1, m.addr).Cluster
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
