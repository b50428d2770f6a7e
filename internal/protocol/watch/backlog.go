package watch

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// A backlog is what a topic has not been sent, because some of its keys are in doubt. It puts each request across slots
// where that belongs in the ensemble's history, although its changes are known only once it is settled:
//
//   - A request belongs with the write that is its position.
//   - Of one that has none, it is known only that it came between the writes that marked and settled it. Those two and all
//     between them make one message.
//   - So do the writes between a refusal's ticket and its reply.
//   - A key whose timer ran out under its mark ends at the write that ended the others of that timer.
//
// A write waits for the doubts that began before it. Later ones matter only if it is joined with later writes.
type backlog struct {
	prefix string
	// writes is in the order of seqs.
	writes []*heldWrite
	doubts map[*marks.OpenPart]beginning
	pools  hanging
	taken  takenPools
	bytes  int
}

func newBacklog(prefix string) *backlog {
	return &backlog{prefix: prefix, doubts: map[*marks.OpenPart]beginning{}}
}

// A beginning is where a doubt began: at a write, or just after it.
type beginning struct {
	from  *heldWrite
	after bool
}

type heldWrite struct {
	// first is below seq if it has taken in earlier writes. MadeAt is when that one was made.
	first, seq table.Seq
	madeAt     mono.Time
	// earlier has the entries of those writes, apart from its own until its pools have been corrected.
	earlier, entries []byte
	// doubts counts those that began here, and have not ended.
	doubts int
	// until is the earliest write with which its message may end, and nextUntil is that for whatever follows the write itself.
	until, nextUntil table.Seq
	// isPosition is set if a request across slots belongs here, which has happened after the write itself.
	isPosition bool
	// ended has the marked keys that end here. Several requests may check each.
	ended map[string]bool
	pools map[string]*poolNews
	// asSent is hanging.asSent for the pools of this write and the earlier ones. Only snapshots need it.
	asSent []byte
}

// heldWriteBytes is about what one takes, apart from its entries.
const heldWriteBytes = 128

// reach returns the write with a seq that is no earlier than any so far.
func (b *backlog) reach(seq table.Seq, madeAt mono.Time) *heldWrite {
	if len(b.writes) == 0 || b.writes[len(b.writes)-1].seq < seq {
		b.writes, b.bytes = append(b.writes, &heldWrite{first: seq, seq: seq, madeAt: madeAt}), b.bytes+heldWriteBytes
	}
	return b.writes[len(b.writes)-1]
}

// at returns the write with a seq that is no earlier than the first. That may have brought the topic nothing so far.
func (b *backlog) at(seq table.Seq) *heldWrite {
	i, found := slices.BinarySearchFunc(b.writes, seq, func(w *heldWrite, seq table.Seq) int { return cmp.Compare(w.seq, seq) })
	if !found {
		b.writes = slices.Insert(b.writes, i, &heldWrite{first: seq, seq: seq, madeAt: b.writes[i-1].madeAt})
		b.bytes += heldWriteBytes
	}
	return b.writes[i]
}

// add takes in the topic's share of a write, and copies the entries.
func (b *backlog) add(seq table.Seq, madeAt mono.Time, entries []byte, events []marks.PartEvent) {
	isFirst, w := len(b.writes) == 0, b.reach(seq, madeAt)
	settled := map[string]settledKey{}
	for _, e := range events {
		switch began := b.doubts[e.OpenPart]; e.Kind {
		case marks.PartOpens, marks.KeyLocks:
			w.doubts++
			if b.doubts[e.OpenPart] = (beginning{w, e.Kind == marks.KeyLocks}); isFirst && e.Kind == marks.KeyLocks {
				w.first = seq + 1 // The write itself has been sent.
			}
			continue
		case marks.PoolTurns:
			w.newsOf(e.Keys[0]).turn = e.Pool
			continue
		case marks.PartSettles:
			b.settle(e.Hindsight, began.from, w, settled)
		case marks.KeyRefused:
			if began.after {
				began.from.nextUntil = seq
			} else {
				began.from.until = seq
			}
		}
		b.doubts[e.OpenPart].from.doubts--
		delete(b.doubts, e.OpenPart)
	}
	for r := codec.NewReader(entries); r.More(); {
		e := table.ReadEntry(&r)
		key, isSums := frame.Subject(e.Key)
		switch k, found := settled[string(key)]; {
		case found && k.endedAt() != 0 && e.Deletes() && !isSums:
		case k.changed:
			b.put(k.takePlace(), e)
		default:
			b.put(w, e)
		}
	}
}

// settle takes in a part that has had its marks from one write to another, and adds the topic's keys among those to a map.
func (b *backlog) settle(h *marks.Hindsight, from, settling *heldWrite, settled map[string]settledKey) {
	// A position from before the topic's first snapshot is of no use, since that may have a later version of a pool.
	s := span{from, settling, h.Position >= from.seq && h.Position != 0}
	if s.positioned {
		s.place = b.at(h.Position)
	}
	for i := range h.Marked {
		k := settledKey{&h.Marked[i], s, h.Applied && h.Marked[i].Written, h.Position}
		if k.changed && k.Taken != nil && strings.HasPrefix(string(k.Taken.Key), b.prefix) {
			k.countTake(settling)
		}
		if b.countClaims(k, settling); strings.HasPrefix(k.Key, b.prefix) {
			settled[k.Key] = k
			b.endOnTime(k)
		}
	}
}

func (b *backlog) put(w *heldWrite, e table.Entry) {
	b.bytes -= len(w.entries)
	w.entries = e.Append(w.entries)
	b.bytes += len(w.entries)
}

// A span has the write at which a part's doubt began, and the one with which its changes are sent.
type span struct {
	from, place *heldWrite
	positioned  bool
}

// A settledKey is one of a part that has been settled.
type settledKey struct {
	*marks.MarkedKey
	span
	changed  bool
	position table.Seq
}

// takePlace returns the write at which the topic is to be shown something that the request has done.
func (k settledKey) takePlace() *heldWrite {
	if k.positioned {
		k.place.isPosition = true
	} else {
		k.from.until = k.place.seq
	}
	return k.place
}

// endedAt ignores the timer of an entry that was replaced, since a request takes effect only before that runs out.
func (k settledKey) endedAt() table.Seq {
	if k.changed {
		return k.Intent.EndedAt
	}
	return k.Base.EndedAt
}

// endOf returns the write at which a key has ended under its mark.
func (b *backlog) endOf(k settledKey) *heldWrite {
	seq := max(k.endedAt(), k.from.seq)
	if k.changed {
		seq = max(seq, k.takePlace().seq)
	}
	return b.at(seq)
}

// endOnTime takes the place of the delete that comes with the settling, if the key's timer has run out.
func (b *backlog) endOnTime(k settledKey) {
	if k.endedAt() == 0 {
		return
	}
	end := b.endOf(k)
	lived := k.changed && (end != k.place || !k.positioned)
	if lived {
		shown := k.Intent.Shown
		shown.Version = max(shown.Version, k.position)
		b.put(k.place, shown)
	}
	if (lived || k.Base.Present) && !end.ended[k.Key] {
		if end.ended == nil {
			end.ended = map[string]bool{}
		}
		end.ended[k.Key] = true
		b.put(end, table.Entry{Key: []byte(k.Key)})
	}
}

// countClaims notes from which write to which the key has been a claim of one of the topic's pools, under its mark.
func (b *backlog) countClaims(k settledKey, settling *heldWrite) {
	watched := func(h marks.Hidden) bool { return h.Pool != nil && strings.HasPrefix(*h.Pool, b.prefix) }
	count := func(h marks.Hidden, from, to *heldWrite) {
		from.newsOf(*h.Pool).claims++
		to.newsOf(*h.Pool).claims--
	}
	end := func() *heldWrite {
		if k.endedAt() == 0 {
			return settling
		}
		return b.endOf(k)
	}
	switch {
	case watched(k.Base) && (!k.changed || watched(k.Intent) && *k.Base.Pool == *k.Intent.Pool):
		count(k.Base, k.from, end())
		return
	case watched(k.Base):
		count(k.Base, k.from, k.takePlace())
	}
	if k.changed && watched(k.Intent) {
		count(k.Intent, k.takePlace(), end())
	}
}

// next takes out the first message, which may have no entries, or returns nil if that is not known yet.
func (b *backlog) next() *heldWrite {
	for len(b.writes) > 0 && b.writes[0].doubts == 0 {
		w := b.writes[0]
		b.writes[0], b.writes, b.bytes = nil, b.writes[1:], b.bytes-heldWriteBytes
		if w.pools != nil || len(b.taken) > 0 {
			if b.pools == nil {
				b.pools, b.taken = hanging{}, takenPools{}
			}
			b.bytes -= len(w.entries)
			b.pools.correct(w)
			b.taken.correct(w, b.pools)
			w.asSent = append(w.asSent, b.pools.asSent(maps.Keys(w.pools))...)
			b.bytes += len(w.entries)
		}
		if w.earlier != nil {
			w.entries, w.earlier = append(w.earlier, w.entries...), nil
		}
		if w.isPosition {
			w.until = max(w.until, w.nextUntil)
		}
		if w.nextUntil > w.seq {
			b.writes[0].until = max(b.writes[0].until, w.nextUntil)
		}
		if w.until > w.seq {
			later := b.writes[0]
			later.first, later.madeAt, later.asSent = w.first, w.madeAt, w.asSent
			later.earlier, later.until = w.entries, max(w.until, later.until)
			continue
		}
		if b.bytes -= len(w.entries); w.first < w.seq {
			w.entries = withoutUndoneDeletes(w.entries)
		}
		return w
	}
	return nil
}
