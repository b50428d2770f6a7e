package clients

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// Three clusters follow each other at one address. Whoever gives no name could not tell them apart.
func TestANodeServesNobodyWhoDoesNotNameItsCluster(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(ports.Release)
	cfg, backup := devcluster.Config{Nodes: 1, Ensembles: 4, Port: ports.First}, filepath.Join(t.TempDir(), "backup")
	for _, step := range []struct{ name, backup string }{{"first", ""}, {"restored", backup}, {"second", ""}} {
		cfg.Backup = step.backup
		cluster := devtest.Start(t, cfg)
		if step.name == "first" {
			_, err := cluster.Admin(devtest.Context(t), "backup", backup)
			devtest.Must(t, err)
		}
		t.Run(step.name, func(t *testing.T) {
			node := cluster.Addrs()[0]
			eachBuyer(t, func(t *testing.T, library buyerLibrary, kind string) { expectRefusalAtANode(t, library, kind, node) })
			expectNamelessRefused(t, node)
			if size := dialRaw(t, startGateway(t, cluster)).do(t, "DBSIZE")[0]; size != ":0" {
				t.Errorf("DBSIZE gives %s", size)
			}
		})
		cluster.Kill()
	}
}

func expectRefusalAtANode(t *testing.T, library buyerLibrary, kind, node string) {
	ctx, send := devtest.Context(t), library.start(t, node, kind)
	_, err := send(ctx, "open", "-")
	for _, step := range []string{"count", "browse"} {
		if err == nil || kind == "plain" && step == "browse" {
			_, err = send(ctx, step, "-", "seat")
		}
		// Some cluster clients put their own words in place of the node's.
		if err == nil || kind == "plain" && !strings.Contains(err.Error(), "tutti gateway") {
			t.Fatalf("%s must be refused with a remedy, and got %v", step, err)
		}
	}
	t.Log(err)
}

func expectNamelessRefused(t *testing.T, node string) {
	ctx := devtest.Context(t)
	if c, err := client.Dial(ctx, client.Options{Addrs: []string{node}}); err == nil {
		c.Close()
		t.Error("a Go client without the name has connected")
	} else if !strings.Contains(err.Error(), "NAME@") {
		t.Errorf("a Go client without the name is told: %v", err)
	}

	running, stop := context.WithCancel(ctx)
	defer stop()
	gateway := exec.CommandContext(running, devtest.Binary(t), "gateway", "--addr", node, "--listen", "127.0.0.1:0")
	output, err := gateway.StdoutPipe()
	devtest.Must(t, err)
	devtest.Must(t, gateway.Start())
	defer gateway.Wait()
	defer stop()
	var addr string
	_, err = fmt.Fscanf(output, "ready: gateway at %s\n", &addr)
	devtest.Must(t, err)
	caller := dialRaw(t, addr)
	devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
		reply := caller.do(t, "SET", "seat", "bob")[0]
		if reply[0] != '-' {
			t.Fatalf("a gateway without the name has answered %s", reply)
		} else if !strings.Contains(reply, "NAME@") {
			return errors.New(reply)
		}
		return nil
	}))
}
