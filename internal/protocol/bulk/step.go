package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Version is the cluster's from which on it takes orders that change anything.
const Version compat.Version = 4

// An Order is one step of a job in one ensemble. Any may be repeated, or come late.
type Order struct {
	Verb     Verb
	Ensemble int
	kv.Job
	// By is the command's random number. Generation is the cluster's at its start, so an ensemble with a later one has lost data since.
	By         uint64 `json:",string"`
	Generation uint32
	// Run is that of the command. For Begin it is the one that had the prefix at a Look, or zero, and Ended is what that Look found.
	Run, Ended uint64
	// Stage is for Advance and Open. Begin may give ChangingKeys to close a prefix again after a loss, or Finished to leave only a record.
	Stage kv.Stage `json:",omitzero"`
	// From is a cursor of table.Scan, or else how many of the ensemble's items come before Items. Pools is as in Batch.
	From         int         `json:",omitzero"`
	Items, Pools []byte      `json:",omitzero"`
	Others       OtherClaims `json:",omitzero"`
	WasHere      bool        `json:",omitzero"`
}

// A Verb is what an Order does.
type Verb uint8

const (
	// Look, Count and Compare change nothing. Count tallies one page of the keys, and Compare rehearses a Write.
	Look Verb = iota + 1
	Count
	Compare
	// Begin closes the prefix in the first ensemble, and numbers a run. Advance records the job's stage.
	Begin
	Advance
	// Close and Open are for each ensemble.
	Close
	Open
	// Write imports some items, and Delete deletes one page of the keys.
	Write
	Delete
	// ListClaims is a Count that also gives the keys of its claims.
	ListClaims
)

// Changes reports whether an order can change anything.
func (v Verb) Changes() bool { return v >= Begin && v <= Delete }

// An Answer is what came of an Order.
type Answer struct {
	// Closures are as the order left them. Only Look, Begin and Open give their Past.
	kv.Closures
	// Generation is the ensemble's. Restarted is for its node to set, if that generation has not been opened to clients yet.
	Generation uint32 `json:",omitzero"`
	Restarted  bool   `json:",omitzero"`
	// Outdated is set if the order did nothing, because another run or a loss of data has come between.
	Outdated bool `json:",omitzero"`
	// Conflict, unless it is empty, says which line of the file cannot be written. Then none of the Items is.
	Conflict string `json:",omitzero"`
	// InTheWay is for Look and Close. It is a job of another prefix that has closed a pool with this one, which only this ensemble knows.
	InTheWay *kv.Job `json:",omitzero"`
	// Next is the cursor of the next page, or zero after the last.
	Next int `json:",omitzero"`
	// Found is for Count. Same counts the Items that were there already, if they or their pools have the prefix.
	// Missing counts those with the prefix, and without a timer, that were not.
	Found         Tally `json:",omitzero"`
	Same, Missing int   `json:",omitzero"`
	// Takes and Made are for Compare, which cannot tell what earlier batches would have taken, or which pools outside the prefix they
	// would have made.
	Takes []Take   `json:",omitzero"`
	Made  [][]byte `json:",omitzero"`
	// Claims is for ListClaims.
	Claims [][]byte `json:",omitzero"`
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

// comparable returns how many of those an export would list.
func (t Tally) comparable() int { return t.Keys() - t.MadePools }

func (t *Tally) add(o Tally) {
	t.Strings, t.Pools, t.Claims, t.Guarded = t.Strings+o.Strings, t.Pools+o.Pools, t.Claims+o.Claims, t.Guarded+o.Guarded
	t.ClaimsOutside, t.PoolsOutside, t.Replies = t.ClaimsOutside+o.ClaimsOutside, t.PoolsOutside+o.PoolsOutside, t.Replies+o.Replies
	if t.MadePools += o.MadePools; t.Sample == nil {
		t.Sample = o.Sample
	}
}

// A page ends after about so many keys have been looked at, or deleted. Other requests wait for the ensemble's lock meanwhile.
const lookedPerPage, deletedPerPage = 2048, 128

// The home remembers about a thousand jobs. The others remember the last dozen, in case it loses its data.
const pastBytesAtHome, pastBytes, bytesOfARun = 48 << 10, 640, 36

// A Step is the kv.Op of an Order.
type Step struct {
	order        *Order
	items, pools []Item
	ensembles    int
	Answer
}

// NewStep checks an order for one of so many ensembles.
func NewStep(o *Order, ensembles int) (s *Step, err error) {
	if o.Verb < Look || o.Verb > ListClaims || o.From < 0 || o.Stage > kv.Replaying || o.Others > ignoreOthers || len(o.Prefix) > table.MaxKeyBytes || o.Verb == Delete && o.File != 0 {
		return nil, errors.New("the order is malformed")
	} else if o.Verb.Changes() && o.By == 0 {
		return nil, errors.New("this tutti is older than the nodes; run the command with their release")
	}
	read := func(encoded []byte) (items []Item) {
		for r := codec.NewReader(encoded); err == nil && r.More(); {
			item := ReadItem(&r)
			r.Require(slot.Ensemble(slot.Of(item.Key), ensembles) == o.Ensemble)
			items, err = append(items, item), errors.Join(r.Err(), item.Check())
		}
		return items
	}
	s = &Step{order: o, items: read(o.Items), pools: read(o.Pools), ensembles: ensembles}
	return s, err
}

// Run implements kv.Op.
func (s *Step) Run(txn *kv.Txn) {
	tx, o := kv.Raw{Txn: txn}, s.order
	tx.PassClosures()
	s.Answer = Answer{Closures: tx.Closures(), Generation: tx.Basis().Generation}
	held := closureOf(s.Closures, o.Prefix)
	if s.Outdated = o.Verb.Changes() && s.Generation > o.Generation; s.Outdated {
		return
	}
	switch o.Verb {
	case Count, ListClaims:
		s.count(tx, cmp.Or(held, new(kv.Closure)))
	case Compare:
		s.put(tx, cmp.Or(held, new(kv.Closure)), s.items, tx.Basis().Now.Elapsed)
		tx.Discard()
	case Begin, Close, Open:
		s.Outdated = !s.closeOrOpen(tx, held)
	case Advance, Write, Delete:
		s.Outdated = held == nil || held.Run != o.Run || !held.Is(o.Job) || !s.work(tx, held)
	}
	if o.Verb == Look || o.Verb == Close {
		for _, c := range s.List {
			if !bytes.Equal(c.Prefix, o.Prefix) && slices.ContainsFunc(c.Pools, s.isInside) {
				s.InTheWay = &c.Job
			}
		}
	}
	if o.Verb != Look && o.Verb != Begin && o.Verb != Open {
		s.Past = nil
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
	switch o := s.order; {
	case o.Verb == Open:
		s.List = slices.DeleteFunc(s.List, func(c kv.Closure) bool { return bytes.Equal(c.Prefix, o.Prefix) && c.Run <= o.Run })
		s.remember(o.Run, held != nil)
	case o.Verb == Close && held != nil && o.Run == held.Run:
		return true
	case o.Verb == Close && o.Run > max(s.Ended, runOf(held)):
		s.take(held, o.Run)
	case o.Verb == Close || needsNoRun(held, o.Job, o.Generation):
		return false
	case runOf(held) != o.Run || s.Ended != o.Ended || o.Stage != kv.ChangingKeys && obstacle(s.Closures, o.Job) != nil:
		return held != nil && held.Run != o.Run && held.By == o.By && held.Is(o.Job) // An earlier try has applied.
	case o.Stage == kv.Finished:
		s.remember(uint64(tx.Version()), false)
	default:
		s.take(held, uint64(tx.Version()))
	}
	tx.Urge(kv.Settling)
	tx.SetClosures(s.Closures)
	return true
}

// remember notes that a run has ended. One that changed nothing matters only to runs that are stale, and those ask the home.
func (s *Step) remember(run uint64, hasClosed bool) {
	o := s.order
	s.Ended = max(s.Ended, run)
	if (o.Ensemble == Home || o.Stage != kv.Withdrawn) && !slices.ContainsFunc(s.Past, func(c kv.Closure) bool { return c.Run == run }) {
		past := kv.Closure{Job: o.Job, Run: run, Stage: o.Stage, By: o.By}
		if hasClosed {
			past.Done = 1
		}
		s.Past = newest(append(s.Past, past), o.Ensemble)
	}
}

// newest returns as many of the last runs as an ensemble keeps, which is at least one.
func newest(past []kv.Closure, ensemble int) []kv.Closure {
	room := pastBytes
	if ensemble == Home {
		room = pastBytesAtHome
	}
	for i, c := range slices.Backward(past) {
		if room -= len(c.Prefix) + bytesOfARun; room < 0 {
			return past[min(i+1, len(past)-1):]
		}
	}
	return past
}

// take gives the prefix to a run. Another job starts afresh, but keeps the stage and the pools, since the keys may be half changed.
func (s *Step) take(held *kv.Closure, run uint64) {
	o := s.order
	if held == nil {
		s.List = append(s.List, kv.Closure{})
		held = &s.List[len(s.List)-1]
	}
	if !held.Is(o.Job) {
		held.Done, held.TimersFrom, held.Written, held.WritesOthers = 0, 0, nil, false
	} else if held.By == 0 && o.File != 0 {
		held.Done = 0 // The keys that release 0.5 has written may lack their guards.
	}
	held.WritesOthers = held.WritesOthers || o.Others == WriteOthers
	held.Job, held.Run, held.By, held.Stage = o.Job, run, o.By, min(held.Stage, kv.ChangingKeys)
}

func isOver(held *kv.Closure) bool { return held != nil && held.Stage.IsOver() }

// needsNoRun reports whether it is too late for a job to take a closure over.
func needsNoRun(held *kv.Closure, job kv.Job, generation uint32) bool {
	return isOver(held) || isWhole(held, generation) && held.Is(job)
}

// work carries out an order of the run that holds the prefix. It reports false if that is outdated all the same.
func (s *Step) work(tx kv.Raw, held *kv.Closure) bool {
	switch o := s.order; {
	case isOver(held) || held.Stage == kv.Replaying && !o.Stage.IsOver():
		return o.Verb == Advance && held.Stage == o.Stage
	case o.Verb == Advance && o.Stage == kv.ChangingKeys && o.Ensemble != Home:
		return true
	case o.Verb == Advance:
		if held.Stage, held.Generation = o.Stage, o.Generation; o.Stage == kv.Replaying {
			held.Written = slot.Runs{}.With(slot.Range(o.Ensemble, s.ensembles))
		}
		tx.Urge(kv.Settling)
	case o.Verb == Delete:
		if held.Done += s.delete(tx, held); len(tx.Changes()) == 0 {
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
		if s.put(tx, held, items, held.TimersFrom); s.Conflict != "" {
			tx.Discard()
			return true
		}
		held.Done += len(items)
	}
	tx.SetClosures(s.Closures)
	return true
}

// page visits some of the entries that belong to the prefix, until enough says so. So do the pools that an unfinished import
// has made. A claim does if its pool does, and a mark if its key may come to.
func (s *Step) page(tx kv.Raw, held *kv.Closure, enough func() bool, visit func(table.Entry)) {
	const stride = 64
	covers := func(key []byte) bool {
		_, isMade := held.HasPool(key)
		return isMade || s.isInside(key)
	}
	isClaimOfIt := func(e table.Entry) bool { return e.Form() == table.ClaimForm && covers(table.ReadClaim(e).Pool) }
	keys := tx.AllKeys()
	s.Next = s.order.From
	for looked := 0; looked == 0 || s.Next != 0 && looked < lookedPerPage && !enough(); looked += stride {
		s.Next = keys.Scan(s.Next, stride, func(e table.Entry) {
			belongs := covers(e.Key) || isClaimOfIt(e.Unmarked()) || e.IsMark() && isClaimOfIt(table.ReadMark(e).Intent)
			if belongs && !table.IsReserved(e.Key) && !tx.Basis().Horizon.Ends(e) {
				visit(e)
			}
		})
	}
}

// count takes a marked key as it was while the prefix is open. Once a run has closed it, the mark is waited for.
func (s *Step) count(tx kv.Raw, held *kv.Closure) {
	found := &s.Found
	s.page(tx, held, func() bool { return false }, func(e table.Entry) {
		if e.IsMark() && s.order.Run != 0 {
			tx.WaitToMark(e.Key, true)
		}
		e = e.Unmarked()
		if _, shown := e.Shown(); !shown || tx.Basis().Now.Reaches(e.Expiry.Due()) {
			return
		}
		if s.order.Verb == ListClaims && e.Form() == table.ClaimForm {
			s.Claims = append(s.Claims, bytes.Clone(e.Key))
		}
		switch claim := table.ReadClaim(e); {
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
		case !s.isInside(e.Key):
			found.Claims, found.ClaimsOutside = found.Claims+1, found.ClaimsOutside+1
		case !s.isInside(claim.Pool):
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
func (s *Step) delete(tx kv.Raw, held *kv.Closure) (deleted int) {
	s.page(tx, held, func() bool { return len(tx.Changes()) >= deletedPerPage }, func(e table.Entry) {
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
