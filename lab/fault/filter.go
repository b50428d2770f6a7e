package fault

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
)

// Filter picks messages to lose by what they are, so that heartbeats can pass while others do not.
// The zero value picks none.
type Filter struct {
	// Data picks everything but heartbeats.
	Data bool
	// Over, unless it is zero, picks messages of more bytes than that.
	Over int
	// Kinds picks those of the ensembles' messages.
	Kinds []ensemble.Kind
}

// Loses reports whether a message that the node is sending should vanish. That is decided here
// and not where it arrives, because by then it is joined with others in a frame.
func (h *Hooks) Loses(receiver string, class core.Traffic, payload []byte) bool {
	f := h.now().To[receiver]
	if f.Data && class != core.LeaseTraffic {
		return true
	}
	if f.Over != 0 && len(payload) > f.Over {
		return true
	}
	if len(f.Kinds) == 0 {
		return false
	}
	var m ensemble.Message
	return core.Peek(payload, &m) && slices.Contains(f.Kinds, m.Kind)
}
