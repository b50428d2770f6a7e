package operate_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestChosenZonesAreShownJudgedAndRestored(t *testing.T) {
	t.Parallel()
	old := launch(t, devcluster.Config{Nodes: 6, Zones: 3})
	old.succeeds("init --ensembles 8 --peers 3", "@127.0.0.1:")
	old.fails("set --peers-in z0=2,west=1", "by zone are z0=2 z1=2 z2=2")
	old.fails("set --peers-in z0=2,z1=2", "adds up to 4")
	old.succeeds("set --peers-in z1=1,z0=2 --leaders-in z1", "losing it for good can lose sales")
	old.succeeds("status --healthy --wait 1m", "peers are in z0=2,z1=1, and leaders are in z1")
	old.eventually(func() error {
		out, err := old.Admin(devtest.Context(t), "status")
		if err == nil && len(regexp.MustCompile(`z1 +active +4 +4 `).FindAllString(out, -1)) != 2 {
			err = errors.New(out)
		}
		return err
	})
	dir := old.backup()

	// The zone has no other node for a lost one's peers, so they wait for one.
	old.Nodes()[0].Kill()
	old.eventually(func() error {
		_, err := old.Admin(devtest.Context(t), "recover", "--lost", "n0", "--yes")
		return err
	})
	old.eventually(func() error {
		if out, err := old.Admin(devtest.Context(t), "status", "--healthy"); err == nil || !strings.Contains(out, "n0 would break --peers-in") {
			return errors.New(out)
		}
		return nil
	})
	devcluster.Kill(old.Nodes()[2], old.Nodes()[5])
	old.succeeds("set --peers-in z1=2,z2=1", "peers are in z1=2,z2=1")
	old.eventually(func() error {
		if _, err := old.Admin(devtest.Context(t), "status", "--healthy"); err == nil || !strings.Contains(err.Error(), "not where --peers-in") {
			return fmt.Errorf("with the chosen zone down, status gives %v", err)
		}
		return nil
	})
	old.Kill()

	flat := launch(t, devcluster.Config{Nodes: 3})
	flat.fails("restore "+dir, "no node was started with --zone")
	flat.succeeds("restore "+dir+" --peers-in= --leaders-in=", "tutti open")
	flat.Kill()

	c := launch(t, devcluster.Config{Nodes: 4, Zones: 2})
	c.succeeds("restore "+dir, "tutti open")
	c.succeeds("open", "Every ensemble is serving")
	c.succeeds("status --healthy --wait 1m", "peers are in z0=2,z1=1, and leaders are in z1")
}
