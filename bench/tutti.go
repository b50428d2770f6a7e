package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/network/auth"
)

// buildTutti builds in Tutti's own module, so that etcd's dependencies do not change Tutti's.
func buildTutti(ctx context.Context, dir string) (string, error) {
	source, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/brightgate/tutti").Output()
	if err != nil {
		return "", fmt.Errorf("run this in the bench directory, or give -tutti: %w", err)
	}
	binary, err := filepath.Abs(filepath.Join(dir, "tutti"))
	if err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-C", strings.TrimSpace(string(source)), "-o", binary, "./cmd/tutti")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tutti: %w: %s", err, out)
	}
	return binary, nil
}

// startTutti runs five nodes with 4,096 ensembles, at default settings. If it is secure, there are TLS and passwords.
func (t *trial) startTutti(ctx context.Context, binary string, secure bool) (err error) {
	if binary == "" {
		return errors.New("-baseline must name a binary")
	}
	var credentials string
	if secure {
		credentials = filepath.Join(t.data, "credentials")
		if err := auth.Generate(credentials, []string{"127.0.0.1"}, time.Hour); err != nil {
			return err
		}
		if t.cluster.login, err = auth.LoadClient(auth.ClientFiles(credentials, auth.Write)); err != nil {
			return err
		}
	}
	var serveArgs []string
	if t.scenario == "waits" {
		serveArgs = []string{"--pprof"} // for the size of the heap
	}
	c, err := devcluster.Start(ctx, devcluster.Config{
		ServeArgs: serveArgs,
		Binary:    binary, Dir: t.data, Nodes: 5, Ensembles: 4096, Port: t.ports.First, Credentials: credentials,
		Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
			// Like a Valkey master, a node gets a thread for each of its cores. The default would go by the load's cores.
			cmd.Env = append(cmd.Env, "GOMAXPROCS="+cmp.Or(os.Getenv("GOMAXPROCS"), strconv.Itoa(max(len(t.serverCPUs)/5, 1))))
			return t.serverCPUs.Pin(cmd)
		},
	})
	if err != nil {
		return err
	}
	t.cleanUp = append(t.cleanUp, c.Kill)
	t.cluster.dev, t.cluster.credentials = c, credentials
	for _, n := range c.Nodes() {
		t.cluster.pids = append(t.cluster.pids, n.PID())
	}
	t.cluster.connect = func(connections int) connector {
		return onsale.Tutti(client.Options{Addrs: c.Address(), Connections: connections, TLS: t.cluster.login.TLS, Password: t.cluster.login.Password})
	}
	if credentials == "" {
		t.cluster.moves = func(ctx context.Context) (moves, error) { return countMoves(ctx, c.Nodes()) }
	}
	t.cluster.restart = func(ctx context.Context) error {
		n := c.Nodes()[0]
		n.Kill()
		if err := n.Start(ctx); err != nil {
			return err
		}
		t.cluster.pids[0] = n.PID()
		return c.WaitHealthy(ctx)
	}
	if err := c.WaitHealthy(ctx); err != nil {
		return err
	}
	return t.awaitSettledLeaders(ctx)
}

// awaitSettledLeaders waits until no leadership has moved for a second. A new cluster is healthy
// before it has evened out its leaders, and those handovers are not to be charged to the load.
func (t *trial) awaitSettledLeaders(ctx context.Context) error {
	var before moves
	return devcluster.Until(ctx, time.Second, func() error {
		now, err := t.moves(ctx)
		if err == nil && now != before {
			err = errors.New("leaderships are still moving")
		}
		before = now
		return err
	})
}

// moves counts changes of leader: by election, and by handover from the last leader.
type moves struct{ elections, handovers int }

var movesMetrics = regexp.MustCompile(`(?ms)^tutti_elections_total (\d+)$.*^tutti_handovers_total (\d+)$`)

func countMoves(ctx context.Context, nodes []*devcluster.Node) (total moves, err error) {
	for _, n := range nodes {
		_, metrics, err := n.Get(ctx, "/metrics")
		if err != nil {
			return moves{}, err
		}
		match := movesMetrics.FindSubmatch(metrics)
		if match == nil {
			return moves{}, fmt.Errorf("%v does not report its elections and handovers", n)
		}
		elections, _ := strconv.Atoi(string(match[1]))
		handovers, _ := strconv.Atoi(string(match[2]))
		total.elections += elections
		total.handovers += handovers
	}
	return total, nil
}
