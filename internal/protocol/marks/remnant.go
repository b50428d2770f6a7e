package marks

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Remnants is a transaction's view of those.
//
// If a home's data is lost, a part that is still marked cannot tell whether a missing one was applied, or was never prepared.
// So an apply leaves a remnant, in the same write. It is discharged once all the request's parts are applied.
type Remnants struct{ kv.Raw }

// RemnantsOf returns that view.
func RemnantsOf(tx *kv.Txn) Remnants { return Remnants{kv.Raw{Txn: tx}} }

// Leave stores the remnant of an attempt.
func (rs Remnants) Leave(id, note []byte) {
	value := append(append(make([]byte, 0, 1+len(note)), byte(table.RemnantForm)), note...)
	rs.Change(table.Entry{Key: table.HiddenName(table.RemnantForm, id), Value: value, Version: rs.Basis().Next, Kind: table.Marked})
}

// Discharge has the leader delete it along with a later write.
func (rs Remnants) Discharge(id []byte) {
	if e, stored := rs.Basis().Keys.Get(table.HiddenName(table.RemnantForm, id)); stored {
		rs.DeleteLater(e.Key)
	}
}

// Delete deletes it at once.
func (rs Remnants) Delete(id []byte) {
	if e, stored := rs.Load(table.HiddenName(table.RemnantForm, id)); stored {
		rs.Change(table.Entry{Key: e.Key})
	}
}
