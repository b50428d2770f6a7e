package e2e

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

// An ensemble without a leader may have requests that wait for a verdict.
func TestOpenWaitsForEveryEnsembleToAnswer(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 6}), devtest.Context(t)
	tutti := func(args ...string) {
		t.Helper()
		_, err := cluster.Admin(ctx, args...)
		devtest.Must(t, err)
	}
	devtest.Must(t, cluster.WaitHealthy(ctx))
	root, err := cluster.LocateRoot(ctx)
	devtest.Must(t, err)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes()), func(n *devcluster.Node) bool { return n == root.Leader })
	lost, away := others[0], others[1]
	lost.Kill()
	tutti("recover", "--lost", lost.Name, "--yes")
	tutti("recover", "--accept-data-loss", "--yes")
	away.Kill()

	// The command would keep trying for half a minute.
	operator, err := admin.NewClient([]string{cluster.AddressOf(root.Leader)}, auth.Client{})
	devtest.Must(t, err)
	defer operator.Close()
	brief, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	if _, err := operator.Do(brief, admin.Command{Verb: admin.Open}); err == nil || !strings.Contains(err.Error(), "have not answered") {
		t.Errorf("with ensembles unheard, open gives %v", err)
	}
	devtest.Must(t, away.Start(ctx))
	tutti("open")
}
