package basket

// Precedence says which outcomes a request must leave until some earlier commands of its caller have ended. If it is about
// to have one of those, it ends as NotApplied instead, and its sender tries again later. The zero Precedence allows any.
type Precedence struct {
	// OnlyRefusal is set if earlier baskets want one of its keys on the same condition. It may be refused beside them, but marks nothing.
	OnlyRefusal bool
	// AfterDelete is set if an earlier command deletes a key in one of its slots. That may be a claim, and so refill or end a pool.
	AfterDelete bool
}

// TooFew stands for what is left after a take for which there was not enough.
const TooFew = -1

// IsInARace reports whether a clause takes from a pool whose size it does not know. Callers race for that, and for what comes back to it.
// Were such a take to wait for its connection's releases, a sell-out would take twice as long for everybody there.
func (c *Clause) IsInARace() bool { return c.Verb == Take && c.Capacity == NoCapacity }

// FollowsDeletes reports whether the clause may fail only once the earlier deletes of its caller have ended.
func (c *Clause) FollowsDeletes() bool { return c.Verb.Writes() && !c.IsInARace() }

// isPremature reports whether the request's Precedence forbids an outcome.
func (c *Coordinator) isPremature(outcome Result) bool {
	r := c.request
	if r.OnlyRefusal && (outcome.Applied() || outcome.Error != "") {
		return true
	}
	return r.AfterDelete && (outcome.Failed > 0 && r.Clauses[outcome.Failed-1].FollowsDeletes() ||
		c.anyPart(func(p *part) bool { return p.vote.NeedsClaims }))
}
