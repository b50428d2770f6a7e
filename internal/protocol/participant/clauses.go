// Package participant is an ensemble's side of CAS.DO: it runs the clauses of one slot, answers a basket.Coordinator, and
// settles what one has abandoned. Each of its steps is a function of a transaction.
package participant

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Do runs a request whose keys are all in one slot.
func Do(tx *kv.Txn, r *basket.Request) basket.Result {
	saving := basket.Saving{Fingerprint: r.Fingerprint(), Keep: r.Keep, NamedLoss: kv.Replies{Txn: tx}.LastLoss()}
	if saved, found := savedResult(tx, r.Key, &saving); found {
		return saved.Result
	}
	result := run(tx, ownTerms(tx, r.Terms, r.Clauses), r.Clauses)
	result.Found = nil
	saveResult(tx, r.Key, &saving, &result)
	return result
}

// Domain is the first byte of the fingerprint of every saved basket.Result, and of no other reply's. A coordinator
// chooses the rest, and so could otherwise have a result read as the reply to an ONCE.
const Domain = 0

// savedResult also returns one, with an error, if the request's key holds anything else.
func savedResult(tx *kv.Txn, request []byte, d *basket.Saving) (_ basket.Ruling, found bool) {
	if d.Keep == 0 {
		return basket.Ruling{}, false
	}
	d.Fingerprint[0] = Domain
	saved, found := kv.Replies{Txn: tx}.Find(request, d.Fingerprint)
	if err := tx.TakeRefusal(); err != nil {
		return basket.Ruling{Standing: basket.Superseded, Result: basket.Result{Error: err.Error()}}, true
	}
	result, outdated := readSaved(kv.Replies{Txn: tx}, saved, d.NamedLoss)
	if outdated {
		return basket.Ruling{Standing: basket.Outdated, Result: result}, found
	}
	return basket.Ruling{Standing: basket.Superseded, Result: result}, found
}

// saveResult follows a savedResult that has found none.
func saveResult(tx *kv.Txn, request []byte, d *basket.Saving, result *basket.Result) {
	if d.Keep > 0 {
		var room [128]byte
		kv.Replies{Txn: tx}.Keep(request, d.Fingerprint, datingOf(tx, d).append(result.Append(room[:0])), d.Keep)
	}
}

// ownTerms returns what some clauses earn by themselves, of the terms that their request's words show.
func ownTerms(tx *kv.Txn, terms basket.Terms, clauses []basket.Clause) basket.Terms {
	valueCounts := func(key []byte) bool { return tx.TermsByValue(key) == kv.Conditional }
	terms.Conditional = terms.Conditional && basket.ChecksWhatItWrites(clauses, valueCounts)
	return terms
}

// run applies all the clauses or, if any fails, none. It then names the first that does.
func run(tx *kv.Txn, terms basket.Terms, clauses []basket.Clause) (result basket.Result) {
	passed := 0
	for deletes := false; passed < len(clauses); passed++ {
		c := &clauses[passed]
		result.NeedsClaims = result.NeedsClaims || needsClaims(tx, c)
		// A pool that a take has made ends with its last claim. Marks could not make it again with another capacity.
		if !holds(tx, c) || deletes && c.Verb == basket.Take && !(kv.Pools{Txn: tx}).Pin(c.Pool, c.Limit) {
			break
		}
		deletes = deletes || c.Verb == basket.Delete
	}
	defer kv.Pools{Txn: tx}.Unpin()
	before, unmet := tx.Save(), tx.TakeRefusal()
	for i := range clauses {
		on := kv.Conditional // A failed check is the answer even if a write of a guarded key comes before it.
		if passed == len(clauses) {
			on = termsOf(clauses, i, terms.Conditional)
		}
		ok, err := i < passed && apply(tx, &clauses[i], on, &result), tx.TakeRefusal()
		if i == passed {
			err = unmet
		}
		if err != nil || !ok {
			tx.RollBack(before)
			if result = (basket.Result{Failed: i + 1, Left: result.Left, NeedsClaims: result.NeedsClaims}); err != nil {
				result.Error = err.Error()
			}
			return result
		}
	}
	// This comes last, so that a request may write one key twice.
	for i := range clauses {
		// A counter stays as it was, since every request must be able to add to it.
		if c := &clauses[i]; terms.Guards && c.Verb.Writes() && c.Verb != basket.Increment {
			tx.Guard(c.Key)
		}
		if c := &clauses[i]; c.Verb == basket.Set && c.Number > 0 {
			tx.Reserve(c.Key, int(c.Number))
		}
	}
	return result
}

// needsClaims reports whether a clause might fare otherwise if some pool had ended with its last claim.
func needsClaims(tx *kv.Txn, c *basket.Clause) bool {
	if c.Verb == basket.Take {
		return kv.Pools{Txn: tx}.LastsByItsClaims(c.Pool, c.Capacity)
	}
	return !c.Verb.Writes() && !c.Verb.Finds() && kv.Pools{Txn: tx}.LastsByItsClaims(c.Key, basket.NoCapacity)
}

// holds reports false for a check that fails.
func holds(tx *kv.Txn, c *basket.Clause) bool {
	switch c.Verb {
	case basket.IfVersion:
		e, _ := tx.Get(c.Key)
		return e.Version == table.Seq(c.Number)
	case basket.IfEqual:
		e, present := tx.Get(c.Key)
		return present && bytes.Equal(e.Value, c.Value)
	}
	return true
}

// termsOf returns those of one of a slot's clauses, whose checks all hold. A key's check is in its own slot, so its sender has no say in that.
func termsOf(clauses []basket.Clause, i int, conditional bool) kv.Terms {
	c := &clauses[i]
	has := func(clauses []basket.Clause, verb basket.Verb) bool {
		for j := range clauses {
			if clauses[j].Verb == verb && bytes.Equal(clauses[j].Key, c.Key) {
				return true
			}
		}
		return false
	}
	switch {
	case !c.Verb.Writes() || c.Verb == basket.Take:
	case conditional && (has(clauses, basket.IfEqual) || has(clauses, basket.IfVersion)):
		return kv.Conditional
	case conditional || has(clauses[:i], basket.Take): // A claim that an earlier clause has taken is the request's own.
		return kv.Accompanying
	case c.Verb == basket.Persist:
		return kv.Retiming
	}
	return kv.Blind
}

func apply(tx *kv.Txn, c *basket.Clause, terms kv.Terms, result *basket.Result) (ok bool) {
	var old table.Entry
	w := tx.On(terms)
	switch c.Verb {
	case basket.IfVersion, basket.IfEqual:
		return true
	case basket.Read, basket.Exists:
		result.Found = append(result.Found, find(tx, c))
		return true
	case basket.Delete:
		result.Found = append(result.Found, basket.Found{Present: w.Delete(c.Key)})
		result.Versions = append(result.Versions, 0)
		return true
	case basket.Set:
		if old.Expiry, ok = Timer(tx, c), true; c.KeepsTimer {
			old, _ = tx.Get(c.Key)
		}
		w.Set(c.Key, c.Value, old.Expiry)
	case basket.Expire, basket.Persist:
		if old, ok = tx.Get(c.Key); ok {
			w.Set(c.Key, old.Value, Timer(tx, c))
		}
	case basket.Take:
		if _, exists := tx.Get(c.Key); !exists {
			var left int64
			if left, ok = (kv.Pools{Txn: tx}).Take(c.Pool, c.Key, c.Number, c.Limit, Timer(tx, c)); !ok {
				left = basket.TooFew
			}
			result.Left = append(result.Left, left)
		}
	case basket.Resize:
		ok = w.Resize(c.Key, c.Number, c.Limit)
	case basket.Increment:
		result.Versions = append(result.Versions, uint64(increment(tx, w, c)))
		return true
	}
	result.Versions = append(result.Versions, uint64(tx.Version()))
	return ok
}

var errCounter = errors.New("INCRBY needs a key that is absent or holds an integer, whose size is below 2^53 before and after")

// increment returns the key's new value, or has the transaction refuse.
func increment(tx *kv.Txn, w kv.Writer, c *basket.Clause) int64 {
	old, present := tx.Get(c.Key)
	n, isCounter := basket.ParseCounter(old.Value)
	if !present {
		n, isCounter = 0, true
	}
	if n += c.Number; !isCounter || max(n, -n) > basket.MaxAmount {
		kv.Raw{Txn: tx}.Refuse(errCounter)
	}
	w.Set(c.Key, strconv.AppendInt(nil, n, 10), old.Expiry)
	return n
}

func find(tx *kv.Txn, c *basket.Clause) basket.Found {
	e, present := tx.GetValue(c.Key)
	if c.Verb != basket.Read {
		e.Value = nil
	}
	return basket.Found{Present: present, Value: e.Value}
}

// Timer returns the one that a clause gives its key.
func Timer(tx *kv.Txn, c *basket.Clause) table.Timer {
	if c.Microseconds == 0 {
		return 0
	}
	return tx.After(c.Microseconds)
}
