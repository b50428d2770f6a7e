package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func recoverCommand() *cobra.Command {
	var (
		lost            []string
		acceptLoss, yes bool
	)
	cmd := operatorCommand(&cobra.Command{
		Use:   "recover",
		Short: "Go on without machines that will not come back",
		Long: `Go on without machines that will not come back. "tutti status" says when this is needed.

--lost lets elections count a node as an empty disk, and has its peers replaced. It loses
nothing while most of each ensemble's disks are intact, and it works with the root down.
It refuses a node that is running. If data depends on the node, which may only be paused or
out of reach, it says what to make sure of, and changes nothing without --yes.

--accept-data-loss restarts the ensembles that have lost most of their disks, from whatever
their other peers hold. Acknowledged writes may be lost. It says which slots are at risk,
and changes nothing without --yes. The cluster then has a new name. Those slots are closed
until "tutti open", and are refused for good to clients that have the old name.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error {
		if acceptLoss {
			return o.AcceptLoss(ctx, yes)
		}
		return o.MarkLost(ctx, lost, yes)
	})
	flags := cmd.Flags()
	flags.StringSliceVar(&lost, "lost", nil, "`names` of nodes that are gone for good, comma-separated")
	// --accept-data-loss lets ensembles that have lost a majority of their disks serve again; there is no gain to measure.
	// It is off because confirmed sales may be gone afterwards. Use it only when status advises it, and those disks will
	// never come back. See journal/w02-survivors-left-out.md.
	flags.BoolVar(&acceptLoss, "accept-data-loss", false, "give up the writes that only lost disks held")
	// --yes lets a step go ahead that would split the cluster if the lost machines were only out of reach; there is no
	// gain to measure. It is off because no message can tell such machines from destroyed ones. Give it only after seeing
	// that they are switched off. See journal/w01-one-sided-status.md.
	flags.BoolVar(&yes, "yes", false, "confirm that the lost machines are off, and that their data may be given up")
	cmd.MarkFlagsOneRequired("lost", "accept-data-loss")
	cmd.MarkFlagsMutuallyExclusive("lost", "accept-data-loss")
	return cmd
}
