package recorder

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A Write is one that a leader is about to apply.
type Write struct {
	// Keys does not have it yet, but Horizon is the one that holds afterwards.
	Keys    *table.Table
	Horizon *table.Horizon
	Seq     table.Seq
	Now     table.Times
	// Applied has the parts that it applies. Any other mark that it takes away is released.
	Applied []kv.AppliedPart
	// Request is the key of the one that it decides, if its reply is saved elsewhere.
	Request []byte
	// Tips is the node's.
	Tips     Tips
	Ensemble quorum.EnsembleID
	// Generation is the ensemble's. It is zero, and MayDoubt false, until the cluster's version lets a shelf have leaps and a doubt.
	Generation uint32
	MayDoubt   bool

	// claimed has what those parts do to the claims of each pool.
	claimed map[string]claimed
}

// claimed is what a write applies to one pool.
type claimed struct {
	// take, unless it Deletes, is the pool as a take leaves it, with the timer of that claim.
	take  table.Entry
	frees bool
}

// A Recorder saves a leader from decoding its catalog for each write. The zero Recorder is ready.
type Recorder struct {
	version table.Seq
	feeds   []meta.Feed
}

// Scratch is memory that the writes of one lane use in turn.
type Scratch struct {
	noted []feed.Change
	bytes []byte
}

// Record adds to a write's changes the pages that tell of them. Those are good until the scratch is used again.
func (r *Recorder) Record(w *Write, changes []table.Entry, s *Scratch) []table.Entry {
	if stored, _ := w.Keys.Get(catalogName); stored.Version != r.version {
		r.version, r.feeds = stored.Version, readCatalog(stored).feeds
	}
	const worthKeeping = 1 << 20
	if s.bytes = s.bytes[:0]; cap(s.bytes) > worthKeeping {
		*s = Scratch{}
	}
	if slices.ContainsFunc(changes, func(e table.Entry) bool { return e.Form() == table.FeedForm }) {
		w.Tips.Clear(w.Ensemble) // It is a trim.
	}
	for i := 0; i < len(changes) && len(w.Applied) > 0; i++ {
		w.noteClaim(&changes[i])
	}
	own, knowsTime := changes, w.Now.Wall != 0
	for i := range r.feeds {
		if !knowsTime {
			// A guess by the system clock could be years ahead, and no later entry could then have an earlier time.
			shelf, _ := shelfIn(w.Keys, r.feeds[i].ID)
			w.Now.Wall = table.Wall(shelf.Newest*1000) + table.Wall(w.Now.Elapsed-shelf.newestAt)
		}
		for j := range own {
			if change := &own[j]; r.feeds[i].Covers(change.Key) && !table.IsReserved(change.Key) {
				s.noted = w.note(s.noted, change)
			}
		}
		if len(s.noted) > 0 {
			w.Tips.at(r.feeds[i].ID, int(w.Ensemble)).Store(0)
			nameRequest(s.noted, own, w.Request)
			changes = s.shelve(w, &r.feeds[i], changes, knowsTime)
			s.noted = slices.Delete(s.noted, 0, len(s.noted))
		}
	}
	return changes
}

// applies returns the mark of a change's key, and its position or zero, if the change applies that.
func (w *Write) applies(old, change *table.Entry) (m table.Mark, position table.Seq, found bool) {
	if old.IsMark() && !change.IsMark() {
		m = table.ReadMark(*old)
		if i := slices.IndexFunc(w.Applied, func(p kv.AppliedPart) bool { return bytes.Equal(p.ID, m.Writer) }); i >= 0 {
			return m, w.Applied[i].Position, true
		}
	}
	return m, 0, false
}

func (w *Write) noteClaim(change *table.Entry) {
	old, _ := w.Keys.Get(change.Key)
	m, position, found := w.applies(&old, change)
	if !found || m.Base.Kind != table.Pooled && m.Intent.Kind != table.Pooled {
		return
	}
	if w.claimed == nil {
		w.claimed = map[string]claimed{}
	}
	if c := table.ReadClaim(m.Intent); m.Takes() {
		w.claimed[string(c.Pool)] = claimed{take: table.Entry{Key: c.Pool, Value: strconv.AppendInt(nil, c.Capacity, 10), Version: cmp.Or(position, w.Seq), Expiry: m.Intent.Expiry}}
	}
	if pool := table.ReadClaim(m.Base).Pool; pool != nil && m.ChangesValue() {
		w.claimed[string(pool)] = claimed{take: w.claimed[string(pool)].take, frees: true}
	}
}

// note appends what clients can see of a change. A mark shows its key as it was, so a prepare and a release show nothing,
// unless they do away with a key that has ended. So does a guard, and a change in a pool's sums.
func (w *Write) note(noted []feed.Change, change *table.Entry) []feed.Change {
	old, _ := w.Keys.Get(change.Key)
	if m, position, found := w.applies(&old, change); found {
		return w.noteApply(noted, &m, position, change)
	}
	old = old.Unmarked()
	was, existed := old.Shown()
	is, exists := change.Shown()
	// Takes may share a position, or be applied out of order, so a pool's version does not tell of them all.
	claims := w.claimed[string(change.Key)]
	taken := !claims.take.Deletes()
	switch {
	case existed && exists && was.Version == is.Version && !taken:
		return noted
	case taken && !exists:
		// The claim has ended before its apply, and the pool with it.
		pool := table.Entry{Key: change.Key, Value: claims.take.Value, Version: max(was.Version, claims.take.Version)}
		noted = append(noted, w.set(pool), w.gone(feed.Expired, change.Key, claims.take.Expiry))
	case existed && w.Horizon.Ends(old), existed && !exists && !claims.frees && kv.IsFragilePool(old):
		noted = append(noted, w.gone(feed.Expired, change.Key, old.Expiry))
	case existed && !exists:
		noted = append(noted, w.gone(feed.Deleted, change.Key, 0))
	}
	if exists {
		noted = append(noted, w.set(is))
	}
	return noted
}

// noteApply is note for a mark whose request has committed. That happened before the key's old timer ended, whatever
// the horizon says by now. But the new timer may have ended too.
func (w *Write) noteApply(noted []feed.Change, m *table.Mark, position table.Seq, change *table.Entry) []feed.Change {
	from := len(noted)
	_, existed := m.Base.Shown()
	intent, intended := m.Intent.Shown()
	switch is, exists := change.Shown(); {
	case exists:
		noted = append(noted, w.set(is))
	case intended:
		intent.Version = max(intent.Version, position)
		noted = append(noted, w.set(intent), w.gone(feed.Expired, change.Key, intent.Expiry))
	case existed:
		noted = append(noted, feed.Change{Cause: feed.Deleted, Key: change.Key, Version: uint64(cmp.Or(position, w.Seq))})
	}
	if len(noted) > from {
		part, _ := w.Keys.Get(table.HiddenName(table.PartForm, m.Writer))
		note, _ := part.PartNote()
		noted[from].Request = basket.ReadPartNote(note).RequestKey
	}
	return noted
}

func (w *Write) set(shown table.Entry) feed.Change {
	return feed.Change{Cause: feed.Set, Key: shown.Key, Value: shown.Value, Version: uint64(shown.Version), Expires: w.endOf(shown.Expiry)}
}

func (w *Write) gone(cause feed.Cause, key []byte, timer table.Timer) feed.Change {
	return feed.Change{Cause: cause, Key: key, Version: uint64(w.Seq), Expires: w.endOf(timer)}
}

func (w *Write) endOf(t table.Timer) uint64 { return milliseconds(t.EndsAt(w.Now)) }

func milliseconds(t table.Wall) uint64 { return uint64(max(t, 0)) / 1000 }

// nameRequest gives changes the key under which their write saves a reply, if it saves exactly one. A pool, which has no mark, gets its claim's.
func nameRequest(noted []feed.Change, changes []table.Entry, request []byte) {
	for i := range changes {
		if _, _, saves := changes[i].SavedReply(); saves && request != nil {
			return
		} else if saves {
			request = changes[i].Key
		}
	}
	for i := 0; i < len(noted) && request == nil; i++ {
		request = noted[i].Request
	}
	for i := range noted {
		if noted[i].Request == nil && noted[i].Cause != feed.Expired {
			noted[i].Request = request
		}
	}
}

// shelve appends the pages of what has been noted, and the feed's new shelf.
func (s *Scratch) shelve(w *Write, f *meta.Feed, changes []table.Entry, knowsTime bool) []table.Entry {
	shelf, _ := shelfIn(w.Keys, f.ID)
	if !knowsTime && w.MayDoubt {
		shelf.doubtUpTo(shelf.Next, shelf.Next+uint64(len(s.noted)), 0)
	}
	if now := milliseconds(w.Now.Wall); now > shelf.Newest {
		shelf.Newest, shelf.newestAt = now, w.Now.Elapsed
	}
	if shelf.First == shelf.Next {
		shelf.Oldest = shelf.Newest
	}
	if since := uint64(w.Generation) * 1000; f.Reused && shelf.Next == 0 {
		shelf.leapTo(max(since, shelf.Newest))
	} else {
		shelf.leapTo(since)
	}
	for rest := s.noted; len(rest) > 0; {
		name := s.keep(pageName(s.bytes, f.ID, shelf.Next))
		b, count, request := codec.AppendUint(append(s.bytes, byte(table.FeedForm), 0), shelf.Newest), 0, []byte(nil)
		for ; count < min(len(rest), pageEntries) && len(b)-len(s.bytes) < pageBytes; count++ {
			b, request = rest[count].Append(b, request), rest[count].Request
		}
		page := hidden(name, s.keep(b), w.Seq)
		page.Value[1] = byte(count)
		changes, rest = append(changes, page), rest[count:]
		shelf.Next, shelf.Bytes = shelf.Next+uint64(count), shelf.Bytes+page.Needs()
	}
	name := s.keep(shelfName(s.bytes, f.ID))
	return append(changes, hidden(name, s.keep(shelf.append(s.bytes)), w.Seq))
}

// keep takes the scratch's bytes with something appended, and returns that.
func (s *Scratch) keep(longer []byte) []byte {
	added := slices.Clip(longer[len(s.bytes):])
	s.bytes = longer
	return added
}
