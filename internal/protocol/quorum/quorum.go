package quorum

import "math/bits"

// Set is a set of a view's members: bit i stands for View.Members()[i].
type Set uint32

// Has reports whether member i is in s.
func (s Set) Has(i int) bool { return s&(1<<i) != 0 }

// With returns s and member i.
func (s Set) With(i int) Set { return s | 1<<i }

func (s Set) size() int { return bits.OnesCount32(uint32(s)) }

// Rule decides which sets of members are quorums of one view. The zero Rule accepts none.
type Rule struct {
	// new is empty unless the view is joint.
	old, new Set
	// added is the members that the change of view brings in.
	added, unsealed Set
	changing        bool
}

// Rule returns the quorum rule of v.
func (v View) Rule() Rule {
	r := Rule{unsealed: v.Unsealed, changing: v.Changing()}
	for i, id := range v.Members() {
		if v.Old.Has(id) {
			r.old = r.old.With(i)
		} else {
			r.added = r.added.With(i)
		}
		if v.Joint() && v.New.Has(id) {
			r.new = r.new.With(i)
		}
	}
	return r
}

// Met reports whether the given proven peers are a majority of every list. This is the
// only quorum for writes, leases, installs and proving (F2).
func (r Rule) Met(proven Set) bool {
	return r != Rule{} && majority(r.old, proven) && majority(r.new, proven)
}

// Spares reports whether the given proven peers would still be a quorum without any one of them.
func (r Rule) Spares(proven Set) bool {
	lessOne := func(s Set) Set { return s & (s - 1) }
	return r != Rule{} && majority(r.old, lessOne(r.old&proven)) && majority(r.new, lessOne(r.new&proven))
}

// Absent counts the peers that have a part in quorums and are not in the given set.
func (r Rule) Absent(from Set) int { return ((r.old | r.new) &^ from).size() }

// Installed reports whether the root may take a change of view to its next stage, given the peers
// that have acknowledged the leader under this view while proven. They must include a quorum (F4)
// and every added peer (F11, F12).
func (r Rule) Installed(proven Set) bool {
	return r.changing && r.Met(proven) && r.added&^proven == 0
}

// Votes are the promises, or the confirmations, that a candidate has gathered.
type Votes struct {
	// Given is every peer that voted; Proven and Marked say what each reported.
	Given, Proven, Marked Set
	// Lost is the peers that are known to be gone for good. One that has not voted counts
	// as an empty disk that did.
	Lost Set
	// Excusing is the voters whose own copy of the settings lets them do without one peer. It is
	// empty until that peer has been waited for.
	Excusing Set
	// Trusting is likewise those whose settings let a majority resume, and on whose disks a quorum have had their say.
	Trusting Set
	// Old is the unproven voters whose disks are known to be old copies.
	Old Set
}

// MinToExcuse is the shortest list that may elect without one of its peers when no majority is
// proven. A shorter one would then be unable to bear even one old disk.
const MinToExcuse = 5

// Elects reports whether the votes are a quorum for an election. A list without a proven
// majority is also satisfied by all of its peers, since at most a minority of them can hold
// an old disk. Too many disks that are empty, or known to be old, mean that this no longer holds,
// except in a list that is only now being filled (F10).
//
// An excused peer counts as one of that minority, whatever its disk holds. It must be the only
// member that has not voted, and a founding view, which chooses what data survives, excuses nobody.
// Every voter must agree to it, since an old disk remembers old settings (F13).
//
// Trusting voters count as if they were proven, unless their disks are empty, or known to be old or lost. That
// is safe only if no disk among them is old without anybody knowing.
func (r Rule) Elects(v Votes) bool {
	excused := r.Absent(v.Given) == 1 && r.Absent(v.Given&v.Excusing) == 1 && r.old != 0
	unanimous := func(list Set) bool {
		return excused && list.size() >= MinToExcuse || list&^v.Given&^v.Lost == 0 && majority(list, v.Given)
	}
	proven := v.Given & v.Proven
	trusted := v.Given & v.Trusting & v.Marked &^ v.Old &^ v.Lost
	sure := func(list Set) bool { return majority(list, proven) || r.old != 0 && majority(list, trusted) }
	return r != Rule{} && r.Intact(v.Given, v.Given&v.Marked|proven, v.Old) &&
		(sure(r.old) || unanimous(r.old)) && (sure(r.new) || unanimous(r.new))
}

// Intact reports whether the ensemble may still have all its data, given the peers that are left, those
// of them that have a mark, and those whose disks are known to be old. One that may never have been sealed has lost
// nothing by being empty; but somebody must have the data. The new list may be empty too. But old disks may
// show a move that has since ended, so they must not outnumber the rest of it.
func (r Rule) Intact(left, marked, old Set) bool {
	if r.old == 0 {
		return true
	}
	if misleading := r.new & marked & old; misleading != 0 && !majority(r.new, left&^misleading) {
		return false
	}
	return r.old&marked&^old != 0 && majority(r.old, (marked|left&r.unsealed)&^old)
}

// majority holds trivially for a list that the view does not have.
func majority(list, of Set) bool { return list == 0 || 2*(list&of).size() > list.size() }
