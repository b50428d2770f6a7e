// Package quorum defines who belongs to an ensemble and how many of them are enough.
//
// The F numbers in comments, here and in the packages above, refer to the flaws
// listed in docs/protocol.md.
package quorum

import (
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// MaxPeers is the longest member list.
const MaxPeers = 9

// List is a member list. Its order carries no meaning for safety. Lists are shared
// between goroutines and never modified.
type List []NodeID

// Has reports whether id is in the list.
func (l List) Has(id NodeID) bool { return slices.Contains(l, id) }

// Same reports whether two lists have the same members, in any order.
func (l List) Same(o List) bool {
	return len(l) == len(o) && !slices.ContainsFunc(l, func(id NodeID) bool { return !o.Has(id) })
}

// Without returns the members of l that are not in o.
func (l List) Without(o ...NodeID) List {
	var rest List
	for _, id := range l {
		if !slices.Contains(o, id) {
			rest = append(rest, id)
		}
	}
	return rest
}

// Append encodes l.
func (l List) Append(b []byte) []byte {
	b = codec.AppendUint(b, len(l))
	for _, id := range l {
		b = codec.AppendFixed(b, id)
	}
	return b
}

// ReadList decodes a list of at most limit distinct nodes.
func ReadList(r *codec.Reader, limit int) List {
	n := r.Count(8)
	if r.Require(n <= limit); n == 0 || n > limit {
		return nil
	}
	l := make(List, 0, n)
	for range n {
		id := NodeID(r.Fixed())
		r.Require(id != 0 && !l.Has(id))
		l = append(l, id)
	}
	return l
}

// Version numbers an ensemble's views in the order in which the root decided them.
type Version uint64

// An Era is the time of one root. The first is zero, and a root that is founded again has its generation as its era.
// Nobody may know how far the last root had counted, so each era's versions begin above all that an earlier one can reach.
type Era uint32

const versionsPerEra = 1 << 21

// FirstVersion returns the lowest version of the era's views.
func (e Era) FirstVersion() Version { return Version(e) * versionsPerEra }

// Era returns that of the root which decided the view.
func (v Version) Era() Era { return Era(v / versionsPerEra) }

// View is an ensemble's membership. The root takes it from stable(old) to learning(old, new), then
// to joint(old, new), and on to stable(new). From either of the middle two it may go back to
// stable(old). An ensemble starts as joint(nobody, new).
type View struct {
	Version Version
	// Old is the list of a stable view, and the outgoing list of a joint one.
	Old List
	// New is the incoming list of a learning or a joint view, and empty in a stable one.
	New List
	// Learning means that New has no part in quorums yet. The peers that it adds are learners: the
	// leader copies its state to them and proves them, and nothing waits for them. A joint view that
	// began with an empty peer would have one failure fewer to spare in its new list.
	Learning bool
	// Generation is the Unix second in which the data was last restored or given up, or zero.
	// Seqs start from it (kv.FirstSeq), so versions handed out before are never used again.
	Generation uint32
	// Unsealed is the members of Old that may never have been sealed, because the founding view
	// was finished without an install; see FinishEarly.
	Unsealed Set
	// origin is the version of the founding view that this one descends from; see Origin.
	origin Version
}

// Origin returns the version of the founding view that v is or descends from. An ensemble that
// is founded again is a new one: the epochs of the two say nothing about each other.
func (v View) Origin() Version {
	if v.Founding() {
		return v.Version
	}
	return v.origin
}

// Changing reports whether a change of membership is under way.
func (v View) Changing() bool { return len(v.New) > 0 }

// Joint reports whether a quorum needs a majority of the new list.
func (v View) Joint() bool { return v.Changing() && !v.Learning }

// Founding reports whether v is joint(nobody, new), under which no client is served.
func (v View) Founding() bool { return len(v.Old) == 0 }

// Has reports whether id is in any list of the view.
func (v View) Has(id NodeID) bool { return v.Old.Has(id) || v.New.Has(id) }

// Votes reports whether id has a part in quorums, which a learner has not.
func (v View) Votes(id NodeID) bool { return v.Old.Has(id) || v.Joint() && v.New.Has(id) }

// Members returns each node of the view once: the old list, then those being added.
func (v View) Members() List {
	members := slices.Clip(v.Old)
	for _, id := range v.New {
		if !v.Old.Has(id) {
			members = append(members, id)
		}
	}
	return members
}

// Among returns the members that are among some nodes.
func (v View) Among(nodes List) (s Set) {
	for i, id := range v.Members() {
		if nodes.Has(id) {
			s = s.With(i)
		}
	}
	return s
}

// AddLearners returns the learning view that prepares a change from stable v to next.
func (v View) AddLearners(next List) View {
	learning := v.next(v.Old, next)
	learning.Learning = true
	return learning
}

// Begin returns the joint view that starts a change to next from v, which is stable or learning.
func (v View) Begin(next List) View { return v.next(v.Old, next) }

// Finish returns the stable view that completes joint v. The root may decide it only
// once a leader has reported v installed.
func (v View) Finish() View { return v.next(v.New, nil) }

// FinishEarly returns the stable view that ends founding view v without an install. It has the
// same list, and so the same quorums for writes. Any founder may still be empty, though, and must
// not be taken for a lost disk for as long as it is a member (F11).
func (v View) FinishEarly() View {
	next := v.Finish()
	next.Unsealed = 1<<len(next.Old) - 1
	return next
}

// Abort returns the stable view that abandons the change in v, which must not be founding.
func (v View) Abort() View { return v.next(v.Old, nil) }

func (v View) next(old, new List) View {
	next := View{Version: v.Version + 1, Old: old, New: new, Generation: v.Generation, origin: v.Origin()}
	for i, id := range v.Old {
		if at := slices.Index(old, id); at >= 0 && v.Unsealed.Has(i) {
			next.Unsealed = next.Unsealed.With(at)
		}
	}
	return next
}

// Format implements fmt.Formatter. The verb applies to the ids, so that a trace can show small ones as decimals.
func (v View) Format(f fmt.State, verb rune) {
	stage := "stable"
	if v.Learning {
		stage = "learning"
	} else if v.Joint() {
		stage = "joint"
	}
	list := "%" + string(verb)
	fmt.Fprintf(f, "v%d %s("+list+list+") generation=%d unsealed=%b", v.Version, stage, v.Old, v.New, v.Generation, v.Unsealed)
}

// learningBit is above the bits of Unsealed in an encoded view.
const learningBit = 1 << (32 + MaxPeers)

// Append encodes v. Unsealed and Learning are nearly always zero, so they share a number with the generation.
func (v View) Append(b []byte) []byte {
	shared := uint64(v.Unsealed)<<32 | uint64(v.Generation)
	if v.Learning {
		shared |= learningBit
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, v.Version), shared), v.origin)
	return v.New.Append(v.Old.Append(b))
}

// ReadView decodes what View.Append wrote.
func ReadView(r *codec.Reader) View {
	version, shared, origin := r.Uint(), r.Uint(), r.Uint()
	v := View{Version: Version(version), Generation: uint32(shared), origin: Version(origin),
		Unsealed: Set(shared &^ learningBit >> 32), Learning: shared&learningBit != 0}
	v.Old, v.New = ReadList(r, MaxPeers), ReadList(r, MaxPeers)
	r.Require(v.Version > 0 && len(v.Old)+len(v.New) > 0 && v.Unsealed>>len(v.Old) == 0)
	r.Require(!v.Learning || v.Changing() && !v.Founding())
	return v
}

// ReadGeneration decodes a generation that codec.AppendUint wrote.
func ReadGeneration(r *codec.Reader) uint32 {
	generation := r.Uint()
	r.Require(generation>>32 == 0)
	return uint32(generation)
}
