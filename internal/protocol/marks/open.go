package marks

import (
	"bytes"
	"iter"
	"slices"
	"strconv"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// An OpenPart is the keys that may not really be as they are Shown, because of one part of an undecided request across
// slots, or because of its ticket. It never changes, so any goroutine may read it.
type OpenPart struct {
	// Keys includes the pools of its takes, and those that last only as long as their claims.
	Keys []string
}

// A PartEvent is what has happened to an OpenPart.
type PartEvent struct {
	*OpenPart
	Kind PartEventKind
	// Hindsight is for PartSettles, and Pool for PoolTurns.
	*Hindsight
	Pool *PoolTurn
}

// PartEventKind says what that was.
type PartEventKind uint8

const (
	PartOpens PartEventKind = iota
	PartSettles
	// KeyLocks is PartOpens for a ticket that was given after the last write. It ends with KeyUnlocks, or with KeyRefused if the
	// last write has saved a refusal under the key.
	KeyLocks
	KeyUnlocks
	KeyRefused
	// PoolTurns belongs to no part. Its OpenPart only names the pool.
	PoolTurns
)

// Hindsight is what the marks of a doubt have hidden.
type Hindsight struct {
	// Applied is set if the request has taken effect.
	Applied bool
	// Position is the write at which it did, or zero if that is not known.
	Position table.Seq
	Marked   []MarkedKey
}

// A MarkedKey has an Intent only if it is Written.
type MarkedKey struct {
	Key          string
	Written      bool
	Base, Intent Hidden
	// Taken is set for a take. It is the pool as that leaves it, but for its version.
	Taken *table.Entry
}

// Hidden is an entry under a mark.
type Hidden struct {
	Present bool
	// EndedAt is the write at which its timer ran out, or zero.
	EndedAt table.Seq
	// Pool is set for a claim that may have been all that kept that pool.
	Pool *string
	// Shown is set for an intent with a timer, which may never be stored. It has the version of its prepare.
	Shown table.Entry
	// timed has only its version and its timer.
	timed table.Entry
}

// OpenParts follows those of one table that concern its subscribers, from write to write. The zero OpenParts has none.
type OpenParts struct {
	// Now is the time of the write that is to be followed.
	Now   elapsed.Time
	parts map[string]*followedPart // by the name of the entry
	// locks has those of tickets, by the request's key.
	locks map[string]*OpenPart
	// pools has those whose existence may come to hang on undecided requests.
	pools map[string]*fragilePool
	// count is the size of the three together, which spares fetching them while they are empty.
	count int
	// seq is the last write, and horizon the one that it left.
	seq     table.Seq
	horizon *table.Horizon
	// opened counts the doubts that have begun.
	opened uint64
	chain  chain
	tx     *kv.Txn
}

type followedPart struct {
	OpenPart
	Hindsight
	began   table.Seq
	beganAt elapsed.Time
}

// Adopt is for a new subscriber, and adds the parts and the locks that were nobody's concern. It is given all that a table has after a write.
func (ds *OpenParts) Adopt(seq table.Seq, keys *table.Table, horizon *table.Horizon, parts []table.Entry, locked iter.Seq[string]) {
	parts = slices.DeleteFunc(parts, func(e table.Entry) bool { return ds.parts[string(e.Key)] != nil })
	ds.Follow(seq, parts, keys, horizon, func([]byte) bool { return true })
	for key := range locked {
		if ds.locks[key] == nil {
			ds.FollowLock(key, kv.Locked)
		}
	}
}

func (ds *OpenParts) recount() { ds.count = len(ds.parts) + len(ds.locks) + len(ds.pools) }

func put[V any](m *map[string]V, key string, v V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[key] = v
}

// IsOpen reports whether there is any doubt.
func (ds *OpenParts) IsOpen() bool { return ds.count > 0 && len(ds.parts)+len(ds.locks) > 0 }

// Open returns the beginnings of all the doubts that there are now, and the pools that hang on them.
func (ds *OpenParts) Open() (events []PartEvent) {
	for _, d := range ds.parts {
		events = append(events, PartEvent{OpenPart: &d.OpenPart, Kind: PartOpens})
	}
	for _, lock := range ds.locks {
		events = append(events, PartEvent{OpenPart: lock, Kind: PartOpens})
	}
	for _, p := range ds.pools {
		if p.turn.Hangs {
			events = append(events, p.event())
		}
	}
	return events
}

// Settles notes the fate of a part, before the write that settles it is followed.
func (ds *OpenParts) Settles(part []byte, committed bool, position table.Seq) {
	if ds.count == 0 {
		return
	}
	if d := ds.parts[string(part)]; d != nil {
		d.Applied, d.Position = committed, position
	}
}

// FollowLock takes in news of a request's key, and returns its event. That has no OpenPart for the end of a lock that was not followed.
func (ds *OpenParts) FollowLock(key string, news kv.LockNews) PartEvent {
	if news != kv.Locked && ds.count == 0 {
		return PartEvent{}
	}
	defer ds.recount()
	if news == kv.Locked {
		put(&ds.locks, key, &OpenPart{Keys: []string{key}})
		return PartEvent{OpenPart: ds.locks[key], Kind: KeyLocks}
	}
	event := PartEvent{OpenPart: ds.locks[key], Kind: KeyUnlocks}
	if delete(ds.locks, key); news == kv.Refused {
		event.Kind = KeyRefused
	}
	return event
}

// Follow takes in a write that the table already has, and returns its events. Those of different doubts are in no order.
// It passes over a new part unless one of its keys, or the pool of one, is watched.
func (ds *OpenParts) Follow(seq table.Seq, changes []table.Entry, keys *table.Table, horizon *table.Horizon, watches func(key []byte) bool) (events []PartEvent) {
	if ds.seq = seq; ds.horizon != horizon {
		ds.horizon = horizon
		for _, d := range ds.parts {
			ds.noteEnds(d)
		}
	}
	for i := range changes {
		change := &changes[i]
		if ds.count > 0 && table.IsReserved(change.Key) {
			if old := ds.parts[string(change.Key)]; old != nil {
				delete(ds.parts, string(change.Key))
				ds.dropFirmPools(old)
				ds.noteSettled(old)
				events = append(events, PartEvent{OpenPart: &old.OpenPart, Kind: PartSettles, Hindsight: &old.Hindsight})
			}
		}
		if change.Form() == table.PartForm {
			if d := ds.addPart(*change, keys, watches); d != nil {
				events = append(events, PartEvent{OpenPart: d, Kind: PartOpens})
			}
		}
	}
	if ds.count > 0 || len(events) > 0 {
		events = ds.reviewPools(events, keys)
		ds.recount()
	}
	return events
}

func (ds *OpenParts) addPart(part table.Entry, keys *table.Table, watches func(key []byte) bool) *OpenPart {
	marks, watched := make([]table.Mark, 0, table.UsualKeys), false
	for key := range table.KeysOfPart(part) {
		marked, _ := keys.Get(key)
		m := table.ReadMark(marked)
		base, intent := table.ReadClaim(m.Base), table.ReadClaim(m.Intent)
		watched = watched || watches(key) || base.Amount != 0 && watches(base.Pool) || intent.Amount != 0 && watches(intent.Pool)
		marks = append(marks, m)
	}
	if !watched {
		return nil
	}
	d := &followedPart{began: ds.seq, beganAt: ds.Now}
	ds.opened++
	hide := func(e table.Entry) Hidden {
		_, present := e.Shown()
		return Hidden{Present: present, Pool: ds.addPoolOf(e, d, keys), timed: table.Entry{Version: e.Version, Expiry: e.Expiry}}
	}
	for _, m := range marks {
		key := m.Base.Key
		k := MarkedKey{string(key), m.IsWritten() && !(m.Base.Deletes() && m.Intent.Deletes()), hide(m.Base), hide(m.Intent), nil}
		if c := table.ReadClaim(m.Intent); m.Takes() {
			k.Taken = &table.Entry{Key: bytes.Clone(c.Pool), Value: strconv.AppendInt(nil, c.Capacity, 10)}
			d.Keys = append(d.Keys, string(c.Pool))
		}
		if shown, _ := m.Intent.Shown(); shown.Expiry != 0 {
			shown.Key, shown.Value = bytes.Clone(key), bytes.Clone(shown.Value)
			k.Intent.Shown = shown
		}
		if d.Marked = append(d.Marked, k); k.Written || m.Base.Expiry != 0 {
			d.Keys = append(d.Keys, k.Key)
		}
	}
	ds.noteEnds(d)
	put(&ds.parts, string(part.Key), d)
	return &d.OpenPart
}

func (h *Hindsight) allHidden(yield func(*Hidden) bool) {
	for i := range h.Marked {
		if !yield(&h.Marked[i].Base) || !yield(&h.Marked[i].Intent) {
			return
		}
	}
}

func (ds *OpenParts) noteEnds(d *followedPart) {
	for h := range d.allHidden {
		if h.EndedAt == 0 && ds.horizon.Ends(h.timed) {
			h.EndedAt = ds.seq
		}
	}
}
