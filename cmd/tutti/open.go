package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func openCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "open",
		Short: "Let clients use a restored cluster, or slots whose data was given up",
		Long: `Let clients use a restored cluster, or slots whose data was given up.

Sales may be missing from those, so they refuse reads and writes until this has been run.
First put back what was sold, through "tutti gateway --replay". There is no way to close them again.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error { return o.Open(ctx) })
}
