package kv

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
	if e.isMark() {
		m := readMark(e)
		m.base, _ = h.Renewed(m.base, first)
		m.intent, _ = h.Renewed(m.intent, first)
		return m.entry(first), true
	}
	if e.form() == poolForm {
		r := e.fields()
		r.Bytes()
		head := slices.Clone(e.Value[:len(e.Value)-r.Len()])
		r.Uint()
		e.Value = append(codec.AppendUint(head, first), r.Rest()...)
	}
	e.Version = first
	return e, true
}
