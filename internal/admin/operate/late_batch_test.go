package operate_test

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

// For all that such a leader knows, the one before it has served clients, who have deleted the batch's keys.
func TestALeaderThatHasNotHeardOfTheEndOfARestoreTakesNoBatch(t *testing.T) {
	t.Parallel()
	const ensembles = 8
	ctx, faults := devtest.Context(t), map[string]*fault.Switch{"n0": {}, "n1": {}, "n2": {}}
	c := launch(t, devcluster.Config{Nodes: 3, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error { return faults[n.Name].Attach(cmd) }})
	operatorAt := func(addrs ...string) *admin.Client {
		operator, err := admin.NewClient(addrs, auth.Client{})
		must(t, err)
		t.Cleanup(operator.Close)
		return operator
	}
	_, err := operatorAt(c.Addrs()...).Init(ctx, admin.InitRequest{Ensembles: ensembles, Peers: 3, Lease: admin.DefaultLease, Restoring: 1})
	must(t, err)
	c.fails("status", "closed to clients")
	var late *admin.Transfer
	c.eventually(func() (err error) {
		late, err = operatorAt(c.Addrs()...).Transfer(ctx)
		return err
	})

	// Only the root's leader hears that the restore is over, so only there does the command return.
	for _, s := range faults {
		must(t, s.Change(func(s *fault.State) { s.Gossip.Loss = 1 })(ctx))
	}
	finishing, finished := context.WithCancel(ctx)
	defer finished()
	var calls sync.WaitGroup
	for _, addr := range c.Addrs() {
		operator := operatorAt(addr)
		calls.Go(func() {
			if _, err := operator.Do(finishing, admin.Command{Verb: admin.FinishRestore, Backup: 1}); err == nil {
				finished()
			}
		})
	}
	calls.Wait()
	must(t, ctx.Err())

	sending, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for ensemble := range ensembles {
		calls.Go(func() {
			if late.Import(sending, ensemble, table.Entry{Key: []byte("seat"), Value: []byte("ann"), Version: 1}.Append(nil)) == nil {
				t.Errorf("ensemble %d took a batch after the restore was over", ensemble)
			}
		})
	}
	calls.Wait()
}
