package participant

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file runs a request's late part in its deciding write, and keeps a reply that is away from its home (basket/late.go).

// runLate is for a decision that has its ticket. Unless the clauses have applied, it returns the ruling.
//
// The ticket is unspent, so no copy of the decision has committed under any leader. Its marks may go without the word of a quorum.
func runLate(home kv.Home, request []byte, d *basket.Decision, clauses []basket.Clause) (_ basket.Ruling, applied bool) {
	tx, away := home.Txn, d.Keep == 0
	// A loss may have taken the mark of the reply, and a cancel would then not have waited for this write.
	if !home.MayRunLate() || away && MayHaveLostItsHome(tx, d.Attempt) {
		return basket.Ruling{Standing: basket.Aborted}, false
	}
	turn, before := tx.TurnOf(d.Request(), d.Home, 0), tx.Save()
	var result basket.Result
	home.RunLate(func() { result = run(tx, d.Late.Terms, clauses) })
	refusal, isPremature := basket.Result{Error: result.Error}, false
	if result.Failed > 0 {
		refusal.Failed, isPremature = int(d.Late.Numbers[result.Failed-1]), d.Late.AfterDelete && clauses[result.Failed-1].FollowsDeletes()
	}
	if d.Late.AfterDelete && result.NeedsClaims {
		refusal, isPremature = basket.Result{}, true
	}
	switch {
	case tx.Blocked(): // It must not wait, since it has marks that the other may be waiting for.
		turn.ShowNothing()
		return basket.Ruling{Standing: basket.Aborted}, false
	case isPremature, away && !result.Applied():
		tx.RollBack(before)
		return basket.Ruling{Standing: basket.Declined, Result: refusal}, false
	case !result.Applied():
		home.Spend(true) // For a subscriber, it happens at this very write.
		tx.ChargeTo(d.Caller)
		saveResult(tx, request, &d.Saving, &refusal)
		return basket.Ruling{Standing: basket.Superseded, Result: refusal}, false
	}
	var effects table.Effects
	effects.Join(d.Effect)
	effects.Join(marks.PartsOf(tx).Basis().Keys.EffectOf(tx.Changes()))
	if d.Effect = effects.Sum(); away {
		kv.Raw{Txn: tx}.NameRequest(d.Late.RequestKey)
	}
	return basket.Ruling{}, true
}

// lockOf returns the attempt under which a slot has locked a request's key, for one whose home is elsewhere.
func lockOf(p basket.Part) kv.Attempt { return marks.AttemptOf(basket.Attempt{ID: p.ID, Home: p.Slot}) }

// draftReply saves one for a prepare to mark, or reports that the request's ticket has gone. The draft has its KEEP in place of
// the versions. After an operator's verdict it never gets those, so until then it counts as a reply from before a loss.
func draftReply(tx *kv.Txn, p *basket.Ballot) bool {
	if !tx.PassLock(lockOf(p.Part), p.RequestKey) {
		return false
	}
	if _, found := savedResult(tx, p.RequestKey, &p.Saving); found || tx.Blocked() {
		return false
	}
	var room [64]byte
	draft, when := basket.Result{Versions: []uint64{uint64(p.Saving.Keep.Microseconds())}}, datingOf(tx, &p.Saving)
	when.passed = true
	kv.Replies{Txn: tx}.Draft(p.RequestKey, p.Saving.Fingerprint, when.append(draft.Append(room[:0])), p.Saving.Keep)
	return true
}

// keepReply follows the settling of some parts, and saves the reply that one of their marks has held, if any. Its KEEP starts
// afresh, since the copies that came within that may have been waiting for the mark.
func keepReply(tx *kv.Txn, versions []uint64) {
	raw := kv.Raw{Txn: tx}
	for _, change := range tx.Changes() {
		stored, _ := raw.Basis().Keys.Get(change.Key)
		if m, found := stored.MarkedReply(); found && !raw.Ended(m.Intent) {
			reply := CompleteReply(m.Intent, versions, tx.After)
			reply.Version = cmp.Or(change.Version, tx.Version())
			raw.Change(reply)
		}
	}
}

// CompleteReply gives a draft its timer, and a commit's versions unless there are none. The timer is made from microseconds.
func CompleteReply(draft table.Entry, versions []uint64, timer func(int64) table.Timer) table.Entry {
	_, reply, _ := draft.SavedReply()
	r := codec.NewReader(reply)
	result, when := basket.ReadResult(&r), readDating(&r)
	draft.Expiry = timer(int64(slices.Max(append(result.Versions, 0)))).Unreserved()
	result.Versions, when.passed = versions, len(versions) == 0
	return withReply(draft, reply, &result, when)
}
