package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

type benchFlags struct {
	connection
	reportFlags
	sale          onsale.Config
	timeout       time.Duration
	unpipelined   bool
	startAt       int64
	record, apart string
}

func benchCommand() *cobra.Command {
	b := benchFlags{sale: onsale.Defaults()}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Run an on-sale against a cluster, and check every answer",
		Long: `Run an on-sale against a cluster, and check every answer.

Fans read a few adjacent seats, hold them, and then confirm, release or abandon the hold.
Old sales are refunded, so seats never run out. Every run uses fresh keys, and leaves those
of sold seats behind. At the end, also after Ctrl-C, every seat is audited. The exit status
is 1 if any answer was wrong or the audit was incomplete.`,
		Example: `  tutti bench                                                 # a light sale, 10 s
  tutti bench --reads 1500000 --writes 60000 --duration 60s   # the full on-sale
  tutti bench --concurrency 4096                              # as fast as it will go
  tutti bench --basket 4                                      # four rows and a pool in each hold
  tutti bench --standing 1 --claims 1000000                   # standing room from one busy pool
  tutti bench stampede                                        # many fans want overlapping baskets at once
  tutti bench rush                                            # 10,000 fans want the best of 1,000 seats

  # one sale from two machines, checked across both
  tutti bench --sale gig --copies 2 --copy 0 --record 0.rec
  tutti bench --sale gig --copies 2 --copy 1 --record 1.rec
  tutti bench merge 0.rec 1.rec`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	b.connection.addFlags(cmd.Flags())
	b.addSaleFlags(cmd.Flags())
	b.reportFlags.addFlags(cmd.Flags())
	cmd.Flags().SortFlags = false
	cmd.AddCommand(benchMergeCommand(), benchRushCommand(), benchStampedeCommand())
	return cmd
}

func (b *benchFlags) addSaleFlags(f *pflag.FlagSet) {
	c := &b.sale
	f.DurationVar(&c.Duration, "duration", 10*time.Second, "length of the sale; 0 runs until --fans have tried for seats")
	f.IntVar(&c.Fans, "fans", c.Fans, "fans, over all copies, for --duration 0")
	f.IntVar(&c.Seats, "seats", c.Seats, "seats, in rows of 30")
	f.IntVar(&c.Reads, "reads", c.Reads, "reads a second from this copy")
	f.IntVar(&c.Writes, "writes", c.Writes, "compare-and-sets a second from this copy")
	f.IntVar(&c.Concurrency, "concurrency", 0, "closed loop: keep this many requests under way, mixed as --reads and --writes")
	// --unpipelined imitates applications that keep one request on each connection. It gains realism, not speed. It is off
	// because it needs a connection for every request under way. Turn it on to size gateways for such callers. See
	// journal/gateway-speed.md, and journal/runs/performance.md for the figures.
	f.BoolVar(&b.unpipelined, "unpipelined", false, "with --concurrency: never two requests on a connection; opens as many as that takes")
	f.Float64Var(&c.Hot, "hot", c.Hot, "share of requests for the hottest row")
	f.Float64Var(&c.Skew, "skew", c.Skew, "Zipf exponent over the other rows, from 0 (even) to below 1")
	f.Float64Var(&c.Release, "release", c.Release, "share of holds that are released")
	f.Float64Var(&c.Abandon, "abandon", c.Abandon, "share of holds that are left to expire")
	f.Float64Var(&c.Occupancy, "occupancy", c.Occupancy, "share of seats taken beyond which old sales are refunded")
	f.DurationVar(&c.Hold, "hold", c.Hold, "how long a hold lasts")
	f.IntVar(&c.ValueBytes, "value-bytes", c.ValueBytes, "size of a seat's value, at least 16")
	f.IntVar(&c.Basket, "basket", 0, "hold seats in this many `rows` with each CAS.DO, and take from the pool too")
	f.Float64Var(&c.Standing, "standing", 0, "share of writes that take, confirm or release standing room from the pool")
	f.IntVar(&c.Pool, "pool", c.Pool, "capacity of this copy's pool, for --basket and --standing")
	f.IntVar(&c.Claims, "claims", 0, "claims to make on the pool before the sale; they end 5 minutes after --duration")
	f.DurationVar(&b.timeout, "timeout", 5*time.Second, "deadline of each request")
	f.DurationVar(&c.Tick, "tick", c.Tick, "grain of the schedule: a worker's requests fall due together once a tick")
	f.IntVar(&c.Workers, "workers", 0, "generators, each with its own connections (default: by the load)")
	f.StringVar(&c.Sale, "sale", "", "unused `name` for the sale's keys (default: a random one)")
	f.IntVar(&c.Copies, "copies", 1, "how many copies of this command share the sale")
	f.IntVar(&c.Copy, "copy", 0, "which of them this is, from 0")
	f.Int64Var(&b.startAt, "start-at", 0, "wait until this Unix `second`, so that copies start together")
	f.StringVar(&b.record, "record", "", "save every request and answer in this `file`, for tutti bench merge")
	f.StringVar(&b.apart, "apart", "", "also report the holds on rows that the node at this `address` does not lead at the start")
}

func (b *benchFlags) run(cmd *cobra.Command) error {
	// The first signal ends the sale, but not the audit.
	ctx, c := context.WithoutCancel(cmd.Context()), b.sale
	credentials, err := b.credentials()
	if err != nil {
		return err
	}
	options := client.Options{Addrs: b.addrs, TLS: credentials.TLS, User: credentials.User, Password: credentials.Password, Timeout: b.timeout}
	if b.unpipelined {
		if options.Connections = c.Concurrency; c.Concurrency == 0 {
			return errors.New("--unpipelined needs --concurrency, the number of fans with a request under way")
		}
	}
	c.Connect, c.Stop, c.StartAt = onsale.Tutti(options), cmd.Context().Done(), time.Unix(b.startAt, 0)
	c.Progress = func(elapsed time.Duration, last onsale.Summary) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%4.0fs %s\n", elapsed.Seconds(), last.Line())
	}
	if b.apart != "" {
		routes, err := client.Dial(ctx, options)
		if err != nil {
			return err
		}
		defer routes.Close()
		c.Apart = func(key string) bool { return routes.Leader(key) == b.apart }
	}
	if b.record != "" {
		file, err := os.Create(b.record)
		if err != nil {
			return err
		}
		defer file.Close()
		c.Record = file
	}
	if c.Concurrency == 0 {
		if core, left := onsale.LeaveDiskCore(); left {
			fmt.Fprintf(cmd.ErrOrStderr(), "The generator keeps off core %d, which serves the disk's interrupts.\n", core)
		}
	}
	report, err := onsale.Run(ctx, c)
	if err != nil {
		return err
	}
	return b.show(cmd, report)
}

func benchMergeCommand() *cobra.Command {
	var flags reportFlags
	var skew time.Duration
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the results of copies that shared a sale",
		Long: `Combine the results of copies that shared a sale.

Each file is a copy's --json output or its --record. Given every copy's record, this also
checks each answer against the writes of all the copies.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			saved := make([]*onsale.Saved, len(paths))
			for i, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				if saved[i], err = onsale.Load(file); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			report, err := onsale.Replay(cmd.Context(), skew, saved...)
			if err != nil {
				return err
			}
			return flags.show(cmd, report)
		},
	}
	cmd.Flags().DurationVar(&skew, "clock-skew", 10*time.Millisecond, "the most that the copies' clocks differed")
	flags.addFlags(cmd.Flags())
	return cmd
}

// reportFlags say how to show the report of a sale.
type reportFlags struct {
	json   bool
	phases phaseStarts
}

func (r *reportFlags) addFlags(f *pflag.FlagSet) {
	f.BoolVar(&r.json, "json", false, "print JSON, with a histogram of every second")
	f.Var(&r.phases, "phase", "report apart from this second of the sale, or Unix second, until the next phase; repeatable")
}

func (r *reportFlags) show(cmd *cobra.Command, report *onsale.Report) error {
	var phases []onsale.Phase
	for _, p := range r.phases {
		began := time.Unix(p.second, 0)
		if p.second < 1e9 {
			began = report.Began.Add(time.Duration(p.second) * time.Second)
		}
		phases = append(phases, onsale.Phase{Name: p.name, Began: began})
	}
	report.Cut(phases...)
	if !r.json {
		report.Print(cmd.OutOrStdout())
	} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(report); err != nil {
		return err
	}
	return report.Err()
}

type phaseStart struct {
	name   string
	second int64
}

// phaseStarts is a pflag.Value.
type phaseStarts []phaseStart

func (*phaseStarts) Type() string   { return "NAME=SECOND" }
func (*phaseStarts) String() string { return "" }

func (p *phaseStarts) Set(text string) error {
	name, number, _ := strings.Cut(text, "=")
	second, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return errors.New("want NAME=SECOND, such as freeze=20")
	}
	*p = append(*p, phaseStart{name, second})
	return nil
}
