package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// An Order is one step of a job in one ensemble. Any may be repeated, or come late.
type Order struct {
	Verb     Verb
	Ensemble int
	kv.Job
	// Run is that of the command. For Begin it is the one that had the prefix at a Look, or zero, and Ended is what that Look found.
	Run, Ended uint64
	// Stage is for Advance.
	Stage kv.Stage `json:",omitzero"`
	// From is a cursor of table.Scan, or else how many of the ensemble's items come before Items.
	From  int    `json:",omitzero"`
	Items []byte `json:",omitzero"`
	// Returns is set if the items were exported from this very cluster.
	Returns bool `json:",omitzero"`
}

// A Verb is what an Order does.
type Verb uint8

const (
	// Look, Count and Compare change nothing. Count tallies one page of the keys, and Compare rehearses a Write.
	Look Verb = iota + 1
	Count
	Compare
	// Begin closes the prefix in the first ensemble, and numbers a run. Advance records the job's stage there.
	Begin
	Advance
	// Close and Open are for each ensemble.
	Close
	Open
	// Write imports some items, and Delete deletes one page of the keys.
	Write
	Delete
)

// An Answer is what came of an Order.
type Answer struct {
	// Closures are as the order left them.
	kv.Closures
	// Generation is the ensemble's. Restarted is for its node to set, if that generation has not been opened to clients yet.
	Generation uint32 `json:",omitzero"`
	Restarted  bool   `json:",omitzero"`
	// Outdated is set if the order did nothing, because another run has come between.
	Outdated bool `json:",omitzero"`
	// Conflict, unless it is empty, says which line of the file cannot be written. Then none of the Items is.
	Conflict string `json:",omitzero"`
	// Next is the cursor of the next page, or zero after the last.
	Next int `json:",omitzero"`
	// Found is for Count. Same counts the Items with the prefix that were there already.
	Found Tally `json:",omitzero"`
	Same  int   `json:",omitzero"`
	// Takes is for Compare, which cannot tell what earlier batches would have taken.
	Takes []Take `json:",omitzero"`
}

// A Take is a claim that an import would make, and what that and the batch's earlier ones would leave of its pool.
type Take struct {
	Line         int
	Key, Pool    []byte
	Amount, Left int64
}

func conflict(line int, key []byte, cause error) string {
	return fmt.Sprintf("line %d: the key %q %v", line, key, cause)
}

// A Tally counts what a delete would meet.
type Tally struct {
	Strings, Pools, Claims int
	// Guarded is a part of Strings. MadePools is the part of Pools that takes have made, which no file lists.
	Guarded, MadePools int
	// These are parts of Claims: those outside the prefix whose pools have it, and the reverse.
	ClaimsOutside, PoolsOutside int
	// Replies are saved ones, which stay until they end.
	Replies int
	// Sample is one of the keys, unless there is none.
	Sample []byte
}

// Keys returns how many a delete would remove.
func (t Tally) Keys() int { return t.Strings + t.Pools + t.Claims }

func (t *Tally) add(o Tally) {
	t.Strings, t.Pools, t.Claims, t.Guarded = t.Strings+o.Strings, t.Pools+o.Pools, t.Claims+o.Claims, t.Guarded+o.Guarded
	t.ClaimsOutside, t.PoolsOutside, t.Replies = t.ClaimsOutside+o.ClaimsOutside, t.PoolsOutside+o.PoolsOutside, t.Replies+o.Replies
	if t.MadePools += o.MadePools; t.Sample == nil {
		t.Sample = o.Sample
	}
}

// A page ends after about so many keys have been looked at, or deleted. Other requests wait for the ensemble's lock meanwhile.
const lookedPerPage, deletedPerPage = 2048, 128

// A Step is the kv.Op of an Order.
type Step struct {
	order *Order
	items []Item
	Answer
}

// NewStep checks an order for one of so many ensembles.
func NewStep(o *Order, ensembles int) (*Step, error) {
	if o.Verb < Look || o.Verb > Delete || o.From < 0 || o.Stage > kv.Abandoned || len(o.Prefix) > table.MaxKeyBytes || o.Verb == Delete && o.File != 0 {
		return nil, errors.New("the order is malformed")
	}
	s := &Step{order: o}
	for r := codec.NewReader(o.Items); r.More(); {
		item := ReadItem(&r)
		r.Require(slot.Ensemble(slot.Of(item.Key), ensembles) == o.Ensemble)
		if err := errors.Join(r.Err(), item.Check()); err != nil {
			return nil, err
		}
		s.items = append(s.items, item)
	}
	return s, nil
}

// Run implements kv.Op.
func (s *Step) Run(txn *kv.Txn) {
	tx, o := kv.Raw{Txn: txn}, s.order
	tx.PassClosures()
	s.Answer = Answer{Closures: tx.Closures(), Generation: tx.Basis().Generation}
	switch held := closureOf(s.Closures, o.Prefix); o.Verb {
	case Count:
		s.count(tx)
	case Compare:
		s.put(tx, s.items, tx.Basis().Now.Elapsed)
		tx.Discard()
	case Begin, Close, Open:
		s.Outdated = !s.closeOrOpen(tx, held)
	case Advance, Write, Delete:
		s.Outdated = held == nil || held.Run != o.Run || !held.Is(o.Job) || !s.work(tx, held)
	}
}

func closureOf(cs kv.Closures, prefix []byte) *kv.Closure {
	if at := slices.IndexFunc(cs.List, func(c kv.Closure) bool { return bytes.Equal(c.Prefix, prefix) }); at >= 0 {
		return &cs.List[at]
	}
	return nil
}

func runOf(held *kv.Closure) uint64 {
	if held == nil {
		return 0
	}
	return held.Run
}

// closeOrOpen reports false if the order is outdated. No shortage of room refuses it.
func (s *Step) closeOrOpen(tx kv.Raw, held *kv.Closure) bool {
	o := s.order
	switch {
	case o.Verb == Open:
		s.Ended = max(s.Ended, o.Run)
		s.List = slices.DeleteFunc(s.List, func(c kv.Closure) bool { return bytes.Equal(c.Prefix, o.Prefix) && c.Run <= o.Run })
	case o.Verb == Begin && runOf(held) == o.Run && s.Ended == o.Ended && obstacle(s.Closures, o.Job) == nil && !isOver(held):
		s.take(held, uint64(tx.Version()))
	case o.Verb == Close && held != nil && o.Run == held.Run:
		return true
	case o.Verb == Close && o.Run > max(s.Ended, runOf(held)):
		s.take(held, o.Run)
	default:
		return false
	}
	tx.Urge(kv.Settling)
	tx.SetClosures(s.Closures)
	return true
}

// take gives the prefix to a run. Another job starts afresh, but keeps the stage, since the keys may be half changed.
func (s *Step) take(held *kv.Closure, run uint64) {
	switch job := s.order.Job; {
	case held == nil:
		s.List = append(s.List, kv.Closure{Job: job, Run: run})
	case held.Is(job):
		held.Run = run
	default:
		*held = kv.Closure{Job: job, Run: run, Stage: held.Stage}
	}
}

func isOver(held *kv.Closure) bool { return held != nil && held.Stage >= kv.Finished }

// work carries out an order of the run that holds the prefix. It reports false if that is outdated all the same.
func (s *Step) work(tx kv.Raw, held *kv.Closure) bool {
	switch o := s.order; {
	case o.Verb == Advance && !isOver(held):
		held.Stage = max(held.Stage, o.Stage)
		tx.Urge(kv.Settling)
	case o.Verb == Advance:
		return held.Stage == o.Stage
	case o.Verb == Delete:
		if held.Done += s.delete(tx); len(tx.Changes()) == 0 {
			return true
		}
	case o.From > held.Done: // The ensemble has lost data.
		return false
	case o.From+len(s.items) <= held.Done:
		return true
	default:
		items := s.items[held.Done-o.From:]
		if held.TimersFrom == 0 && slices.ContainsFunc(items, func(item Item) bool { return item.Timer.IsDuration() }) {
			held.TimersFrom = max(tx.Basis().Now.Elapsed, 1)
		}
		if s.put(tx, items, held.TimersFrom); s.Conflict != "" {
			tx.Discard()
			return true
		}
		held.Done += len(items)
	}
	tx.SetClosures(s.Closures)
	return true
}

// put counts all durations from one time, so keys that ended together still do, however many writes they take.
func (s *Step) put(tx kv.Raw, items []Item, timersFrom elapsed.Time) {
	for _, item := range items {
		if s.isOthers(tx, &item) {
			continue
		}
		if item.Timer.IsDuration() {
			item.Timer = table.Duration(timersFrom + elapsed.Time(min(item.Timer.End(), table.LatestEnd-int64(timersFrom))))
		}
		switch same, err := tx.Put(&item.Item); {
		case err != nil:
			s.Conflict = conflict(item.Line, item.Key, err)
			return
		case same && bytes.HasPrefix(item.Key, s.order.Prefix):
			s.Same++
		case !same && item.Form == table.ClaimForm && s.order.Verb == Compare:
			s.Takes = append(s.Takes, Take{item.Line, item.Key, item.Pool, item.Amount, tx.LeftFor(&item.Item)})
		}
	}
}

// isOthers reports whether an item is to be left out. A file has every claim of a pool outside its prefix, so that the pool can be made
// whole. But if the pool has stayed here, so have its other claims, and those that are missing have been released. A pool that takes have
// made may have ended with those, so it counts as having stayed. Any other is not lasting before its own item, which comes last.
func (s *Step) isOthers(tx kv.Raw, item *Item) bool {
	switch prefix := s.order.Prefix; {
	case bytes.HasPrefix(item.Key, prefix):
		return false
	case item.Form == table.PoolForm:
		return tx.IsLastingPool(item.Key)
	case item.Form != table.ClaimForm || bytes.HasPrefix(item.Pool, prefix):
		return false
	}
	return item.MakesPool && s.order.Returns || tx.IsLastingPool(item.Pool)
}

// page visits some of the entries that belong to the prefix, until enough says so. A claim does if its pool does, and a mark
// if its key may come to.
func (s *Step) page(tx kv.Raw, enough func() bool, visit func(table.Entry)) {
	const stride = 64
	prefix := s.order.Prefix
	isClaimOfIt := func(e table.Entry) bool {
		return e.Form() == table.ClaimForm && bytes.HasPrefix(table.ReadClaim(e).Pool, prefix)
	}
	keys := tx.AllKeys()
	s.Next = s.order.From
	for looked := 0; looked == 0 || s.Next != 0 && looked < lookedPerPage && !enough(); looked += stride {
		s.Next = keys.Scan(s.Next, stride, func(e table.Entry) {
			belongs := bytes.HasPrefix(e.Key, prefix) || isClaimOfIt(e.Unmarked()) || e.IsMark() && isClaimOfIt(table.ReadMark(e).Intent)
			if belongs && !table.IsReserved(e.Key) && !tx.Basis().Horizon.Ends(e) {
				visit(e)
			}
		})
	}
}

// count takes a marked key as it was while the prefix is open. Once a run has closed it, the mark is waited for.
func (s *Step) count(tx kv.Raw) {
	found, prefix := &s.Found, s.order.Prefix
	s.page(tx, func() bool { return false }, func(e table.Entry) {
		if e.IsMark() && s.order.Run != 0 {
			tx.WaitToMark(e.Key, true)
		}
		e = e.Unmarked()
		if _, shown := e.Shown(); !shown || tx.Basis().Now.Reaches(e.Expiry.Due()) {
			return
		}
		switch {
		case e.Kind == table.Saved:
			found.Replies++
			return
		case e.IsPool():
			if found.Pools++; kv.IsMadeByATake(e) {
				found.MadePools++
			}
		case e.Form() != table.ClaimForm:
			if found.Strings++; e.Guarded {
				found.Guarded++
			}
		case !bytes.HasPrefix(e.Key, prefix):
			found.Claims, found.ClaimsOutside = found.Claims+1, found.ClaimsOutside+1
		case !bytes.HasPrefix(table.ReadClaim(e).Pool, prefix):
			found.Claims, found.PoolsOutside = found.Claims+1, found.PoolsOutside+1
		default:
			found.Claims++
		}
		if found.Sample == nil {
			found.Sample = bytes.Clone(e.Key)
		}
	})
}

// delete returns how many keys it has removed. Saved replies stay, or a request that is sent again could apply twice.
func (s *Step) delete(tx kv.Raw) (deleted int) {
	s.page(tx, func() bool { return len(tx.Changes()) >= deletedPerPage }, func(e table.Entry) {
		if e.Kind != table.Saved {
			tx.Purge(e.Key)
		}
	})
	for _, change := range tx.Changes() {
		if change.Deletes() && !table.IsReserved(change.Key) {
			deleted++
		}
	}
	return deleted
}
