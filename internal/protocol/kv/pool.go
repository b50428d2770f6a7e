package kv

import (
	"bytes"
	"errors"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Pools is a transaction's view of pools and their claims.
type Pools struct{ *Txn }

// poolNotes is what a transaction remembers of its takes, beyond its changes. Nearly always its maps are nil.
type poolNotes struct {
	// retaken has the keys whose marks are to get MarkNotes.Retakes.
	retaken map[string]bool
	// limits has the one by which each new or resized claim was judged, unless that is its pool's capacity.
	limits map[string]int64
	// lifts has, for each pool, the highest MAX over its capacity by which a claim was granted.
	lifts map[string]int64
	// pinned has the capacities with which pools are made again, should the request delete their last claims.
	pinned map[string]int64
}

func note[V any](notes *map[string]V, key []byte, v V) {
	if *notes == nil {
		*notes = map[string]V{}
	}
	(*notes)[string(key)] = v
}

var (
	errNotPool       = errors.New("the key is not a pool")
	errOtherCapacity = errors.New("the pool exists with another capacity than OF gives; use MAX for a limit that may change")
	errNotClaim      = errors.New("the key is not a claim")
	errOtherClaim    = errors.New("the claim's key exists, but is not a claim of that amount from that pool")
	errOthersPool    = errors.New("GUARDED the key is a claim on a pool that starts with none of this user's prefixes, so nothing was changed")
)

// Sums is how a pool stands.
type Sums struct{ Capacity, Held, Sold int64 }

// Sums returns those of a pool, or false if it is absent.
func (ps Pools) Sums(key []byte) (Sums, bool) {
	var p pool
	if !p.open(ps.Txn, key) {
		return Sums{}, false
	}
	if p.isUndecided() {
		ps.block(key, anyMark)
	}
	return Sums{p.capacity, p.held.sum, p.sold}, p.stored
}

// RoughSums is Sums without waiting for undecided requests. It leaves their takes out, and counts the claims that they have marked as held.
func (ps Pools) RoughSums(key []byte) (Sums, bool) {
	var p pool
	e, _ := ps.load(key)
	if e = e.Unmarked(); e.IsPool() && ps.basis.SoldOut {
		p.readAsOf(ps.Txn, e, lastAdvance) // A page that shows what is left must not have claims end one by one (soldout.go).
	} else if e.IsPool() {
		p.read(ps.Txn, e)
	} else if !e.Deletes() {
		ps.refuse(errNotPool)
	}
	return Sums{p.capacity, p.held.sum + p.marked, p.sold}, p.lasting || p.firm()+p.marked > 0
}

// SetCapacity makes or changes a pool, which then lasts until it is deleted.
func (ps Pools) SetCapacity(key []byte, capacity int64) {
	var p pool
	if !p.open(ps.Txn, key) || !ps.mayChange(key) {
		return
	}
	if p.isUndecided() {
		ps.block(key, anyMark)
		return
	}
	p.capacity, p.lasting, p.version = capacity, true, ps.Version()
	p.save()
}

// Existing returns the version of a live claim, and what is left of its pool. The transaction refuses if the key
// holds anything but a claim of that amount from that pool.
func (ps Pools) Existing(poolKey, key []byte, amount int64, limit basket.Limit) (version table.Seq, left int64, found bool) {
	if _, present := ps.Get(key); !present {
		return 0, 0, false
	}
	e, _ := ps.load(key)
	e = e.Unmarked()
	var p pool
	if c := table.ReadClaim(e); c.Amount != amount || !bytes.Equal(c.Pool, poolKey) {
		ps.refuse(errOtherClaim)
	} else {
		p.open(ps.Txn, poolKey)
	}
	return e.Version, max(p.most(limit)-p.used(), 0), true
}

// Take makes a claim under a key that has been found absent, or reports false if too few are left.
func (ps Pools) Take(poolKey, key []byte, amount int64, limit basket.Limit, timer table.Timer) (left int64, taken bool) {
	var p pool
	if !p.openAsOf(ps.Txn, poolKey, ps.waitingSince()) {
		return 0, false
	}
	p.expect(limit)
	if left, taken = p.grant(key, amount, limit); !taken {
		return 0, false
	}
	if _, found := ps.protected(key); found {
		ps.block(key, marking)
	}
	value := p.claimFor(amount)
	ps.noteRetake(key, value)
	e := table.Entry{Key: key, Value: value, Version: ps.basis.Next, Expiry: ps.claimTimer(timer), Kind: table.Pooled}
	if ps.change(e); ps.skipsSums {
		return left, true
	}
	p.count(e, amount, firmStake)
	p.version = ps.Version()
	p.save()
	return left, true
}

// grant reports whether a claim may have so much more, and what is left then.
func (p *pool) grant(claim []byte, amount int64, limit basket.Limit) (left int64, granted bool) {
	most := p.most(limit)
	if left = most - p.used() - amount; left < 0 {
		p.tx.foundTooFew = p.tx.foundTooFew || p.lasting
		if left+p.mayReturn() >= 0 {
			p.tx.blockTake(p.key, amount)
		}
		return 0, false
	}
	// An undecided take may come after this one in the history, and must then still be within its own limit.
	if p.taking > 0 && p.used()+amount > p.takingUpTo {
		p.tx.block(p.key, taking)
	}
	if most != p.capacity {
		note(&p.tx.limits, claim, most)
	}
	if most > p.capacity && p.tx.basis.InUse >= compat.V4 {
		note(&p.tx.lifts, p.key, max(most, p.tx.lifts[string(p.key)]))
	}
	p.tx.basis.Queue.noteTake(p.tx, p.key, amount, left)
	return left, true
}

// most returns how much may be used after a take. MAX lifts no capacity that POOL.SET has given.
func (p *pool) most(limit basket.Limit) int64 {
	if !limit.IsOwn || p.lasting && p.capacity < limit.Capacity {
		return p.capacity
	}
	return limit.Capacity
}

func (p *pool) claimFor(amount int64) []byte {
	value := append(make([]byte, 0, 24+len(p.key)), byte(table.ClaimForm))
	return append(codec.AppendInt(codec.AppendInt(appendDecimal(value, amount), amount), p.capacity), p.key...)
}

// Resize gives a claim another amount, and keeps its timer. It reports false if the claim is absent, or grows by more than is left.
// Otherwise it counts as a take, for marks and for the pool's version.
func (w Writer) Resize(key []byte, amount int64, limit basket.Limit) bool {
	ps := Pools{w.tx}
	if _, present := ps.Get(key); !present {
		return false
	}
	old, _ := ps.protected(key)
	c, e := table.ReadClaim(old), old
	e.Version = ps.basis.Next
	var p pool
	switch {
	case !ps.mayChange(key):
	case old.IsMark():
		ps.block(key, marking)
	case c.Amount == 0:
		ps.refuse(errNotClaim)
	case !ps.reaches(c.Pool):
		ps.refuse(errOthersPool)
	case w.terms < Accompanying:
		ps.refuse(errGuardedClaim)
	case amount == c.Amount:
		ps.replace(old, e)
	case !p.open(ps.Txn, c.Pool):
	default:
		asTaken := pool{key: p.key, capacity: p.capacity}
		if amount < c.Amount {
			note(&ps.limits, key, math.MaxInt64)
			asTaken.capacity = c.Capacity // A higher one could make it longer, which a full cluster refuses.
		} else if _, granted := p.grant(key, amount-c.Amount, limit); !granted {
			return false
		}
		e.Value, p.version = asTaken.claimFor(amount), ps.Version()
		p.save()
		ps.replace(old, e)
	}
	return true
}

// reaches reports whether the client may change a pool, as any change of one of its claims does.
func (ps Pools) reaches(pool []byte) bool {
	return ps.Pass.Prefixes == nil || ps.Pass.Prefixes.Cover(pool)
}

// SkipSums leaves the pools as they are when a command changes a claim. It is for one change that will be rolled back.
func (ps Pools) SkipSums() { ps.skipsSums = true }

// Pin sees to it that a later take finds a pool with its present capacity, or makes it with that, until Unpin. It reports
// whether the take's limit agrees. If not, the transaction has refused or is blocked.
func (ps Pools) Pin(key []byte, limit basket.Limit) bool {
	var p pool
	if limit.Capacity != basket.NoCapacity && p.open(ps.Txn, key) {
		if p.expect(limit); p.capacity != limit.Capacity {
			note(&ps.pinned, key, p.capacity)
		}
	}
	return ps.refusal == nil && !ps.blocked
}

// Unpin is for the end of a request.
func (ps Pools) Unpin() { ps.pinned = nil }

func (p *pool) expect(limit basket.Limit) {
	pinned, isPinned := p.tx.pinned[string(p.key)]
	switch capacity := limit.Capacity; {
	case !p.stored && isPinned && limit.IsOwn:
		p.capacity = pinned
	case !p.stored:
		p.capacity = capacity
	case capacity == p.capacity:
	case p.mayBeAbsent():
		p.tx.block(p.key, anyMark)
	case capacity != basket.NoCapacity && !limit.IsOwn:
		p.tx.refuse(errOtherCapacity)
	}
}

// stamp is Txn.stamp for a pool or a claim. A pool's version ignores releases, confirms and ends, but this must not.
func (ps Pools) stamp(shown table.Entry) table.Seq {
	stored, _ := ps.load(shown.Key)
	if stored = stored.Unmarked(); !stored.IsPool() {
		return shown.Version
	}
	sums, _ := ps.Sums(shown.Key)
	return table.Seq(xxh3.HashSeed(stored.Value, uint64(stored.Version)) + uint64(sums.Held))
}

func appendDecimal(b []byte, n int64) []byte {
	var digits [20]byte
	return codec.AppendBytes(b, strconv.AppendInt(digits[:0], n, 10))
}

// Present returns the time up to which claims have ended, or are about to.
func (ps Pools) Present() elapsed.Time {
	return max(ps.basis.Now.Elapsed, ps.basis.Horizon.Reach().Elapsed)
}

// claimTimer puts a timer off until after the horizon, which a new leader's clock may be a little behind. So a
// claim has ended exactly if the horizon has reached its time, whichever write made it, and a pool need keep only the times.
func (ps Pools) claimTimer(t table.Timer) table.Timer {
	if t == 0 {
		return 0
	}
	return t.NotBefore(ps.Present())
}

// replace stores a change of a key that is or becomes a claim.
func (ps Pools) replace(old, e table.Entry) {
	e.Expiry = ps.claimTimer(e.Expiry)
	if was := table.ReadClaim(old); table.ReadClaim(e).Amount < was.Amount {
		ps.basis.Queue.noteFree(ps.Txn, was.Pool)
	}
	if !ps.skipsSums {
		relied := ps.mayStrand(old, e)
		if ps.Recount(old, e); relied {
			ps.outlast(old)
		}
	}
	ps.change(e)
}

// A stake is one of the ways in which a claim counts in its pool.
type stake uint8

const (
	firmStake stake = iota
	markedStake
	freeingStake
	takingStake
)

// Recount brings the pools' sums in line with a change of one key. Every change of a claim but Take goes through here.
func (ps Pools) Recount(old, e table.Entry) {
	var p pool
	count := func(e table.Entry, sign int64, as stake) {
		c := table.ReadClaim(e)
		if c.Amount == 0 {
			return
		}
		if p.tx == nil || !bytes.Equal(p.key, c.Pool) {
			if p.save(); !p.openAsOf(ps.Txn, c.Pool, lastAdvance) {
				return
			}
			if !p.stored {
				p.capacity = c.Capacity
			}
		}
		p.count(e, sign*c.Amount, as)
	}
	countAll := func(e table.Entry, sign int64) {
		if !e.IsMark() {
			count(e, sign, firmStake)
			return
		}
		m := table.ReadMark(e)
		count(soonest(m), sign, markedStake)
		if m.ChangesValue() {
			count(m.Base, sign, freeingStake)
			count(m.Intent, sign, takingStake)
		}
	}
	countAll(e, +1) // This comes first, so that a pool is not left without claims in between.
	countAll(old, -1)
	if q := ps.basis.Queue; q != nil && old.IsMark() && !e.IsMark() {
		// Any key that is settled pays for the search of a few parts. A backlog would otherwise take the square of its length.
		const partsEach = 8
		if q.searched = max(q.searched-partsEach, 0); q.searched == 0 && p.markedDue != 0 && p.markedDue <= ps.Present() {
			p.redate(old.Key)
		}
	}
	p.save()
}

// soonest returns what a marked key held, with the first time at which it may end.
func soonest(m table.Mark) table.Entry {
	if due := m.Due().Elapsed; due != neverDue {
		m.Base.Expiry = table.DueAt(due)
	}
	return m.Base
}

// redate works markedDue out afresh, when a key has been settled. That time outlives the claim that set it for as long as marks overlap,
// and once it has passed, no taker can be refused. It stays as it is unless all the marked claims are found.
func (p *pool) redate(settled []byte) {
	found, seen := pool{tx: p.tx, key: p.key}, map[string]bool{string(settled): true}
	for part := range p.tx.basis.Queue.Parts {
		p.tx.basis.Queue.searched++
		for key := range table.KeysOfPart(part) {
			if e := found.tx.loadUntimed(key); e.IsMark() && !seen[string(key)] {
				seen[string(key)], e = true, soonest(table.ReadMark(e))
				if c := table.ReadClaim(e); c.Amount != 0 && bytes.Equal(c.Pool, found.key) {
					found.count(e, c.Amount, markedStake)
				}
			}
		}
	}
	if found.marked == p.marked {
		p.markedDue = found.markedDue
	}
}

// pool is a pool's entry, being read and changed.
type pool struct {
	// tx is nil unless it is open.
	tx     *Txn
	key    []byte
	stored bool

	capacity int64
	// version is the one that clients see, which changes with each take and each SetCapacity. It is zero if only undecided takes have made the pool.
	version table.Seq
	// lasting is false if a take has made the pool.
	lasting bool
	// sold and held are the claims without a mark: those without a timer, and those with one that has not ended.
	sold int64
	held ledger
	// marked is the claims with a mark, which do not end meanwhile, and freeing is those of them that may be deleted.
	// None is due before markedDue, which is zero if none has a timer.
	marked, freeing int64
	markedDue       elapsed.Time
	// taking is the claims that undecided requests will make.
	taking int64
	// takingUpTo is at most the least of the limits by which those were judged. Nobody else may use the pool beyond it meanwhile.
	takingUpTo int64
	// liftedTo is the highest MAX over its capacity by which a claim has been granted, or zero. Only an import goes by it.
	liftedTo int64
}

// The flags of a stored pool.
const (
	isLasting = 1 << iota
	// hasTakingUpTo is set unless that is the capacity, or nothing is being taken.
	hasTakingUpTo
	// isLifted is new in cluster version 4.
	isLifted
)

// open reads a pool, which may be absent. It reports false if the transaction has refused or is blocked instead.
func (p *pool) open(tx *Txn, key []byte) bool { return p.openAsOf(tx, key, tx.basis.Now.Elapsed) }

// lastAdvance is the time for a caller of openAsOf that shows nothing of the sums.
const lastAdvance elapsed.Time = 0

// openAsOf is open for a caller to whom the claims that have fallen due since some time need not have ended yet.
func (p *pool) openAsOf(tx *Txn, key []byte, t elapsed.Time) bool {
	*p = pool{}
	switch e, present := tx.load(key); {
	case !present:
		p.tx, p.key, p.held = tx, key, newLedger(tx, key)
	case e.IsPool():
		p.readAsOf(tx, e, t)
	case e.IsMark():
		tx.block(key, marking)
	default:
		tx.refuse(errNotPool)
	}
	return p.tx != nil
}

func (p *pool) read(tx *Txn, e table.Entry) { p.readAsOf(tx, e, tx.basis.Now.Elapsed) }

func (p *pool) readAsOf(tx *Txn, e table.Entry, t elapsed.Time) {
	p.tx, p.key, p.stored, p.held = tx, e.Key, true, newLedger(tx, e.Key)
	r := p.readSums(e)
	// Any other pool ends with its last claim, by the clock.
	if p.lasting && !tx.advances && tx.draft == nil {
		p.held.present = max(t, tx.basis.Horizon.Reach().Elapsed)
	}
	p.held.read(&r)
}

// readSums decodes all but the ledger, which it returns.
func (p *pool) readSums(e table.Entry) codec.Reader {
	r := e.Fields()
	r.Bytes()
	p.version, p.capacity = table.Seq(r.Uint()), r.Int()
	flags := r.Uint()
	p.lasting, p.sold = flags&isLasting != 0, r.Int()
	p.marked, p.freeing, p.markedDue, p.taking = r.Int(), r.Int(), elapsed.Time(r.Int()), r.Int()
	if p.takingUpTo = p.capacity; flags&hasTakingUpTo != 0 {
		p.takingUpTo = r.Int()
	}
	if flags&isLifted != 0 {
		p.liftedTo = r.Int()
	}
	return r
}

func (p *pool) save() {
	if p.tx == nil {
		return
	}
	if !p.lasting && p.firm() == 0 && !p.isUndecided() {
		p.tx.change(table.Entry{Key: p.key})
		return
	}
	f := table.PoolForm
	if p.version == 0 {
		f = table.UnbornPoolForm
	}
	var flags uint64
	if p.lasting {
		flags |= isLasting
	} else if p.liftedTo = max(p.liftedTo, p.tx.lifts[string(p.key)]); p.liftedTo > p.capacity {
		flags |= isLifted
	}
	if p.taking > 0 && p.takingUpTo != p.capacity {
		flags |= hasTakingUpTo
	}
	var room [256]byte
	b := appendDecimal(append(room[:0], byte(f)), p.capacity)
	b = codec.AppendInt(codec.AppendUint(codec.AppendInt(codec.AppendUint(b, p.version), p.capacity), flags), p.sold)
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(codec.AppendInt(b, p.marked), p.freeing), p.markedDue), p.taking)
	if flags&hasTakingUpTo != 0 {
		b = codec.AppendInt(b, p.takingUpTo)
	}
	if flags&isLifted != 0 {
		b = codec.AppendInt(b, p.liftedTo)
	}
	e := table.Entry{Key: p.key, Value: bytes.Clone(p.held.append(b)), Version: p.tx.basis.Next, Kind: table.Pooled}
	if !p.lasting && p.sold == 0 && !p.isUndecided() {
		e.Expiry = table.DueAt(p.held.last())
	}
	p.tx.change(e)
}

// count adds the amount of a claim, which is negative if that is going.
func (p *pool) count(e table.Entry, amount int64, as stake) {
	switch due := e.Expiry.Due().Elapsed; as {
	case firmStake:
		if p.version == 0 {
			p.version = p.tx.Version()
		}
		if e.Expiry == 0 {
			p.sold += amount
		} else {
			p.held.add(due, amount)
		}
	case markedStake:
		if p.marked += amount; p.marked == 0 {
			p.markedDue = 0
		} else if e.Expiry != 0 && (p.markedDue == 0 || due < p.markedDue) {
			p.markedDue = due
		}
	case freeingStake:
		p.freeing += amount
	case takingStake:
		limit, isOwn := p.tx.limits[string(e.Key)]
		if !isOwn {
			limit = p.capacity
		}
		if amount > 0 && (p.taking == 0 || limit < p.takingUpTo) {
			p.takingUpTo = limit
		}
		p.taking += amount
	}
}

func (p *pool) firm() int64 { return p.sold + p.held.sum }

func (p *pool) isUndecided() bool { return p.marked+p.taking > 0 }

// lastsUntil returns a time before which the pool does not end, however the undecided requests do.
func (p *pool) lastsUntil() elapsed.Time {
	if p.lasting || p.sold > 0 {
		return neverDue
	}
	return p.held.last()
}

// mayBeAbsent reports whether it is undecided if the pool exists.
func (p *pool) mayBeAbsent() bool { return !p.lasting && p.firm() == 0 && p.isUndecided() }

// used returns the most that is used however the undecided requests end, and mayReturn how much less may be.
func (p *pool) used() int64 { return p.firm() + p.marked + p.taking }

func (p *pool) mayReturn() int64 {
	if p.markedDue != 0 && p.markedDue <= p.held.present {
		return p.taking + p.marked
	}
	if p.markedDue != 0 {
		p.tx.noteClaimDue(p.markedDue)
	}
	return p.taking + p.freeing
}
