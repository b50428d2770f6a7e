// Command bench runs the on-sale of tutti bench against Tutti, etcd and Valkey side by side.
// It starts and stops each system itself, in turn, with the servers on one set of cores and the
// load on another. It is a module of its own so that Tutti does not depend on etcd.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/brightgate/tutti/bench/cores"
)

type options struct {
	systems, json, dir string
	tutti, baseline    string
	runs, concurrency  int
	ioThreads          int
	duration           time.Duration
	serverCPUs         cores.Set
	gatewayCPUs        cores.Set
	loadCPUs           cores.Set
	verbose            bool
}

func main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) > 0 && args[0] == etcdRole:
		etcdmain.Main(args)
	case len(args) == 3 && args[0] == floorRole:
		err = serveFloor(args[1], args[2])
	case len(args) == 3 && args[0] == audienceRole:
		err = serveAudience(args[1], args[2])
	case len(args) == 4 && args[0] == waitersRole:
		err = serveWaiters(args[1], args[2], args[3])
	default:
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = compare(ctx, parseFlags(), flag.Args())
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func parseFlags() *options {
	o := new(options)
	o.serverCPUs, o.loadCPUs = cores.Halves()
	flag.StringVar(&o.systems, "systems", "", "comma-separated: "+strings.Join(systemNames, ", ")+" (default: by scenario)")
	flag.IntVar(&o.runs, "runs", 3, "runs of each system, taken in turn")
	flag.DurationVar(&o.duration, "duration", 0, "length of each measurement (default: by scenario)")
	flag.IntVar(&o.concurrency, "concurrency", 0, "requests under way in closed loops (default: by scenario)")
	flag.Var(&o.serverCPUs, "server-cpus", "cores for the servers, such as 0-15")
	flag.Var(&o.gatewayCPUs, "gateway-cpus", "cores for the gateway (default: the servers')")
	flag.Var(&o.loadCPUs, "load-cpus", "cores for the load")
	flag.IntVar(&o.ioThreads, "io-threads", 0, "threads of each Valkey master, with its main one (default: a fifth of the servers' cores)")
	flag.StringVar(&o.dir, "dir", os.TempDir(), "where the servers keep their data; it must be on a real disk")
	flag.StringVar(&o.json, "json", "", "append each result to this `file`, as a line of JSON")
	flag.StringVar(&o.tutti, "tutti", "", "tutti `binary` to measure (default: build this checkout)")
	flag.StringVar(&o.baseline, "baseline", "", "another tutti `binary`, measured as the system \"baseline\"")
	flag.BoolVar(&o.verbose, "v", false, "show progress every second")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, "usage: go run . [flags] SCENARIO...\n\nScenarios:\n")
		for _, s := range scenarios {
			fmt.Fprintf(os.Stderr, "  %-12s %s\n", s.name, s.about)
		}
		fmt.Fprint(os.Stderr, "\nFlags:\n")
		flag.PrintDefaults()
	}
	flag.Parse()
	return o
}

func compare(ctx context.Context, o *options, names []string) (err error) {
	var chosen []scenario
	for _, name := range names {
		i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
		if i < 0 {
			return fmt.Errorf("there is no scenario %q: -help lists them", name)
		}
		chosen = append(chosen, scenarios[i])
	}
	if len(chosen) == 0 {
		flag.Usage()
		return errors.New("name at least one scenario")
	}
	if o.dir, err = os.MkdirTemp(o.dir, "tutti-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	if o.tutti == "" {
		if o.tutti, err = buildTutti(ctx, o.dir); err != nil {
			return err
		}
	}
	if err := o.loadCPUs.PinSelf(); err != nil {
		return err
	}

	var all results
	defer func() { all.print(os.Stdout) }()
	for _, s := range chosen {
		for run := 1; run <= o.runs; run++ {
			for _, system := range o.systemsOf(s) {
				t := &trial{options: o, scenario: s.name, system: system, run: run}
				err := t.hold(ctx, s)
				all = append(all, t.results...)
				if err = errors.Join(err, o.save(t.results)); err != nil {
					return fmt.Errorf("%s on %s: %w", s.name, system, err)
				}
			}
		}
	}
	return all.verdict()
}

func (o *options) systemsOf(s scenario) []string {
	if o.systems != "" {
		return strings.Split(o.systems, ",")
	}
	if o.baseline != "" {
		return []string{"baseline", "tutti"}
	}
	return s.systems
}

func (o *options) save(rs results) error {
	if o.json == "" {
		return nil
	}
	file, err := os.OpenFile(o.json, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	for _, r := range rs {
		err = errors.Join(err, json.NewEncoder(file).Encode(r))
	}
	return errors.Join(err, file.Close())
}
