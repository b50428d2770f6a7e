package recorder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Some orders go through all of a group's pending entries, which takes too long for a lock that other ensembles share. So a node
// runs Gather, and then Search under no lock. Only a claim that has found entries goes on to Run, which stores them as claimed.
// Run searches by itself if that has not been done, or if their cursors have changed since.

type search struct {
	gathering bool
	// busy has the cursors with pending entries, which are still encoded.
	busy []encodedCursor
	// claimed has those that Search has changed, in order, and found is its result.
	claimed []*cursor
	found   feed.Result
}

type encodedCursor struct {
	cursor
	entries codec.Reader
}

func (c encodedCursor) has(test func(*feed.Pending) bool) bool {
	for p := range feed.EachPending(&c.entries) {
		if test(p) {
			return true
		}
	}
	return false
}

// Gather is a read that finds the group's pending entries.
func (s *Step) Gather(tx *kv.Txn) {
	s.gathering = true
	s.Run(tx)
	s.gathering = false
}

// Gathered returns how many those are.
func (s *Step) Gathered() int {
	if s.Result.Fault != 0 {
		return 0
	}
	return s.group.pending
}

// Search follows Gather, and completes the Result unless it reports that the step must be Run too.
func (s *Step) Search() (changes bool) {
	switch s.claimed = nil; {
	case s.Result.Fault != 0:
	case s.Order.Verb == feed.Sum:
		s.sum()
	default:
		s.pick()
	}
	s.found = s.Result
	return len(s.claimed) > 0
}

func (s *Step) searchOrClaim() {
	hasChanged := func(was *cursor) bool {
		is, _ := s.all.position(s.group, was.Ensemble)
		return is.Version != was.Version
	}
	// Only the first run may use what was found, since a search within a run sees writes that may never commit.
	claimed := s.claimed
	if len(claimed) > 0 && s.found.Life == s.Result.Life && !slices.ContainsFunc(claimed, hasChanged) {
		s.Result = s.found
	} else if s.gather(); !s.gathering {
		s.Search()
		claimed = s.claimed
	}
	s.claimed = nil
	for _, c := range claimed {
		s.all.store(s.group, c)
	}
	s.saveIfChanged()
}

func (s *Step) gather() {
	s.busy = s.busy[:0]
	for ensemble, left := 0, s.group.pending; left > 0 && ensemble < s.group.ensembles; ensemble++ {
		c, entries := s.all.position(s.group, ensemble)
		peek := entries
		count := int(peek.Uint())
		if _, isLeftOut := slices.BinarySearch(s.Order.Except, ensemble); count > 0 && !isLeftOut {
			s.busy = append(s.busy, encodedCursor{c, entries})
		}
		left -= count
	}
}

// pick serves List and Claim.
func (s *Step) pick() {
	type held struct {
		*feed.Pending
		in *cursor
		// waits is set if an earlier entry of its key is in the way.
		waits bool
	}
	o, claims, named := &s.Order, s.Order.Verb == feed.Claim, map[feed.ID]bool{}
	for _, p := range o.Entries {
		named[p.ID] = true
	}
	isRepeated := func(p *feed.Pending) bool { return claims && p.Token == o.Token }
	isWanted := func(p *feed.Pending) bool {
		idle := time.Duration(max(s.Result.Now-p.At, 0)) * time.Microsecond
		return p.ID.Compare(o.From) >= 0 && (isRepeated(p) ||
			idle >= o.MinIdle && p.ID.Compare(o.To) <= 0 && (o.Holder == "" || p.Consumer == o.Holder) && (len(named) == 0 || named[p.ID]))
	}
	var all []held
	passedKeys := map[uint32]bool{}
	for _, stored := range s.busy {
		if !stored.has(isWanted) {
			continue
		}
		c, taken := stored.with(stored.entries), 0
		clear(passedKeys) // A key's entries are all of one ensemble.
		for i := 0; i < len(c.pending) && taken <= o.Count; i++ {
			switch p := &c.pending[i]; {
			case isWanted(p):
				if all = append(all, held{p, c, passedKeys[p.KeyHash]}); !passedKeys[p.KeyHash] {
					taken++
				}
			case isRepeated(p): // The consumer has had it in an earlier page.
			case claims:
				passedKeys[p.KeyHash] = true
			}
		}
	}
	slices.SortFunc(all, func(a, b held) int { return a.ID.Compare(b.ID) })
	changed := map[*cursor]bool{}
	for _, p := range all {
		if p.waits {
			s.Result.Passed = true
			continue
		} else if len(s.Result.Entries) == o.Count {
			s.Result.Rest = p.ID
			break
		}
		if claims && (!isRepeated(p.Pending) || o.IsLaterPage()) {
			p.Delivery, changed[p.in] = feed.Delivery{Consumer: o.Consumer, Token: o.Token, At: s.Result.Now, Times: p.Times + o.Deliveries()}, true
		}
		s.Result.Entries = append(s.Result.Entries, *p.Pending)
	}
	s.claimed = slices.SortedFunc(maps.Keys(changed), func(a, b *cursor) int { return cmp.Compare(a.Ensemble, b.Ensemble) })
}

func (s *Step) sum() {
	holders := map[string]*feed.Holder{}
	for _, stored := range s.busy {
		for p := range feed.EachPending(&stored.entries) {
			if holders[p.Consumer] == nil {
				holders[p.Consumer] = &feed.Holder{Consumer: p.Consumer}
			}
			holders[p.Consumer].Add(1, p.ID, p.ID)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		s.Result.Holders = append(s.Result.Holders, *holders[name])
	}
}
