package operate_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/lab/devtest"
)

// address returns what status prints.
func (c cluster) address() address.Cluster {
	c.t.Helper()
	var s admin.Status
	c.eventually(func() error {
		out, _ := c.Admin(devtest.Context(c.t), "status", "--json")
		return json.Unmarshal([]byte(out), &s)
	})
	return s.Address
}

// Another cluster has every one of the operator's hosts, and the operator's own is silent.
func TestNoCommandActsOnAClusterOfAnotherName(t *testing.T) {
	stranger := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	hosts, dir := stranger.Addrs()[0], filepath.Join(t.TempDir(), "backup")
	for _, line := range []string{"status --healthy", "backup " + dir, "set --heal-after 1h", "drain n0", "recover --lost n0", "open"} {
		_, err := stranger.Exec(devtest.Context(t), append(strings.Fields(line), "--addr", "00000000000000a1@"+hosts)...)
		if !strings.Contains(fmt.Sprint(err), "belongs to another cluster") {
			t.Errorf("tutti %s: %v", line, err)
		}
	}
	typed := " \"" + strings.ToUpper(stranger.address().String()) + ",\"\r\n"
	if out, err := stranger.Exec(devtest.Context(t), "status", "--healthy", "--addr", typed); err != nil || !strings.Contains(out, "healing after 10m0s") {
		t.Errorf("under its own name: %v\n%s", err, out)
	}
}

// No packet is sent: the address is refused as it stands.
func TestTheNameIsRequiredBeyondLoopback(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"backup unused", "drain n0", "open", "gateway", "bench"} {
		out, err := exec.Command(devtest.Binary(t), append(strings.Fields(line), "--addr", "192.0.2.1,192.0.2.2")...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "`tutti status --addr 192.0.2.1:7379,192.0.2.2:7379`") {
			t.Errorf("tutti %s: %v\n%s", line, err, out)
		}
	}
}

func TestARestoreKeepsTheSettingsAndDrawsANewName(t *testing.T) {
	t.Parallel()
	old := launch(t, devcluster.Config{})
	old.succeeds("init --ensembles 4 --lease 700ms --heal-after 1h", "@127.0.0.1:")
	old.succeeds("set --resume-after 5m", "")
	dir, name := old.backup(), old.address().Name
	old.Kill()

	c := launch(t, devcluster.Config{})
	if _, err := c.Exec(devtest.Context(t), "restore", dir, "--addr", name.String()+"@"+c.Addrs()[0]); !strings.Contains(fmt.Sprint(err), "gets a new name") {
		t.Errorf("a restore under the old name gave %v", err)
	}
	c.succeeds("restore "+dir+" --heal-after 2h", "tutti open --addr ")
	c.fails("status", "tutti open")
	c.succeeds("open", "Every ensemble is serving")
	c.succeeds("status", "lease 700ms, healing after 2h0m0s\n             after a power cut, an ensemble goes on without one missing peer after 5m0s")
	if c.address().Name == name {
		t.Error("the name is the same")
	}
}

func TestInitRefusesTooFewNodesAndWarnsOfAVitalZone(t *testing.T) {
	t.Parallel()
	c := launch(t, devcluster.Config{Nodes: 3, Zones: 2})
	c.fails("init --ensembles 4", "is to have 5 peers")
	c.succeeds("init --ensembles 4 --peers 3", "does not survive the loss of a zone. Too few peers are outside zone z0 (5 ensembles)")
	c.succeeds("status --healthy --wait 1m", "the loss of any 1 node, but NOT of zone z0")
}
