package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func backupCommand() *cobra.Command {
	var (
		follow  bool
		keep    string
		options operate.FollowOptions
	)
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a live cluster's keys to a new directory",
		Long: `Copy a live cluster's keys to a new directory. The read-only password is enough.

The backup is one instant of the whole cluster, and has everything that was acknowledged before
it began. Writes wait for about a round trip between nodes at that instant. Leaders may fail meanwhile.

With --follow it runs until it is stopped, and saves such an instant, a cut, every two seconds.
It saves only what has changed. Started again with the same directory, it carries on.`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	// --follow brings what the loss of a site costs down to seconds of sales. It is off because the command then never
	// ends. Turn it on for a service at another site. See journal/following.md, for --metrics too.
	flags.BoolVar(&follow, "follow", false, "keep running, and save what has changed every two seconds")
	flags.StringVar(&keep, "keep", "1h", "with --follow, the `time` for which a restore can go back from the last cut")
	// --metrics lets an alert say that the backup is behind. It is off because no port is set aside for it. Turn it on in production.
	flags.StringVar(&options.Metrics, "metrics", "", "with --follow, serve /metrics at this `address`, without a password")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) (err error) {
		if !follow && (flags.Changed("keep") || flags.Changed("metrics")) {
			return errors.New("--keep and --metrics need --follow")
		} else if !follow {
			return o.Backup(ctx, args[0])
		}
		if options.Keep, err = operate.ParseSpan(keep); err != nil {
			return fmt.Errorf("--keep %q: %w", keep, err)
		}
		return o.Follow(ctx, args[0], options)
	})
}
