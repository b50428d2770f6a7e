package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func upgradeCommand() *cobra.Command {
	return groupCommand("upgrade", "Follow and finalize an upgrade that goes node by node", upgradeStatusCommand(), finalizeCommand())
}

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the nodes' releases, the cluster's version and the next step", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error {
		return o.ShowUpgrade(ctx, *asJSON)
	})
}

func finalizeCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "finalize",
		Short: "Let the nodes use their new release's formats; after this there is no way back",
		Long: `Raise the cluster's version to the newest that its nodes know.

Until then a new release stores and sends the old formats, so any node can go back.
Afterwards the earlier release refuses to run on these nodes, and to back them up.

Every node must answer, and run the new release. It is safe to run this again.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error {
		return o.Finalize(ctx)
	})
}
