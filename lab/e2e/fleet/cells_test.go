package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
)

// cellApart returns the cell that has the fewest peers of the root.
func (f *fleet) cellApart() (cell []*node) {
	f.t.Helper()
	root := f.rootPeers()
	for key := range f.sold {
		home, err := f.Locate(f.ctx(), key)
		if f.must(err); len(except(home.Peers(), root...)) > len(except(cell, root...)) {
			cell = home.Peers()
		}
	}
	return cell
}

func TestACellThatDiesWholeIsRecordedAsDown(t *testing.T) {
	f := start(t, 10, 10)
	f.must(f.WaitHealthy(f.ctx()))
	cell := f.cellApart()
	c, err := admin.NewClient([]string{f.AddressOf(except(f.Nodes(), cell...)[0])}, auth.Client{})
	f.must(err)
	defer c.Close()
	f.play(func() {
		devcluster.Kill(cell...)
		began := time.Now()
		f.until(func() error {
			plan, err := c.Plan(f.ctx())
			if err != nil {
				return err
			}
			for _, n := range cell {
				if !slices.ContainsFunc(plan.Nodes, func(l admin.Load) bool { return l.Name == n.Name && l.Down }) {
					return fmt.Errorf("%s is not recorded as down", n)
				}
			}
			return nil
		})
		t.Logf("all were recorded after %v", time.Since(began))
		f.startAll(cell...)
	})
}
