package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
)

func okToStopCommand() *cobra.Command {
	var (
		zones  []string
		within time.Duration
	)
	cmd := operatorCommand(&cobra.Command{
		Use:   "ok-to-stop [NODE...]",
		Short: "Say whether every ensemble would go on serving without some nodes",
		Long: `Exit 0 only if every ensemble is serving, and would go on without all of these nodes at once.
Peers that are down, stopping, set aside, full or catching up count as gone already.
Full ones do count in an ensemble that refuses growth anyway.

It changes nothing and reserves nothing, so let only one person or script stop nodes at a time.`,
		Example: "  tutti ok-to-stop n3 --wait 5m && systemctl stop tutti\n  tutti ok-to-stop --zone b",
	}, func(ctx context.Context, o operate.Operator, nodes []string) error {
		words := func(list []string) []string {
			return strings.Fields(strings.ReplaceAll(strings.Join(list, " "), ",", " "))
		}
		return o.OKToStop(ctx, admin.StopRequest{Nodes: words(nodes), Zones: words(zones)}, within)
	})
	flags := cmd.Flags()
	flags.StringArrayVar(&zones, "zone", nil, "also every node in this `zone`; TUTTI_ZONE is a node's own, and is not read")
	onlyAsFlags(cmd, "zone")
	flags.DurationVar(&within, "wait", 0, "keep asking for up to this long, until the exit status would be 0")
	return cmd
}
