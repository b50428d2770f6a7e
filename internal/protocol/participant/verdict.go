package participant

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// An Orphan is what is left of an attempt whose home has given up its data.
type Orphan struct {
	// Commit has the parts that are still marked.
	basket.Commit
	Changes []Change
	// CommitSurvives means that every part was prepared, and that the request very probably took effect.
	CommitSurvives bool
}

// Change is a kv.Intent for an operator to read. Its key and values are quoted, and a value is empty if there is no key.
type Change struct {
	Key, Old, New string
	// Timer says in words what happens to the key's timer. It is empty if there is none before or after.
	Timer string `json:",omitzero"`
}

// AttemptOf returns that of an entry which IsUnsettled.
func AttemptOf(e table.Entry) basket.Attempt { return commitOf(e).Attempt }

// commitOf returns the attempt of such an entry, with the part if it is a part.
func commitOf(e table.Entry) basket.Commit {
	if note, isPart := e.PartNote(); isPart {
		p := basket.ReadPartNote(note)
		return basket.Commit{Attempt: p.Attempt, Parts: []basket.CommittedPart{{PartID: p.PartID}}}
	}
	note, _ := e.CommitNote()
	return basket.Commit{Attempt: basket.ReadCommitNote(note).Attempt}
}

// DoubtOf describes such an entry of a table.
func DoubtOf(e table.Entry, keys *table.Table) Orphan {
	d := Orphan{Commit: commitOf(e)}
	if d.CommitSurvives = len(d.Parts) == 0; d.CommitSurvives {
		return d
	}
	for _, intent := range marks.IntentsOf(e, keys) {
		d.Changes = append(d.Changes, Change{strconv.Quote(string(intent.Old.Key)), excerpt(intent.Old), excerpt(intent.New), timerChange(intent)})
	}
	return d
}

func excerpt(e table.Entry) string {
	const longest = 100
	switch {
	case e.Deletes():
		return ""
	case len(e.Value) > longest:
		return strconv.Quote(string(e.Value[:longest])) + "..."
	}
	return strconv.Quote(string(e.Value))
}

func timerChange(intent marks.Intent) string {
	from, to := intent.Old.Expiry, intent.New.Expiry
	switch {
	case intent.New.Deletes() || from == 0 && to == 0:
		return ""
	case from == to:
		return "keeps its timer"
	case from.IsDuration() && to.IsDuration():
		by := float64(to.Due().Elapsed-from.Due().Elapsed) / 1e6
		return fmt.Sprintf("its timer moves by %+.3f s", by)
	}
	return describeTimer(from) + " -> " + describeTimer(to)
}

func describeTimer(t table.Timer) string {
	switch {
	case t == 0:
		return "no timer"
	case t.IsDuration():
		return "a timer"
	}
	return fmt.Sprintf("a timer until PXAT %d", t.EndsAt(table.Times{})/1000)
}

// Gather joins the doubts that are of one attempt, and orders them by id.
func Gather(doubts []Orphan) (joined []Orphan) {
	slices.SortStableFunc(doubts, func(a, b Orphan) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	for _, d := range doubts {
		if len(joined) == 0 || joined[len(joined)-1].ID != d.ID {
			joined = append(joined, Orphan{Commit: basket.Commit{Attempt: d.Attempt}})
		}
		whole := &joined[len(joined)-1]
		for _, part := range d.Parts {
			// Two parts share a slot only if they change nothing.
			if !slices.ContainsFunc(whole.Parts, func(p basket.CommittedPart) bool { return p.Slot == part.Slot }) {
				whole.Parts = append(whole.Parts, part)
			}
		}
		whole.Changes, whole.CommitSurvives = append(whole.Changes, d.Changes...), whole.CommitSurvives || d.CommitSurvives
	}
	return joined
}

// A Verdict is an operator's word on a Doubt, as a kv.Op for its home, where the parts' questions then find it. To apply, it
// must have the parts of every ensemble, since any other is released.
type Verdict struct {
	basket.Commit
	Apply bool
	// Contradicted is set by Run if the opposite has been decided.
	Contradicted bool
}

// Run implements kv.Op.
func (v *Verdict) Run(tx *kv.Txn) {
	tx.Urge(kv.Settling)
	decisions := marks.DecisionsOf(tx)
	fate, _ := decisions.Fate(v.ID[:], v.Generation)
	v.Contradicted = fate != marks.Lost && v.Apply != (fate == marks.Committed)
	switch {
	case fate != marks.Lost:
	case !v.Apply:
		decisions.Dismiss(v.ID[:])
	case len(v.Parts) == 0:
		decisions.Forget(v.ID[:])
	default:
		decisions.Commit(v.ID[:], v.AppendNote(nil))
	}
}
