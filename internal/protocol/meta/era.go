package meta

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A root that is founded again cannot know all that the last one decided, nor who has heard of that. So it begins
// an era by publishing every record afresh, and nothing from before is believed any more.

// FirstRevision returns the revision at which an era begins.
func FirstRevision(era quorum.Era) Revision { return Revision(table.FirstSeq(uint32(era))) }

// Reissue returns a copy of a record, as of another revision.
func Reissue(rec Record, at Revision) Record {
	r := codec.NewReader(AppendRecord(nil, rec, at))
	return ReadRecord(&r)
}

// Era returns that of the root.
func (s *State) Era() quorum.Era {
	if root := s.Ensemble(quorum.Root); root != nil {
		return root.View.Version.Era()
	}
	return 0
}

// era is zero unless d has the root's record.
func (d Delta) era() quorum.Era {
	for _, rec := range d.Records {
		if e, ok := rec.(*Ensemble); ok && e.ID == quorum.Root {
			return e.View.Version.Era()
		}
	}
	return 0
}

// AwaitsCensus reports whether the ensembles' views are still those of an earlier era. They all leave it in one commit.
func (s *State) AwaitsCensus() bool {
	first := s.Ensemble(0)
	return s.Era() > 0 && (first == nil || first.View.Version.Era() < s.Era())
}

// nowhere is the address of a node of which only the id is known.
const nowhere = "0.0.0.0:2"

// Stranger returns the record of a node that a view names, and of which a new root knows nothing else.
func Stranger(id quorum.NodeID) *Node {
	return &Node{ID: id, Name: "unknown-" + id.String(), ClientAddr: "0.0.0.0:1", PeerAddr: nowhere, HTTPAddr: "0.0.0.0:3", State: Lost, Down: true}
}

// Excludes reports whether the root has been founded again without a node. That also holds of a newcomer, until its record arrives.
func (s *State) Excludes(id quorum.NodeID) bool {
	if s.Era() == 0 {
		return false
	}
	n := s.Node(id)
	return n == nil || n.PeerAddr == nowhere
}

// MayBeOfEarlierEra reports whether a node may go by the decisions of a root that has since been given up, though no census waits for it.
func (s *State) MayBeOfEarlierEra(id quorum.NodeID) bool {
	n := s.Node(id)
	return s.Era() > 0 && (n == nil || n.State >= Lost)
}
