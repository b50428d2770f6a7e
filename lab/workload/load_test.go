package workload

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/history"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// A kind of request that is always refused would pass every check, and test nothing. These are also the
// tests that must catch the deliberate bugs named history-… in lab/mutants.
func TestTheRarerRequestsSucceedAndAreChecked(t *testing.T) {
	const ensembles, enough = 4, 200
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: ensembles, Lease: 2 * time.Second})
	ctx := devtest.Context(t)
	load, err := Start(ctx, Config{Name: cluster.Name(), Addrs: cluster.Addrs, Ensembles: ensembles, Lease: 2 * time.Second})
	devtest.Must(t, err)
	defer load.Close()
	tooFew := awaitSuccesses(ctx, load, enough, "BITOP", "BITPOS", "EVALSHA", checkedScript, mixedScripts)
	devtest.Must(t, load.Audit(devtest.Context(t)).Err())
	devtest.Must(t, tooFew)
}

func TestHoldsEndOnTimeUnderLoad(t *testing.T) {
	config := devcluster.Config{Nodes: 1, Ensembles: 2, Lease: 2 * time.Second}
	cluster := devtest.Start(t, config)
	ctx := devtest.Context(t)
	load, err := Start(ctx, Config{Name: cluster.Name(), Addrs: cluster.Addrs, Ensembles: config.Ensembles, Lease: config.Lease})
	devtest.Must(t, err)
	defer load.Close()
	tooFew := devcluster.Until(ctx, 100*time.Millisecond, func() error {
		if timed := load.Punctuality().Checked; timed < 40 {
			return fmt.Errorf("only %d holds have been timed", timed)
		}
		return nil
	})
	devtest.Must(t, load.Audit(devtest.Context(t)).Err())
	devtest.Must(t, tooFew)
}

func TestABackupUnderLoadHasWholeBasketsAndTrueSums(t *testing.T) {
	config := devcluster.Config{Nodes: 3, Ensembles: 8, Lease: 2 * time.Second}
	cluster := devtest.Start(t, config)
	ctx := devtest.Context(t)
	load, err := Start(ctx, Config{Name: cluster.Name(), Addrs: cluster.Addrs, Ensembles: config.Ensembles, Lease: config.Lease, Baskets: true})
	devtest.Must(t, err)
	defer load.Close()
	defer load.Stop()
	devtest.Must(t, awaitSuccesses(ctx, load, 200, "CAS.DO"))
	devtest.Must(t, awaitSuccesses(ctx, load, 100, "ONCE"))
	devtest.Must(t, awaitSuccesses(ctx, load, 20, "POOL.TAKE"))

	dir, from := filepath.Join(t.TempDir(), "backup"), load.Now()
	_, err = cluster.Admin(ctx, "backup", dir)
	devtest.Must(t, err)
	to := load.Now()
	load.Stop()
	restored := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 3, Backup: dir})
	devtest.Must(t, load.ReadRestored(devtest.Context(t), restored.Address(), from, to))
	devtest.Must(t, load.Audit(devtest.Context(t)).Err())
}

func awaitSuccesses(ctx context.Context, load *Load, enough int, commands ...string) error {
	return devcluster.Until(ctx, 100*time.Millisecond, func() error {
		done := make(map[string]int)
		for _, op := range load.Ops() {
			if op.Outcome == history.Done {
				done[op.Command]++
			}
		}
		for _, name := range commands {
			if done[name] < enough {
				return fmt.Errorf("%s has succeeded only %d times", name, done[name])
			}
		}
		return nil
	})
}
