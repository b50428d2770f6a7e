package table

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A Lookup asks for the values and versions of a few keys of one ensemble. That is nearly every request, so it has a
// shorter path than an Op: many share their waits for memory and one reading of the clock, and a peer's lock is held
// only to find where the records lie. It takes the plain case alone, in which each key is a string, is committed and has time left.
type Lookup struct {
	Ensemble quorum.EnsembleID
	// Done says that Keys holds the answer. Otherwise nothing has happened, and the request must be run as an Op.
	Done bool
	Keys []Sought

	warrant Warrant
}

// Sought is one key of a Lookup. Value stays valid for ever, and Version is zero if the key is absent.
type Sought struct {
	Key, Value []byte
	Version    Seq

	tag tag
	// inRecord is set while Value is a whole record that has yet to be read, and may be another key's.
	inRecord bool
	expiry   Timer
}

// Warrant is what a leader vouches for at the instant at which it finds a Lookup's keys.
type Warrant struct {
	// Its lease lasts at least to LeasedUntil.
	LeasedUntil mono.Time
	Committed   Seq
	// Erasures is nil if every write so far is committed.
	Erasures *Erasures
	Horizon  *Horizon
	Clock    elapsed.Clock
}

// Hash is a lookup's first step. The Hasher must be that of its table.
func (l *Lookup) Hash(h *Hasher) {
	l.Done, l.warrant.LeasedUntil = false, 0
	for i := range l.Keys {
		l.Keys[i].tag = tagOf(h.Hash(l.Keys[i].Key))
	}
}

// Approach starts loading what Find will read. It reports whether a second call, with again set, would get further.
func (t *Table) Approach(l *Lookup, again bool) (further bool) {
	if t.keys == 0 {
		return false
	}
	further = len(t.directory.many) > 0 && !again
	for i := range l.Keys {
		tag := l.Keys[i].tag
		if p := t.directory.pageOf(tag); further {
			p.prefetchIndex()
		} else {
			p.prefetchHome(tag)
		}
	}
	return further
}

// Find notes where a lookup's keys lie. The table may change as soon as it returns, and Finish must follow.
func (t *Table) Find(l *Lookup, w Warrant) {
	l.Done, l.warrant = true, w
	for i := range l.Keys {
		s := &l.Keys[i]
		s.Value, s.Version, s.inRecord, s.expiry = nil, 0, false, 0
		switch p, found := t.firstWith(s.tag); {
		case found == gap:
			l.Done = l.Done && (w.Erasures == nil || *w.Erasures.Of(s.Key) <= w.Committed)
		case found.isRecord():
			s.Value, s.inRecord = p.record(found), true
			p.prefetch(found)
			if found&timedFlag != 0 && w.Horizon != nil {
				prefetch.Value(&w.Horizon.reach)
			}
		default:
			large := &p.large[found.place()]
			s.Value, s.Version, s.expiry = large.Value, large.Version, large.Expiry
			l.Done = l.Done && large.Kind == Plain && bytes.Equal(large.Key, s.Key)
		}
	}
}

// Declined reports whether a lookup has been through Find, and is not Done.
func (l *Lookup) Declined() bool { return !l.Done && l.warrant.LeasedUntil != 0 }

// firstWith returns the first slot that has a tag, or a gap.
func (t *Table) firstWith(wanted tag) (*page, slot) {
	if t.keys > 0 {
		p := t.directory.pageOf(wanted)
		if found := p.slots[p.search(wanted)]; found.tag() == wanted {
			return p, found
		}
	}
	return nil, gap
}

// Finish reads the records that Find has found, and needs no lock, since those never change. The clocks must have
// been read after Find: a lease or a timer that still runs now was running then.
func (l *Lookup) Finish(now mono.Time, mileage elapsed.Mileage, wall Wall) {
	w := &l.warrant
	l.Done = l.Done && now < w.LeasedUntil
	for i := 0; l.Done && i < len(l.Keys); i++ {
		s := &l.Keys[i]
		if s.inRecord && !s.readRecord() || s.Version > w.Committed {
			l.Done = false
		} else if s.expiry != 0 {
			l.Done = s.expiry.SurelyRuns(Times{Wall: wall, Elapsed: w.Clock.At(mileage)}, w.Horizon)
		}
	}
}

// readRecord reports false if the record is not Plain, or is that of another key with the same tag.
func (s *Sought) readRecord() bool {
	r := record(s.Value)
	h := r.head()
	valueAt, end := h.valueAt(), h.end()
	s.Value, s.inRecord = r[valueAt:end:end], false
	s.Version, s.expiry = Seq(r.number(numbersAt, h.versionWidth())), r.timer()
	return h.kind() == Plain && bytes.Equal(r[h.keyAt():valueAt], s.Key)
}

// SurelyRuns reports true only for a timer that has not ended and is not due, whenever its key was written.
func (t Timer) SurelyRuns(now Times, h *Horizon) bool {
	return (t.IsDuration() || now.Wall != 0) && !latest(now, h.Reach()).Reaches(t.Due())
}
