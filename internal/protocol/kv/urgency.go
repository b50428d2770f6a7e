package kv

// Urgency says which part of the budget for saved replies and marks a write may use.
type Urgency uint8

const (
	Ordinary Urgency = iota
	// Cancelling is that of CAS.CANCEL, which has an allowance of its own in the reserve.
	Cancelling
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

// NoteMarks is for a write that marks keys. A request that is not conditional can end no hold that is guarded, in any slot.
func (tx *Txn) NoteMarks(conditional bool) { tx.marksBlindly = !conditional }

// MarksBlindly reports whether the write marks keys for such a request.
func (tx *Txn) MarksBlindly() bool { return tx.marksBlindly }
