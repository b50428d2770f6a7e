package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/lab/fault"
)

// herald has the root decide things, and times how they spread.
type herald struct {
	*cluster
	decisions int
	curves    Chart
}

func spreadNews(r *run) error {
	return r.withCluster(setup{hooks: true}, func(c *cluster) error {
		h := &herald{cluster: c, curves: Chart{Title: "Nodes that know of the slowest decision, %", XLabel: "ms since the root's leader knew", LogX: true}}
		defer func() { c.chart(h.curves) }()
		h.measureIdle("")
		if err := c.findPeak(); err != nil {
			return err
		}
		report, err := c.duringSale(nil, func() error {
			for _, step := range []func() error{h.single, h.burst, h.lossy, h.partition} {
				if err := step(); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		c.note("answers checked", answered(report.Summary))
		return errors.Join(h.naive(), c.heal(), c.within(c.nodes.WaitAgreed))
	})
}

func (h *herald) measureIdle(prefix string) {
	before := h.sample()
	h.sleep(h.Quiet)
	after := h.sample()
	h.target(prefix+"idle gossip, B/s a node", sum(after.rates(gossipBytes, before))/float64(len(after.nodes)), 1000)
	h.note(prefix+"idle heartbeats, B/s a node", median(after.rates(leaseBytes, before)))
	h.note(prefix+"idle cores, all nodes", sum(after.rates(cpuSeconds, before)))
}

// decide makes the smallest decisions that there are, a gap apart.
func (h *herald) decide(count int, gap time.Duration) error {
	for range count {
		h.decisions++
		if _, err := h.command(admin.Command{Verb: admin.SetHealAfter, HealAfter: time.Duration(h.decisions) * time.Hour}); err != nil {
			return err
		}
		h.sleep(gap)
	}
	return nil
}

// converge returns when every node has the same revision. It looks seldom, to disturb little.
func (h *herald) converge() error {
	return h.until(func(context.Context) error {
		h.sleep(time.Second)
		revisions := h.sample().values(revision)
		if len(revisions) < len(h.nodes.Nodes()) || slices.Min(revisions) < most(revisions) {
			return fmt.Errorf("%d nodes have revisions from %.0f to %.0f", len(revisions), quantile(revisions, 0), most(revisions))
		}
		return nil
	})
}

// spread is how some decisions reached the nodes.
type spread struct {
	// nearlyAll and all are the times that the slowest took to reach 99% of them, and the last.
	nearlyAll, all float64
	// stale is the most revisions by which a node was behind, and records the largest decision.
	stale, records float64
}

// follow calls decide, and measures the spread of whatever the root commits meanwhile.
func (h *herald) follow(name string, decide func() error) (s spread, err error) {
	h.say("gossip: %s", name)
	if err := h.converge(); err != nil {
		return s, err
	}
	began := time.Now()
	if err := errors.Join(decide(), h.converge()); err != nil {
		return s, err
	}
	learned := h.events("learned", began, time.Now())
	if len(learned) == 0 {
		return s, errors.New("no node has logged a decision")
	}
	// The first to log a revision is the root's leader, once it has that on its own disk.
	base := learned[0].Revision - 1
	var decided []time.Time
	var delays [][]float64
	has := map[*devcluster.Node]int{}
	for _, e := range learned {
		count := int(max(e.Revision, base) - base)
		for len(decided) < count {
			decided, delays = append(decided, e.Time), append(delays, nil)
			s.records = max(s.records, float64(e.Records))
		}
		s.stale = max(s.stale, float64(len(decided)-has[e.node]))
		for ; has[e.node] < count; has[e.node]++ {
			delays[has[e.node]] = append(delays[has[e.node]], ms(e.Time.Sub(decided[has[e.node]])))
		}
	}
	var slowest []float64
	for _, d := range delays {
		if s.nearlyAll = max(s.nearlyAll, quantile(d, 0.99)); most(d) >= s.all {
			s.all, slowest = most(d), d
		}
	}
	for percent := 2.0; percent <= 100; percent += 2 {
		h.curves.add(name, quantile(slowest, percent/100), percent)
	}
	return s, nil
}

// judge holds a fleet of 200 to one target, and larger ones to the other.
func (h *herald) judge(name string, s spread) {
	if h.Nodes <= 200 {
		h.target(name+": ms to reach 99% of the nodes", s.nearlyAll, 250)
	} else {
		h.note(name+": ms to reach 99% of the nodes", s.nearlyAll)
	}
	h.target(name+": ms to reach all", s.all, 2000)
	h.note(name+": most revisions stale", s.stale)
}

func (h *herald) single() error {
	s, err := h.follow("one change", func() error { return h.decide(h.Trials, 300*time.Millisecond) })
	h.judge("one change", s)
	return err
}

// burst plans a rebalance onto enough new nodes to change 500 records, and cancels it. Its
// throttle keeps the moves themselves out of the measurement.
func (h *herald) burst() error {
	const moves = 650
	if _, err := h.grow(min(h.Nodes, moves*h.Nodes/(admin.DefaultPeers*h.Ensembles)+1)); err != nil {
		return err
	}
	s, err := h.follow("burst", func() error {
		_, planned := h.command(admin.Command{Verb: admin.Rebalance, Count: 1})
		_, cancelled := h.command(admin.Command{Verb: admin.CancelMoves})
		return errors.Join(planned, cancelled)
	})
	h.note("burst: records in one decision", s.records)
	h.judge("burst", s)
	return errors.Join(err, h.awaitPlan())
}

func (h *herald) lossy() error {
	if err := h.inject(h.nodes.Nodes(), func(s *fault.State) { s.GossipMode, s.Gossip.Loss = gossip.Periodic, 0.2 }); err != nil {
		return err
	}
	s, err := h.follow("no push, 20% lost", func() error { return h.decide(min(h.Trials, 5), time.Second) })
	h.note("no push, 20% lost: ms to reach all", s.all)
	h.note("no push, 20% lost: most revisions stale", s.stale)
	return errors.Join(err, h.heal())
}

// partition cuts one node off while its ensembles elect others and the root goes on deciding.
func (h *herald) partition() error {
	h.say("gossip: a partition")
	all := h.nodes.Nodes()
	victim, began := all[h.Nodes/2], time.Now()
	cut := fault.Link{Loss: 1}
	if err := errors.Join(
		h.inject(all, func(s *fault.State) { s.From[victim.Name] = cut }),
		h.inject([]*devcluster.Node{victim}, func(s *fault.State) {
			for _, n := range all {
				s.From[n.Name] = cut
			}
		}),
		h.decide(h.Trials, h.Pause/time.Duration(h.Trials)),
	); err != nil {
		return err
	}
	missed, healed := h.sample(), time.Now()
	newest := most(missed.values(revision))
	if err := errors.Join(h.heal(), h.converge()); err != nil {
		return err
	}
	exchanges := 0.0
	for _, e := range h.events("learned", began, time.Now()) {
		if e.node != victim || e.Time.Before(healed) {
			continue
		}
		if exchanges++; float64(e.Revision) >= newest {
			h.note("partition: revisions missed", newest-missed.nodes[victim].values[revision])
			h.target("partition: messages that it took to catch up", exchanges, 1)
			h.note("partition: ms to catch up", ms(e.Time.Sub(healed)))
			return h.awaitPlan()
		}
	}
	return fmt.Errorf("%s has not logged its catching up", victim)
}

func (h *herald) naive() error {
	began := time.Now()
	if err := h.inject(h.nodes.Nodes(), func(s *fault.State) { s.GossipMode = gossip.Naive }); err != nil {
		return err
	}
	h.sleep(2 * time.Second)
	h.measureIdle("naive: ")
	s, err := h.follow("naive", func() error { return h.decide(min(h.Trials, 5), time.Second) })
	h.judge("naive", s)
	h.note("naive: false elections", float64(len(h.elections(began))))
	return err
}
