package admin

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Peers that all follow one leader need not hear each other, and could then elect nobody without it.
// So whatever counts on the peers that remain asks whether they could. See journal/w51-cut-between-followers.md.

// links reports whether heartbeats pass between two nodes.
type links func(m, n quorum.NodeID) bool

// hearEachOther is the links that both ends have reported. All members of an ensemble exchange heartbeats.
func (a *assessment) hearEachOther(m, n quorum.NodeID) bool {
	return a.reports[m].Heard.Has(n) && a.reports[n].Heard.Has(m)
}

// mayHearEachOther adds those that have not been tried, as between the members of a list that is only planned.
func (a *assessment) mayHearEachOther(m, n quorum.NodeID) bool {
	return !a.reports[m].Silent.Has(n) && !a.reports[n].Silent.Has(m)
}

// canElect reports whether one of some peers hears enough of the others for a majority of each list.
func (linked links) canElect(v quorum.View, peers quorum.List) bool {
	return slices.ContainsFunc(peers, func(candidate quorum.NodeID) bool {
		voters := only(peers, func(m quorum.NodeID) bool { return m == candidate || linked(candidate, m) })
		return v.Votes(candidate) && majorityOfEach(v, voters)
	})
}

// whole reports whether all of some peers hear each other.
func (linked links) whole(peers quorum.List) bool {
	for i, m := range peers {
		if slices.ContainsFunc(peers[:i], func(n quorum.NodeID) bool { return !linked(m, n) }) {
			return false
		}
	}
	return true
}

// outlast reports whether some peers could elect a leader after any so many of the mortal ones had failed.
func (linked links) outlast(v quorum.View, peers, mortal quorum.List, failures int) bool {
	for i, m := range mortal {
		if failures > 0 && !linked.outlast(v, peers.Without(m), mortal[i+1:], failures-1) {
			return false
		}
	}
	return linked.canElect(v, peers)
}
