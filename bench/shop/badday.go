package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/slot"
)

// A layout is how far apart the bad day's zones are, and the p99 that winning orders should then have.
type layout struct {
	// roundTrips is from a to b, from b to c, and from c to a.
	roundTrips [len(zoneNames)]time.Duration
	p99        float64
	initArgs   []string
}

var layouts = map[string]layout{
	"near": {[...]time.Duration{2 * time.Millisecond, 2 * time.Millisecond, 2 * time.Millisecond}, 25, nil},
	"far":  {[...]time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond}, 75, []string{"--leaders-in", "a"}},
}

const (
	dayEnsembles, wantedWins = 600, 5000
	healAfter                = 5 * time.Second
	// lostZone is the nearest to the fans, so its loss lengthens every commit.
	lostZone = 1
)

// A day is one run of bench/README.md's table. Nobody intervenes, but to start machines.
type day struct {
	*fleet
	layout
	client string
	// The servers should carry the first of the rates with some slack. Any others only look for their peak.
	rates []int
	// tags has one for each ensemble.
	tags   [dayEnsembles]string
	calm   report
	missed int
}

// badDay returns an error for a wrong answer or a failure to set up, and otherwise prints a verdict for each demand.
func (o *options) badDay(ctx context.Context) error {
	l, known := layouts[o.layout]
	d := &day{layout: l, client: o.clients}
	for text := range strings.SplitSeq(o.rates, ",") {
		rate, _ := strconv.Atoi(text)
		d.rates = append(d.rates, rate)
	}
	if !known || dialers[o.clients] == nil || slices.Min(d.rates) < 1 {
		return errors.New("the bad day is near or far, and takes one client, as in -bad-day near -clients rueidis -rates 2000,8000")
	}
	parts, err := d.choose(o.parts)
	if err != nil {
		return err
	}
	if isInside, err := inOwnNetwork(); !isInside {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	z, err := newZones(ctx, l.roundTrips)
	if err != nil {
		return err
	}
	settings := []string{"--ensembles", strconv.Itoa(dayEnsembles), "--heal-after", healAfter.String(), "--resume-with-majority"}
	if d.fleet, err = startFleet(ctx, o, z, append(settings, l.initArgs...)...); err != nil {
		return err
	}
	defer d.stop()
	for n := 0; slices.Contains(d.tags[:], ""); n++ {
		tag := fmt.Sprint("{", n, "}")
		d.tags[slot.Ensemble(slot.Of(tag), dayEnsembles)] = tag
	}
	for _, part := range parts {
		if err := part(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("%d demands are missed.\n", d.missed)
	return nil
}

// allParts is the whole day.
const allParts = "calm,rival,hot,peak,zone,reboot,power"

func (d *day) choose(names string) ([]func(context.Context) error, error) {
	byName := map[string]func(context.Context) error{"calm": d.sellCalmly, "rival": d.sellBesideARival, "hot": d.heatOneLeader,
		"peak": d.findThePeak, "zone": d.loseAZone, "reboot": d.reboot, "power": d.cutThePower}
	parts := []func(context.Context) error{d.stock}
	for name := range strings.SplitSeq(names, ",") {
		if byName[name] == nil {
			return nil, fmt.Errorf("the bad day has no part %q, but only %s", name, allParts)
		}
		parts = append(parts, byName[name])
	}
	return parts, nil
}

func (d *day) judge(demand string, met bool, format string, args ...any) {
	verdict := "met"
	if !met {
		verdict, d.missed = "MISSED", d.missed+1
	}
	fmt.Printf("%-6s %s: %s\n", verdict, demand, fmt.Sprintf(format, args...))
}

// stock stores the seats of earlier sales.
func (d *day) stock(ctx context.Context) error {
	const perWrite = 500
	var writers errgroup.Group
	writers.SetLimit(256)
	for first := 0; first < d.options.seats; first += perWrite {
		writers.Go(func() error {
			words := []string{"MSET"}
			for seat := first; seat < first+perWrite; seat++ {
				words = append(words, fmt.Sprint("old:", d.tags[first/perWrite%dayEnsembles], seat), "sold:0123456789abcdef012345678")
			}
			return d.insist(ctx, time.Minute, words...)
		})
	}
	return writers.Wait()
}

// insist repeats a write that may be repeated.
func (d *day) insist(ctx context.Context, within time.Duration, words ...string) error {
	for end := time.Now().Add(within); ; {
		if _, err := d.probe.Do(ctx, words...); err == nil || time.Now().After(end) || !sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// judgeRecovery writes to every ensemble.
func (d *day) judgeRecovery(ctx context.Context, demand string, since time.Time, within time.Duration) {
	var probes errgroup.Group
	for _, tag := range d.tags {
		probes.Go(func() error { return d.insist(ctx, within+5*time.Second, "SET", "probe:"+tag, "x") })
	}
	if err := probes.Wait(); err != nil {
		d.judge(demand, false, "some seats still get: %.80v", err)
	} else {
		d.judge(demand, time.Since(since) <= within, "every seat serves after %.1f s, of %v", time.Since(since).Seconds(), within)
	}
}

// sell prints the figures of one sale.
func (d *day) sell(ctx context.Context, rate int, atOpening func()) (report, error) {
	r, err := d.options.sell(ctx, d.cluster, d.client, rate, atOpening)
	if err == nil {
		fmt.Println("      ", r)
	}
	return r, err
}

func (d *day) sellCalmly(ctx context.Context) (err error) {
	if d.calm, err = d.sell(ctx, d.rates[0], nil); err == nil {
		d.judge("the p99 of winning orders", d.calm.HoldP99 <= d.p99 && d.calm.Unanswered == 0, "%.0f ms, of %.0f", d.calm.HoldP99, d.p99)
	}
	return err
}

func (d *day) findThePeak(ctx context.Context) error {
	most := d.calm.Won
	for _, rate := range d.rates[1:] {
		r, err := d.sell(ctx, rate, nil)
		if err != nil {
			return err
		}
		most = max(most, r.Won)
	}
	d.judge("orders", most >= wantedWins, "%d won a second, of %d", most, wantedWins)
	return nil
}

// heatOneLeader reads eight rows that share one, until no node leads over two of them.
func (d *day) heatOneLeader(ctx context.Context) error {
	const rows, readers, within = 8, 16, 10 * time.Second
	leaders := func(tags []string) (most []string) {
		byLeader := map[string][]string{}
		for _, tag := range tags {
			leader := d.probe.Leader(tag)
			if byLeader[leader] = append(byLeader[leader], tag); len(byLeader[leader]) > len(most) {
				most = byLeader[leader]
			}
		}
		return most
	}
	hot, began := leaders(d.tags[:])[:rows], time.Now()
	ctx, stop := context.WithTimeout(ctx, within+5*time.Second)
	var fans sync.WaitGroup
	for i := range rows * readers {
		fans.Go(func() {
			for ctx.Err() == nil {
				d.probe.MGet(ctx, hot[i%rows])
			}
		})
	}
	// A row that is being copied may be led from another zone for a moment.
	isAstray := func(tag string) bool { return d.initArgs != nil && !strings.HasPrefix(d.probe.Leader(tag), hostIn(0)) }
	for (len(leaders(hot)) > 2 || slices.ContainsFunc(hot, isAstray)) && sleep(ctx, 100*time.Millisecond) {
	}
	took := time.Since(began)
	stop()
	fans.Wait()
	d.judge("hot rows", took <= within, "one node leads %d of %d after %.1f s, of %v", len(leaders(hot)), rows, took.Seconds(), within)
	return nil
}

func (d *day) loseAZone(ctx context.Context) error {
	r, err := d.sell(ctx, d.rates[0], func() {
		time.AfterFunc(d.options.length/2, func() { d.isCut[lostZone].Store(true) })
	})
	if err == nil {
		overloaded := r.errorsWith("overloaded") + r.errorsWith("too many calls")
		d.judge("a zone is lost", r.LongestWait <= 2000 && overloaded+r.Unanswered == 0,
			"the longest wait is %.0f ms, of 2000; %d refused as overload; %d unanswered", r.LongestWait, overloaded, r.Unanswered)
	}
	return err
}

func (r report) errorsWith(text string) (count int) {
	for kind, n := range r.Errors {
		if strings.Contains(kind, text) {
			count += n
		}
	}
	return count
}

// reboot follows the loss of the zone by at least the time of an audit, which is longer than healAfter.
func (d *day) reboot(ctx context.Context) error {
	const node = 2
	d.kill(node)
	sleep(ctx, time.Second)
	began := time.Now()
	err := d.start(ctx, node)
	d.judgeRecovery(ctx, "then a reboot", began, 10*time.Second)
	return err
}

// cutThePower leaves the lost zone dark.
func (d *day) cutThePower(ctx context.Context) (err error) {
	for node := range d.nodes {
		d.kill(node)
	}
	began := time.Now()
	for node := range d.nodes {
		if node%len(zoneNames) != lostZone {
			err = errors.Join(err, d.start(ctx, node))
		}
	}
	d.judgeRecovery(ctx, "a power cut", began, 30*time.Second)
	return err
}
