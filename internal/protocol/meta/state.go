package meta

import (
	"cmp"
	"iter"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// State is one node's metadata at one moment. It is immutable, so any goroutine may keep
// and read it. The zero State knows nothing.
type State struct {
	// Revision is the root commit up to which every change is here. Some records may be newer.
	Revision Revision
	Cluster  *Cluster
	// Users is nil until there has been one.
	Users *Users

	nodes     []*Node     // ordered by id
	ensembles []*Ensemble // indexed by id+1; nil where unknown
	// generation is the latest of any ensemble but the root.
	generation uint32
}

// Delta is every record that changed after revision From, as known to a node that has
// everything up to To.
type Delta struct {
	From, To Revision
	Records  []Record
}

// Node returns the record of a node, or nil.
func (s *State) Node(id quorum.NodeID) *Node {
	if i, ok := s.findNode(id); ok {
		return s.nodes[i]
	}
	return nil
}

// Nodes returns every node, removed ones included, ordered by id. Do not modify the result.
func (s *State) Nodes() []*Node { return s.nodes }

// Ensemble returns the record of an ensemble or of the root, or nil if there is none yet.
func (s *State) Ensemble(id quorum.EnsembleID) *Ensemble {
	if i := int(id) + 1; i >= 0 && i < len(s.ensembles) {
		return s.ensembles[i]
	}
	return nil
}

// Ensembles yields the root and then the other ensembles, in order.
func (s *State) Ensembles() iter.Seq[*Ensemble] {
	return func(yield func(*Ensemble) bool) {
		for _, e := range s.ensembles {
			if e != nil && !yield(e) {
				return
			}
		}
	}
}

// Since returns what a node that has everything up to from is missing. From zero, that
// includes the records of init.
func (s *State) Since(from Revision) Delta {
	d := Delta{From: from, To: s.Revision}
	add := func(rec Record) {
		if from == 0 || RevisionOf(rec) > from {
			d.Records = append(d.Records, rec)
		}
	}
	if s.Cluster != nil {
		add(s.Cluster)
	}
	if s.Users != nil {
		add(s.Users)
	}
	for _, n := range s.nodes {
		add(n)
	}
	for e := range s.Ensembles() {
		add(e)
	}
	return d
}

// Merge returns the state with a delta applied, and the records that were news. Records
// merge one by one, so nothing ever goes backwards. The revision rises only if the delta
// leaves no gap. A later era replaces every record, and those of an earlier one are never news. If nothing changes, the result is s itself.
func (s *State) Merge(d Delta) (*State, []Record) {
	next := *s
	if d.From <= s.Revision {
		next.Revision = max(s.Revision, d.To)
	}
	era := max(s.Era(), d.era())
	if era > s.Era() {
		next = State{Revision: next.Revision}
	}
	var news []Record
	for _, rec := range d.Records {
		if RevisionOf(rec) < FirstRevision(era) || !next.isNews(rec) {
			continue
		}
		if news == nil {
			next.nodes, next.ensembles = slices.Clone(next.nodes), slices.Clone(next.ensembles)
		}
		next.put(rec)
		news = append(news, rec)
	}
	if news == nil && next.Revision == s.Revision {
		return s, nil
	}
	return &next, news
}

func (s *State) isNews(rec Record) bool {
	switch rec := rec.(type) {
	case *Cluster:
		return s.Cluster == nil || rec.Revision > s.Cluster.Revision
	case *Users:
		return s.Users == nil || rec.Revision > s.Users.Revision
	case *Node:
		old := s.Node(rec.ID)
		return old == nil || rec.Revision > old.Revision
	case *Ensemble:
		old := s.Ensemble(rec.ID)
		return old == nil || rec.Revision > old.Revision
	}
	return false
}

func (s *State) put(rec Record) {
	switch rec := rec.(type) {
	case *Cluster:
		s.Cluster = rec
	case *Users:
		s.Users = rec
	case *Node:
		if i, ok := s.findNode(rec.ID); ok {
			s.nodes[i] = rec
		} else {
			s.nodes = slices.Insert(s.nodes, i, rec)
		}
	case *Ensemble:
		for len(s.ensembles) <= int(rec.ID)+1 {
			s.ensembles = append(s.ensembles, nil)
		}
		s.ensembles[rec.ID+1] = rec
		if rec.ID != quorum.Root {
			s.generation = max(s.generation, rec.View.Generation)
		}
	}
}

func (s *State) findNode(id quorum.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.nodes, id, func(n *Node, id quorum.NodeID) int { return cmp.Compare(n.ID, id) })
}

// Append encodes d.
func (d Delta) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, d.From), d.To), len(d.Records))
	for _, rec := range d.Records {
		b = AppendRecord(b, rec, RevisionOf(rec))
	}
	return b
}

// ReadDelta decodes what Delta.Append wrote.
func ReadDelta(r *codec.Reader) Delta {
	const smallestRecord = 3
	d := Delta{From: Revision(r.Uint()), To: Revision(r.Uint())}
	for n := r.Count(smallestRecord); n > 0 && r.Err() == nil; n-- {
		d.Records = append(d.Records, ReadRecord(r))
	}
	return d
}
