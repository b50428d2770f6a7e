package kv

import (
	"maps"
	"slices"
	"strings"
)

// A Doubt is some keys that may not really be as they are Shown, because a request across slots is undecided. They are
// those of one part, or else one pool that may be absent. A Doubt never changes, so any goroutine may read it.
type Doubt struct {
	// Keys is sorted.
	Keys []string
	// Placed is set if the doubt began when its part was placed.
	Placed bool
	// timed has the version and the timer of each entry that the marks keep from ending.
	timed []Entry
}

// A DoubtEvent is what one write has done to a Doubt.
type DoubtEvent struct {
	*Doubt
	Kind DoubtEventKind
}

// DoubtEventKind says what that was.
type DoubtEventKind uint8

const (
	DoubtBegins DoubtEventKind = iota
	// DoubtCommits means that the write is the very one by which the part's request takes effect, and saves its reply.
	DoubtCommits
	// DoubtEnds means that the keys were as they were shown, apart from what this write does to them.
	DoubtEnds
	// DoubtLapses means that the keys are as shown again, but that nobody can say how they were meanwhile.
	DoubtLapses
)

// Doubts follows those of one table, from write to write.
type Doubts struct {
	parts map[string]*Doubt // by the name of the entry
	// pools has those whose existence may come to hang on undecided requests. The value is nil until it does.
	pools map[string]*Doubt
	tx    Txn
}

// DoubtsOf starts from a table, and a list of its entries that has all its parts.
func DoubtsOf(keys *Table, horizon *Horizon, unsettled []Entry) *Doubts {
	ds := &Doubts{parts: map[string]*Doubt{}, pools: map[string]*Doubt{}}
	ds.Follow(unsettled, keys, horizon)
	return ds
}

// Open returns the beginnings of all the doubts that there are now.
func (ds *Doubts) Open() (events []DoubtEvent) {
	for _, d := range slices.AppendSeq(slices.Collect(maps.Values(ds.parts)), maps.Values(ds.pools)) {
		if d != nil {
			events = append(events, DoubtEvent{d, DoubtBegins})
		}
	}
	return events
}

// Follow takes in a write that the table already has, and returns its events. Those of different doubts are in no order.
func (ds *Doubts) Follow(changes []Entry, keys *Table, horizon *Horizon) (events []DoubtEvent) {
	if len(ds.parts)+len(ds.pools) == 0 && !keys.HasParts() {
		return nil
	}
	for _, change := range changes {
		old := ds.parts[string(change.Key)]
		if old != nil {
			delete(ds.parts, string(change.Key))
			if slices.ContainsFunc(old.timed, horizon.Ends) {
				events = append(events, DoubtEvent{old, DoubtLapses})
			} else {
				events = append(events, DoubtEvent{old, DoubtEnds})
			}
		}
		switch {
		case change.form() == partForm:
			events = append(events, DoubtEvent{ds.addPart(change, keys, old != nil), DoubtBegins})
		case change.form() == commitForm && slices.ContainsFunc(changes, isReply):
			prefix := string(hiddenName(partForm, change.Key[len(hiddenPrefix)+1:]))
			for name, d := range ds.parts {
				if strings.HasPrefix(name, prefix) {
					events = append(events, DoubtEvent{d, DoubtCommits})
				}
			}
		}
	}
	return ds.reviewPools(events, keys, horizon)
}

func isReply(e Entry) bool { return e.Kind == Saved && e.form() < unseen }

func (ds *Doubts) addPart(part Entry, keys *Table, placed bool) *Doubt {
	d := &Doubt{Placed: placed}
	for _, key := range keysOfPart(part) {
		marked, _ := keys.Get(key)
		m := readMark(marked)
		doubtful := m.isWritten() && !(m.base.Deletes() && m.intent.Deletes())
		for _, e := range [...]Entry{m.base, m.intent} {
			if e.Expiry != 0 {
				doubtful, d.timed = true, append(d.timed, Entry{Version: e.Version, Expiry: e.Expiry})
			}
			if c := readClaim(e); c.amount != 0 && ds.pools[string(c.pool)] == nil {
				ds.pools[string(c.pool)] = nil
			}
		}
		if doubtful {
			d.Keys = append(d.Keys, string(key))
		}
	}
	ds.parts[string(part.Key)] = d
	return d
}

// reviewPools looks at every one, since a pool's last firm claim can end without a write to the pool.
func (ds *Doubts) reviewPools(events []DoubtEvent, keys *Table, horizon *Horizon) []DoubtEvent {
	for key, d := range ds.pools {
		var p pool
		e, _ := keys.Get([]byte(key))
		if e = e.unmarked(); e.isPool() {
			p.readSums(e)
		}
		fragile := !p.lasting && p.isUndecided()
		if fragile && p.sold == 0 {
			ds.tx.Begin(Basis{Keys: keys, Settled: true, Horizon: horizon, CommittedHorizon: horizon})
			p.read(&ds.tx, e)
		}
		if d == nil && p.mayBeAbsent() {
			ds.pools[key] = &Doubt{Keys: []string{key}}
			events = append(events, DoubtEvent{ds.pools[key], DoubtBegins})
		} else if d != nil && !p.mayBeAbsent() {
			ds.pools[key] = nil
			events = append(events, DoubtEvent{d, DoubtLapses})
		}
		if !fragile {
			delete(ds.pools, key)
		}
	}
	return events
}
