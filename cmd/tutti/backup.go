package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func backupCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a live cluster's keys to a new directory",
		Long: `Copy a live cluster's keys to a new directory. The read-only password is enough.

Each ensemble is captured at one instant, so every atomic write is in the backup whole or not
at all, and everything that was acknowledged before the backup began is in it. Different
ensembles are captured at different instants. Leaders may fail meanwhile.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operate.Operator, args []string) error { return o.Backup(ctx, args[0]) })
}
