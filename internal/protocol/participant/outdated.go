package participant

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A loss of data can part a request across slots from its reply in two ways. Its writes may be gone, or the reply may.

const replyLost = "LOST the data of the request key's slot was given up less than KEEP ago, so an earlier copy may have applied, though this one has not; " +
	"read its keys, or if the request is new, give it a request key in another slot or a shorter KEEP"

// mayBeResent reports whether a request across slots that has no saved reply may have had one, and have kept its writes elsewhere.
// A restore parts none from its writes, and in a replay the operator has read which of them are there.
func mayBeResent(tx *kv.Txn, keep time.Duration) bool {
	replies := kv.Replies{Txn: tx}
	return keep > 0 && replies.LastLoss() != 0 && !tx.Pass.Early && replies.BeganWithin(keep)
}

// readSaved decodes a saved result. It reports whether that is outdated, for a sender whose name has the given last loss.
func readSaved(replies kv.Replies, saved []byte, named uint32) (_ basket.Result, outdated bool) {
	r := codec.NewReader(saved)
	result := basket.ReadResult(&r)
	return result, result.Applied() && readDating(&r).outdated(named, replies.LastLoss())
}

// SavedResult decodes a reply whose fingerprint has the Domain, for CAS.CANCEL.
func SavedResult(replies kv.Replies, saved []byte) basket.Result {
	result, outdated := readSaved(replies, saved, replies.LastLoss())
	if outdated {
		return basket.Result{Error: basket.WritesLost}
	}
	return result
}

// A dating follows a saved result. The request's writes may be in other ensembles, so it says which losses of data came before them.
type dating struct {
	// named is the last loss that the sender's name for the cluster had, and heard a later one that the home knew of, or zero.
	// Both count, since a sender's slots may have been given up while its request was under way.
	named, heard uint64
	// passed is set by a restore if its source had a later loss. The new cluster's name shows none. See draftReply too.
	passed bool
}

func datingOf(tx *kv.Txn, d *basket.Saving) dating {
	return dating{named: uint64(d.NamedLoss), heard: uint64(kv.Replies{Txn: tx}.LastLoss())}
}

func readDating(r *codec.Reader) dating { return dating{r.Uint(), r.Uint(), r.Uint() != 0} }

// append leaves out what is usually zero.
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
		return withReply(e, reply, &result, when)
	}
	return e
}

// withReply returns an entry with another reply in place of the old one.
func withReply(e table.Entry, old []byte, result *basket.Result, when dating) table.Entry {
	head := len(e.Value) - len(old)
	e.Value = when.append(result.Append(append(make([]byte, 0, len(e.Value)+4*len(result.Versions)), e.Value[:head]...)))
	return e
}
