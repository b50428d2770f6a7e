package kv

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Pools is a transaction's view of pools and their claims.
type Pools struct{ *Txn }

// NoCapacity is the capacity in a take that is not to make its pool.
const NoCapacity = -1

var (
	errNotPool       = errors.New("the key is not a pool")
	errOtherCapacity = errors.New("the pool exists with another capacity than OF gives")
	errOtherClaim    = errors.New("the claim's key exists, but is not a claim of that amount from that pool")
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
func (ps Pools) Existing(poolKey, key []byte, amount int64) (version table.Seq, left int64, found bool) {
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
	return e.Version, max(p.left(), 0), true
}

// Take makes a claim under a key that has been found absent, or reports false if too few are left.
func (ps Pools) Take(poolKey, key []byte, amount, capacity int64, timer table.Timer) (left int64, taken bool) {
	var p pool
	if !p.open(ps.Txn, poolKey) {
		return 0, false
	}
	if p.expect(capacity); amount > p.left() {
		if amount <= p.left()+p.mayReturn() {
			ps.blockTake(poolKey, amount)
		}
		return 0, false
	}
	ps.basis.Queue.noteTake(ps.Txn, poolKey, amount, p.left()-amount)
	if _, found := ps.protected(key); found {
		ps.block(key, marking)
	}
	value := append(make([]byte, 0, 24+len(poolKey)), byte(table.ClaimForm))
	value = append(codec.AppendInt(codec.AppendInt(appendDecimal(value, amount), amount), p.capacity), poolKey...)
	ps.noteRetake(key, value)
	e := table.Entry{Key: key, Value: value, Version: ps.basis.Next, Expiry: ps.claimTimer(timer), Kind: table.Pooled}
	if ps.change(e); ps.skipsSums {
		return p.left() - amount, true
	}
	p.count(e, amount, firmStake)
	p.version = ps.Version()
	p.save()
	return p.left(), true
}

// SkipSums leaves the pools as they are when a command changes a claim. It is for one change that will be rolled back.
func (ps Pools) SkipSums() { ps.skipsSums = true }

// Agrees reports whether a take could give that capacity. If not, the transaction has refused or is blocked.
func (ps Pools) Agrees(key []byte, capacity int64) bool {
	var p pool
	if capacity != NoCapacity && p.open(ps.Txn, key) {
		p.expect(capacity)
	}
	return ps.refusal == nil && !ps.blocked
}

func (p *pool) expect(capacity int64) {
	switch {
	case !p.stored:
		p.capacity = capacity
	case capacity == p.capacity:
	case p.mayBeAbsent():
		p.tx.block(p.key, anyMark)
	case capacity != NoCapacity:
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
	return table.Duration(max(elapsed.Time(t.End()), ps.Present())).Unreserved()
}

// replace stores a change of a key that is or becomes a claim.
func (ps Pools) replace(old, e table.Entry) {
	e.Expiry = ps.claimTimer(e.Expiry)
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
			if p.save(); !p.open(ps.Txn, c.Pool) {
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
		soonest := m.Base
		if due := m.Due().Elapsed; due != neverDue {
			soonest.Expiry = table.DueAt(due)
		}
		count(soonest, sign, markedStake)
		if m.ChangesValue() {
			count(m.Base, sign, freeingStake)
			count(m.Intent, sign, takingStake)
		}
	}
	countAll(e, +1) // This comes first, so that a pool is not left without claims in between.
	countAll(old, -1)
	p.save()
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
	// lasting is false if OF has made the pool.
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
}

// open reads a pool, which may be absent. It reports false if the transaction has refused or is blocked instead.
func (p *pool) open(tx *Txn, key []byte) bool {
	*p = pool{}
	switch e, present := tx.load(key); {
	case !present:
		p.tx, p.key, p.held = tx, key, newLedger(tx, key)
	case e.IsPool():
		p.read(tx, e)
	case e.IsMark():
		tx.block(key, marking)
	default:
		tx.refuse(errNotPool)
	}
	return p.tx != nil
}

func (p *pool) read(tx *Txn, e table.Entry) {
	p.tx, p.key, p.stored, p.held = tx, e.Key, true, newLedger(tx, e.Key)
	r := p.readSums(e)
	p.held.read(&r)
}

// readSums decodes all but the ledger, which it returns.
func (p *pool) readSums(e table.Entry) codec.Reader {
	r := e.Fields()
	r.Bytes()
	p.version, p.capacity, p.lasting, p.sold = table.Seq(r.Uint()), r.Int(), r.Bool(), r.Int()
	p.marked, p.freeing, p.markedDue, p.taking = r.Int(), r.Int(), elapsed.Time(r.Int()), r.Int()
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
	var room [256]byte
	b := appendDecimal(append(room[:0], byte(f)), p.capacity)
	b = codec.AppendInt(codec.AppendBool(codec.AppendInt(codec.AppendUint(b, p.version), p.capacity), p.lasting), p.sold)
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(codec.AppendInt(b, p.marked), p.freeing), p.markedDue), p.taking)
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

// left returns what is left however the undecided requests end, and mayReturn how much more may be.
func (p *pool) left() int64 { return p.capacity - p.firm() - p.marked - p.taking }

func (p *pool) mayReturn() int64 {
	if p.markedDue != 0 && p.markedDue <= p.held.present {
		return p.taking + p.marked
	}
	if p.markedDue != 0 {
		p.tx.noteClaimDue(p.markedDue)
	}
	return p.taking + p.freeing
}
