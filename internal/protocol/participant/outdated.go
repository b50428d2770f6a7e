package participant

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A dating follows a saved result. The request's writes may be in other ensembles, so it says which losses of data came before them.
type dating struct {
	// named is the last loss that the sender's name for the cluster had, and heard a later one that the home knew of, or zero.
	// Both count, since a sender's slots may have been given up while its request was under way.
	named, heard uint64
	// passed is set by a restore if its source had a later loss. The new cluster's name shows none.
	passed bool
}

func readDating(r *codec.Reader) dating { return dating{r.Uint(), r.Uint(), r.Uint() != 0} }

// append leaves out what is usually zero. Release 0.3 reads only named.
func (d dating) append(b []byte) []byte {
	if b = codec.AppendUint(b, d.named); d.heard > d.named || d.passed {
		b = codec.AppendBool(codec.AppendUint(b, d.heard), d.passed)
	}
	return b
}

// outdated is given the last losses that a sender and the home know of now.
func (d dating) outdated(named, heard uint32) bool {
	return d.passed || d.named < uint64(named) || max(d.named, d.heard) < uint64(heard)
}

// CarryLoss returns an entry of a backup as it is to be restored, given the last loss of the backup's cluster.
func CarryLoss(e table.Entry, lastLoss uint32) table.Entry {
	of, reply, isReply := e.SavedReply()
	if !isReply || of[0] != Domain {
		return e
	}
	r := codec.NewReader(reply)
	result, when := basket.ReadResult(&r), readDating(&r)
	if when.passed = when.outdated(lastLoss, lastLoss); when.passed && result.Applied() {
		head := len(e.Value) - len(reply)
		e.Value = when.append(result.Append(e.Value[:head:head]))
	}
	return e
}
