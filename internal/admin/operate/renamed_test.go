package operate_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestABackupThatBeganBeforeALossGetsNoCutFromAfterIt(t *testing.T) {
	c := start(t, devcluster.Config{})
	c.sell("seat")
	c.load()
	operator, err := admin.NewClient([]string{c.address().String()}, auth.Client{})
	must(t, err)
	defer operator.Close()
	begun, err := operator.Transfer(devtest.Context(t))
	must(t, err)

	devcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes()[:3] {
		must(t, n.Wipe())
	}
	must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()...))
	c.fails("status", "the disks of n0, n1, n2 are lost")
	c.succeeds("recover --accept-data-loss --yes", "Restarted 32 ensembles")

	cut, errPlain := begun.Cut(devtest.Context(t))
	if errPlain == nil {
		cut.Release()
	}
	errFollowing := begun.Step(devtest.Context(t), 0, 0, func(backup.Step) error { return nil })
	for kind, err := range map[string]error{"plain": errPlain, "following": errFollowing} {
		if !rpc.Refused(err) || !strings.Contains(fmt.Sprint(err), "has been given up") {
			t.Errorf("a %s backup gets %v", kind, err)
		}
	}
}
