package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func deleteCommand() *cobra.Command {
	var options operate.DeleteOptions
	cmd := &cobra.Command{
		Use:   "delete --prefix PREFIX",
		Short: "Delete all the keys of one show",
		Long: `Say what a delete of the keys that start with PREFIX would remove, and with --yes, remove it.

This deletes guarded keys, pools and claims too. A pool takes all its claims with it, whatever
their keys. Saved replies stay until they end.

The prefix refuses clients until the delete has finished. If this is interrupted, run it again.
Once it has finished, a second delete of the prefix needs --again, unless an import has come between.`,
		Example: "  tutti delete --prefix 'seat:e01:'\n  tutti delete --prefix 'seat:e01:' --yes",
		Args:    cobra.NoArgs,
	}
	prefix := cmd.Flags().String("prefix", "", "delete the keys that start with this `text`")
	// --yes is off because only a backup can bring the keys back; there is no gain to measure. Give it once you have read what
	// would be deleted. See journal/one-show.md.
	cmd.Flags().BoolVar(&options.Confirmed, "yes", false, "delete them, and do not only count them")
	// --again is off because a command that is repeated by mistake would delete new sales; there is no gain to measure. Give it
	// to empty a prefix that has been used again. See journal/jobs-that-are-remembered.md.
	cmd.Flags().BoolVar(&options.Again, "again", false, "delete them although an earlier delete of the prefix has finished")
	cmd.MarkFlagRequired("prefix")
	onlyAsFlags(cmd, "prefix", "yes", "again")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error {
		return o.Delete(ctx, *prefix, options)
	})
}
