package e2e

import (
	"errors"
	"os/exec"
	"testing"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

func TestACutOffClientReachesASecuredLeaderWithItsOwnRights(t *testing.T) {
	t.Parallel()
	credentials, ctx := t.TempDir(), devtest.Context(t)
	out, err := exec.Command(devtest.Binary(t), "certs", "--dir", credentials).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 1, Credentials: credentials})
	placement, err := c.Locate(ctx, "seat")
	devtest.Must(t, err)
	var relay fault.Relay
	relay.Set(placement.Leader.Addr, fault.ClientLink{Requests: fault.Link{Held: true}})
	dial := func(role auth.Role) *client.Client {
		as, err := auth.LoadClient(auth.ClientFiles(credentials, role))
		devtest.Must(t, err)
		cl, err := client.Dial(ctx, client.Options{Addrs: c.Address(), TLS: as.TLS, Password: as.Password, Dial: relay.Dial})
		devtest.Must(t, err)
		t.Cleanup(func() { cl.Close() })
		return cl
	}
	writer, reader := dial(auth.Write), dial(auth.Read)

	_, err = writer.Do(ctx, "SET", "seat", "ann")
	devtest.Must(t, err)
	_, err = reader.Do(ctx, "SET", "seat", "bob")
	if refusal, _ := errors.AsType[client.ServerError](err); refusal.Code() != "NOPERM" {
		t.Errorf("a reader's write ended with %v", err)
	}
	if item, err := reader.Get(ctx, "seat"); err != nil || string(item.Value) != "ann" {
		t.Errorf("read %v, %v", item, err)
	}
}
