package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open",
		Short: "Let clients use a restored cluster, slots whose data was given up, or an imported prefix",
		Long: `Let clients use a restored cluster, or slots whose data was given up.

Sales may be missing from those, so they refuse reads and writes until this has been run.
First send every lost change again, through "tutti gateway --replay". There is no way to close them again.

With --prefix, this instead opens a prefix into which an export has been imported. Put back first
what was sold after that export's instant, in the same way.

With --yes too, it gives up an import or a delete that has not finished, and lets clients use the
keys as they are. Some may be missing, so finish that command if you can.`,
		Args: cobra.NoArgs,
	}
	prefix := cmd.Flags().String("prefix", "", "open the prefix that an import or a delete has closed, and that is this `text`")
	// --yes is off because a seat that is missing can be sold twice; there is no gain to measure. Give it if the job cannot be
	// finished, and the prefix has keys that must stay. See journal/one-show.md.
	yes := cmd.Flags().Bool("yes", false, "with --prefix, give up an unfinished job, although keys may be missing")
	onlyAsFlags(cmd, "prefix", "yes")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error {
		if cmd.Flags().Changed("prefix") {
			return o.OpenPrefix(ctx, *prefix, *yes)
		}
		return o.Open(ctx)
	})
}
