package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo"
)

func demoCommand() *cobra.Command {
	cfg := demo.Config{Out: os.Stdout, Colour: term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("NO_COLOR") == ""}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch an on-sale on a temporary cluster, with a node frozen in the middle",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Calm, cfg.Freeze = cfg.Calm.Round(time.Second), cfg.Freeze.Round(time.Second); cfg.Calm <= 0 || cfg.Freeze <= 0 {
				return errors.New("--calm and --freeze must be at least 1s")
			}
			return demo.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Ensembles, "ensembles", admin.DefaultEnsembles, "number of ensembles")
	flags.DurationVar(&cfg.Calm, "calm", 5*time.Second, "how long the sale runs before the freeze, and after")
	flags.DurationVar(&cfg.Freeze, "freeze", 8*time.Second, "how long the node stays frozen")
	// --keep leaves time to look at the console; there is no gain to measure. It is off so that the demo ends by itself.
	// Turn it on to explore afterwards. No journal entry is about it.
	flags.BoolVar(&cfg.Keep, "keep", false, "leave the cluster and its console running until Ctrl-C")
	return cmd
}
