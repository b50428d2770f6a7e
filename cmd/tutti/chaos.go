//go:build lab

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/lab/chaos"
)

type chaosFlags struct {
	chaos.Config
	seeds, parallel int
	length          time.Duration
	faults          []string
	each, json      bool
	report          string
}

func chaosCommand() *cobra.Command {
	var f chaosFlags
	var kinds strings.Builder
	for _, k := range slices.Concat(chaos.Kinds, chaos.GatewayKinds) {
		fmt.Fprintf(&kinds, "\n  %-20s %s", k.Name, k.About)
	}
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Run a local cluster under load and faults, and check every promise",
		Long: `Run a local cluster under load and faults, and check every promise.

Each seed gets a cluster of real processes, an on-sale, and clients whose every request is
recorded and checked. The exit status is 0 only if no promise was broken. A seed that fails
leaves its nodes' logs and data, and the history, in a directory that is printed.

Faults:` + kinds.String(),
		Example: `  tutti chaos
  tutti chaos --seeds 40 --parallel 4 --duration 3m
  tutti chaos --gateways 2
  tutti chaos --each --seeds 2
  tutti chaos --faults rebalance,power-cut,old-disk`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.Seed, "seed", 1, "the first seed")
	flags.IntVar(&f.seeds, "seeds", 1, "how many seeds to run")
	flags.IntVar(&f.parallel, "parallel", 1, "how many seeds to run at once")
	flags.DurationVar(&f.length, "duration", time.Minute, "about how long each seed runs")
	flags.StringSliceVar(&f.faults, "faults", nil, "use only these `kinds` of fault")
	// --each gives the outage that each fault of a minority causes by itself, which a mixed run cannot; there is no gain
	// to measure. It is off because it misses what faults do together. Turn it on to measure outages. See
	// journal/chaos.md.
	flags.BoolVar(&f.each, "each", false, "run each fault of a minority alone, to measure its outage; ignores --duration")
	flags.IntVar(&f.Nodes, "nodes", 6, "number of nodes")
	// --gateways checks the gateways' promises too; there is no gain to measure. It is off so that the faults go to the
	// nodes. Turn it on after a change to the gateway or the Go client. See journal/chaos.md and journal/gateway.md.
	flags.IntVar(&f.Gateways, "gateways", 0, "number of gateways, which get clients and faults of their own")
	flags.IntVar(&f.Ensembles, "ensembles", 32, "number of ensembles")
	flags.DurationVar(&f.Lease, "lease", admin.DefaultLease, "length of a lease")
	flags.IntVar(&f.SaleRate, "write-rate", 500, "the on-sale's writes a second; it reads ten times as often")
	// --no-push makes nodes act on stale views for seconds. A change reached 200 nodes in 36 ms with pushes and no loss,
	// and in 13.8 s without them and with 20% of messages lost. It is off because real nodes push. Turn it on to test that
	// safety does not rest on fresh metadata. See journal/gossip.md.
	flags.BoolVar(&f.NoPush, "no-push", false, "leave the spreading of metadata to periodic gossip")
	flags.DurationVar(&f.Patience, "patience", time.Minute, "how long the cluster may take to be healthy again")
	flags.StringVar(&f.Dir, "dir", "", "`directory` for the clusters (default: a temporary one)")
	flags.StringVar(&f.report, "report", "chaos-report.html", "`file` for the report")
	flags.BoolVar(&f.json, "json", false, "print the result as JSON")
	return cmd
}

func (f *chaosFlags) run(cmd *cobra.Command) error {
	kinds, err := chaos.KindsNamed(f.faults...)
	if err != nil {
		return err
	} else if len(kinds) == 0 {
		kinds = chaos.Kinds
		if f.Gateways > 0 {
			kinds = slices.Concat(kinds, chaos.GatewayKinds)
		}
	}
	if f.seeds < 1 || f.parallel < 1 || f.Ensembles < 1 || f.SaleRate < 1 || f.Lease <= 0 {
		return errors.New("--seeds, --parallel, --ensembles, --write-rate and --lease must be positive")
	}
	report, err := os.Create(f.report)
	if err != nil {
		return err
	}
	defer report.Close()
	if f.Dir != "" {
		if err := os.MkdirAll(f.Dir, 0o755); err != nil {
			return err
		}
	}
	if f.Dir, err = os.MkdirTemp(f.Dir, "tutti-chaos-"); err != nil {
		return err
	}
	defer os.Remove(f.Dir) // unless a failure has left something in it

	results := make([]*chaos.Result, f.seeds)
	var g errgroup.Group
	g.SetLimit(f.parallel)
	for i := 0; i < f.seeds && cmd.Context().Err() == nil; i++ {
		g.Go(func() (err error) {
			results[i], err = f.runSeed(cmd.Context(), f.Seed+uint64(i), kinds)
			return err
		})
	}
	unfinished := g.Wait()
	summary := chaos.Summarize(slices.DeleteFunc(results, func(r *chaos.Result) bool { return r == nil }))
	if f.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(summary)
	} else {
		err = summary.WriteText(cmd.OutOrStdout())
	}
	fmt.Fprintf(os.Stderr, "\nThe report is in %s\n", f.report)
	if !summary.Passed() {
		err = errors.New("promises were broken; the evidence is in " + f.Dir)
	}
	return errors.Join(cmp.Or(cmd.Context().Err(), unfinished), summary.WriteHTML(report), err)
}

func (f *chaosFlags) runSeed(ctx context.Context, seed uint64, kinds []*chaos.Kind) (*chaos.Result, error) {
	cfg := f.Config
	cfg.Seed, cfg.Dir = seed, filepath.Join(f.Dir, fmt.Sprint("seed-", seed))
	cfg.Progress = func(line string) { fmt.Fprintf(os.Stderr, "seed %d %s\n", seed, line) }
	if cfg.Schedule = chaos.Mixed(seed, kinds, f.length); f.each {
		cfg.Schedule = chaos.Each(seed, kinds)
	}
	if len(cfg.Schedule) == 0 {
		return nil, errors.New("there is no fault to run: --duration must be positive, and --each takes only faults of a minority")
	}
	result, err := chaos.Run(ctx, cfg)
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w", seed, err)
	}
	if broken := result.Verdicts.Err(); broken != nil {
		cfg.Progress(fmt.Sprintf("FAILED; see %s\n%v", cfg.Dir, broken))
	} else {
		cfg.Progress("passed")
	}
	return result, nil
}
