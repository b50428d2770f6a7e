// Package demo is a newcomer's first half minute: fans race for seats on five real processes,
// one of which freezes, and an audit finds no seat sold twice.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// Config describes a demo.
type Config struct {
	// Binary is the tutti executable; by default, the running one.
	Binary    string
	Ensembles int
	// The sale runs for Calm, then with a node frozen for Freeze, then for Calm again. Both are
	// in whole seconds.
	Calm, Freeze time.Duration
	// Keep leaves the cluster running afterwards, until the context ends.
	Keep bool
	Out  io.Writer
	// Colour allows a terminal's escape codes.
	Colour bool
}

const (
	nodes, seats = 5, 150_000
	// The rates leave room on two cores, which the nodes and the fans share.
	reads, writes = 10_000, 1_500
	barWidth      = 16
)

type style string

const (
	bold   style = "1"
	faint  style = "2"
	red    style = "1;31"
	green  style = "32"
	frosty style = "1;36"
)

type show struct {
	Config
	cluster *devcluster.Cluster
	// leads counts the ensembles that each node leads, by name.
	leads  map[string]int
	victim *devcluster.Node
	// busiest is the most holds won in a second, which fills the bar.
	busiest float64
}

// Run plays the demo on a temporary cluster. It fails if any answer was wrong.
func Run(ctx context.Context, cfg Config) error {
	s := &show{Config: cfg}
	dir, err := os.MkdirTemp("", "tutti-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s.say("\n%s never sells a seat twice. Watch what a frozen machine does to an on-sale.\n\n", s.paint(bold, "Tutti"))
	s.say("Starting %d nodes, a process each, with %s ensembles of five peers... ", nodes, thousands(cfg.Ensembles))
	began := time.Now()
	starting, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	s.cluster, err = devcluster.Start(starting, devcluster.Config{Binary: cfg.Binary, Dir: dir, Nodes: nodes, Ensembles: cfg.Ensembles})
	if err != nil {
		return err
	}
	defer s.cluster.Kill()
	if err := s.cluster.WaitHealthy(starting); err != nil {
		return err
	}
	first := s.cluster.Nodes()[0]
	s.say("ready in %.1f s.\nThe console is at %s\n\n", time.Since(began).Seconds(), s.paint(bold, first.URL+"/"))

	report, err := s.sell(ctx)
	if err != nil {
		return err
	}
	if err := s.conclude(report); err != nil {
		return err
	}
	if !cfg.Keep {
		s.say("Next: %s leaves the cluster up, and %s runs your own.\n",
			s.paint(bold, "tutti demo --keep"), s.paint(bold, "tutti dev"))
		return nil
	}
	gateway, err := s.cluster.AddGateway(ctx)
	if err != nil {
		return err
	}
	host, port, _ := strings.Cut(gateway.Addr, ":")
	s.say("The cluster stays up until you press Ctrl-C.\n  %s/\n  redis-cli -h %s -p %s\n  tutti status --addr %s\n", first.URL, host, port, s.cluster.AddressOf(first))
	<-ctx.Done()
	return nil
}

func (s *show) sell(ctx context.Context) (*onsale.Report, error) {
	sale := onsale.Defaults()
	sale.Connect = onsale.Tutti(client.Options{Addrs: s.cluster.Address()})
	sale.Seats, sale.Reads, sale.Writes, sale.Hold = seats, reads, writes, 3*time.Second
	sale.Duration, sale.Tick = 2*s.Calm+s.Freeze, 2*time.Millisecond

	// The sale must not wait for the narration.
	seconds := make(chan onsale.Summary, 1+sale.Duration/time.Second)
	sale.Progress = func(_ time.Duration, last onsale.Summary) {
		select {
		case seconds <- last:
		default:
		}
	}
	var report *onsale.Report
	var err error
	go func() {
		defer close(seconds)
		report, err = onsale.Run(ctx, sale)
	}()

	s.say("The doors open: fans race for %s seats, in parties of one to six.\n\n", thousands(seats))
	s.say("%s\n", s.paint(faint, "              ensembles led by\n         n0    n1    n2    n3    n4   holds won a second          p99 wait"))
	elapsed := time.Duration(0)
	for last := range seconds {
		if elapsed += time.Second; elapsed > sale.Duration {
			continue
		}
		s.countLeads(ctx)
		s.row(elapsed, last)
		switch elapsed {
		case s.Calm:
			s.freeze()
		case s.Calm + s.Freeze:
			s.victim.Thaw()
			s.say("%s\n", s.paint(frosty, fmt.Sprintf("      %s wakes up. Its leases have run out, so it answers nothing until it has caught up.", s.victim)))
		}
	}
	return report, err
}

// countLeads asks the first node, which is never frozen, so that its console stays up too.
func (s *show) countLeads(ctx context.Context) {
	views, err := s.cluster.Nodes()[0].Views(ctx)
	if err != nil {
		return
	}
	s.leads = make(map[string]int)
	for _, v := range views.Ensembles {
		if v.ID != devcluster.RootID {
			s.leads[v.Leader]++
		}
	}
}

func (s *show) freeze() {
	s.victim = s.cluster.Nodes()[nodes/2]
	s.victim.Freeze()
	s.say("%s\n", s.paint(frosty, fmt.Sprintf("      %s freezes for %v (kill -STOP %d) while it leads %s ensembles.",
		s.victim, s.Freeze, s.victim.PID(), thousands(s.leads[s.victim.Name]))))
}

func (s *show) row(elapsed time.Duration, last onsale.Summary) {
	s.say("%3.0f s", elapsed.Seconds())
	for _, n := range s.cluster.Nodes() {
		cell := fmt.Sprintf("%6d", s.leads[n.Name])
		if n.Frozen() {
			cell = s.paint(frosty, fmt.Sprintf("%6s", fmt.Sprint("*", s.leads[n.Name])))
		}
		s.say("%s", cell)
	}
	s.busiest = max(s.busiest, last.Holds.PerSecond, 1)
	filled := int(barWidth*last.Holds.PerSecond/s.busiest + 0.5)
	s.say("   %s%s %6s %10.1f ms\n", s.paint(green, strings.Repeat("█", filled)), strings.Repeat(" ", barWidth-filled),
		thousands(int(last.Holds.PerSecond)), last.Holds.P99)
}

func (s *show) conclude(r *onsale.Report) error {
	if err := r.Err(); err != nil {
		s.say("\n%s\n\n", s.paint(red, "The sale did not pass its audit."))
		r.Print(s.Out)
		return err
	}
	sum, tick := r.Summary, s.paint(green, "✓")
	s.say("\nThe audit read back every seat: %s sold, %s held, %s free.\n\n",
		thousands(r.Audit.Sold), thousands(r.Audit.Held), thousands(r.Audit.Free))
	s.say("  %s %s  %s holds won, %s attempts refused\n", tick, s.paint(bold, "No seat sold twice"), thousands(sum.Holds.Count), thousands(sum.Refusals.Count))
	s.say("  %s %s        %s answers checked against every acknowledged write\n", tick, s.paint(bold, "No hold lost"), thousands(sum.Answered()))
	s.say("  %s %s  no seat was out of reach for longer than %.2f s\n", tick, s.paint(bold, fmt.Sprintf("%-18s", fmt.Sprintf("Frozen for %v", s.Freeze))), sum.OutageMs/1000)
	if doubtful := sum.Unknown.Count + sum.Failed.Count; doubtful > 0 {
		s.say("\n%s requests failed or timed out on the way, and every later read agreed on their fate.\n", thousands(doubtful))
	}
	s.say("\n")
	return nil
}

func (s *show) say(format string, args ...any) { fmt.Fprintf(s.Out, format, args...) }

func (s *show) paint(with style, text string) string {
	if !s.Colour {
		return text
	}
	return "\x1b[" + string(with) + "m" + text + "\x1b[0m"
}

func thousands[N int | int64](n N) string { return humanize.Comma(int64(n)) }
