package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func rebalanceCommand() *cobra.Command {
	var (
		maxMoves             int
		dryRun, wait, cancel bool
	)
	cmd := operatorCommand(&cobra.Command{
		Use:   "rebalance",
		Short: "Even out peers and leaders over the nodes that have joined",
		Long: `Even out peers and leaders over the nodes that have joined.

The plan lives in the cluster, and goes on if this command is interrupted. Running it again
shows the progress, or changes --max-moves.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error {
		if cancel {
			return o.CancelMoves(ctx, wait)
		}
		return o.Rebalance(ctx, maxMoves, dryRun, wait)
	})
	flags := cmd.Flags()
	flags.BoolVar(&dryRun, "dry-run", false, "show the plan, and change nothing")
	// --wait follows the rebalance, and reports success only when the cluster is even; there is no gain to measure. It is
	// off because the root does the work by itself, which can take long. Turn it on when the next step depends on the
	// result. See journal/r02-rebalance-done-but-uneven.md.
	flags.BoolVar(&wait, "wait", false, "show progress, and return when it is done")
	flags.IntVar(&maxMoves, "max-moves", 0, "throttle: the most ensembles to move at once (default: that of the rebalance under way, else the root's own)")
	flags.BoolVar(&cancel, "cancel", false, "abandon the moves that have not finished")
	cmd.MarkFlagsMutuallyExclusive("cancel", "dry-run")
	return cmd
}
