package kv

import (
	"cmp"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file has what the tickets do for a request with a late part (basket/late.go).

// IsShortOfRoom reports whether a write of the client's may be refused for that. Only marks can claim room before a request is decided.
func (tx *Txn) IsShortOfRoom() bool {
	return tx.basis.Cramped || tx.Pass.Cramped || tx.Pass.Standing != room.WithinShare
}

// MayRunLate reports whether a decision may run clauses here, and a request's key be marked for its reply.
func (tx *Txn) MayRunLate() bool { return tx.basis.InUse >= compat.V4 && !tx.IsShortOfRoom() }

// RunLate calls a function that runs those clauses. They meet locks as any request's do.
func (h Home) RunLate(run func()) {
	h.passesLocks, h.ranLate = false, true
	run()
	h.passesLocks = true
}

// PassableUntil returns for how long reads may pass the transaction's write, given its request's deadline. A request across slots
// takes effect when its deciding write starts, and no lock keeps a read from the keys of a late part.
func (tx *ticketing) PassableUntil(deadline mono.Time) mono.Time {
	if tx.ranLate {
		return 0
	}
	return deadline
}

// PassLock lets the transaction mark a request's key, and reports whether the attempt's ticket has that locked.
func (tx *Txn) PassLock(a Attempt, key []byte) bool {
	if t := tx.basis.Tickets.ticketOf(a); t != nil && t.locks && t.key == string(key) && tx.basis.InUse >= compat.V4 {
		tx.passes = t
	}
	return tx.passes != nil
}

// Draft is Keep for a reply that is to be marked, and kept only from when it is settled. Its timer must not end under the mark,
// so it is a day longer.
func (r Replies) Draft(request []byte, of table.Fingerprint, reply []byte, keep time.Duration) {
	r.Keep(request, of, reply, keep+basket.MaxKeep)
	r.draftKeep = keep
}

// ReplyLasts returns for how long a reply that the transaction saves or drafts will take room.
func (tx *Txn) ReplyLasts(reply *table.Entry) time.Duration {
	return cmp.Or(tx.draftKeep, time.Duration(tx.Left(reply.Expiry))*time.Microsecond)
}

// DropTicket has the transaction drop the attempt's, if it has one here.
func (tx *Txn) DropTicket(a Attempt) {
	if tx.basis.Tickets.ticketOf(a) != nil {
		tx.act, tx.attempt = dropsTicket, a
	}
}
