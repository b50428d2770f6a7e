package watch

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A backlog is what a topic has not been sent, because some of its keys are in doubt. It puts each request across slots
// where that belongs in the ensemble's history, although its changes are known only once it is settled:
//
//   - A request that was placed belongs at the write that placed it. If its reply is saved under one of the topic's own
//     keys, it belongs with that instead.
//   - Of any other, it is known only that it came between the writes that marked and settled it. Those two and all
//     between them make one message. The same goes for a doubt that has lapsed.
//
// A write waits for the doubts that began before it. Later ones matter only if it is joined with later writes.
type backlog struct {
	// writes is in the order of seqs.
	writes []*heldWrite
	doubts map[*kv.Doubt]span
	bytes  int
}

// A span has the write at which a doubt began, and the one at which its changes belong if it is Placed.
type span struct{ from, place *heldWrite }

type heldWrite struct {
	// first is below seq if it has taken in earlier writes. MadeAt is when that one was made.
	first, seq kv.Seq
	madeAt     mono.Time
	entries    []byte
	// doubts counts those that began here, and have not ended.
	doubts int
	// until is the earliest write with which its message may end.
	until kv.Seq
	// deferred has the keys that got their version here, but are sent with the write deferredTo.
	deferred   []string
	deferredTo kv.Seq
}

// heldWriteBytes is about what one takes, apart from its entries.
const heldWriteBytes = 128

// reach returns the write with a seq that is no earlier than any so far.
func (b *backlog) reach(seq kv.Seq, madeAt mono.Time) *heldWrite {
	if len(b.writes) == 0 || b.writes[len(b.writes)-1].seq < seq {
		b.writes, b.bytes = append(b.writes, &heldWrite{first: seq, seq: seq, madeAt: madeAt}), b.bytes+heldWriteBytes
	}
	return b.writes[len(b.writes)-1]
}

// add takes in the topic's share of a write, and copies the entries.
func (b *backlog) add(seq kv.Seq, madeAt mono.Time, entries []byte, events []kv.DoubtEvent) {
	w := b.reach(seq, madeAt)
	settled := map[string]*kv.Doubt{}
	for _, e := range events {
		switch s := b.doubts[e.Doubt]; e.Kind {
		case kv.DoubtBegins:
			w.doubts++
			b.doubts[e.Doubt] = span{w, w}
		case kv.DoubtCommits:
			if len(entries) > 0 && e.Placed {
				s.from.deferred, s.from.deferredTo = append(s.from.deferred, e.Keys...), seq
				b.doubts[e.Doubt] = span{s.from, w}
			}
		case kv.DoubtEnds:
			for _, key := range e.Keys {
				settled[key] = e.Doubt
			}
		case kv.DoubtLapses:
			s.from.until = seq
		}
	}
	for r := codec.NewReader(entries); r.More(); {
		e, into := kv.ReadEntry(&r), w
		if d := settled[string(e.Key)]; d != nil && d.Placed && e.Version <= b.doubts[d].from.seq {
			into = b.doubts[d].place
		} else if d != nil {
			b.doubts[d].from.until = seq
		}
		into.entries = e.Append(into.entries)
	}
	b.bytes += len(entries)
	for _, e := range events {
		if e.Kind == kv.DoubtEnds || e.Kind == kv.DoubtLapses {
			b.doubts[e.Doubt].from.doubts--
			delete(b.doubts, e.Doubt)
		}
	}
}

// next takes out the first message, which may have no entries, or returns nil if that is not known yet.
func (b *backlog) next() *heldWrite {
	for len(b.writes) > 0 && b.writes[0].doubts == 0 {
		w := b.writes[0]
		b.writes[0], b.writes, b.bytes = nil, b.writes[1:], b.bytes-heldWriteBytes
		if w.first < w.seq && len(w.deferred) > 0 && deletesAny(w.entries, w.deferred) {
			w.until = max(w.until, w.deferredTo) // A delete has its message's version, which would be above the key's next.
		}
		if w.until > w.seq {
			later := b.writes[0]
			later.first, later.madeAt = w.first, w.madeAt
			later.entries, later.until = append(w.entries, later.entries...), max(w.until, later.until)
			continue
		}
		if b.bytes -= len(w.entries); w.first < w.seq {
			w.entries = withoutUndoneDeletes(w.entries)
		}
		return w
	}
	return nil
}
