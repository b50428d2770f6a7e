package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func restoreCommand() *cobra.Command {
	var options operate.RestoreOptions
	cmd := namelessCommand(&cobra.Command{
		Use:   "restore DIR",
		Short: "Create a cluster from a backup, in place of init",
		Long: `Create a cluster from a backup. Start new nodes, and run this in place of "tutti init".

The whole backup is checked first. The cluster may have any number of nodes and ensembles. Every
setting is that of the backup, unless its flag is given. If the restore is interrupted, run it
again with the same flags, and with any --at that it tells you to add.

From the directory of "tutti backup --follow" it takes the latest cut, or the last one at or before
--at: 2027-01-08T19:30:05Z, "2027-01-08 19:30", 19:30 or "10 minutes ago". A time without a zone
is in this machine's.

The cluster has a new name, and is closed to clients until "tutti open", since later sales are missing.

Keys keep their values and dates, and a duration gets the time that it had left. They get new versions,
which start from the time of day. If most nodes' clocks are right, those are above all that the old
cluster used, even after the backup.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operate.Operator, args []string) error {
		return o.Restore(ctx, args[0], options)
	})
	addInitFlags(cmd.Flags(), &options.InitRequest)
	for _, setting := range []string{"ensembles", "peers", "lease", "heal-after", "resume-after", "resume-with-majority", "peers-in", "leaders-in"} {
		cmd.Flags().Lookup(setting).DefValue = "as in the backup"
	}
	options.Given = cmd.Flags().Changed
	// --check finds a damaged backup before it is needed, without a cluster; there is no gain to measure. It is off
	// because nothing is restored then, and a restore makes the same check anyway. Use it on stored backups from time to
	// time. See journal/backup.md.
	cmd.Flags().BoolVar(&options.Check, "check", false, "only check the backup; this needs no cluster")
	addAtFlag(cmd, "restore", &options.At)
	return cmd
}
