package participant

import (
	"bytes"
	"errors"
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
	// HasRemnant means that some part has been applied.
	HasRemnant bool
	// SoundSlots has those of its parts, marked or not, whose data has not been given up since it began.
	SoundSlots []int
	// Unlisted means that a release before 0.5 began it. Its parts list no slots and may have left no remnant, so a Verdict can tear it.
	Unlisted bool
}

var (
	errMustApply   = errors.New("a part of that request has been applied, so releasing the others would tear it; give the verdict apply")
	errMustRelease = errors.New("a part of that request is not waiting, so applying the others could tear it; give the verdict release")
)

// Verdict returns one, unless it would leave the request applied in part. The Orphan must be gathered from every ensemble.
//
// A remnant stays until all the parts are applied. So if there is none, no part in a sound slot has been, and one that is not marked
// there was never prepared or has been released. The exception is a request that was finished, of which a slot that was given up has an old mark. If all those are marked, either verdict is the same for all.
func (o *Orphan) Verdict(apply bool) (Verdict, error) {
	isMissing := func(slot int) bool {
		return !slices.ContainsFunc(o.Parts, func(p basket.CommittedPart) bool { return p.Slot == slot })
	}
	switch {
	case !apply && o.HasRemnant:
		return Verdict{}, errMustApply
	case apply && !o.HasRemnant && slices.ContainsFunc(o.SoundSlots, isMissing):
		return Verdict{}, errMustRelease
	}
	return Verdict{Commit: o.Commit, Apply: apply}, nil
}

// Change is a kv.Intent for an operator to read. Its key and values are quoted, and a value is empty if there is no key.
type Change struct {
	Key, Old, New string
	// Timer says in words what happens to the key's timer. It is empty if there is none before or after.
	Timer string `json:",omitzero"`
}

// AttemptOf returns that of an entry which IsUnsettled.
func AttemptOf(e table.Entry) basket.Attempt {
	if note, isPart := e.PartNote(); isPart {
		return basket.ReadPartNote(note).Attempt
	}
	if note, isRemnant := e.RemnantNote(); isRemnant {
		return basket.ReadPartNote(note).Attempt
	}
	note, _ := e.CommitNote()
	return basket.ReadCommitNote(note).Attempt
}

// DoubtOf describes such an entry of a table, given the present generation of each slot.
func DoubtOf(e table.Entry, keys *table.Table, generationOf func(slot int) uint32) Orphan {
	d := Orphan{Commit: basket.Commit{Attempt: AttemptOf(e)}, CommitSurvives: e.Form() == table.CommitForm, HasRemnant: e.Form() == table.RemnantForm}
	note, isPart := e.PartNote()
	if !isPart {
		return d
	}
	part := basket.ReadPartNote(note)
	d.Parts, d.Unlisted = []basket.CommittedPart{{PartID: part.PartID}}, len(part.Slots) == 0
	for _, slot := range part.Slots {
		if generationOf(int(slot)) <= max(d.Generation, d.LastLoss) {
			d.SoundSlots = append(d.SoundSlots, int(slot))
		}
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
	case e.Kind == table.Saved:
		return "the request's reply"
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
		whole.Unlisted = whole.Unlisted || d.Unlisted
		if whole.HasRemnant = whole.HasRemnant || d.HasRemnant; whole.SoundSlots == nil {
			whole.SoundSlots = d.SoundSlots
		}
	}
	return joined
}

// A Verdict is an operator's word on a Doubt, as a kv.Op for its home, where the parts' questions then find it. To apply, it
// must have the parts of every ensemble, since any other is released. Without parts, it only has a commit and remnants deleted.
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
	v.Contradicted = fate != marks.Lost && len(v.Parts) > 0 && v.Apply != (fate == marks.Committed)
	switch {
	case fate != marks.Lost:
	case !v.Apply || len(v.Parts) == 0:
		decisions.Dismiss(v.ID[:])
	default:
		decisions.Commit(v.ID[:], v.AppendNote(nil))
	}
}
