package allegiance

import (
	"log/slog"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestAGatewayKeepsToItsClusterWhenItsHostsChange(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	const a, b, c, d = "127.0.0.1:7000", "127.0.0.1:7010", "127.0.0.1:7020", "127.0.0.1:7030"
	at := func(hosts ...string) address.Cluster {
		cluster, err := address.ParseCluster(hosts...)
		if err != nil {
			t.Fatal(err)
		}
		return cluster
	}
	follows := func(id meta.ClusterID, hosts ...string) bool {
		return (&Gateway{Cluster: at(hosts...), Log: slog.Default()}).Accept(meta.Name{Cluster: id}.String()) == nil
	}
	if !follows(1, a, b) {
		t.Fatal("it refuses its first cluster")
	}
	for _, hosts := range [][]string{{b, a}, {c, a, b}, {b}, {b, c}} {
		if follows(2, hosts...) {
			t.Error("it follows a second cluster at", hosts)
		}
	}
	if !follows(3, c, d) {
		t.Error("it refuses a cluster at hosts that it has never served")
	}
	if err := FreeGateways(at(a, b)); err != nil || !follows(2, b) || follows(2, d) {
		t.Error("a restore does not free exactly its own hosts:", err)
	}
}
