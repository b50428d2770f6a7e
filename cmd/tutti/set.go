package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

const (
	healAfterUsage   = "replace the peers of a node that has been down this long; 0 is never"
	resumeAfterUsage = "after a power cut, go on without one missing peer of five after this long; it counts as one of the two bad disks; 0 is never"
)

func setCommand() *cobra.Command {
	var healAfter, resumeAfter time.Duration
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change a setting of the cluster",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.DurationVar(&healAfter, "heal-after", 0, healAfterUsage)
	// This is off until it is set. addInitFlags says what it gains and when to use it, and journal/restarts.md says more.
	flags.DurationVar(&resumeAfter, "resume-after", 0, resumeAfterUsage)
	cmd.MarkFlagsOneRequired("heal-after", "resume-after")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error {
		if flags.Changed("resume-after") {
			if err := o.SetResumeAfter(ctx, resumeAfter); err != nil {
				return err
			}
		}
		if flags.Changed("heal-after") {
			return o.SetHealAfter(ctx, healAfter)
		}
		return nil
	})
}
