//go:build lab

package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/lab/scenario"
)

func scenarioCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scenario",
		Short: "Measure a failure of scale on a local cluster, and check every answer",
		Long: `Measure a failure of scale on a local cluster, and check every answer.

Each figure is printed beside its target, and saved with its plots. The exit status is 1 if
an answer was wrong or the cluster did not recover, but not for a missed target. The defaults
are for 32 cores and 64 GB; give a smaller machine fewer --nodes.`,
		Example: `  tutti scenario freeze --nodes 10 --trials 3 --watch 10s
  tutti scenario gossip --nodes 1000 --lease 5s
  tutti scenario rebalance --faults`,
	}
	for _, s := range scenario.All {
		cmd.AddCommand(oneScenarioCommand(s))
	}
	return cmd
}

func oneScenarioCommand(s scenario.Scenario) *cobra.Command {
	c, out := s.Defaults, ""
	cmd := &cobra.Command{
		Use:   s.Name,
		Short: s.About,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.Nodes < admin.DefaultPeers || s.Defaults.Trials > 0 && c.Trials < 1 {
				return errors.New("a scenario needs at least five nodes and one trial")
			}
			c.Progress = cmd.ErrOrStderr()
			result, err := s.Run(cmd.Context(), c)
			result.Print(cmd.OutOrStdout())
			return errors.Join(err, result.Save(out))
		},
	}
	f := cmd.Flags()
	f.IntVar(&c.Nodes, "nodes", c.Nodes, "number of nodes")
	f.IntVar(&c.Ensembles, "ensembles", cmp.Or(c.Ensembles, admin.DefaultEnsembles), "number of ensembles")
	f.IntVar(&c.Seats, "seats", cmp.Or(c.Seats, onsale.Defaults().Seats), "number of seats")
	f.IntVar(&c.Writes, "writes", c.Writes, "writes a second, each with 25 reads; 0 is half of what the cluster can carry")
	f.DurationVar(&c.Quiet, "quiet", cmp.Or(c.Quiet, 10*time.Second), "how long each steady state is measured")
	f.StringVar(&c.Dir, "dir", "", "`directory` for the clusters (default: a temporary one)")
	f.StringVar(&out, "out", "out/"+s.Name, "`path` of the results, to which .json and .svg are added")
	if c.Leases != nil {
		f.DurationSliceVar(&c.Leases, "leases", c.Leases, "lengths of lease, shortest first")
	} else {
		f.DurationVar(&c.Lease, "lease", cmp.Or(c.Lease, admin.DefaultLease), "length of a lease")
	}
	// The rest exist only where the scenario has a use, and so a default, for them.
	if c.Pause != 0 {
		f.DurationVar(&c.Pause, "pause", c.Pause, "how long the victims are frozen or cut off")
	}
	if c.Watch != 0 {
		f.DurationVar(&c.Watch, "watch", c.Watch, "how long the aftermath is watched, or the faults go on")
	}
	if c.Trials != 0 {
		f.IntVar(&c.Trials, "trials", c.Trials, "how often the experiment is repeated")
	}
	if c.Victim != "" {
		f.StringVar(&c.Victim, "victim", c.Victim, "node, root (its leader) or zone (one of five)")
		// --kill times a failover after a crash and a restart; there is no gain to measure. It is off because the brief asks
		// about a freeze. Turn it on to compare the two. See journal/failover.md.
		f.BoolVar(&c.Kill, "kill", false, "kill the victims and start them again, instead of freezing them")
	}
	if c.Add != 0 {
		f.IntVar(&c.Add, "add", c.Add, "how many nodes join")
	}
	if s.Name == "rebalance" {
		// --faults tests that views stay right while a rebalance is disturbed; there is no gain to measure. It is off because
		// the faults spoil the figure for how long a rebalance takes. Turn it on to test a change to moves.
		// journal/rebalance.md describes the scenario, and journal/runs/scale.md has the runs with faults.
		f.BoolVar(&c.Faults, "faults", false, "delay gossip by 10 s, and kill the root's leader, other leaders and incoming nodes")
	}
	return cmd
}
