package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
)

func restoreCommand() *cobra.Command {
	var (
		req   admin.InitRequest
		check bool
	)
	cmd := operatorCommand(&cobra.Command{
		Use:   "restore DIR",
		Short: "Create a cluster from a backup, in place of init",
		Long: `Create a cluster from a backup. Start new nodes, and run this in place of "tutti init".

The whole backup is checked first. The cluster may have any number of nodes and ensembles; the
ensembles and peers default to those of the backup. It answers clients NOTAPPLIED until every
key is in. If the restore is interrupted, run it again with the same flags.

Keys keep their values and expiries. They get new versions, which start from the time of day
and so are above all that the old cluster used, even after the backup.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operate.Operator, args []string) error {
		return o.Restore(ctx, args[0], req, check)
	})
	addInitFlags(cmd.Flags(), &req)
	// --check finds a damaged backup before it is needed, without a cluster; there is no gain to measure. It is off
	// because nothing is restored then, and a restore makes the same check anyway. Use it on stored backups from time to
	// time. See journal/backup.md.
	cmd.Flags().BoolVar(&check, "check", false, "only check the backup; this needs no cluster")
	// --rehearsal keeps the real cluster's clients and gateways from moving to the copy, where they could sell a seat
	// again; there is no gain to measure. It is off because they must follow a real restore. Turn it on whenever the
	// cluster that was backed up is still in use. See journal/w03-another-cluster.md.
	cmd.Flags().BoolVar(&req.Rehearsal, "rehearsal", false, "do not let the old cluster's clients take this one for its successor")
	return cmd
}
