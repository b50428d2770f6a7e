package root

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/placement"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// offers is the hot ensembles that their leaders would give to cooler nodes (placement.Shed). Several leaders may choose the
// same node, which would then be the hottest. So each node takes from one at a time, until its heat shows that.
type offers struct {
	waiting map[quorum.EnsembleID]meta.Offer
	takenAt map[quorum.NodeID]taking
	// copying has those whose takers were no members, until their views are stable again. Evening out the leaders then would undo that.
	copying map[quorum.EnsembleID]bool
}

type taking struct {
	from  quorum.NodeID
	until mono.Time
}

// recordOffers makes the takers the preferred leaders, and members if they are not.
func (r *Root) recordOffers(d *draft) {
	var changed []meta.Record
	for _, id := range sortedKeys(r.offers.waiting) {
		offer, e := r.offers.waiting[id], d.Ensemble(id)
		if e == nil || e.Revision != offer.Seen || !settled(e) {
			continue
		}
		if chosen := d.Node(e.Preferred); chosen != nil && chosen.Gathers {
			continue // The giver only leads in place of an operator's choice.
		}
		giver, last := d.Node(e.Leader.Node), r.offers.takenAt[offer.To]
		if giver == nil || giver.Gathers || r.now < last.until && last.from != giver.ID {
			continue
		}
		shownIn := placement.GaugeWindows * placement.GaugeWindow
		if e = clone(e); !e.View.Has(offer.To) {
			if !r.mayTakeSeat(d.State, e, giver, d.Node(offer.To), len(changed)) {
				continue
			}
			e.Target = append(e.View.Old.Without(giver.ID), offer.To)
			e.View, r.offers.copying[id], r.mustMove = e.View.AddLearners(e.Target), true, true
			shownIn *= 2
		}
		r.offers.takenAt[offer.To] = taking{giver.ID, r.now.Add(shownIn)}
		e.Preferred, changed = offer.To, append(changed, e)
	}
	clear(r.offers.waiting)
	d.put(changed...)
}

// mayTakeSeat reports whether a node may replace an ensemble's leader as a member, beside so many other peers that it may be getting.
// Any other change of members comes first. Since the two share a zone, the list keeps to the rules for zones.
func (r *Root) mayTakeSeat(s *meta.State, e *meta.Ensemble, giver, taker *meta.Node, besides int) bool {
	if taker == nil || !open(taker) || r.health.shunned[taker.ID] != 0 || taker.Zone != giver.Zone || !e.View.Has(giver.ID) {
		return false
	}
	rooms := roomsOf(s)
	if room := rooms.of(taker); room != nil && *room <= rooms.held[taker.ID]+besides {
		return false
	}
	for other := range s.Ensembles() {
		if !settled(other) {
			return false
		}
	}
	return newMover(s).live(e.View.Old) == len(e.View.Old)
}
