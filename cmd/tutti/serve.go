package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/base/memory"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/server"
)

type serveFlags struct {
	server.Config
	listen, advertise, credentials string
	join                           []string
	peerPort, httpPort             uint16
	memoryLimit, diskReserve       byteSize
	logFormat                      string
	logLevel                       logLevel
}

func serveCommand() *cobra.Command {
	f := serveFlags{memoryLimit: byteSize(memory.LimitFor(memory.Available(), 1))}
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Run one node. It joins the cluster that --join leads to, or waits for "tutti init".

A node has one address, HOST:PORT. Gateways and Go clients use PORT, other nodes PORT+1 and HTTP PORT+2.
Wherever an address is asked for, HOST:PORT/PEERPORT/HTTPPORT names other ports.

It remembers its cluster under $XDG_STATE_HOME, or ~/.local/state, so that "tutti init" cannot found
another on it when its volume is missing. Keep that directory off the volume that has --data.

SIGTERM hands the node's leaderships over before it exits. SIGHUP is ignored.
Exit status 78 means that starting it again will not help; the message says what will.`,
		Example: "  tutti serve --name n1 --data /var/lib/tutti --listen 10.0.0.1:7379 --join 10.0.0.2:7379 --credentials /etc/tutti/credentials",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.resolve(); err != nil {
				return server.Refusal(err.Error())
			}
			if err := inheritFaults(&f.Config); err != nil {
				return err
			}
			return server.Run(cmd.Context(), f.Config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Name, "name", "", "the node's name, unique in its cluster (required)")
	flags.StringVar(&f.Data, "data", "", "the node's data `directory`, made if it is missing (required)")
	// With --runtime-dir, a node whose process restarts counts as a voter at once. Beside two dead nodes of five, a write
	// then succeeded 0.12 to 0.58 s after a third was killed and started; without it the ensemble waits for an operator.
	// It is off because it rests on an assumption that a node cannot check: that the directory is never rolled back
	// together with the data, as by a snapshot of a whole running machine. Turn it on wherever that holds, as deploy/ and
	// "tutti dev" do. See journal/restarts.md.
	flags.StringVar(&f.RuntimeDir, "runtime-dir", "", "a `directory` in memory, such as /run/tutti, by which a restarted node shows that its disk is current")
	flags.StringVar(&f.listen, "listen", defaultAddr, "`address` to listen on")
	flags.StringVar(&f.advertise, "advertise", "", "`address` at which others reach this node, for its whole life (default --listen)")
	flags.Uint16Var(&f.peerPort, "peer-port", 0, "`port` for other nodes, instead of PORT+1")
	flags.Uint16Var(&f.httpPort, "http-port", 0, "`port` for HTTP, instead of PORT+2")
	flags.StringArrayVar(&f.join, "join", nil, "`addresses` of other nodes, comma-separated; after NAME@, the node joins only that cluster and founds none")
	// With --zone, peers are spread so that the loss of one zone leaves a majority, if there are three zones or more with
	// enough nodes in each. That gain was not measured against a fleet without zones. It is off because a node cannot find
	// out where it stands. Set it whenever machines share racks or power. See journal/placement.md.
	flags.StringVar(&f.Zone, "zone", "", "the node's failure domain, such as a rack or an availability zone")
	// --credentials turns on TLS and passwords, which keep strangers out, and took 17% (5 to 23%) off the peak of
	// requests. It is off because the operator must make the certificates first, and a node on loopback needs none. Turn
	// it on for every node that other machines can reach. See journal/tls.md.
	flags.StringVar(&f.credentials, "credentials", "", "`directory` of certificates and passwords, as made by \"tutti certs\"")
	// --insecure saves making certificates, and the 17% that TLS costs at the peak. It is off because whoever reaches the
	// ports can then read, write, join and administer. Turn it on only in a network that nobody else can reach, as for a
	// test. See journal/tls.md.
	flags.BoolVar(&f.Insecure, "insecure", false, "listen beyond loopback without credentials")
	flags.Var(&f.memoryLimit, "memory-limit", "refuse growth once the keys take this much memory, such as 4GiB; 0 is no limit, and the default is under half of the machine's or container's")
	flags.Var(&f.diskReserve, "disk-reserve", "refuse growth when the disk has less than this free (default, and at least, what the node needs to go on deleting)")
	// --pprof shows where a running node spends its time and memory. It gains no speed, and its cost was not measured. It
	// is off because taking a profile is extra work for a node that has leases to keep. Turn it on to look into a slow
	// node, as journal/the-wait.md did.
	flags.BoolVar(&f.Pprof, "pprof", false, "serve Go's profiles at /debug/pprof/, to admins")
	// --started-by-dev allows FLUSHALL, and callers that give no name. It is hidden and has no variable, since on a
	// real cluster either could lose every sale. Only "tutti dev" gives it. See journal/string-commands.md.
	flags.BoolVar(&f.Dev, "started-by-dev", false, "")
	cobra.CheckErr(flags.MarkHidden("started-by-dev"))
	onlyAsFlags(cmd, "started-by-dev")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
	flags.TextVar(&f.logLevel, "log-level", logLevel{}, "the lowest `level` to log: debug, info, warn or error")
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return cmd
}

// resolve fills in the rest of f.Config.
func (f *serveFlags) resolve() (err error) {
	if f.Listen, err = f.ownAddress(f.listen); err != nil {
		return err
	}
	if f.Advertise, err = f.ownAddress(cmp.Or(f.advertise, f.listen)); err != nil {
		return err
	}
	if strings.Join(f.join, "") != "" {
		if f.Join, err = address.ParseCluster(f.join...); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	if available := byteSize(memory.Available()); available > 0 && f.memoryLimit > available {
		return fmt.Errorf("--memory-limit is %v, but this machine or container has only %v: give about half of that, or leave the flag out", &f.memoryLimit, &available)
	}
	if f.Credentials, err = auth.LoadNode(f.credentials); err != nil {
		return err
	}
	f.MemoryLimit, f.DiskReserve, f.Version = int64(f.memoryLimit), int64(f.diskReserve), version()
	f.Log, err = newLog(f.logFormat, f.logLevel)
	return err
}

func (f *serveFlags) ownAddress(text string) (address.Address, error) {
	a, err := address.Parse(address.WithPort(text))
	a.PeerPort, a.HTTPPort = cmp.Or(int(f.peerPort), a.PeerPort), cmp.Or(int(f.httpPort), a.HTTPPort)
	return a, err
}
