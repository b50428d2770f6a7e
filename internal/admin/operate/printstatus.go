package operate

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func (p printer) summary(s *admin.Status, given address.Cluster) {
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
	p.say("Cluster %s is %s.", s.Address.Name, verdict)
	p.say("  address    %s", s.Address)
	if given.Named() && given.Name != s.Address.Name {
		p.say("             --addr has an earlier name, under which the slots that were given up are refused")
	}
	p.say("  ensembles  %d of %d serving, %d degraded, %d moving, %d queued", e.Serving, e.Total, e.Degraded, e.Moving, e.Queued)
	p.say("  nodes      %d of %d up", up, len(s.Nodes))
	if idle > 0 && e.Moving+e.Queued == 0 && e.Total*s.Peers >= len(s.Nodes) && s.Available {
		p.say("             %d without peers; to use them: tutti rebalance", idle)
	}
	p.survival(s)
	if s.Confirmed {
		p.say("  root       led by %s, revision %d", cmp.Or(s.RootLeader, "nobody"), s.Revision)
	} else {
		p.say("  root       led by %s", cmp.Or(s.RootLeader, "nobody"))
		p.say("  views      not shown: the root has not confirmed the metadata of the node that answered, since a restart")
		p.say("             or the start of a recovery. Its idea of which nodes hold which peers may be out of date.")
	}
	if s.Outdated != "" {
		p.say("  metadata   %s", s.Outdated)
	}
	if s.Upgrade.Unfinished() {
		p.say("  upgrade    unfinished; see tutti upgrade status")
	}
	p.say("  keys       %s", keysIn(e))
	p.say("  settings   %s, lease %s, healing %s", count(s.Peers, "peer"), s.Lease, healing(s.HealAfter))
	if s.Zoning != (meta.Zoning{}) {
		p.say("             %s", zoning(s.Zoning))
	}
	if s.LostZone != "" {
		p.say("             zone %s is LOST, and the others stand in for it as far as they may; its peers move back when it returns", s.LostZone)
	}
	for _, why := range []string{s.HealingLacksRoom, s.HealingLacksZones} {
		if why != "" {
			p.say("             healing STOPS SHORT, because %s", why)
		}
	}
	if s.HealingHeldBack {
		p.say("             healing is HELD BACK, since at least three nodes and a fifth of all are down; start them again")
	}
	p.say("             after a power cut, an ensemble %s", resuming(s))
	for _, setting := range []resumeSetting{resumeAfter, resumeWithMajority} {
		if setting.in(s) == admin.TurningOff {
			p.say("             %s", setting.notOffYet(s.ResumeUnheard))
		}
	}
}

// keysIn goes by Serving, which nodes of every release give. Only an ensemble that serves has counted its keys.
func keysIn(e admin.Totals) string {
	counted := fmt.Sprintf("%s in %s", humanize.Comma(int64(e.Keys)), size(e.Bytes))
	switch e.Serving {
	case e.Total:
		return counted
	case 0:
		return "unknown, since no ensemble is serving"
	}
	return fmt.Sprintf("at least %s; those of %s are not counted", counted, count(e.Total-e.Serving, "ensemble"))
}

func (p printer) nodes(s *admin.Status, all bool) {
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
	p.table(row("NODE", "ADDRESS", "ZONE", "STATE", "PEERS", "LEADS", "KEYS", ""), rows)
	if hidden := len(s.Nodes) - len(rows); hidden > 0 {
		p.say("%s with nothing to report; --details lists them.", count(hidden, "node"))
	}
}

func (p printer) ensembles(s *admin.Status) {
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
	p.table(row("ENSEMBLE", "SLOTS", "VIEW", "PEERS", "LEADER", "EPOCH", "KEYS", "BEHIND"), rows)
}

func (p printer) outages(s *admin.Status) {
	const examples = 8
	if s.Returned != nil {
		p.say("\nLost, but running: %s\n  %s\n  %s", count(len(s.Returned.Nodes), "node"), s.Returned.Why, s.Returned.Remedy)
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
		affected := count(len(outage.Ensembles), "ensemble")
		if len(outage.Ensembles) > 1 && slices.Contains(outage.Ensembles, quorum.Root) {
			affected += ", counting the root"
		}
		p.say("\n%s: %s (%s)\n  %s\n  %s", heading, affected, strings.Join(some, ", "), outage.Why, outage.Remedy)
	}
	if more := len(s.Unavailable) - screenful; more > 0 {
		p.say("\n%s more; `tutti status --json` lists them all.", count(more, "group"))
	}
}

func (p printer) plan(plan *admin.Plan) {
	p.say("The plan moves %s in %s.", count(plan.Moves, "peer"), count(plan.Ensembles, "ensemble"))
	var rows []string
	for _, l := range plan.Nodes {
		if l.Peers != l.PlannedPeers || l.Leaders != l.PlannedLeaders {
			rows = append(rows, row(l.Name, fmt.Sprint(l.Peers, " -> ", l.PlannedPeers), fmt.Sprint(l.Leaders, " -> ", l.PlannedLeaders)))
		}
	}
	p.table(row("NODE", "PEERS", "LEADS"), rows[:min(len(rows), screenful)])
	if more := len(rows) - screenful; more > 0 {
		p.say("and %s more", count(more, "node"))
	}
	p.say("")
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
