package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/internal/server"
)

func devCommand() *cobra.Command {
	cfg := devcluster.Config{RuntimeDirs: true}
	var gatewayAddr string
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster in the foreground, a process for each node",
		Long: `Run a local cluster in the foreground, a process for each node.

Node i listens on --port + 3i and logs to DIR/ni.log. A cluster already in DIR is resumed
as it was. Once every ensemble is serving, DIR/nodes.json lists each node's pid and the
command that starts it again. Nodes that die are not restarted. Ctrl-C stops them all.

A gateway runs in this process. Point any Redis client at the address that is printed.
Unlike any other cluster, this one allows FLUSHALL, and addresses without its name.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runDev(cmd, cfg, gatewayAddr) },
	}
	f := cmd.Flags()
	f.IntVar(&cfg.Nodes, "nodes", 5, "number of nodes")
	f.IntVar(&cfg.Ensembles, "ensembles", admin.DefaultEnsembles, "number of ensembles")
	f.IntVar(&cfg.Peers, "peers", admin.DefaultPeers, "peers in each ensemble; by default, no more than --nodes")
	f.DurationVar(&cfg.Lease, "lease", 0, "length of a lease (default: that of tutti init)")
	// --zones gives the nodes the --zone of "tutti serve"; there is no gain to measure. It is off because one machine is
	// one zone. Turn it on to try out placement. See journal/placement.md.
	f.IntVar(&cfg.Zones, "zones", 0, "deal the nodes out to this many zones")
	f.StringVar(&cfg.Dir, "dir", "tutti-dev", "directory for the nodes' data and logs")
	f.IntVar(&cfg.Port, "port", 7379, "client port of the first node; 0 picks free ports")
	f.StringVar(&gatewayAddr, "gateway", "", "`address` of the gateway (default "+defaultGatewayAddr+" if --port is not given and that is free, else any free port)")
	// --credentials turns on TLS and passwords, which took 17% off the peak of requests. It is off because this cluster is
	// on loopback. Turn it on to test a client's security settings. See journal/tls.md.
	f.StringVar(&cfg.Credentials, "credentials", "", "use TLS and passwords, from this `directory` made by \"tutti certs\"")
	f.StringVar(&cfg.Backup, "restore", "", "create the cluster from the backup in this `directory`, and open it")
	f.StringArrayVar(&cfg.ServeArgs, "serve-arg", nil, "add this argument to every tutti serve, such as --serve-arg=--pprof")
	return cmd
}

func runDev(cmd *cobra.Command, cfg devcluster.Config, gatewayAddr string) error {
	ctx := cmd.Context()
	if cfg.Nodes < 1 {
		return fmt.Errorf("--nodes is %d: a cluster needs at least one", cfg.Nodes)
	}
	if held, _ := os.ReadDir(cfg.Dir); cfg.Backup != "" && len(held) > 0 {
		return fmt.Errorf("%s is not empty: --restore needs a new --dir", cfg.Dir)
	}
	if !cmd.Flags().Changed("peers") {
		cfg.Peers = min(cfg.Peers, cfg.Nodes)
	}
	cfg.ServeArgs = append(cfg.ServeArgs, "--started-by-dev")
	hint := time.AfterFunc(20*time.Second, func() {
		fmt.Fprintf(cmd.ErrOrStderr(), "not every ensemble is serving yet; `tutti status` says why, and the logs are in %s\n", cfg.Dir)
	})
	unfinished := devcluster.Unfinished(cfg.Dir)
	c, err := devcluster.Start(ctx, cfg)
	hint.Stop()
	if ctx.Err() != nil && err != nil {
		return fmt.Errorf("interrupted before the cluster was ready: %w", err)
	} else if err != nil && unfinished {
		return fmt.Errorf("%w\nthe first start in %s ended before it was ready: delete that directory, and start again", err, cfg.Dir)
	} else if err != nil {
		return err
	}
	defer c.Stop()
	g, err := startDevGateway(c, cfg.Credentials, devGatewayAddrs(cmd, gatewayAddr))
	if err != nil {
		return err
	}
	defer g.Stop()
	if err := c.Publish(); err != nil {
		return err
	}
	how := "started"
	if c.Resumed() {
		how = "resumed"
	}
	first := c.Nodes()[0]
	fmt.Fprintf(cmd.OutOrStdout(), "ready: %d nodes %s in %s\n  gateway  %s  (for any Redis client)\n  nodes    %s  (for the Go client and tutti's commands)\n  name     %s  (any other cluster needs it before the nodes, as NAME@HOST:PORT)\n  console  %s/\n",
		len(c.Live()), how, c.Dir(), g.Addrs()[0], first.Addr, c.Name(), first.URL)
	for _, n := range c.Nodes() {
		go func() {
			if _ = n.Wait(ctx); ctx.Err() == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s has exited; its log is %s\n", n, n.Log)
			}
		}()
	}
	<-ctx.Done()
	return nil
}

// devGatewayAddrs returns the addresses to try. Whoever chooses the nodes' ports may be running
// several clusters, or Redis itself, so then Redis's port is left alone.
func devGatewayAddrs(cmd *cobra.Command, chosen string) []string {
	const anyPort = "127.0.0.1:0"
	switch {
	case chosen != "":
		return []string{chosen}
	case cmd.Flags().Changed("port"):
		return []string{anyPort}
	}
	return []string{defaultGatewayAddr, anyPort}
}

// startDevGateway starts a gateway at the first of the addresses that is free.
func startDevGateway(c *devcluster.Cluster, credentials string, addrs []string) (g *gateway.Gateway, err error) {
	server.SizeHeap()
	cfg := gateway.Config{Addrs: c.Address(), Version: version()}
	if credentials != "" {
		caFile, _ := auth.ClientFiles(credentials, auth.Read)
		if err := trustAuthority(context.Background(), &cfg, caFile); err != nil {
			return nil, err
		}
	}
	for _, cfg.Listen = range addrs {
		g, err = gateway.Start(cfg)
		if err == nil {
			break
		}
	}
	return g, err
}
