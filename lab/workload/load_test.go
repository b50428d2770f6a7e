package workload

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/history"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// A kind of request that is always refused would pass every check, and test nothing. This is also the
// test that must catch the deliberate bugs named history-… in lab/mutants.
func TestTheRarerRequestsSucceedAndAreChecked(t *testing.T) {
	const ensembles, enough = 4, 200
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: ensembles, Lease: 2 * time.Second})
	ctx := devtest.Context(t)
	load, err := Start(ctx, Config{Addrs: cluster.Addrs, Ensembles: ensembles, Lease: 2 * time.Second})
	devtest.Must(t, err)
	defer load.Close()
	tooFew := devcluster.Until(ctx, 100*time.Millisecond, func() error {
		done := make(map[string]int)
		for _, op := range load.Ops() {
			if op.Outcome == history.Done {
				done[op.Command]++
			}
		}
		for _, name := range []string{"BITOP", "BITPOS", "EVALSHA", watchedScripts, mixedScripts} {
			if done[name] < enough {
				return fmt.Errorf("%s has succeeded only %d times", name, done[name])
			}
		}
		return nil
	})
	devtest.Must(t, load.Audit(devtest.Context(t)).Err())
	devtest.Must(t, tooFew)
}
