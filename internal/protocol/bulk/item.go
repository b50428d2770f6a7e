package bulk

import (
	"errors"
	"fmt"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// An Item is one key of a file. A duration is counted from a reading of zero.
type Item struct {
	kv.Item
	Line int
	// MakesPool is set for a claim whose pool ends with its last claim.
	MakesPool bool
}

// PoolKey returns the key of a claim's pool, and otherwise the item's own.
func (item *Item) PoolKey() []byte {
	if item.Form == table.ClaimForm {
		return item.Pool
	}
	return item.Key
}

// Check returns why no client could have made the item.
func (item *Item) Check() error {
	isClaim, isString := item.Form == table.ClaimForm, item.Form == 0
	switch {
	case len(item.Key) > table.MaxKeyBytes || len(item.Pool) > table.MaxKeyBytes:
		return fmt.Errorf("a key may have at most %d bytes", table.MaxKeyBytes)
	case table.IsReserved(item.Key) || table.IsReserved(item.Pool):
		return errors.New("the key is one that Tutti reserves")
	case len(item.Value) > table.MaxValueBytes:
		return fmt.Errorf("a value may have at most %d bytes", table.MaxValueBytes)
	case item.Reserve < 0 || item.Reserve > basket.MaxReserve || item.Reserve > 0 && (!item.Guarded || item.Timer == 0):
		return fmt.Errorf("only a guarded string with a timer has a reserve, of at most %d bytes", basket.MaxReserve)
	case min(item.Capacity, item.Used) < 0 || max(item.Capacity, item.Used) > basket.MaxAmount:
		return fmt.Errorf("a capacity, and what is used of it, must be from 0 to %d", int64(basket.MaxAmount))
	case isString:
		return nil
	case !isClaim && (item.Form != table.PoolForm || item.Timer != 0):
		return errors.New("a pool has no timer")
	case !isClaim:
		return nil
	case item.Amount < 1 || item.Amount > basket.MaxAmount:
		return fmt.Errorf("a claim's amount must be from 1 to %d", int64(basket.MaxAmount))
	case slot.Of(item.Key) != slot.Of(item.Pool) || string(item.Key) == string(item.Pool):
		return errors.New("a claim and its pool are two keys of one slot, so give them the same {hash tag}")
	case item.Timer != 0 && !item.Timer.IsDuration():
		return errors.New("a claim ends after a duration, and not at a date")
	}
	return nil
}

// Append encodes the item.
func (item *Item) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendUint(codec.AppendBytes(codec.AppendUint(b, item.Line), item.Key), item.Form), item.Timer)
	if item.Form == 0 {
		return codec.AppendUint(codec.AppendBool(codec.AppendBytes(b, item.Value), item.Guarded), item.Reserve)
	}
	b = codec.AppendInt(codec.AppendInt(codec.AppendBytes(b, item.Pool), item.Amount), item.Capacity)
	return codec.AppendBool(codec.AppendInt(b, item.Used), item.MakesPool)
}

// ReadItem decodes what Append wrote. The result aliases the input.
func ReadItem(r *codec.Reader) (item Item) {
	item.Line, item.Key, item.Form, item.Timer = int(r.Uint()), r.Bytes(), table.Form(r.UintUpTo(int(table.ClaimForm))), table.Timer(r.Int())
	if item.Form == 0 {
		item.Value, item.Guarded, item.Reserve = r.Bytes(), r.Bool(), int(r.Uint())
	} else {
		item.Pool, item.Amount, item.Capacity, item.Used, item.MakesPool = r.Bytes(), r.Int(), r.Int(), r.Int(), r.Bool()
	}
	return item
}
