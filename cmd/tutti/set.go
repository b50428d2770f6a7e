package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/operate"
)

const healAfterUsage = "replace the peers of a node that has been down this long; 0 is never"

func setCommand() *cobra.Command {
	var healAfter time.Duration
	cmd := operatorCommand(&cobra.Command{
		Use:   "set",
		Short: "Change a setting of the cluster",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error { return o.SetHealAfter(ctx, healAfter) })
	cmd.Flags().DurationVar(&healAfter, "heal-after", 0, healAfterUsage)
	cobra.CheckErr(cmd.MarkFlagRequired("heal-after"))
	return cmd
}
