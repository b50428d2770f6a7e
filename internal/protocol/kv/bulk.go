package kv

import (
	"bytes"
	"errors"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is what an import and a delete do to one key. Both pass guards, and wait for marks and locks.

// An Item is a string, a pool or a claim, apart from any ensemble.
type Item struct {
	Key []byte
	// Form is zero for a string, and otherwise table.PoolForm or table.ClaimForm.
	Form table.Form
	// These are a string's.
	Value   []byte
	Guarded bool
	Reserve int
	// Capacity is a pool's, or the one with which a claim makes its pool. Used is how much of that pool may be taken, if that is more.
	Pool                   []byte
	Amount, Capacity, Used int64
	Timer                  table.Timer
}

// These are the reasons for which Put refuses.
var (
	errItemDiffers = errors.New("exists already, with another value or timer")
	errNoPool      = errors.New("is a claim, but its pool's key holds something else")
)

// Put writes an item with a fresh version. It leaves a key as it is if that equals the item, and reports so.
// It only adds a guard that such a key lacks, and refuses any other key that exists. The caller must check for Blocked first,
// and that something is LeftFor a claim.
func (r Raw) Put(item *Item) (wasThere bool, err error) {
	old, present := r.load(item.Key)
	switch {
	case !r.mayChange(item.Key):
	case old.IsMark():
		r.block(item.Key, marking)
	case present && item.equals(old):
		if item.Guarded && isUnguarded(old) {
			old.Guarded = true
			r.change(old)
		}
		return true, nil
	case item.Form == table.PoolForm && (!present || IsMadeByATake(old)): // Its claims may have come first.
		r.Pools().SetCapacity(item.Key, item.Capacity)
	case present:
		return false, errItemDiffers
	case r.basis.Horizon.Ends(table.Entry{Expiry: item.Timer}): // The other keys of its hold may have come earlier, and have ended since.
		r.depends = max(r.depends, r.basis.Horizon.Seq)
	case item.Form == table.ClaimForm:
		return false, r.Pools().putClaim(item)
	default:
		e := table.Entry{Key: item.Key, Value: item.Value, Version: r.basis.Next, Expiry: item.Timer, Guarded: item.Guarded}
		e.SetReserve(item.Reserve)
		r.change(e)
	}
	return false, nil
}

// equals lets only the guard differ, and the time that a duration has left. A hold may have the same value as its sale, so it must
// not pass for that.
func (item *Item) equals(stored table.Entry) bool {
	shown, _ := stored.Shown()
	sameTimer := item.Timer.IsDuration() == shown.Expiry.IsDuration() && (item.Timer.IsDuration() || item.Timer.End() == shown.Expiry.End())
	switch claim := table.ReadClaim(stored); {
	case item.Form == table.ClaimForm:
		return sameTimer && claim.Amount == item.Amount && bytes.Equal(claim.Pool, item.Pool)
	case item.Form == table.PoolForm && stored.IsPool():
		capacity, lasting := CapacityOf(stored)
		return lasting && capacity == item.Capacity
	}
	return sameTimer && item.Form == 0 && shown.Kind == table.Plain && bytes.Equal(shown.Value, item.Value)
}

// LastingCapacity returns that of a pool which has been given one, or false.
func (r Raw) LastingCapacity(key []byte) (int64, bool) {
	stored, _ := r.load(key)
	if stored = stored.Unmarked(); stored.IsPool() {
		return CapacityOf(stored)
	}
	return 0, false
}

// putClaim is a take, since the pool may lie outside the closed prefix, and be in use.
func (ps Pools) putClaim(item *Item) error {
	var p pool
	if !p.open(ps.Txn, item.Pool) {
		_ = ps.TakeRefusal()
		return errNoPool
	}
	if !p.stored {
		p.capacity = item.Capacity
	}
	if p.taking > 0 && p.used()+item.Amount > p.takingUpTo {
		ps.block(p.key, taking)
	}
	asTaken := pool{key: p.key, capacity: item.Capacity}
	e := table.Entry{Key: item.Key, Value: asTaken.claimFor(item.Amount), Version: ps.basis.Next, Expiry: ps.claimTimer(item.Timer), Kind: table.Pooled}
	ps.change(e)
	p.count(e, item.Amount, firmStake)
	p.version = ps.Version()
	p.save()
	return nil
}

// AllKeys returns the table, without this transaction's own changes. The result waits for every write so far.
func (r Raw) AllKeys() *table.Table {
	r.depends = r.basis.Next - 1
	return r.basis.Keys
}

// LeftFor returns how much more could be taken from the pool of a claim that has just been Put.
func (r Raw) LeftFor(claim *Item) int64 {
	var p pool
	p.open(r.Txn, claim.Pool)
	return max(p.capacity, p.liftedTo, claim.Used) - p.used()
}

// Purge deletes a string or a claim. It makes a pool end with its last claim, so the two may come in any order.
func (r Raw) Purge(key []byte) {
	stored, present := r.load(key)
	var p pool
	switch {
	case !present:
	case stored.IsMark():
		r.block(key, marking)
	case !stored.IsPool():
		r.On(Conditional).Delete(key)
	case r.mayChange(key) && p.open(r.Txn, key):
		p.lasting = false
		p.save()
	}
}
