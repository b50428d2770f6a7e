//go:build audit

package main

// Cancels that race with their purchases.

import "math/rand/v2"

// A canceller sends CAS.CANCEL in place of a copy. The saved reply that it gets counts as that of a copy.
type canceller struct {
	by courier
	p  *purchase
}

func (c canceller) carry(r *deal) try {
	r.cancelSent.Store(true)
	t := c.by.carry(&deal{args: []string{"CAS.CANCEL", r.args[1], "KEEP", itoa(anHour)}, home: r.home, writes: true})
	checked("P137", "cancels under load that got null", b2i(t.out == OK && t.reply == nil))
	checked("P137", "cancels under load that got the saved reply", b2i(t.out == OK && t.reply != nil))
	if t.who += " (cancel)"; t.out != OK || t.reply == nil {
		c.p.cancelled = c.p.cancelled || t.out == OK
		t.out = No // A cancel never makes its request apply.
	}
	return t
}

// cancels has a purchase cancelled at about the time that it is sent, until that is settled. A late copy and its rival follow.
func (m *market) cancels() {
	for range 2 {
		buyer, other := newPlain(m.Cluster, "gateway", d(400)), newPlain(m.Cluster, "gateway", d(6000))
		loop(func() {
			p := m.newPair("{pool1}")[0]
			if !p.named() {
				return
			}
			parallel(2, 2, func(i int) {
				if nap(0, []int{2, pick(5, 25, 100)}[i]); i == 0 {
					p.send(pick[courier](buyer, pick(m.gos...)))
					return
				}
				for range 4 {
					if p.send(canceller{pick[courier](other, m.steady), p}).out == OK || p.cancelled {
						return
					}
				}
			})
			if p.send(m.steady); rand.IntN(2) == 0 {
				p.rival.send(m.steady)
			}
			nap(0, 4*m.pause)
		})
	}
}
