package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func recoverCommand() *cobra.Command {
	var (
		lost                           []string
		acceptLoss, yes, keepPasswords bool
	)
	cmd := operatorCommand(&cobra.Command{
		Use:   "recover",
		Short: "Go on without machines that will not come back",
		Long: `Go on without machines that will not come back. "tutti status" says when this is needed.

--lost lets elections count a node as an empty disk, and has its peers replaced. It loses
nothing while most of each ensemble's disks are intact, and it works with the root down.
It refuses a node that is running. If data depends on the node, which may only be paused or
out of reach, it says what to make sure of, and changes nothing without --yes. After a power
cut that is so of any node with peers, since the others cannot tell whether their disks are old.

--accept-data-loss restarts the ensembles most of whose disks are lost or old, from whatever
their peers hold. Acknowledged writes may be lost. It says which slots are at risk,
and changes nothing without --yes. The cluster then has a new name. Those slots are closed
until "tutti open", and are refused for good to clients that have the old name.
If the root is lost too, named users lose their passwords, since a revocation may be lost with it.
If the command is interrupted, run it again.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error {
		if acceptLoss {
			return o.AcceptLoss(ctx, operate.LossOptions{Confirmed: yes, KeepPasswords: keepPasswords})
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
	// --keep-passwords spares named users' clients a refused login after the root is lost; there is no gain to measure.
	// It is off because a revoked password may then work again. Give it once `tutti user list` shows none that you have
	// revoked. See journal/s39-revived-passwords.md.
	flags.BoolVar(&keepPasswords, "keep-passwords", false, "confirm that \"tutti user list\" shows no password that has been revoked")
	cmd.MarkFlagsMutuallyExclusive("lost", "keep-passwords")
	cmd.MarkFlagsOneRequired("lost", "accept-data-loss")
	cmd.MarkFlagsMutuallyExclusive("lost", "accept-data-loss")
	return cmd
}
