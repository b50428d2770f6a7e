package e2e

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

func TestReadinessEndsWhileANodeIsAloneOrBehindAfterAFullRestart(t *testing.T) {
	t.Parallel()
	var links fault.Switch
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 4, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		if n.Name == "n2" {
			return links.Attach(cmd)
		}
		return nil
	}})
	ctx, nodes := devtest.Context(t), c.Nodes()
	says := func(want string, nodes ...*devcluster.Node) {
		t.Helper()
		for _, n := range nodes {
			devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
				if _, body, err := n.Get(ctx, "/readyz"); !strings.Contains(string(body), want) {
					return fmt.Errorf("%s says %s (%v), not %s", n, body, err, want)
				}
				return nil
			}))
		}
	}
	const ready = `"member"`
	says(ready, nodes...)
	devcluster.Kill(nodes[1:]...)
	says("cannot hear", nodes[0])
	devtest.Must(t, devcluster.StartAll(ctx, nodes[1:]...))
	says(ready, nodes...)

	late := c.Node("n2")
	late.Kill()
	client := plainClient(t, startGateway(t, c), 1)
	for i := range 4 {
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
			return client.Set(ctx, fmt.Sprint("{row}", i), strings.Repeat("v", 1<<20), 0).Err()
		}))
	}
	devcluster.Kill(nodes...)
	slow := fault.Link{BytesPerSecond: 1 << 20}
	links.Change(func(s *fault.State) { s.From["n0"], s.From["n1"] = slow, slow })
	devtest.Must(t, devcluster.StartAll(ctx, nodes...))
	says(ready, late)
	if status, _ := c.Admin(ctx, "status"); regexp.MustCompile(`(?m)^n2 .*catching up`).MatchString(status) {
		t.Errorf("n2 is ready, but: %s", status)
	}
	says(ready, nodes...)
}
