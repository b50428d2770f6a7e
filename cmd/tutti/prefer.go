package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/base/slot"
)

func preferCommand() *cobra.Command {
	var leaders int
	cmd := operatorCommand(&cobra.Command{
		Use:   "prefer NODE",
		Short: "Gather leaders on a node, until the next rebalance",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, o operate.Operator, args []string) error {
		return o.Prefer(ctx, args[0], leaders)
	})
	cmd.Flags().IntVar(&leaders, "leaders", slot.Count, "how many ensembles it should lead, if it is a peer of that many")
	return cmd
}
