package operate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/admin/activity"
	"github.com/brightgate/tutti/internal/base/hot"
)

// Top shows the cluster's last few seconds. A cluster that has only just started is waited for.
func (o Operator) Top(ctx context.Context, asJSON bool) error {
	var r *activity.Report
	var failure error
	err := keepAsking(ctx, 2*activity.Step, func() error {
		if r, failure = o.Client.Activity(ctx); failure == nil && r.Latest() == nil {
			return errors.New("no node has recorded the last few seconds; see `tutti status`")
		}
		return nil
	})
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	m := r.Latest()
	if asJSON {
		r.Moments = []activity.Moment{*m}
		return json.NewEncoder(o.Out).Encode(r)
	}
	o.say("The %v until %s, from %s.", activity.Step, m.At.Local().Format(time.TimeOnly), count(len(r.Nodes), "node"))
	if m.Missing > 0 {
		o.say("These figures are PARTIAL: %d of %s did not report.", m.Missing, count(r.Members, "node"))
	}
	for _, f := range r.Findings {
		o.say("\n%s: %s\n  %s", f.Title, f.What, f.Advice)
	}
	o.print().flows(m)
	o.print().hottest(m)
	var nodes []string
	for _, n := range r.Nodes[:min(len(r.Nodes), 10)] {
		nodes = append(nodes, row(n.Name, ms(n.Syncs.Mean), ms(n.RoundTrips.P50), ms(n.Writes.P99), int(n.Writes.PerSecond), int(n.Reads.PerSecond)))
	}
	o.print().table(row("NODE, SLOWEST DISK FIRST", "SYNC", "ROUND TRIP", "WRITE P99", "WRITES/S", "READS/S"), nodes)
	return nil
}

func (p printer) flows(m *activity.Moment) {
	flow := func(name string, f activity.Flow) string {
		return row(name, fmt.Sprintf("%.1f", f.PerSecond), ms(f.P50), ms(f.P99))
	}
	flows := []string{flow("writes", m.Writes), flow("refused writes", m.Refusals), flow("reads", m.Reads)}
	for _, code := range slices.Sorted(maps.Keys(m.Errors)) {
		flows = append(flows, flow(code+" errors", activity.Flow{PerSecond: m.Errors[code]}))
	}
	p.table(row("REQUESTS", "PER SECOND", "P50", "P99"), flows)
	p.say("Times are measured inside the nodes, and leave out any wait for one that is paused.")
	if s := m.Stages; len(s) > 0 {
		p.say("\nThe mean write waits %s to start, %s for its leader's sync, %s more for a majority, and %s to be answered.",
			ms(s["start"]), ms(s["sync"]), ms(s["majority"]), ms(s["reply"]))
	}
}

func (p printer) hottest(m *activity.Moment) {
	item := func(name string, l hot.Load, example string) string {
		const seconds = int64(activity.Step / time.Second)
		return row(name, fmt.Sprintf("%d%%", 100*l.Requests/m.Total.Requests), l.Requests/seconds, l.Writes/seconds, l.Bytes/seconds>>10, example)
	}
	var tags, clients []string
	for _, t := range m.Tags {
		tags = append(tags, item(t.Of, t.Load, t.Example))
	}
	for _, c := range m.Clients {
		clients = append(clients, item(activity.Describe(c.Of), c.Load, c.Example))
	}
	columns := row("SHARE", "REQUESTS/S", "WRITES/S", "KIB/S", "FOR EXAMPLE")
	p.table(row("TAG", columns), tags)
	p.table(row("CLIENT", columns), clients)
}

func ms(millis float64) string { return fmt.Sprintf("%.2f ms", millis) }
