package kv

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
)

// A Doubt is the keys that may not really be as they are Shown, because of one part of an undecided request across
// slots. A Doubt never changes, so any goroutine may read it.
type Doubt struct {
	// Keys includes the pools of placed takes, and those that last only as long as their claims.
	Keys []string
	// Placed is set if the doubt began when its part was placed.
	Placed bool
}

// A DoubtEvent is what one write has done to a Doubt.
type DoubtEvent struct {
	*Doubt
	Kind DoubtEventKind
	// Hindsight is for DoubtEnds, and Pool for PoolTurns.
	*Hindsight
	Pool *PoolTurn
}

// DoubtEventKind says what that was.
type DoubtEventKind uint8

const (
	DoubtBegins DoubtEventKind = iota
	// DoubtCommits means that the write is the very one by which the part's request takes effect, and saves its reply.
	DoubtCommits
	DoubtEnds
	// PoolTurns belongs to no part. Its Doubt only names the pool.
	PoolTurns
)

// Hindsight is what the marks of a doubt have hidden.
type Hindsight struct {
	// Applied is set if the request has taken effect.
	Applied bool
	Marked  []MarkedKey
}

// A MarkedKey has an Intent only if it is Written.
type MarkedKey struct {
	Key          string
	Written      bool
	Base, Intent Hidden
	// Taken is set for a take that has been placed. It is the pool as that leaves it, if it applies.
	Taken *Entry
}

// Hidden is an entry under a mark.
type Hidden struct {
	Present bool
	// EndedAt is the write at which its timer ran out, or zero.
	EndedAt Seq
	// Pool is set for a claim that may have been all that kept that pool.
	Pool *string
	// Shown is set for a placed intent with a timer, which may never be stored.
	Shown Entry
	// timed has only its version and its timer.
	timed Entry
}

// Doubts follows those of one table, from write to write.
type Doubts struct {
	parts map[string]*openDoubt // by the name of the entry
	// pools has those whose existence may come to hang on undecided requests.
	pools map[string]*fragilePool
	// seq is the last write, and horizon the one that it left.
	seq     Seq
	horizon *Horizon
	tx      Txn
	// opened counts the doubts that have begun.
	opened uint64
}

type openDoubt struct {
	Doubt
	Hindsight
	began Seq
}

// DoubtsOf starts from a table as write seq has left it, and a list of its entries that has all its parts.
func DoubtsOf(seq Seq, keys *Table, horizon *Horizon, unsettled []Entry) *Doubts {
	ds := &Doubts{parts: map[string]*openDoubt{}, pools: map[string]*fragilePool{}}
	ds.Follow(seq, unsettled, keys, horizon)
	return ds
}

// Open returns the beginnings of all the doubts that there are now, and the pools that hang on them.
func (ds *Doubts) Open() (events []DoubtEvent) {
	for _, d := range ds.parts {
		events = append(events, DoubtEvent{Doubt: &d.Doubt, Kind: DoubtBegins})
	}
	for _, p := range ds.pools {
		if p.turn.Hangs {
			events = append(events, p.event())
		}
	}
	return events
}

// Settles notes the fate of a part, before the write that settles it is followed. It reports whether its doubt is Placed.
func (ds *Doubts) Settles(part []byte, committed bool) (placed bool) {
	if d := ds.parts[string(part)]; d != nil {
		d.Applied, placed = committed, d.Placed
	}
	return placed
}

// Follow takes in a write that the table already has, and returns its events. Those of different doubts are in no order.
func (ds *Doubts) Follow(seq Seq, changes []Entry, keys *Table, horizon *Horizon) (events []DoubtEvent) {
	if len(ds.parts)+len(ds.pools) == 0 && !keys.HasParts() {
		return nil
	}
	if ds.seq = seq; ds.horizon != horizon {
		ds.horizon = horizon
		for _, d := range ds.parts {
			ds.noteEnds(d)
		}
	}
	for _, change := range changes {
		old := ds.parts[string(change.Key)]
		if old != nil {
			delete(ds.parts, string(change.Key))
			ds.dropFirmPools(old)
			events = append(events, DoubtEvent{Doubt: &old.Doubt, Kind: DoubtEnds, Hindsight: &old.Hindsight})
		}
		switch {
		case change.form() == partForm:
			events = append(events, DoubtEvent{Doubt: ds.addPart(change, keys, old != nil && old.began < seq), Kind: DoubtBegins})
		case change.form() == commitForm && slices.ContainsFunc(changes, isReply):
			prefix := string(hiddenName(partForm, HiddenID(change.Key)))
			for name, d := range ds.parts {
				if strings.HasPrefix(name, prefix) {
					events = append(events, DoubtEvent{Doubt: &d.Doubt, Kind: DoubtCommits})
				}
			}
		}
	}
	return ds.reviewPools(events, keys)
}

func isReply(e Entry) bool { return e.Kind == Saved && e.form() < unseen }

func (ds *Doubts) addPart(part Entry, keys *Table, placed bool) *Doubt {
	d := &openDoubt{Doubt: Doubt{Placed: placed}, began: ds.seq}
	ds.opened++
	hide := func(e Entry) Hidden {
		_, present := e.Shown()
		return Hidden{Present: present, Pool: ds.addPoolOf(e, d, keys), timed: Entry{Version: e.Version, Expiry: e.Expiry}}
	}
	for _, key := range keysOfPart(part) {
		marked, _ := keys.Get(key)
		m := readMark(marked)
		k := MarkedKey{string(key), m.isWritten() && !(m.base.Deletes() && m.intent.Deletes()), hide(m.base), hide(m.intent), nil}
		if c := readClaim(m.intent); placed && m.takesAt(part.Version) {
			k.Taken = &Entry{Key: bytes.Clone(c.pool), Value: strconv.AppendInt(nil, c.capacity, 10), Version: m.intent.Version}
			d.Keys = append(d.Keys, string(c.pool))
		}
		if shown, _ := m.intent.Shown(); placed && shown.Expiry != 0 {
			shown.Key, shown.Value = bytes.Clone(key), bytes.Clone(shown.Value)
			k.Intent.Shown = shown
		}
		if d.Marked = append(d.Marked, k); k.Written || m.base.Expiry != 0 {
			d.Keys = append(d.Keys, k.Key)
		}
	}
	ds.noteEnds(d)
	ds.parts[string(part.Key)] = d
	return &d.Doubt
}

func (h *Hindsight) allHidden(yield func(*Hidden) bool) {
	for i := range h.Marked {
		if !yield(&h.Marked[i].Base) || !yield(&h.Marked[i].Intent) {
			return
		}
	}
}

func (ds *Doubts) noteEnds(d *openDoubt) {
	for h := range d.allHidden {
		if h.EndedAt == 0 && ds.horizon.Ends(h.timed) {
			h.EndedAt = ds.seq
		}
	}
}
