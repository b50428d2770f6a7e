package main

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func initCommand() *cobra.Command {
	req := admin.InitRequest{Ensembles: admin.DefaultEnsembles, Peers: admin.DefaultPeers}
	cmd := namelessCommand(&cobra.Command{
		Use:   "init",
		Short: "Create a cluster, once, from nodes that are waiting",
		Long: `Create a cluster, and return when every ensemble is serving.

The founders are the nodes in --addr, the nodes in their --join lists, and the nodes that
are waiting to join any of those. There must be as many as --peers.
If init is interrupted, it is safe to run it again. It refuses a node that has been in a cluster,
even if its data directory is empty now, unless --replace names that cluster.

It prints the cluster's address, NAME@HOST:PORT,HOST:PORT, which every gateway, Go client
and command then needs. The name is drawn at random, so no other cluster ever has it.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error {
		return o.Init(ctx, req)
	})
	addInitFlags(cmd.Flags(), &req)
	addReplaceFlag(cmd.Flags(), &req)
	return cmd
}

func addReplaceFlag(flags *pflag.FlagSet, req *admin.InitRequest) {
	flags.Func("replace", "use nodes that have been in the cluster of this `name`, whose data is no longer wanted; may be repeated", func(text string) error {
		name, err := meta.ParseName(text)
		req.Replaces = append(req.Replaces, name.Cluster)
		return err
	})
}

func addInitFlags(flags *pflag.FlagSet, req *admin.InitRequest) {
	flags.IntVar(&req.Ensembles, "ensembles", req.Ensembles, "how many ensembles share the keys; fixed for the cluster's life")
	flags.IntVar(&req.Peers, "peers", req.Peers, "peers in each ensemble; fixed for the cluster's life")
	flags.DurationVar(&req.Lease, "lease", admin.DefaultLease, "length of a leader's lease, and so about that of a failover; fixed for the cluster's life")
	flags.DurationVar(&req.HealAfter, "heal-after", admin.DefaultHealAfter, healAfterUsage)
	// With --resume-after, a cluster comes back from a power cut without an operator though one machine stays dark: set to
	// 10 s, all 4,097 ensembles were serving 10.5 s after four nodes of five had started (one run). It is off because the
	// missing machine then counts as one of the two bad disks that are tolerated, so two old disks at once can lose a
	// write, as one simulated seed of 8,000 did. Turn it on if nobody is on call and disks are never restored from
	// snapshots. See journal/restarts.md.
	flags.DurationVar(&req.ResumeAfter, "resume-after", 0, resumeAfterUsage)
	// With --resume-with-majority, every seat serves about six seconds after a power cut that leaves a zone dark. It is off because
	// one old disk that no other voter has seen get further can then lose sales. Turn it on where disks are never restored from
	// snapshots, and keep what they have synced. See journal/veto.md.
	flags.BoolVar(&req.ResumeWithMajority, "resume-with-majority", false, resumeWithMajorityUsage)
	addZoningFlags(flags, &req.Zoning)
	flags.IntVar(&req.Nodes, "expect", 0, "wait until this many nodes have been found")
}
