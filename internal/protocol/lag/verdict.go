package lag

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

const (
	// A slow node has handoverRounds to give its leaderships away. Its neighbours then withhold
	// their support for withholdingPeriods, which ends the rest. They do not go on withholding it,
	// because there may be an ensemble that nobody else can lead.
	handoverRounds     = 4
	withholdingPeriods = 3

	// firstProbation is how long a node must be well before it leads again. A node without leaderships
	// has little load, and may only seem well, so the time doubles with each relapse.
	firstProbation = 10 * time.Second
	maxRelapses    = 6
	// relapseWithin is how long a node must lead without trouble for its relapses to be forgotten.
	relapseWithin = 5 * time.Minute
)

// Verdict is what a node's witnesses say of it.
type Verdict struct {
	Accusers, Witnesses int
	// Symptom is the one that most accusers name.
	Symptom Symptom
}

// Slow reports whether most witnesses accuse the node.
func (v Verdict) Slow() bool { return 2*v.Accusers > v.Witnesses }

// Standing is whether this node should keep from leading.
type Standing struct {
	// Aside is set from when the node is found slow until Return or Acquit.
	Aside bool
	// Verdict is the last that found it slow, and StillSlow is set if that is the latest.
	Verdict   Verdict
	StillSlow bool
	// ProbationEnds is when it will have been well for long enough.
	ProbationEnds mono.Time

	relapses   int
	returnedAt mono.Time
}

// Standing returns this node's own.
func (j *Judge) Standing() Standing { return j.standing }

// ProlongProbation starts the probation afresh, after some other sign that this node is not well.
func (j *Judge) ProlongProbation(now mono.Time) {
	j.standing.ProbationEnds = now.Add(firstProbation << j.standing.relapses)
}

// Acquit lets this node lead again before its probation is over, so its next trouble is no relapse.
func (j *Judge) Acquit() { j.standing = Standing{} }

// Return notes that this node leads again, after its probation.
func (j *Judge) Return(now mono.Time) {
	j.standing = Standing{relapses: j.standing.relapses, returnedAt: now}
}

// SlowNeighbours returns the neighbours that are slow, and those of them that should get no support just now.
func (j *Judge) SlowNeighbours(now mono.Time) (slow, unsupported quorum.List) {
	for _, n := range j.neighbours {
		if n.slowSince == 0 {
			continue
		}
		slow = append(slow, n.id)
		if now >= n.withholdFrom && now < n.withholdFrom.Add(withholdingPeriods*j.period) {
			unsupported = append(unsupported, n.id)
		}
	}
	return slow, unsupported
}

func (j *Judge) reachVerdicts(now mono.Time) {
	present := j.present(now)
	for _, n := range j.neighbours {
		switch {
		case !slices.ContainsFunc(j.accusations, accuses(n.id)) || !j.convicts(n, present):
			n.slowSince = 0
		case n.slowSince == 0 && hasRoomAside(present, func(o *neighbour) bool { return o != n && o.aside() }):
			n.slowSince = now
			n.withholdFrom = now
			// The messages of a handover would wait in the same queue as a congested node's data.
			if n.symptom != Congested {
				n.withholdFrom = now.Add(handoverRounds * j.round())
			}
		}
	}
	j.judgeSelf(now, present)
}

func (j *Judge) judgeSelf(now mono.Time, present []*neighbour) {
	s := &j.standing
	// Several nodes may step aside at once, and be too many. Those with the lowest ids then stay.
	comesFirst := func(n *neighbour) bool { return n.last.State != Well && n.id < j.self }
	if s.Aside && len(present) > 1 && !hasRoomAside(present, comesFirst) {
		j.Acquit()
	}
	verdict := tally(j.self, notesOf(present))
	if !s.Aside && verdict.Slow() && hasRoomAside(present, func(n *neighbour) bool { return n.last.State != Well }) {
		relapsed := s.returnedAt != 0 && now.Sub(s.returnedAt) < relapseWithin
		if relapsed {
			s.relapses = min(s.relapses+1, maxRelapses)
		} else {
			s.relapses = 0
		}
		s.Aside = true
	}
	s.StillSlow = s.Aside && verdict.Slow()
	if s.StillSlow {
		s.Verdict = verdict
		j.ProlongProbation(now)
	}
}

func (n *neighbour) aside() bool { return n.last.State != Well || n.slowSince != 0 }

// hasRoomAside reports whether, with one more, those set aside are still a minority of this node and its neighbours.
func hasRoomAside(present []*neighbour, isAside func(*neighbour) bool) bool {
	aside := 1
	for _, n := range present {
		if isAside(n) {
			aside++
		}
	}
	return 2*aside < len(present)+1
}

// convicts asks this node, and those of its neighbours that it knows to be the other's too. Those are
// only some of the witnesses, so unless the accused agrees, it takes two thirds of them.
func (j *Judge) convicts(accused *neighbour, present []*neighbour) bool {
	witnesses := j.fleet.Witnesses(accused.id)
	asked := slices.DeleteFunc(slices.Clone(present), func(n *neighbour) bool { return n == accused || !witnesses.Has(n.id) })
	if len(asked) == 0 {
		return false
	}
	v := tally(accused.id, append(notesOf(asked), Note{Accusations: j.accusations}))
	if accused.last.State == Slow {
		return v.Slow()
	}
	return 3*v.Accusers >= 2*v.Witnesses
}

func notesOf(neighbours []*neighbour) []Note {
	notes := make([]Note, len(neighbours))
	for i, n := range neighbours {
		notes[i] = n.last
	}
	return notes
}

// tally counts the witnesses' accusations of a node.
func tally(id quorum.NodeID, witnesses []Note) Verdict {
	v := Verdict{Witnesses: len(witnesses)}
	var named [symptoms]int
	for _, note := range witnesses {
		i := slices.IndexFunc(note.Accusations, accuses(id))
		if i < 0 {
			continue
		}
		symptom := note.Accusations[i].Symptom
		v.Accusers++
		named[symptom]++
		if named[symptom] > named[v.Symptom] {
			v.Symptom = symptom
		}
	}
	return v
}

func accuses(id quorum.NodeID) func(Accusation) bool {
	return func(a Accusation) bool { return a.Node == id }
}
