package command

import (
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Cancel is CAS.CANCEL.
var Cancel = &Spec{"cas.cancel", -2, writes, oneKey, cancel}

// savedNull is how ONCE has saved a null, such as that of a GETSET or a script which has applied.
const savedNull = "_\r\n"

func cancel(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	name, err := basket.ParseCancel(args)
	if err != nil {
		return errorOf(err)
	}
	replies := kv.Replies{Txn: tx}
	switch of, saved, found := replies.Cancel(name.Key, name.Keep); {
	case !found && replies.Doubt() != nil:
		out.Error(errorOf(replies.Doubt())) // It is a reply, since the cancellation stands.
	case !found:
		out.Null()
	case !tx.SpendOnRecord(len(saved)):
		return ErrWork
	case of[0] == participant.Domain:
		writeResult(out, participant.SavedResult(replies, saved))
	case string(saved) == savedNull:
		out.Array(1) // A bare null says that nothing has applied.
		out.Null()
	default:
		out.Replay(saved)
	}
	return nil
}
