package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	healAfterUsage          = "replace the peers of a node that has been down this long; 0 is never"
	resumeAfterUsage        = "after a power cut, go on without one missing peer of five after this long; it counts as one of the two bad disks; 0 is never"
	resumeWithMajorityUsage = "after a power cut, go on with any majority of the peers; one old disk that no other voter notices can then lose sales; =false turns it off"
)

func setCommand() *cobra.Command {
	var healAfter, resumeAfter time.Duration
	var resumeWithMajority bool
	var zoning meta.Zoning
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change a setting of the cluster",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.DurationVar(&healAfter, "heal-after", 0, healAfterUsage)
	// These are off until they are set. addInitFlags says what they gain and when to use them, and journal/restarts.md and veto.md say more.
	flags.BoolVar(&resumeWithMajority, "resume-with-majority", false, resumeWithMajorityUsage)
	flags.DurationVar(&resumeAfter, "resume-after", 0, resumeAfterUsage)
	addZoningFlags(flags, &zoning)
	cmd.MarkFlagsOneRequired("heal-after", "resume-after", "resume-with-majority", "peers-in", "leaders-in")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error {
		peersIn, leadersIn := ifGiven(flags, "peers-in", &zoning.PeersIn), ifGiven(flags, "leaders-in", &zoning.LeadersIn)
		if peersIn != nil || leadersIn != nil {
			if err := o.SetZoning(ctx, peersIn, leadersIn); err != nil {
				return err
			}
		}
		if flags.Changed("resume-after") {
			if err := o.SetResumeAfter(ctx, resumeAfter); err != nil {
				return err
			}
		}
		if flags.Changed("resume-with-majority") {
			if err := o.SetResumeWithMajority(ctx, resumeWithMajority); err != nil {
				return err
			}
		}
		if flags.Changed("heal-after") {
			return o.SetHealAfter(ctx, healAfter)
		}
		return nil
	})
}

func ifGiven[T any](flags *pflag.FlagSet, name string, value *T) *T {
	if !flags.Changed(name) {
		return nil
	}
	return value
}

// Both flags are off because a cluster cannot know where its clients are, or which losses its owner can bear. With zones 20 to 60 ms
// apart, --leaders-in makes the p99 of a hold from that zone about one round trip to the nearest other. Set it if most sales come from
// one zone. --peers-in can keep commits within a zone, at the price that its help states. See journal/zones.md.
func addZoningFlags(flags *pflag.FlagSet, z *meta.Zoning) {
	flags.Func("peers-in", "keep so many of each ensemble's peers in each zone, as in `east=3,west=2`; losing a zone that has a majority can lose sales; '' leaves it to the cluster",
		func(text string) (err error) {
			z.PeersIn, err = meta.ParseQuotas(text)
			return err
		})
	flags.StringVar(&z.LeadersIn, "leaders-in", "", "keep the leaders in this `zone` while it is up; '' spreads them over all")
}
