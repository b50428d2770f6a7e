//go:build audit

package main

// Approximate reads of a pool of the purchases, whose sums only grow.

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const glancedPool = "{pool1}"

// A glance is an answer to POOL.GET APPROX. Its floor is the total that an earlier exact read gave.
type glance struct{ ret, total, sold, floor int64 }

func (m *market) glance() {
	gateway, floor := newPlain(m.Cluster, "gateway", d(6000)), int64(0)
	loop(func() {
		args, exact := []string{"POOL.GET", glancedPool, "APPROX"}, rand.IntN(30) == 0
		t := pick[courier](gateway, m.steady).carry(&deal{args: args[:3-b2i(exact)]})
		g := glance{ret: t.ret, floor: floor}
		if sums, ok := t.reply.([]any); ok {
			g.total, g.sold = atoi(sums[1])+atoi(sums[2]), atoi(sums[2])
		}
		if t.out == OK && exact {
			floor = g.total
		} else if t.out == OK {
			m.glances = append(m.glances, g)
		}
		nap(0, m.pause)
	})
}

// judgeGlances checks that each shows no less than its floor, and only takes that had been sent and did apply.
func (m *market) judgeGlances() {
	if slices.ContainsFunc(m.purchases, func(p *purchase) bool { return !p.read }) {
		return // That has been reported, and what applied is not known.
	}
	takes := slices.DeleteFunc(slices.Clone(m.purchases), func(p *purchase) bool { return p.pool != glancedPool || !p.applied })
	slices.SortFunc(takes, func(a, b *purchase) int { return cmp.Compare(a.whole().call, b.whole().call) })
	var total, sold int64
	for _, g := range m.glances {
		for ; len(takes) > 0 && takes[0].whole().call < g.ret; takes = takes[1:] {
			total, sold = total+takes[0].amount, sold+takes[0].amount*b2i(!takes[0].held)
		}
		if checked("P139", "approximate reads", 1); g.total < g.floor || g.total > total || g.sold > sold {
			broken("P139", "at %.3f s in %s, APPROX gave %d with %d sold; an exact read had given %d, and the takes that applied come to %d with %d sold",
				secs(g.ret), episodeAt(g.ret), g.total, g.sold, g.floor, total, sold)
		}
	}
}
