package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is what an ensemble does with an import's items. An export has every claim of its pools, so that those can be made whole.
// A claim that an import writes outside its prefix is only a copy. The export of that claim's own prefix knows better, and replaces it.

var errPoolIsShort = errors.New("is a claim, but its pool has too few left")

func (s *Step) isInside(key []byte) bool { return bytes.HasPrefix(key, s.order.Prefix) }

// put counts all durations from one time, so keys that ended together still do, however many writes they take.
func (s *Step) put(tx kv.Raw, held *kv.Closure, items []Item, timersFrom elapsed.Time) {
	others := kv.Closures{List: slices.DeleteFunc(slices.Clone(s.List), func(c kv.Closure) bool { return bytes.Equal(c.Prefix, s.order.Prefix) })}
	for _, item := range items {
		if item.Timer.IsDuration() {
			item.Timer = table.Duration(timersFrom + elapsed.Time(min(item.Timer.End(), table.LatestEnd-int64(timersFrom))))
		}
		pool := item.PoolKey()
		if item.Form != 0 && s.hasStayed(tx, held, &item) && !s.isInside(item.Key) {
			continue
		}
		var err error
		if other := cmp.Or(others.Of(item.Key, false), others.Of(pool, false)); other != nil {
			err = fmt.Errorf("is closed, or its pool is, for the %s of the prefix %q, which must be opened first", other.Name(), other.Prefix)
		} else {
			err = s.putItem(tx, &item)
		}
		if err != nil {
			s.Conflict = conflict(item.Line, item.Key, err)
			return
		}
	}
}

// hasStayed reports whether an item's pool has stayed here. So have its claims outside the prefix then, and those that are missing have
// been released. One outside the prefix that has not is made now, with the file's capacity, and closed with the prefix. One that
// takes have made may have ended with its claims, so it counts wherever those have been. One with the prefix counts only if it came
// ahead, and only for the shows that have moved, since it has gone on selling at the source.
func (s *Step) hasStayed(tx kv.Raw, held *kv.Closure, item *Item) bool {
	o, pool := s.order, item.PoolKey()
	hasMoved := slices.ContainsFunc(o.Moved, func(prefix []byte) bool { return bytes.HasPrefix(item.Key, prefix) })
	if s.isInside(pool) {
		return hasMoved && s.wasCopied(tx, pool, copiedPoolName(pool))
	}
	line := slices.IndexFunc(s.pools, func(p Item) bool { return bytes.Equal(p.Key, pool) })
	at, isMade := held.HasPool(pool)
	switch capacity, lasting := tx.LastingCapacity(pool); {
	case lasting && (line < 0 || capacity != s.pools[line].Capacity):
		item.Used = 0 // What was used under another capacity gives no right to pass this one.
		return !isMade
	case lasting:
		return !isMade
	case line >= 0 && !isMade:
		_, _ = tx.Put(&s.pools[line].Item) // If the key holds something else, the item is refused too.
		held.Pools, s.Made = slices.Insert(held.Pools, at, pool), append(s.Made, pool)
		s.noteCopy(tx, copiedPoolName(pool))
	}
	return item.MakesPool && (o.Returns || hasMoved)
}

func (s *Step) putItem(tx kv.Raw, item *Item) error {
	o, taken := s.order, item.Amount
	if old, _ := tx.Load(item.Key); s.isCopy(tx, old) {
		if claim := table.ReadClaim(old); bytes.Equal(claim.Pool, item.Pool) {
			taken -= claim.Amount
		}
		tx.Purge(item.Key)
	}
	same, err := tx.Put(&item.Item)
	switch inside := s.isInside(item.Key); {
	case err != nil:
		return err
	case inside && same:
		s.Same++
	case inside && item.Timer == 0:
		s.Missing++
	case !inside && !same && item.Form == table.ClaimForm:
		s.noteCopy(tx, copiesName(tx.Version()))
	}
	if same || item.Form != table.ClaimForm {
		return nil
	} else if left := tx.LeftFor(&item.Item); o.Verb == Compare {
		s.Takes = append(s.Takes, Take{item.Line, item.Key, item.Pool, taken, left})
	} else if left < 0 && taken > 0 {
		return errPoolIsShort
	}
	return nil
}

// Copies of claims are noted under the seq of their write, which is never zero, and that of a pool under its key.
func copiesName(write table.Seq) []byte {
	return table.HiddenName(table.CopiesForm, codec.AppendUint(nil, write))
}
func copiedPoolName(pool []byte) []byte {
	return table.HiddenName(table.CopiesForm, append([]byte{0}, pool...))
}

func (s *Step) noteCopy(tx kv.Raw, name []byte) {
	note := append(codec.AppendUint([]byte{byte(table.CopiesForm)}, s.order.Source), s.order.Prefix...)
	tx.Change(table.Entry{Key: name, Value: note, Version: tx.Version(), Kind: table.Pooled})
}

// wasCopied reports whether a note says that a key came from the order's source, along with another prefix.
func (s *Step) wasCopied(tx kv.Raw, key, name []byte) bool {
	note, _ := tx.Load(name)
	r := note.Fields()
	return r.Uint() == s.order.Source && !bytes.HasPrefix(key, r.Rest())
}

// isCopy reports whether an entry is a claim of the prefix that was copied, and which no client has changed since.
func (s *Step) isCopy(tx kv.Raw, e table.Entry) bool {
	return s.order.Source != 0 && e.Form() == table.ClaimForm && s.isInside(e.Key) && s.wasCopied(tx, e.Key, copiesName(e.Version))
}

func (s *Step) release(tx kv.Raw) {
	for _, item := range s.items {
		if old, _ := tx.Load(item.Key); s.isCopy(tx, old) {
			tx.Purge(item.Key)
		}
	}
}
