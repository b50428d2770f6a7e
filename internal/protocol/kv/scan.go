package kv

import (
	"cmp"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// Names is a transaction's view of which keys there are.
type Names struct {
	*Txn
	// Wanted, unless nil, is false for keys that the caller will leave out. It is asked under a lock, but only of few.
	Wanted func(key []byte) bool
	// Reaches, unless nil, is false for a job none of whose keys the caller wants. Any other job has the scan refused.
	Reaches func(Job) bool
}

// Scan is Names.Scan for a caller that wants every key.
func (tx *Txn) Scan(cursor, limit int, visit func(table.Entry)) (next, left int) {
	return Names{Txn: tx}.Scan(cursor, limit, visit)
}

// Scan is Table.Scan over the keys that are present, without this transaction's own changes. Keys
// that have ended count towards the limit; left is what remains of it. The result waits for every
// write so far. A marked key is visited as it was.
func (ns Names) Scan(cursor, limit int, visit func(table.Entry)) (next, left int) {
	tx := ns.Txn
	tx.depends, left = tx.basis.Next-1, limit
	tx.closedBy = tx.basis.Closed.Find(func(j Job) bool {
		return (ns.Reaches == nil || ns.Reaches(j)) && tx.basis.Closed.Of(j.Prefix, tx.Pass.Early) != nil
	})
	next = tx.basis.Keys.Scan(cursor, limit, func(e table.Entry) {
		left--
		inDoubt := tx.mayComeOrGo(&e)
		if (inDoubt || tx.basis.holdsBack(e.Expiry)) && ns.Wanted != nil && !ns.Wanted(e.Key) {
			return
		}
		if inDoubt {
			// Only a written mark is surely as new as its version.
			since := table.Seq(1)
			if e.IsMark() && table.ReadMark(e).IsWritten() {
				since = e.Version
			}
			tx.passedMark = min(cmp.Or(tx.passedMark, since), since)
		}
		present := e.Expiry == 0 || !tx.ended(e)
		if e, shown := e.Shown(); present && shown {
			visit(e)
		}
	})
	return next, left
}

// mayComeOrGo reports whether it hangs on an undecided request if the key is present.
func (tx *Txn) mayComeOrGo(e *table.Entry) bool {
	if e.Kind == table.Plain {
		return false
	}
	var p pool
	if p.readIfFragile(*e) {
		if p.read(tx, e.Unmarked()); p.mayBeAbsent() {
			return true
		}
	}
	if !e.IsMark() {
		return false
	}
	m := table.ReadMark(*e)
	_, was := m.Base.Shown()
	_, willBe := m.Intent.Shown()
	return m.IsWritten() && was != willBe || tx.basis.Now.Reaches(m.Due())
}

// PassedMark returns a seq no later than that of any mark that a Scan has taken as it was, although its key may have come or gone. It is zero if there is none.
func (f *findings) PassedMark() table.Seq { return f.passedMark }
