package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	m.restartWithoutVolume()
	wantError(t, m.init(), "--replace "+first)
	must(t, m.init("--replace", first))
	second := waitForNodes(t, 1, m.addr).Cluster
	m.restartWithoutVolume()
	wantError(t, m.init("--replace", first), "--replace "+second)
}

// The second cluster is this user's own, on the same port of loopback, so nothing but the name tells the two apart.
func TestNobodyFollowsASecondInit(t *testing.T) {
	t.Parallel()
	m, listen, backup := newMachine(t), spareAddrs(t)[0], filepath.Join(t.TempDir(), "backup")
	first := waitForNodes(t, 1, m.addr)
	// buy tries to buy the seat at an address, until the answer has the phrase.
	buy := func(addr, phrase string) {
		t.Helper()
		c := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1})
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
	buyThroughGateway := func(cluster, phrase string) {
		t.Helper()
		stop := background(t, "gateway", "--addr", cluster, "--listen", listen)
		defer stop()
		buy(listen, phrase)
	}
	buyThroughGateway(first.Address.String(), "true <nil>")

	m.restartWithoutVolume()
	must(t, m.init("--replace", first.Cluster))
	buy(m.addr, "NOTGATEWAY")
	for addr, refusal := range map[string]string{first.Address.String(): "wrong cluster", m.addr: "needs the cluster's name"} {
		buyThroughGateway(addr, refusal)
		_, err := client.Dial(devtest.Context(t), client.Options{Addrs: []string{addr}})
		wantError(t, err, refusal)
	}
	wantError(t, tutti(t, "backup", backup, "--addr", m.addr), "needs the cluster's name")
	must(t, tutti(t, "status", "--addr", m.addr))
	buyThroughGateway(named(t, m.addr), "true <nil>")
}
