package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func drainCommand() *cobra.Command {
	var undo bool
	cmd := operatorCommand(&cobra.Command{
		Use:   "drain NODE",
		Short: "Move everything off a node, which stays in the cluster",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, o operate.Operator, args []string) error {
		if undo {
			return o.Undrain(ctx, args[0])
		}
		return o.Drain(ctx, args[0])
	})
	cmd.Flags().BoolVar(&undo, "undo", false, "call off a drain, or a removal that has not finished")
	return cmd
}
