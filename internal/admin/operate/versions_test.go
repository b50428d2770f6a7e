package operate_test

import (
	"testing"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// startOf returns the version at which another's generation has started.
func (c cluster) startOf(v client.Version) client.Version {
	at, err := address.ParseCluster(c.Address()...)
	must(c.t, err)
	return client.Version(table.StartSeq(uint32(table.Seq(v)/table.FirstSeq(1)), uint64(at.Name.Cluster)))
}

// So two restores start apart even if their clocks show the same second.
func TestARestoredClustersVersionsStartAtAPlaceThatItsIdChooses(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	old.sell("seat")
	c := launch(t, devcluster.Config{Nodes: 1})
	c.succeeds("restore "+old.backup(), "tutti open")
	c.succeeds("open", "Every ensemble is serving")
	version := c.sell("other")
	if start := c.startOf(version); version <= start || version > start+100 {
		t.Errorf("a sale has version %d, where they should start at %d", version, start)
	}
}
