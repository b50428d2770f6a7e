package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// From every state, some step that frees room or ends a repair must be possible. So a peer takes no step that
// would use up the room for those. It saves keys only within its disk's room.Credit, whatever the levels say. And as
// a leader it runs no further ahead of its commits than a follower without room may copy.

// savedOverhead is the most that a key takes on disk beyond its size.
const savedOverhead = 16

// afford is Effects.Afford. The root's few keys say where all the others are, so they never wait.
func (s *sparing) afford(bytes int, freeing bool) kv.Outcome {
	if s.peer.id == quorum.Root {
		return kv.Done
	}
	return s.peer.env.Afford(bytes, freeing)
}

// affordWrite is afford for a write. Its changes are looked at only if credit is short.
func (s *sparing) affordWrite(bytes int, changes func() []table.Entry) kv.Outcome {
	const markBytes = 48
	p := s.peer
	if p.env.Afford(bytes+markBytes, false) == kv.Done {
		return kv.Done
	}
	level := p.refusedAt(changes())
	if level > room.None {
		return kv.Done
	}
	return p.afford(bytes+markBytes, level == room.None)
}

func savedSize(changes []table.Entry) int { return sizeOf(changes) + savedOverhead*len(changes) }

// affordsToDraft reports whether a repair may save some changes, and the originals of their keys. Credit allows for
// the snapshot's copy of each byte. What the peer holds already needs no further copy, and so takes half.
func (s *sparing) affordsToDraft(changes ...table.Entry) bool {
	added, held := 0, 0
	for _, change := range changes {
		if marked, _ := s.peer.Keys.Get(change.Key); change.Deletes() || change.Equal(marked) {
			held += size(change) + savedOverhead
		} else {
			added += size(change) + savedOverhead
		}
		held += max(s.originalSize(change.Key), len(change.Key)) + savedOverhead
	}
	return s.afford(added+held/2, added == 0) == kv.Done
}

// admitSize returns why a leader's write is too large to start now, or Done.
func (s *sparing) admitSize(changes []table.Entry) kv.Outcome {
	p, l, env := s.peer, s.peer.lead, s.peer.env
	if refusal := p.affordWrite(savedSize(changes), func() []table.Entry { return changes }); refusal != kv.Done {
		return refusal
	}
	ahead, bytes := l.tail.ahead.bytes(), copiedSize(changes)
	excess := int64(ahead+bytes) - env.Margin/2
	switch {
	case excess <= 0 || bytes == 0 || excess <= min(env.Headroom, l.quorumHeadroom()):
		return kv.Done
	case ahead > 0:
		return kv.Overloaded
	case p.refusedAt(changes) < room.None:
		return kv.Full
	}
	return kv.Done
}

// copiedSize returns the most that a repair keeps beside the keys, for a write that its peer has missed.
func copiedSize(changes []table.Entry) (bytes int) {
	for i := range changes {
		if !changes[i].Deletes() {
			bytes += size(changes[i])
		}
	}
	return bytes
}

// headStart is at least the copiedSize of a leader's uncommitted writes. It counts them in two lots, to need no list.
type headStart struct {
	// earlier is for the writes up to split, and later for those from there up to last.
	earlier, later int
	split, last    table.Seq
}

func (h *headStart) bytes() int { return h.earlier + h.later }

func (h *headStart) add(seq table.Seq, bytes int) { h.later, h.last = h.later+bytes, seq }

func (h *headStart) commit(seq table.Seq) {
	switch {
	case seq >= h.last:
		*h = headStart{}
	case seq >= h.split:
		h.earlier, h.later, h.split = h.later, 0, h.last
	}
}
