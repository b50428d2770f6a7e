package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/internal/server"
)

const defaultGatewayAddr = "127.0.0.1:6379"

type gatewayFlags struct {
	gateway.Config
	ca, cert, key string
	logFormat     string
	logLevel      logLevel
}

func gatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Put one address in front of the cluster, for any Redis client",
		Long: `Put one address in front of the cluster, for any Redis client.

Redis clients reach a cluster only through a gateway. Give it the address that "tutti init"
or "tutti status" prints, with the cluster's name.

Run it beside the application. It never fails over, and answers a command within 1.5 s,
counted from any earlier answer on that connection, or from the end of a CAS.WAIT's own time.
It keeps no data, and may start while the cluster is down. Unlike one Redis server, it refuses
keys of different slots, except in CAS.DO, MGET, EXISTS, MSET, MSETNX, DEL and UNLINK.

It has no password of its own. On a cluster with credentials, give it --ca; each caller
then logs in with one of the cluster's passwords, and has just that password's rights.

SIGTERM answers the commands that have been read before the gateway exits.`,
		Example: "  tutti gateway --addr 5f3a9c0e71b2d486@10.0.0.1:7379,10.0.0.2:7379,10.0.0.3:7379 --ca /etc/tutti/ca.crt",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.Socket != "" && !cmd.Flags().Changed("listen") {
				f.Listen = ""
			}
			if f.Replay && f.Socket == "" && !cmd.Flags().Changed("listen") {
				return server.Refusal("--replay needs an address that no application uses, since it would sell them seats again: give --listen, such as 127.0.0.1:6390")
			}
			if err := f.resolve(cmd.Context()); err != nil {
				return server.Refusal(err.Error())
			}
			server.SizeHeap()
			defer rememberHosts(f.Addrs, f.Log)()
			g, err := gateway.Start(f.Config)
			if refusal, final := errors.AsType[gateway.Refusal](err); final {
				return server.Refusal(refusal)
			} else if err != nil {
				return err
			}
			// Whatever reads this may have stalled.
			go fmt.Fprintln(cmd.OutOrStdout(), "ready: gateway at", strings.Join(g.Addrs(), " and "))
			<-cmd.Context().Done()
			return g.Stop()
		},
	}
	flags := cmd.Flags()
	addAddrFlag(flags, &f.Addrs)
	// --replay lets any Redis client put sales back after a restore or a loss; there is no gain to measure. It is off
	// because an application behind it could sell those seats again. Turn it on for a gateway of its own, which only the
	// replay uses, and stop that before "tutti open". See journal/names.md.
	flags.BoolVar(&f.Replay, "replay", false, "serve keys that are closed until \"tutti open\"; with passwords, only to the admin's")
	// --ca, and --cert with --key, turn on TLS towards the cluster and towards callers. Its cost was measured only for
	// nodes: 17% of the peak. They are off because they need certificates. Turn on the first if the nodes have
	// --credentials, and the others if callers come from other machines. See journal/tls.md.
	flags.StringVar(&f.ca, "ca", "", "connect to the cluster with TLS, trusting the certificate authority in this `file`")
	flags.StringVar(&f.Listen, "listen", defaultGatewayAddr, "`address` to listen on")
	// --socket lets the permissions of files decide who may call. A gain in speed was not measured. It is off because
	// Redis clients expect a TCP port. Turn it on for a gateway on the application's own machine. No journal entry is
	// about it; journal/gateway.md is the nearest.
	flags.StringVar(&f.Socket, "socket", "", "listen on a Unix socket at this `path`; and then on TCP only if --listen is given")
	flags.StringVar(&f.Advertise, "advertise", "", "`address` to tell cluster clients, if they come through a NAT (default: the one they reached)")
	// --http lets monitors and load balancers see the gateway; there is no gain to measure. It is off because a gateway
	// has no port set aside for it. Turn it on in production. No journal entry is about it; journal/gateway.md is the
	// nearest.
	flags.StringVar(&f.HTTP, "http", "", "serve /metrics, /healthz and /readyz at this `address`")
	flags.StringVar(&f.cert, "cert", "", "serve TLS with the certificate in this `file`")
	flags.StringVar(&f.key, "key", "", "`file` with the key of --cert")
	// --insecure saves making certificates. The gain in speed was not measured for a gateway. It is off because passwords
	// and data then cross the network in the clear. Turn it on only in a network that nobody else can reach. See
	// journal/tls.md.
	flags.BoolVar(&f.Insecure, "insecure", false, "listen beyond loopback without --ca, --cert and --key")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
	flags.TextVar(&f.logLevel, "log-level", logLevel{}, "the lowest `level` to log: debug, info, warn or error")
	cmd.MarkFlagsRequiredTogether("cert", "key")
	return cmd
}

// resolve fills in the rest of f.Config, whose certificates follow their files until ctx ends.
func (f *gatewayFlags) resolve(ctx context.Context) (err error) {
	f.Version = version()
	if f.Log, err = newLog(f.logFormat, f.logLevel); err != nil {
		return err
	}
	if f.cert != "" {
		certificate, err := auth.FollowCertificate(ctx, f.cert, f.key, f.Log)
		if err != nil {
			return fmt.Errorf("reading the gateway's certificate: %w", err)
		}
		f.TLS = auth.ServerTLS(certificate.Get)
		f.Expiry = func() time.Time { return certificate.Get().Leaf.NotAfter }
	}
	if f.ca == "" {
		return nil
	}
	return trustAuthority(ctx, &f.Config, f.ca)
}

// trustAuthority has a gateway reach its cluster with TLS, and follow the authority's file until ctx ends.
func trustAuthority(ctx context.Context, cfg *gateway.Config, caFile string) error {
	authority, err := auth.WatchAuthority(caFile)
	if err != nil {
		return err
	}
	go authority.Follow(ctx, cmp.Or(cfg.Log, slog.Default()))
	cfg.ClusterTLS, cfg.CurrentRootCAs = &tls.Config{MinVersion: tls.VersionTLS13}, authority.Get
	return nil
}
