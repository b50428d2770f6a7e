package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func statusCommand() *cobra.Command {
	var options operate.StatusOptions
	cmd := namelessCommand(&cobra.Command{
		Use:   "status",
		Short: "Show nodes, leaders and moves, and what any unavailable ensemble is waiting for",
		Long: `Show nodes, leaders and moves, and what any unavailable ensemble is waiting for.

The exit status is 0 only if every ensemble is serving, the root included.
Beyond loopback, an --addr without a name shows the cluster that answers and its address, and fails.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error { return o.Status(ctx, options) })
	flags := cmd.Flags()
	flags.BoolVar(&options.JSON, "json", false, "print JSON")
	flags.BoolVar(&options.Details, "details", false, "list every node and every ensemble")
	// --healthy tells whether the cluster can spare another node; there is no gain to measure. It is off because a cluster
	// that is repairing or moving peers still serves, which is what a monitor asks. Turn it on, with --wait, between the
	// steps of a rolling restart. See journal/r03-status-ok-without-the-time.md.
	flags.BoolVar(&options.Healthy, "healthy", false, "exit 0 only if, besides, every peer is caught up, no view is pending, no ensemble is short of peers and, peers are where --peers-in says or else, with three zones or more, none has a majority in one")
	flags.DurationVar(&options.Wait, "wait", 0, "keep asking for up to this long, until the exit status would be 0")
	return cmd
}
