package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is what an ensemble does with an import's items. An export has every claim of its pools, and so those of other shows too.
// One that is missing here may never have been here, or may have been released. Nothing in the cluster tells which, so the operator must.

// OtherClaims says what becomes of a file's claims that lie outside its prefix.
type OtherClaims uint8

const (
	// Ask refuses the import if the choice matters.
	Ask OtherClaims = iota
	// WriteOthers writes those that are missing.
	WriteOthers
	// SkipOthers leaves them as they are here. It never leaves one out of a pool that has the prefix, that the import gives a capacity,
	// or that may never have been here.
	SkipOthers
	// ignoreOthers is for the comparison that follows a repeat.
	ignoreOthers
)

var (
	errPoolIsShort = errors.New("is a claim, but its pool has too few left")
	errInDoubt     = errors.New("is another show's claim on a shared pool, and is missing here or differs.\n" +
		"If all the shows that share the file's pools sell in this cluster, their claims here are right: give --other-claims skip.\n" +
		"Otherwise, or if you are not sure, give --other-claims write, which keeps their places taken, and then release any that have been refunded")
	errMayBeReleased = errors.New("is a claim that is missing here, but its pool is here or may have ended with its last claim, so it may have been released here.\n" +
		"Give --other-claims write, which keeps its places taken, and then release any such claims that have been refunded")
	errBegunWithWrite = errors.New("the import was begun with --other-claims write, so its pools may lack claims that have never been here.\n" +
		"Finish it with write, and then release any that have been refunded")
	errNoPoolToKeep = errors.New("is another show's claim on a pool that is absent here, so skipping it would free its places.\n" +
		"Give --other-claims write, and then release any that have been refunded. Or, if they are free and POOL.SET had made the pool, first make it so here")
)

func (s *Step) isInside(key []byte) bool { return bytes.HasPrefix(key, s.order.Prefix) }

// put counts all durations from one time, so keys that ended together still do, however many writes they take.
func (s *Step) put(tx kv.Raw, held *kv.Closure, items []Item, timersFrom elapsed.Time) {
	for _, item := range items {
		if item.Timer.IsDuration() {
			item.Timer = table.Duration(timersFrom + elapsed.Time(min(item.Timer.End(), table.LatestEnd-int64(timersFrom))))
		}
		var err error
		switch pool := item.PoolKey(); {
		case s.order.Others == ignoreOthers && !s.isInside(item.Key), held.Written.Has(slot.Of(item.Key)):
		case s.isInside(pool):
			err = s.putItem(tx, &item)
		default:
			err = cmp.Or(s.closedByAnother(pool), s.putInSharedPool(tx, held, &item))
		}
		if err != nil {
			s.Conflict = conflict(item.Line, item.Key, err)
			return
		}
	}
}

func (s *Step) closedByAnother(key []byte) error {
	for i, c := range s.List {
		if one := (kv.Closures{List: s.List[i : i+1]}); !bytes.Equal(c.Prefix, s.order.Prefix) && one.Of(key, false) != nil {
			return fmt.Errorf("is closed, or its pool is, for the %s of the prefix %q, which must be opened first", c.Name(), c.Prefix)
		}
	}
	return nil
}

// putInSharedPool is for a pool outside the prefix, and its claims. If the pool is here, it keeps its capacity and stays open.
// Otherwise it is made now, and closed with the prefix, unless takes had made it.
func (s *Step) putInSharedPool(tx kv.Raw, held *kv.Closure, item *Item) error {
	pool := item.PoolKey()
	line := slices.IndexFunc(s.pools, func(p Item) bool { return bytes.Equal(p.Key, pool) })
	at, isMade := held.HasPool(pool)
	stored, _ := tx.Load(pool)
	switch capacity, lasting := tx.LastingCapacity(pool); {
	case lasting && (line < 0 || capacity != s.pools[line].Capacity):
		item.Used = 0 // What was used under another capacity gives no right to pass this one.
	case lasting || line < 0 || isMade:
	case kv.IsMadeByATake(stored.Unmarked()):
		return fmt.Errorf("needs the pool %q, whose capacity is %d in the file, but which takes have made here; give it one with POOL.SET", pool, s.pools[line].Capacity)
	default:
		if _, err := tx.Put(&s.pools[line].Item); err != nil {
			return fmt.Errorf("needs the pool %q, but that key %w", pool, err)
		}
		held.Pools, s.Made, isMade = slices.Insert(held.Pools, at, pool), append(s.Made, pool), true
	}
	// A Write cannot tell its own pools from those that were here.
	_, wasHere := tx.AllKeys().Get(pool)
	isNew := isMade || !wasHere && !s.order.WasHere && s.order.Verb == Compare
	switch skips := s.order.Others == SkipOthers && !s.isInside(item.Key); {
	case item.Form == table.PoolForm || skips && !isNew:
		return nil
	case skips:
		return errNoPoolToKeep
	}
	return s.putItem(tx, item)
}

func (s *Step) putItem(tx kv.Raw, item *Item) error {
	o, inside := s.order, s.isInside(item.Key)
	same, err := tx.Put(&item.Item)
	if !same {
		err = cmp.Or(s.closedByAnother(item.Key), err)
	}
	switch needsAnswer := !inside && !same && o.Others != WriteOthers; {
	case needsAnswer && !s.isInside(item.Pool):
		return errInDoubt
	case err != nil:
		return err
	case needsAnswer && o.Verb == Compare: // A Write cannot tell its own pools from those that were here.
		if _, wasHere := tx.AllKeys().Get(item.Pool); wasHere || item.MakesPool {
			return errMayBeReleased
		}
	case same && (inside || s.isInside(item.Pool)):
		s.Same++
	case inside && item.Timer == 0:
		s.Missing++
	}
	if same || item.Form != table.ClaimForm {
		return nil
	} else if left := tx.LeftFor(&item.Item); o.Verb == Compare {
		s.Takes = append(s.Takes, Take{item.Line, item.Key, item.Pool, item.Amount, left})
	} else if left < 0 {
		return errPoolIsShort
	}
	return nil
}
