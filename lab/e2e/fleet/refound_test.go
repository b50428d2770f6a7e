package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
)

// The only survivor that the operator finds was down while the cluster grew. The recovery is interrupted once, too.
func TestNodesThatANewRootNeverHeardOfStopAndChangeNothing(t *testing.T) {
	f := start(t, 5, 16)
	f.Load.Stop()
	survivor, doomed := f.Nodes()[4], f.Nodes()[:4]
	survivor.Kill()
	unknown, err := f.Add(f.ctx(), 3)
	f.must(err)
	f.until(func() error {
		if nodes := f.status().Nodes; len(nodes) != 8 || !nodes[7].Up {
			return fmt.Errorf("there are %d nodes", len(nodes))
		}
		return nil
	})
	f.tutti("drain", doomed[0].Name)
	f.tutti("drain", doomed[1].Name)
	devcluster.Kill(f.Live()...)
	var lost []string
	for _, n := range doomed {
		lost = append(lost, n.Name)
	}

	f.startAll(survivor)
	f.tutti("recover", "--lost", strings.Join(lost, ","), "--yes")
	interrupted, err := admin.NewClient(f.Address(), auth.Client{})
	f.must(err)
	defer interrupted.Close()
	f.must(interrupted.RefoundRoot(f.ctx(), false))
	_, err = f.Admin(f.ctx(), "open")
	f.refused(err, "has not been finished")
	f.tutti("recover", "--accept-data-loss", "--yes")
	f.reopen()
	sold := map[string]uint64{}
	for i := range 64 {
		seat := fmt.Sprint("seat", i)
		sold[seat] = f.write(seat, "ann")
	}

	for _, n := range unknown {
		_ = n.Start(f.ctx()) // It may have stopped before it is seen to be running.
	}
	for _, n := range unknown {
		if _ = n.Wait(f.ctx()); !strings.Contains(n.LogTail(20), "can never be used again") {
			t.Fatalf("%s is not told to stop:\n%s", n, n.LogTail(20))
		}
	}
	for seat, version := range sold {
		f.expect(seat, "ann", version)
	}
}
