package kv

import (
	"errors"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// Raw is a transaction's view of the entries as they are stored. It passes by the checks that keep commands from
// damaging marks, pools and saved replies, so it is not for commands.
type Raw struct{ *Txn }

var errDrafted = errors.New("the command cannot share a transaction with a script")

// Basis returns what the transaction was begun with. A draft's has no keys, so a draft refuses whoever asks.
func (r Raw) Basis() *Basis {
	if r.draft != nil {
		r.refuse(errDrafted)
	}
	return &r.basis
}

// Pools returns the transaction's view of those.
func (r Raw) Pools() Pools { return Pools(r) }

// Load is Get for the entry as it is stored, and not as it is Shown.
func (r Raw) Load(key []byte) (table.Entry, bool) { return r.load(key) }

// Change sets or deletes an entry of any kind.
func (r Raw) Change(e table.Entry) { r.change(e) }

// DeleteLater asks the leader to delete a hidden entry along with a later write. It may forget to.
func (r Raw) DeleteLater(name []byte) { r.leftover = name }

// Leftover returns what DeleteLater was given, or nil.
func (r Raw) Leftover() []byte { return r.leftover }

// An AppliedPart is the id of a part that a transaction applies, and its position or zero.
type AppliedPart struct {
	ID       []byte
	Position table.Seq
}

// NoteApplied tells the ensemble's feeds, if it has any, of one.
func (r Raw) NoteApplied(part AppliedPart) {
	if r.basis.Keys.Records().Feeds > 0 {
		r.applied = append(r.applied, part)
	}
}

// Applied returns those parts.
func (r Raw) Applied() []AppliedPart { return r.applied }

// NameRequest tells the feeds which request the transaction decides, if it does not save that one's reply.
func (r Raw) NameRequest(key []byte) { r.request = key }

// NamedRequest returns what NameRequest was given, or nil.
func (r Raw) NamedRequest() []byte { return r.request }

// Changed returns the transaction's own change of a key, or nil. It is valid until the next change.
func (r Raw) Changed(key []byte) *table.Entry {
	if at := r.find(key); at >= 0 {
		return &r.changes[at]
	}
	return nil
}

// Ended reports whether an entry's timer has run out, and advances the horizon if that is needed to say so.
func (r Raw) Ended(e table.Entry) bool { return r.ended(e) }

// Refuse gives a reason for TakeRefusal.
func (r Raw) Refuse(why error) { r.refuse(why) }

// SetUrgency is Urge, but may lower the urgency too.
func (r Raw) SetUrgency(u Urgency) { r.urgency = u }

// Retakes reports whether the transaction has deleted a claim, and taken an equal one under the same key.
func (r Raw) Retakes(key []byte) bool { return r.retaken[string(key)] }

// WaitToMark blocks the transaction until it can mark a key, either to change it or to keep it as it is.
func (r Raw) WaitToMark(key []byte, writes bool) {
	if writes {
		r.block(key, marking)
	} else {
		r.block(key, writing)
	}
}

// WaitForClaims blocks the transaction if any claim of a pool is marked.
func (r Raw) WaitForClaims(stored table.Entry) {
	var p pool
	if p.read(r.Txn, stored); p.isUndecided() {
		r.block(stored.Key, inPool)
	}
}
