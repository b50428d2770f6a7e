package command

import (
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errCapacity = wire.Errorf(wire.Err, "a capacity is an integer from 0 to %d", int64(basket.MaxAmount))
	errPoolGet  = wire.Errorf(wire.Err, "syntax error: use POOL.GET pool [APPROX]")
)

func isApproximate(poolGet Args) bool { return len(poolGet) == 3 && wire.Is(poolGet[2], "approx") }

func poolGet(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	read := kv.Pools.Sums
	if isApproximate(args) {
		read = kv.Pools.RoughSums
	} else if len(args) > 2 {
		return errPoolGet
	}
	if sums, present := read(kv.Pools{Txn: tx}, args[1]); present {
		writeNumbers(out, sums.Capacity, sums.Held, sums.Sold)
	} else {
		out.Null()
	}
	return nil
}

func poolSet(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	capacity := basket.ParseNumber(args[2])
	if capacity < 0 || capacity > basket.MaxAmount {
		return errCapacity
	}
	kv.Pools{Txn: tx}.SetCapacity(args[1], capacity)
	out.OK()
	return nil
}

func poolTake(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	c, err := basket.ParseTake(args)
	if err != nil {
		return errorOf(err)
	}
	pools := kv.Pools{Txn: tx}
	if version, left, found := pools.Existing(c.Pool, c.Key, c.Number, c.Limit); found {
		writeNumbers(out, int64(version), left)
	} else if left, taken := pools.Take(c.Pool, c.Key, c.Number, c.Limit, participant.Timer(tx, &c)); taken {
		writeNumbers(out, int64(tx.Version()), left)
	} else {
		out.Null()
	}
	return nil
}
