package operate_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

func TestANodeSaysWhenItsClockIsWrongOrItHasNoTime(t *testing.T) {
	wrong := new(fault.Switch)
	wrong.Change(func(s *fault.State) { s.WallOffset = time.Hour })
	c := start(t, devcluster.Config{Nodes: 3, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		if n.Name != "n0" {
			return nil
		}
		return wrong.Attach(cmd)
	}})
	n := c.Node("n0")
	// Each pattern must come to match what status, the log and the metrics say together.
	says := func(patterns ...string) {
		c.eventually(func() error {
			status, err := c.Admin(devtest.Context(t), "status")
			_, metrics, _ := n.Get(devtest.Context(t), "/metrics")
			said := fmt.Sprint(status, err, n.LogTail(200), string(metrics))
			for _, pattern := range patterns {
				if !regexp.MustCompile(pattern).MatchString(said) {
					return fmt.Errorf("nothing says %q:\n%s", pattern, status)
				}
			}
			return nil
		})
	}
	says("system clock is off by (1h|59m)", "the system clock is wrong", "tutti_system_clock_error_seconds 3(599|600)", "tutti_clock_trusted 1")

	c.Stop()
	must(t, n.Start(devtest.Context(t)))
	says("does not know the time: too few", "does not know the time, so", "tutti_clock_trusted 0")
}
