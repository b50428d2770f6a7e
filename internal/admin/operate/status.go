package operate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// screenful is the most rows that a table has before it keeps only those worth a look.
const screenful = 40

// StatusOptions are the flags of tutti status.
type StatusOptions struct {
	JSON, Details, Healthy bool
	Wait                   time.Duration
	// orClosed is content with ensembles that wait only to be opened, but not with views that are withheld.
	orClosed bool
	// whole is not content with ensembles that are short of peers.
	whole bool
}

// Status prints the state of the cluster, and fails unless that is good enough.
func (o Operator) Status(ctx context.Context, options StatusOptions) error {
	// This is how a name is looked up, so without one it still shows what answers. It cannot vouch for that.
	unnamed := o.Client.Given().CheckName(ctx)
	if unnamed != nil {
		options.Wait = 0
	}
	status, err := o.await(ctx, options)
	if unnamed != nil && status != nil {
		err = fmt.Errorf("--addr has no name, so this may be another cluster than you mean. If it is yours, give --addr %s", status.Address)
	}
	switch {
	case status == nil:
	case options.JSON:
		out := json.NewEncoder(o.Out)
		out.SetIndent("", "  ")
		return cmp.Or(out.Encode(status), err)
	default:
		o.printSummary(status)
		o.printClosedPrefixes(status)
		o.printFeeds(status.Feeds)
		o.printNodes(status, options.Details)
		o.printEnsembles(status)
		o.printOutages(status)
	}
	return err
}

// await returns the last status that it got, if any, and why that is not good enough.
func (o Operator) await(ctx context.Context, options StatusOptions) (status *admin.Status, err error) {
	err = keepAsking(ctx, options.Wait, func() (err error) {
		status, err = o.Client.Status(ctx, options.Details)
		switch {
		case err != nil:
			status = nil
		case options.orClosed && openable(status) && !status.Confirmed:
			err = errors.New("the root has not confirmed the metadata of the node that answers")
		case status.Outdated != "" && (options.orClosed && openable(status) || options.Healthy && status.Available):
			err = errors.New(status.Outdated)
		case options.whole && openable(status) && status.Survives != nil && status.Survives.Short > 0:
			err = fmt.Errorf("%s got fewer than %s, because a founder held them up. Sell nothing yet: check the network and MTU "+
				"of the node that the logs name, until `tutti status --healthy` passes", count(status.Survives.Short, "ensemble"), count(status.Peers, "peer"))
		case options.orClosed && openable(status):
		case lacksOnlyTime(status):
			err = errors.New("every ensemble is serving, but some refuse dates, since the time of day is unknown")
		case !status.Available:
			err = errors.New("not every ensemble is serving")
		case options.Healthy && status.Survives != nil && status.Survives.Lopsided:
			err = errors.New("every ensemble is serving, but one zone has most of the peers of some")
		case options.Healthy && status.Survives != nil && status.Survives.Misplaced > 0:
			err = errors.New("every ensemble is serving, but some have peers that are not where --peers-in and --leaders-in need them")
		case options.Healthy && status.Survives != nil && status.Survives.Short > 0:
			err = errors.New("every ensemble is serving, but some have too few peers")
		case options.Healthy && status.Survives != nil && status.Survives.Divided > 0 && status.Ensembles.Degraded == 0:
			err = errors.New("every ensemble is serving, but some peers do not hear each other")
		case options.Healthy && !status.Healthy:
			err = errors.New("every ensemble is serving, but a peer is not caught up, a node is set aside or a view is pending")
		}
		return err
	})
	return status, err
}

func lacksOnlyTime(s *admin.Status) bool {
	return len(s.Unavailable) == 1 && s.Unavailable[0].Reason == admin.NoTime
}

func (o Operator) printSummary(s *admin.Status) {
	verdict := "healthy"
	if lacksOnlyTime(s) {
		verdict = "serving, but REFUSING DATES"
	} else if !s.Available {
		verdict = "NOT FULLY AVAILABLE"
	} else if s.Ensembles.Full > 0 {
		verdict = fmt.Sprintf("serving, but FULL: %d ensembles refuse new keys", s.Ensembles.Full)
	} else if s.Survives != nil && (s.Survives.Lopsided || s.Survives.Short > 0 || s.Survives.Misplaced > 0 && s.Ensembles.Moving+s.Ensembles.Queued == 0) {
		verdict = "serving, but NOT HEALTHY"
	} else if !s.Healthy {
		verdict = "serving, but not yet healthy"
	}
	if len(s.ClosedPrefixes) > 0 {
		verdict += ", with a prefix CLOSED to clients"
	}
	up, idle := 0, 0
	for _, n := range s.Nodes {
		if n.Up {
			up++
		}
		if n.Up && n.Peers == 0 && n.State == meta.Active.String() {
			idle++
		}
	}
	e := s.Ensembles
	o.say("Cluster %s is %s.", s.Address.Name, verdict)
	o.say("  address    %s", s.Address)
	if given := o.Client.Given(); given.Named() && given.Name != s.Address.Name {
		o.say("             --addr has an earlier name, under which the slots that were given up are refused")
	}
	o.say("  ensembles  %d of %d serving, %d degraded, %d moving, %d queued", e.Serving, e.Total, e.Degraded, e.Moving, e.Queued)
	o.say("  nodes      %d of %d up", up, len(s.Nodes))
	if idle > 0 && e.Moving+e.Queued == 0 && e.Total*s.Peers >= len(s.Nodes) && s.Available {
		o.say("             %d without peers; to use them: tutti rebalance", idle)
	}
	o.printSurvival(s)
	if s.Confirmed {
		o.say("  root       led by %s, revision %d", cmp.Or(s.RootLeader, "nobody"), s.Revision)
	} else {
		o.say("  root       led by %s", cmp.Or(s.RootLeader, "nobody"))
		o.say("  views      not shown: the root has not confirmed the metadata of the node that answered, since a restart")
		o.say("             or the start of a recovery. Its idea of which nodes hold which peers may be out of date.")
	}
	if s.Outdated != "" {
		o.say("  metadata   %s", s.Outdated)
	}
	if s.Upgrade.Unfinished() {
		o.say("  upgrade    unfinished; see tutti upgrade status")
	}
	o.say("  keys       %s", keysIn(e))
	o.say("  settings   %s, lease %s, healing %s", count(s.Peers, "peer"), s.Lease, healing(s.HealAfter))
	if s.Zoning != (meta.Zoning{}) {
		o.say("             %s", zoning(s.Zoning))
	}
	if s.LostZone != "" {
		o.say("             zone %s is LOST, and the others stand in for it as far as they may; its peers move back when it returns", s.LostZone)
	}
	if s.HealingLacksRoom != "" {
		o.say("             healing STOPS SHORT, because %s", s.HealingLacksRoom)
	}
	if s.HealingHeldBack {
		o.say("             healing is HELD BACK, since at least three nodes and a fifth of all are down; start them again")
	}
	o.say("             after a power cut, an ensemble %s", resuming(s))
	for _, setting := range []resumeSetting{resumeAfter, resumeWithMajority} {
		if setting.in(s) == admin.TurningOff {
			o.say("             %s", setting.notOffYet(s.ResumeUnheard))
		}
	}
}

// keysIn goes by Serving, which nodes of every release give. Only an ensemble that serves has counted its keys.
func keysIn(e admin.Totals) string {
	counted := fmt.Sprintf("%s in %s", humanize.Comma(int64(e.Keys)), humanize.IBytes(uint64(e.Bytes)))
	switch e.Serving {
	case e.Total:
		return counted
	case 0:
		return "unknown, since no ensemble is serving"
	}
	return fmt.Sprintf("at least %s; those of %s are not counted", counted, count(e.Total-e.Serving, "ensemble"))
}

// ifKnown keeps a table from showing zero for a number that nobody has reported.
func ifKnown(known bool, n int) any {
	if !known {
		return "?"
	}
	return n
}

func (o Operator) printNodes(s *admin.Status, all bool) {
	var rows []string
	for _, n := range s.Nodes {
		notes := n.Warnings
		if n.OldRelease {
			notes = append([]string{"RUNS AN OLDER RELEASE: restart it on this one"}, notes...)
		} else if n.CutOff {
			notes = append([]string{"NOT ANSWERING, but running: check the network"}, notes...)
		} else if !n.Up {
			notes = append([]string{"NOT ANSWERING"}, notes...)
		} else if n.State == meta.Lost.String() {
			notes = append(notes, "still running; see below")
		} else if n.Behind > 0 {
			notes = append(notes, count(n.Behind, "peer")+" catching up")
		}
		if all || len(s.Nodes) <= screenful || len(notes) > 0 || n.State != meta.Active.String() {
			rows = append(rows, row(n.Name, n.Addr, cmp.Or(n.Zone, "-"), n.State, n.Peers, ifKnown(n.Up, n.Leads), ifKnown(n.Up, n.Keys), strings.Join(notes, "; ")))
		}
	}
	o.table(row("NODE", "ADDRESS", "ZONE", "STATE", "PEERS", "LEADS", "KEYS", ""), rows)
	if hidden := len(s.Nodes) - len(rows); hidden > 0 {
		o.say("%s with nothing to report; --details lists them.", count(hidden, "node"))
	}
}

func (o Operator) printEnsembles(s *admin.Status) {
	var rows []string
	for _, e := range s.Details {
		var lists []string
		for _, list := range e.Lists {
			lists = append(lists, strings.Join(list, ","))
		}
		version, peers := fmt.Sprint(e.Version), strings.Join(lists, " -> ")
		if len(e.Next) > 0 {
			peers += " (next: " + strings.Join(e.Next, ",") + ")"
		}
		if !s.Confirmed {
			version, peers = "?", "?"
		}
		rows = append(rows, row(ensembleName(e.ID), slots(e.View), version, peers,
			cmp.Or(e.Leader, "-"), e.Epoch, ifKnown(e.Leader != "", e.Keys), strings.Join(e.Behind, ",")))
	}
	o.table(row("ENSEMBLE", "SLOTS", "VIEW", "PEERS", "LEADER", "EPOCH", "KEYS", "BEHIND"), rows)
}

func (o Operator) printOutages(s *admin.Status) {
	const examples = 8
	if s.Returned != nil {
		o.say("\nLost, but running: %s\n  %s\n  %s", count(len(s.Returned.Nodes), "node"), s.Returned.Why, s.Returned.Remedy)
	}
	for _, outage := range s.Unavailable[:min(len(s.Unavailable), screenful)] {
		var some []string
		for _, id := range outage.Ensembles[:min(len(outage.Ensembles), examples)] {
			some = append(some, ensembleName(id))
		}
		if len(outage.Ensembles) > examples {
			some = append(some, "...")
		}
		heading := "Unavailable"
		if outage.Reason == admin.NoTime {
			heading = "Without the time of day"
		}
		o.say("\n%s: %s (%s)\n  %s\n  %s", heading, count(len(outage.Ensembles), "ensemble"), strings.Join(some, ", "), outage.Why, outage.Remedy)
	}
	if more := len(s.Unavailable) - screenful; more > 0 {
		o.say("\n%s more; `tutti status --json` lists them all.", count(more, "group"))
	}
}

func (o Operator) printPlan(p *admin.Plan) {
	o.say("The plan moves %s in %s.", count(p.Moves, "peer"), count(p.Ensembles, "ensemble"))
	var rows []string
	for _, l := range p.Nodes {
		if l.Peers != l.PlannedPeers || l.Leaders != l.PlannedLeaders {
			rows = append(rows, row(l.Name, fmt.Sprint(l.Peers, " -> ", l.PlannedPeers), fmt.Sprint(l.Leaders, " -> ", l.PlannedLeaders)))
		}
	}
	o.table(row("NODE", "PEERS", "LEADS"), rows[:min(len(rows), screenful)])
	if more := len(rows) - screenful; more > 0 {
		o.say("and %s more", count(more, "node"))
	}
	o.say("")
}

func (o Operator) table(header string, rows []string) {
	if len(rows) == 0 {
		return
	}
	w := tabwriter.NewWriter(o.Out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\n%s\n%s\n", header, strings.Join(rows, "\n"))
	w.Flush()
}

func row(cells ...any) string {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	return strings.Join(texts, "\t")
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return humanize.Comma(int64(n)) + " " + noun + "s"
}

func healing(after string) string {
	if after == time.Duration(0).String() {
		return "off"
	}
	return "after " + after
}

func ensembleName(id quorum.EnsembleID) string {
	if id == quorum.Root {
		return "root"
	}
	return strconv.Itoa(int(id))
}

func slots(v admin.View) string {
	if len(v.Slots) != 2 {
		return "-"
	}
	return fmt.Sprintf("%d-%d", v.Slots[0], v.Slots[1])
}
