package recorder

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// A Step is the kv.Op that carries out a group's order, at the feed's home.
//
// It keeps each key's entries in order by one rule: an entry is given to a consumer only if every earlier entry of its key
// has been acknowledged, or comes in the same reply. The pages of a claim, which share a token, count as one reply.
type Step struct {
	Rights
	Order  feed.Order
	Result feed.Result
	// Ensembles is how many the cluster has.
	Ensembles int

	all   *roster
	group *group
	search
}

// Run implements kv.Op.
func (s *Step) Run(tx *kv.Txn) {
	// Readers must be able to catch up on a full cluster, and what they store is bounded.
	tx.Urge(kv.Settling)
	s.Result = feed.Result{Now: int64(kv.Raw{Txn: tx}.Basis().Now.Elapsed)}
	s.Result.Fault = s.run(kv.Raw{Txn: tx})
}

func (s *Step) run(tx kv.Raw) feed.Fault {
	o, feeds := &s.Order, readCatalog(load(tx, catalogName)).feeds
	i := slices.IndexFunc(feeds, func(f meta.Feed) bool { return f.Name == o.Feed })
	if i < 0 {
		return feed.NoFeed
	}
	if !s.mayRead(&feeds[i]) {
		return feed.Outside
	}
	s.all, s.Result.Life.Feed = loadRoster(tx, feeds[i].ID), feeds[i].ID
	at := slices.IndexFunc(s.all.groups, func(g group) bool { return g.name == o.Group })
	if at < 0 && o.Verb == feed.Create {
		return s.create(&feeds[i])
	} else if at < 0 {
		return feed.NoGroup
	}
	s.group = &s.all.groups[at]
	s.Result.Life.Token = s.group.token
	switch {
	case (o.Verb == feed.Create || o.Verb == feed.Move) && s.group.token == o.Token:
		return 0
	case o.Verb == feed.Create:
		return feed.GroupExists
	case !s.Writes && s.group.owner != s.User:
		return feed.NotOwner
	case (o.Verb == feed.Move || o.Verb == feed.Destroy || o.Verb == feed.Deliver) && o.Life != s.Result.Life:
		return feed.Outdated
	case (o.Verb == feed.Look || o.Verb == feed.Deliver || o.Verb == feed.Claim) && s.latestGeneration() > s.group.generation:
		return feed.Lost
	case o.Verb == feed.Look && s.group.isAtGap():
		return feed.Lost
	}
	switch o.Verb {
	case feed.Look:
		for _, asked := range o.Cursors {
			c, _ := s.all.position(s.group, asked.Ensemble)
			s.Result.Cursors = append(s.Result.Cursors, c.Cursor)
		}
	case feed.Move:
		s.move(false)
	case feed.Destroy:
		s.all.destroy(at)
	case feed.Deliver:
		return s.deliver()
	case feed.Acknowledge:
		s.acknowledge()
	case feed.List, feed.Claim, feed.Sum:
		s.searchOrClaim()
	}
	return 0
}

func (s *Step) latestGeneration() uint32 {
	b := s.all.tx.Basis()
	return max(s.Order.Generation, b.Generation, b.LastLoss)
}

func (s *Step) create(f *meta.Feed) feed.Fault {
	switch {
	case s.Order.Life.Feed != f.ID:
		return feed.Outdated
	case len(s.all.groups) == feed.MaxGroups:
		return feed.ManyGroups
	}
	s.all.groups = append(s.all.groups, group{name: s.Order.Group, owner: s.User, number: s.all.freeNumber(), ensembles: s.Ensembles})
	s.group = &s.all.groups[len(s.all.groups)-1]
	// Readers create their group at every start, and would never know that it had been lost.
	s.move(f.MayHaveLostGroups(s.all.tx.Basis().Generation))
	return 0
}

func (s *Step) move(toGap bool) {
	next := make([]uint64, s.group.ensembles)
	for _, c := range s.Order.Cursors {
		if c.Ensemble < len(next) {
			next[c.Ensemble] = c.Next
		}
	}
	for ensemble := range next {
		if c := s.all.cursor(s.group, ensemble); c.Next != next[ensemble] || len(c.pending) > 0 {
			c.Next, c.pending = next[ensemble], nil
			s.all.store(s.group, c)
		}
	}
	s.group.token, s.group.generation, s.Result.Life.Token = s.Order.Token, s.latestGeneration(), s.Order.Token
	s.group.gapAhead, s.group.beforeGap = toGap, 0
	s.all.save()
}

// byEnsemble gives each run of the order's entries that are from one ensemble to visit, and stores the cursors that it has changed.
func (s *Step) byEnsemble(visit func(c *cursor, entries []feed.Pending) (changed bool)) {
	s.Result.Entries = make([]feed.Pending, 0, len(s.Order.Entries))
	for entries := s.Order.Entries; len(entries) > 0 && entries[0].ID.Ensemble() < s.group.ensembles; {
		c, n := s.all.cursor(s.group, entries[0].ID.Ensemble()), 1
		for n < len(entries) && entries[n].ID.Ensemble() == c.Ensemble {
			n++
		}
		if visit(c, entries[:n]) {
			s.all.store(s.group, c)
		}
		if entries = entries[n:]; s.Order.Verb == feed.Deliver {
			s.Result.Cursors = append(s.Result.Cursors, c.Cursor)
		}
	}
	s.saveIfChanged()
}

func (s *Step) saveIfChanged() {
	if len(s.all.tx.Changes()) > 0 {
		s.all.save()
	}
}

func (s *Step) deliver() feed.Fault {
	delivery := feed.Delivery{Consumer: s.Order.Consumer, Token: s.Order.Token, At: s.Result.Now, Times: 1}
	s.byEnsemble(func(c *cursor, offered []feed.Pending) bool {
		var pendingKeys map[uint32]bool
		if len(c.pending) > 0 {
			pendingKeys = make(map[uint32]bool, len(c.pending))
		}
		for _, p := range c.pending {
			// An earlier copy of the order may have delivered it, and somebody may since have claimed one before it.
			if p.Token == delivery.Token && !pendingKeys[p.KeyHash] {
				s.Result.Entries = append(s.Result.Entries, p)
			} else {
				pendingKeys[p.KeyHash] = true
			}
		}
		offered = offered[:min(len(offered), feed.MaxRun-len(c.pending), feed.MaxPending-s.group.pending)]
		c.pending = slices.Grow(c.pending, len(offered))
		// An offer starts from a position that the cursor has had. So its numbers are beyond the next only where they leap.
		from := c.Next
		for _, p := range offered {
			if p.ID.Number() < c.Next || pendingKeys[p.KeyHash] || s.group.gapAhead && p.ID.Number() >= c.gapAt {
				break
			}
			p.Delivery = delivery
			c.Next, c.pending, s.Result.Entries = p.ID.Number()+1, append(c.pending, p), append(s.Result.Entries, p)
		}
		if s.group.gapAhead {
			s.group.beforeGap -= c.Next - from
		}
		return len(c.pending) > c.counted
	})
	if len(s.Result.Entries) == 0 && s.group.pending == feed.MaxPending {
		return feed.ManyPending
	}
	return 0
}

func (s *Step) acknowledge() {
	s.byEnsemble(func(c *cursor, named []feed.Pending) bool {
		c.pending = slices.DeleteFunc(c.pending, func(p feed.Pending) bool {
			for len(named) > 0 && named[0].ID.Compare(p.ID) < 0 {
				named = named[1:]
			}
			if len(named) == 0 || named[0].ID != p.ID {
				return false
			}
			s.Result.Entries = append(s.Result.Entries, feed.Pending{ID: p.ID})
			return true
		})
		return len(c.pending) < c.counted
	})
}
