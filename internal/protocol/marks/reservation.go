package marks

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Reserve has the next Mark treat an absent key as written, so that nobody can read it.
func (ps Parts) Reserve(key []byte) { ps.Change(table.Entry{Key: key}) }

// Redeem releases a part, and reports whether it was there. Unlike Settle, it leaves the rest of the write under every limit.
func (ps Parts) Redeem(id []byte) bool {
	_, exists := ps.Load(table.HiddenName(table.PartForm, id))
	if urgency := ps.Urgency(); exists {
		ps.Settle(id, false)
		ps.SetUrgency(urgency)
	}
	return exists
}
