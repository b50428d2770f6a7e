package operate_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

// The lease is long, so the follower has not been asked for the write again when status looks.
func TestAClusterIsNotHealthyJustAfterAFollowerHasMissedAWrite(t *testing.T) {
	faults := map[string]*fault.Switch{"n0": {}, "n1": {}, "n2": {}}
	c := start(t, devcluster.Config{Nodes: 3, Ensembles: 1, Lease: 2 * time.Second, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		return faults[n.Name].Attach(cmd)
	}})
	c.load()
	large := fault.Filter{Over: 3000}
	for name, to := range map[string]map[string]fault.Filter{"n0": {"n2": large}, "n1": {"n2": large}, "n2": {"n0": large, "n1": large}} {
		must(t, faults[name].Change(func(s *fault.State) { s.To = to })(devtest.Context(t)))
	}
	cl := c.dial()
	c.eventually(func() error {
		_, err := cl.Do(devtest.Context(t), "SET", "seat", strings.Repeat("x", 4000))
		return err
	})
	if out, err := c.Admin(devtest.Context(t), "status", "--healthy"); err == nil {
		t.Errorf("n2 lacks the write, but status says:\n%s", out)
	}
}
