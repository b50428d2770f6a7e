package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A node has a Margin between being full and being overfull, for the writes that were under way when it filled up. Three kinds of
// growth may use that too. A restore must, since the cluster that was backed up may have. A payment may free its reserve on other
// nodes than it adds to. And a hold for which nothing could be reserved must still be confirmed.

// admitGrowth returns why there is no room for a client's write, or Done.
func (s *sparing) admitGrowth(tx *kv.Txn) kv.Outcome {
	p, l, changes := s.peer, s.peer.lead, tx.Changes()
	margin := p.env.Margin
	switch {
	case tx.Urgency() == kv.Restoring, tx.IsPaidFor():
	case l.findsRoomFor(changes):
		if refusal := s.admitSize(changes); refusal != kv.Done {
			return refusal
		}
		return l.paceGrowth(changes)
	case s.growsOnlyByUnreservedConfirms(changes):
		margin /= 2
	default:
		return kv.Full
	}
	if refusal := s.admitToMargin(changes, margin); refusal != kv.Done {
		return refusal
	}
	return s.admitSize(changes)
}

// admitToMargin returns why a write may not start, if the keys may go so many bytes beyond the limit, or Done.
func (s *sparing) admitToMargin(changes []table.Entry, bytes int64) kv.Outcome {
	p, env := s.peer, s.peer.env
	left := min(env.Headroom+bytes, p.lead.quorumHeadroom()+env.Margin)
	switch {
	case env.Headroom+bytes <= 0 || env.AnyFull.Load() && !p.quorumBelow(room.Overfull):
		return kv.Full
	case left <= 0 || env.growing > 0 && env.growing+mostGrowth(changes) > left/4:
		return kv.Overloaded
	}
	return kv.Done
}

func (s *sparing) growsOnlyByUnreservedConfirms(changes []table.Entry) bool {
	var others []table.Entry
	for _, change := range changes {
		old, _ := s.peer.Keys.Get(change.Key)
		if from, to, counts := table.Weighed(old, change); !counts || !table.ConfirmsUnreserved(&from, &to) {
			others = append(others, change)
		}
	}
	return len(others) < len(changes) && s.peer.refusedAt(others) > room.Full
}
