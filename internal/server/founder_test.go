package server

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/meta"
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

func TestAClaimMakesAFounderOnlyOfTheProcessThatItNames(t *testing.T) {
	t.Parallel()
	for run, want := range map[uint64]meta.ClusterID{0: 0, 6: 0, 7: 1} {
		s := &server{ctx: t.Context(), runID: 7, dir: &dataDir{path: t.TempDir(), disk: vfs.Default, syncDraft: (*os.File).Sync}}
		_, err := s.acceptClaim(t.Context(), claimRequest{Claim: claim{Cluster: 1}, Run: run})
		if err != nil || s.claimedFor != want {
			t.Errorf("a claim for process %d makes process 7 a founder of cluster %d: %v", run, s.claimedFor, err)
		}
	}
}
