package server

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

func TestTheRootsFirstElectionDoesWithoutAFounderThatGetsNoData(t *testing.T) {
	t.Parallel()
	c := devtest.Launch(t, devcluster.Config{Nodes: 3, Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
		link := new(fault.Switch)
		link.Change(func(s *fault.State) { s.To = map[string]fault.Filter{"n2": {Data: true}} })
		return link.Attach(cmd)
	}})
	background(t, initArgs(c.Addrs()...)...)
	eventually(t, func() error {
		for _, n := range c.Nodes() {
			if log, _ := os.ReadFile(n.Log); bytes.Contains(log, []byte("leading the root")) {
				return nil
			}
		}
		return errors.New("the root has no leader")
	})
}
