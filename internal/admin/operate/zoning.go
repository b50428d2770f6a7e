package operate

import (
	"context"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// SetZoning chooses the zones of peers and leaders. Nil leaves a choice as it is.
func (o Operator) SetZoning(ctx context.Context, peersIn *meta.Quotas, leadersIn *string) error {
	plan, err := o.do(ctx, admin.Command{Verb: admin.SetZoning, PeersIn: peersIn, LeadersIn: leadersIn})
	if err != nil {
		return err
	}
	o.say("Zones: %s.", zoning(plan.Zoning))
	o.print().warnOfMajority(plan.PeersIn)
	if !plan.Done {
		o.print().plan(plan)
		o.say("Started. To follow it: tutti rebalance --wait")
		return nil
	}
	_, err = o.followHandovers(ctx, plan)
	return err
}

func (p printer) warnOfMajority(quotas meta.Quotas) {
	if zone := quotas.Majority(); zone != "" {
		p.say("WARNING: zone %s has a majority, so a sale can be confirmed before any other zone has it. "+
			"While that zone is down nothing is served, and losing it for good can lose sales.", zone)
	}
}

func (p printer) mentionZones(s *admin.Status) {
	if s.HealingLacksZones != "" {
		p.say("Some peers wait, because %s.", s.HealingLacksZones)
	}
}

func zoning(z meta.Zoning) string {
	peers, leaders := "peers are spread over all zones", "leaders are in all zones"
	if z.PeersIn != "" {
		peers = "peers are in " + string(z.PeersIn)
	}
	if z.LeadersIn != "" {
		leaders = "leaders are in " + z.LeadersIn + " while it is up"
	}
	return peers + ", and " + leaders
}
