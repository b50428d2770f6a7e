package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func deleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete --prefix PREFIX",
		Short: "Delete all the keys of one show",
		Long: `Say what a delete of the keys that start with PREFIX would remove, and with --yes, remove it.

This deletes guarded keys, pools and claims too. A pool takes all its claims with it, whatever
their keys. Saved replies stay until they end.

The prefix refuses clients until the delete has finished. If this is interrupted, run it again.`,
		Example: "  tutti delete --prefix 'seat:e01:'\n  tutti delete --prefix 'seat:e01:' --yes",
		Args:    cobra.NoArgs,
	}
	prefix := cmd.Flags().String("prefix", "", "delete the keys that start with this `text`")
	// --yes is off because only a backup can bring the keys back; there is no gain to measure. Give it once you have read what
	// would be deleted. See journal/one-show.md.
	yes := cmd.Flags().Bool("yes", false, "delete them, and do not only count them")
	cmd.MarkFlagRequired("prefix")
	onlyAsFlags(cmd, "prefix", "yes")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error { return o.Delete(ctx, *prefix, *yes) })
}
