package operate_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestAPartialSumSaysSo(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 4, Peers: 3})
	c.sell("seat")
	c.load()
	c.succeeds("status --wait 1m", "keys       1 in ")
	devcluster.Kill(c.Nodes()[2:]...)
	c.fails("status", "keys       at least ")
	c.Node("n1").Kill()
	c.fails("status", "keys       unknown")
	c.eventually(func() error {
		if out, err := c.Admin(devtest.Context(t), "top"); !strings.Contains(out, "PARTIAL: 3 of 4 nodes") {
			return fmt.Errorf("top says %v:\n%s", err, out)
		}
		return nil
	})
}
