package operate_test

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestARestoreThatIsRunAgainRefusesOtherFlags(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	old.sell("seat")
	dir := old.backup()
	b, err := backup.Open(devtest.Context(t), dir)
	must(t, err)
	restore := "restore " + dir
	for first, refusals := range map[string]map[string]string{
		"": {
			" --ensembles 2":     "Give --ensembles 1 to",
			" --peers 7":         "Give --peers ",
			" --lease 2s":        "Give --lease 350ms to",
			" --heal-after 1h":   "Give --heal-after 10m0s to",
			" --resume-after 1h": "Give --resume-after 0s to",
		},
		" --ensembles 2 --heal-after 0": {"": "Give --ensembles 2 --heal-after 0s to"},
	} {
		// This is all that a restore has done if it is interrupted before its first key.
		req := admin.InitRequest{Ensembles: 1, Peers: b.Peers, Lease: admin.DefaultLease, HealAfter: admin.DefaultHealAfter,
			Restoring: b.ID(), LeastGeneration: b.LeastGeneration()}
		if first != "" {
			req.Ensembles, req.HealAfter = 2, 0
		}
		c := launch(t, devcluster.Config{Nodes: 1})
		operator, err := admin.NewClient(c.Addrs(), auth.Client{})
		must(t, err)
		t.Cleanup(operator.Close)
		_, err = operator.Init(devtest.Context(t), req)
		must(t, err)
		c.fails("status", "closed to clients")
		for flags, refusal := range refusals {
			c.eventually(func() error {
				out, err := c.Admin(devtest.Context(t), strings.Fields(restore+flags)...)
				if err == nil {
					t.Fatalf("a restore that was begun with %q was finished with %q:\n%s", first, flags, out)
				} else if strings.Contains(err.Error(), refusal) {
					return nil
				}
				return err
			})
		}
		c.succeeds(restore+first, "Restored.")
		c.Kill()
	}
}
