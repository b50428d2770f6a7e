package kv

import "github.com/brightgate/tutti/internal/protocol/table"

// Urgency says which part of the budget for saved replies and marks a write may use.
type Urgency uint8

const (
	Ordinary Urgency = iota
	// Closing is that of a request that confirms or releases something, in this slot or another.
	Closing
	// Restoring is that of a restore, which the budget does not bind.
	Restoring
	// Settling is that of a write that carries out a decision. No limit may refuse it.
	Settling
)

// Urge raises the urgency of the transaction's write.
func (tx *Txn) Urge(u Urgency) { tx.urgency = max(tx.urgency, u) }

// Urgency returns that of the transaction's write.
func (tx *Txn) Urgency() Urgency { return tx.urgency }

// ChargeTo names the caller for whom a gateway has asked for the transaction's write.
func (tx *Txn) ChargeTo(caller uint32) { tx.caller = caller }

// Caller returns what ChargeTo was given, or zero.
func (tx *Txn) Caller() uint32 { return tx.caller }

// NoteEffect is for a step of a request across slots, whose own changes do not show what that does.
func (tx *Txn) NoteEffect(e table.Effect) { tx.effect |= e }

// NotedEffect joins all that NoteEffect was given.
func (tx *Txn) NotedEffect() table.Effect { return tx.effect }
