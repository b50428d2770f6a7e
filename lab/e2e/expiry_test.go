package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestANodeWhoseCertificateEndsLeadsNothingUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	shared, own := t.TempDir(), t.TempDir()
	devtest.Must(t, auth.Generate(shared, nil, time.Hour))
	devtest.Must(t, os.CopyFS(own, os.DirFS(shared)))
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 6, Credentials: shared, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		if n.Name == "n2" {
			cmd.Args[slices.Index(cmd.Args, shared)] = own
		}
		return nil
	}}), devtest.Context(t)
	login, err := auth.LoadClient(auth.ClientFiles(shared, auth.Write))
	devtest.Must(t, err)
	// A client that has just started writes every seat, and reports whether n2 leads any.
	awaitLeading := func(want bool) {
		t.Helper()
		devtest.Must(t, devcluster.Until(ctx, 100*time.Millisecond, func() error {
			c, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), TLS: login.TLS, Password: login.Password, Timeout: time.Second})
			if err != nil {
				return err
			}
			defer c.Close()
			leads := false
			for i := 0; i < seatCount && err == nil; i++ {
				_, err = c.Do(ctx, "SET", fmt.Sprint("seat:", i), "ann")
				leads = leads || c.Leader(fmt.Sprint("seat:", i)) == cluster.Node("n2").Addr
			}
			if err == nil && leads != want {
				return fmt.Errorf("it is %t that n2 leads", leads)
			}
			return err
		}))
	}
	awaitLeading(true)
	devtest.Must(t, auth.Generate(own, nil, 5*time.Second))
	awaitLeading(false)
	if out, err := cluster.Admin(ctx, "status"); !strings.Contains(fmt.Sprint(out, err), "certificate has expired") {
		t.Errorf("the status is %s%v", out, err)
	}
	devtest.Must(t, auth.Generate(own, nil, time.Hour))
	awaitLeading(true)
}
