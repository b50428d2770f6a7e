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
}

type taking struct {
	from  quorum.NodeID
	until mono.Time
}

// recordOffers makes the takers the preferred leaders.
func (r *Root) recordOffers(d *draft) {
	var changed []meta.Record
	for _, id := range sortedKeys(r.offers.waiting) {
		offer, e := r.offers.waiting[id], d.Ensemble(id)
		if e == nil || e.Revision != offer.Seen || !settled(e) || !e.View.Has(offer.To) {
			continue
		}
		giver, last := d.Node(e.Leader.Node), r.offers.takenAt[offer.To]
		if giver == nil || giver.Gathers || r.now < last.until && last.from != giver.ID {
			continue
		}
		r.offers.takenAt[offer.To] = taking{giver.ID, r.now.Add(placement.GaugeWindows * placement.GaugeWindow)}
		e = clone(e)
		e.Preferred, changed = offer.To, append(changed, e)
	}
	clear(r.offers.waiting)
	d.put(changed...)
}
