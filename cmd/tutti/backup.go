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

The backup is one instant of the whole cluster, and has everything that was acknowledged before
it began. Writes wait for a few milliseconds around that instant. Leaders may fail meanwhile.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operate.Operator, args []string) error { return o.Backup(ctx, args[0]) })
}
