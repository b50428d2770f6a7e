package kv

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Draft is a transaction that is worked out ahead, outside every lock, because that may take long.
// It fetches each key as it needs it, so what it sees may be a mixture of instants, and nothing of
// it may be shown. ApplyTo then reads the same keys again in one step. If none differs, the draft
// is exactly what a run within that step would have made, but for a clock that was read earlier.
// If it has shown that clock, its keys must also be as they were then. A draft that was blocked
// has left work undone, so it never stands, even if what blocked it has gone.
type Draft struct {
	// Txn has no Stamp, Scan, Census or Restore.
	Txn
	// Borrow may be set after Start. Spend then gives it all the bytes so far, and refuses unless it finds memory for them.
	Borrow func(bytes int) bool

	peek func(Op)
	// gate is what StartBehind was given.
	gate <-chan struct{}
	// reads holds what was fetched, in order. An absent key has only its name.
	reads []table.Entry
	// revokes has the places in reads before which revokeTicket was called.
	revokes []int
	// blind has the keys that were written without being read, in the belief that they were not protected.
	blind [][]byte
	// running has the keys under marks whose timers the draft has judged by its own clock, and found not to have ended.
	running []table.Entry
	// holdsUntil is when the first claim is due that the draft has counted.
	holdsUntil elapsed.Time
	// led is false if some peek found no leader here.
	led bool
	// showedVersion is set if the version that the write would get may have been seen.
	showedVersion bool
	// deletesAt is the position of the leader's Deletes at the start. SawLater is set if a key had changed between then and its fetch.
	deletesAt int
	sawLater  bool
}

// Start begins a draft, and reports whether there is a leader to read from. Peek must either run its
// op on the leader's latest state, uncommitted writes included, and then throw the transaction away,
// or else not run it at all.
func (d *Draft) Start(peek func(Op)) bool { return d.StartBehind(nil, peek) }

// StartBehind is Start for a run that other writes wait for until a channel is closed, unless that is nil. No key ends meanwhile.
func (d *Draft) StartBehind(gate <-chan struct{}, peek func(Op)) bool {
	*d = Draft{peek: peek, gate: gate, holdsUntil: neverDue}
	d.draft = d
	peek((*draftStart)(d))
	return d.led
}

// Detach lets go of the peek, once the draft is complete.
func (d *Draft) Detach() { d.peek, d.Borrow, d.overwritten = nil, nil, nil }

type draftStart Draft

func (d *draftStart) Run(tx *Txn) {
	d.basis, d.Pass = tx.basis.detached(), tx.Pass
	d.basis.Closed = nil // Only a fetch can tell whether a closed key holds a saved reply.
	if s := tx.basis.Standstill; s != nil && d.gate != nil {
		*s = Standstill{d.gate, tx.basis.Now.Elapsed + longestStandstill}
	}
	d.deletesAt = tx.basis.Deletes.begin()
	d.led, tx.errand = true, peeks
}

func (d *Draft) fetch(key []byte) (table.Entry, bool) {
	if !d.led {
		return table.Entry{}, false
	}
	d.reads = append(d.reads, table.Entry{Key: key})
	d.led = false
	d.peek((*draftFetch)(d))
	if e := d.reads[len(d.reads)-1]; !e.Deletes() {
		return e, true
	}
	return table.Entry{}, false
}

// fetchProtected is Txn.protected. A key that is only written may change meanwhile, as long as it does not become protected.
func (d *Draft) fetchProtected(key []byte) (table.Entry, bool) {
	reads := len(d.reads)
	if e, _ := d.fetch(key); isProtected(&e) {
		return e, true
	}
	d.reads = d.reads[:reads]
	d.blind = append(d.blind, key)
	return table.Entry{}, false
}

type draftFetch Draft

func (d *draftFetch) Run(tx *Txn) {
	(*Draft)(d).lendClocks(tx)
	wanted := &d.reads[len(d.reads)-1]
	tx.ticketing = d.ticketing
	*wanted, d.ticketing = (*Draft)(d).readIn(tx, len(d.reads)-1), tx.ticketing
	if tx.blocked {
		d.block(nil, 0) // The key is locked, or it is due but may not end yet.
	}
	d.closedBy = cmp.Or(d.closedBy, tx.closedBy)
	d.sawLater = d.sawLater || (*Draft)(d).changedSinceStart(&tx.basis, wanted.Key)
	d.led, tx.errand = true, peeks
}

// readIn makes one of the draft's reads in a transaction.
func (d *Draft) readIn(tx *Txn, i int) table.Entry {
	key := d.reads[i].Key
	if _, revokes := slices.BinarySearch(d.revokes, i); revokes {
		tx.revokeTicket(key)
	}
	if e, present := tx.load(key); present {
		return e
	}
	return table.Entry{Key: key}
}

// changedSinceStart reports whether a key may have been written, or have ended, since the draft read its clock.
func (d *Draft) changedSinceStart(now *Basis, key []byte) bool {
	e, stored := now.get(key, 0)
	if !stored {
		return now.Next != d.basis.Next && *now.Erasures.Of(key) >= d.basis.Next && now.Deletes.mayInclude(key, d.deletesAt)
	}
	ended := func(b *Basis) bool { return b.Horizon.Ends(e) || b.Now.Reaches(e.Expiry.Due()) }
	return e.Version >= d.basis.Next || ended(now) && !ended(&d.basis)
}

// Size returns how many keys ApplyTo reads and writes, and the bytes of their names and new values.
func (d *Draft) Size() (keys, bytes int) {
	for _, e := range d.reads {
		bytes += len(e.Key)
	}
	for _, e := range d.changes {
		bytes += len(e.Key) + len(e.Value)
	}
	return len(d.reads) + len(d.changes), bytes
}

// WaitsToWrite reports whether the draft was blocked by more than a plain read would be.
func (d *Draft) WaitsToWrite() bool {
	return slices.ContainsFunc(d.needs, func(n need) bool { return n.shuns != writing })
}

// OnlyRead reports whether the draft leaves ApplyTo nothing to do but to compare its reads.
func (d *Draft) OnlyRead() bool { return len(d.changes) == 0 && d.Valid() && !d.HandlesTicket() }

// ApplyTo makes the draft's reads and changes those of tx, and reports whether the draft still holds.
// If not, tx is left as it was begun.
func (d *Draft) ApplyTo(tx *Txn) bool {
	if d.closedBy != nil {
		tx.closedBy = d.closedBy
		return true
	}
	d.lendClocks(tx)
	holds := d.holdsIn(tx)
	if holds {
		d.writeTo(tx)
	}
	if !holds || d.blocked && !tx.blocked {
		tx.Begin(tx.basis)
		tx.errand, tx.needs = runsAgain, d.needs // Otherwise the next draft would be blocked too.
		return false
	}
	return true
}

// writeTo blocks tx if what the draft met is still there.
func (d *Draft) writeTo(tx *Txn) {
	for _, n := range d.needs {
		tx.block(n.key, n.shuns)
	}
	if tx.depends, tx.urgency = max(tx.depends, d.depends), d.urgency; d.advances {
		tx.advance()
	}
	for _, change := range d.changes {
		if !change.Deletes() {
			change.Version = tx.basis.Next
		}
		tx.mayChange(change.Key)
		tx.change(change)
	}
}

func (d *Draft) holdsIn(tx *Txn) bool {
	// Another epoch has another copy of the elapsed clock, by which the draft's timers could end early.
	if !d.led || d.basis.Epoch != tx.basis.Epoch || d.basis.LastLoss != tx.basis.LastLoss {
		return false
	}
	if d.showedVersion && d.basis.Next != tx.basis.Next {
		return false
	}
	if d.showedClock && (d.sawLater || slices.ContainsFunc(d.blind, func(key []byte) bool { return d.changedSinceStart(&tx.basis, key) })) {
		return false
	}
	// While the time of day is unknown, asking for it makes tx wait, as any transaction does.
	if d.needsWall && tx.Now() != 0 && d.basis.Now.Wall == 0 {
		return false
	}
	if d.holdsUntil <= (Pools{tx}).Present() || d.advances && tx.basis.Now.Elapsed < d.basis.Now.Elapsed {
		return false
	}
	for _, key := range d.blind {
		if _, found := tx.protected(key); found {
			return false
		}
	}
	for i, then := range d.reads {
		// The version alone would not do: that of a write which was never committed is used again.
		if now := d.readIn(tx, i); !now.Equal(then) {
			return false
		}
	}
	return !slices.ContainsFunc(d.running, tx.ended)
}

// noteVersion is called whenever a transaction gives away the version of its own write.
func (tx *Txn) noteVersion() {
	if tx.draft != nil {
		tx.draft.showedVersion = true
	}
}

// noteClaimDue is told when a claim is due that a transaction takes to be live.
func (tx *Txn) noteClaimDue(due elapsed.Time) {
	if tx.draft != nil {
		tx.draft.holdsUntil = min(tx.draft.holdsUntil, due)
	}
}

// BytesSet returns the total length of the values that have been set, even if they were set again.
func (d *Draft) BytesSet() int { return d.bytesSet }
