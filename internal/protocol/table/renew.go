package table

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Renewed returns a stored entry with every version that clients can see raised to first, or false if it needs no change.
// A key that has ended keeps its version, since the horizon goes by that. So do the hidden entries.
func (h *Horizon) Renewed(e Entry, first Seq) (_ Entry, changed bool) {
	if e.Deletes() || e.Version >= first || IsReserved(e.Key) || h.Ends(e) {
		return e, false
	}
	if e.IsMark() {
		m := ReadMark(e)
		m.Base, _ = h.Renewed(m.Base, first)
		m.Intent, _ = h.Renewed(m.Intent, first)
		return m.Entry(first), true
	}
	if e.Form() == PoolForm {
		r := e.Fields()
		r.Bytes()
		head := slices.Clone(e.Value[:len(e.Value)-r.Len()])
		r.Uint()
		e.Value = append(codec.AppendUint(head, first), r.Rest()...)
	}
	e.Version = first
	return e, true
}
