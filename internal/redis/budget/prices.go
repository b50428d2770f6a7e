package budget

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// These are about what it takes to wake a connection, and to copy and decrypt its input. That cannot be timed,
// since it cannot be told from waiting.
const PerWaking, PerInputByte = 5 * time.Microsecond, time.Nanosecond

// The store's prices are several times what the work takes under a lock, so that costly requests leave
// the locks and the disks mostly free. Up to the free amounts, a request is an ordinary one.
const (
	FreeArgs, perArg                 = 128, 500 * time.Nanosecond
	freeChanges, perChange           = 64, 8 * time.Microsecond
	FreeWrittenBytes, PerWrittenByte = 2 << 10, 20 * time.Nanosecond
	FreeReadBytes, PerReadByte       = 16 << 10, 2 * time.Nanosecond
)

// A write is huge by as much as it costs more than HugePrice, which is that of 2.5 MB. At hugeRate the
// largest comes about once a second.
const HugePrice, hugeRate = 50 * time.Millisecond, 0.125

// PriceOfHuge is what a write of the given price pays among the huge ones.
func PriceOfHuge(price time.Duration) time.Duration {
	return min(price, table.MaxWriteBytes*PerWrittenByte) - HugePrice
}

func PriceOf(amount, free int, each time.Duration) time.Duration {
	return time.Duration(max(amount-free, 0)) * each
}

func PriceOfArgs(args int) time.Duration { return PriceOf(args, FreeArgs, perArg) }

func PriceOfRead(bytes int) time.Duration { return PriceOf(bytes, FreeReadBytes, PerReadByte) }

func PriceOfWrite(changes, bytes int) time.Duration {
	return PriceOf(changes, freeChanges, perChange) + PriceOf(bytes, FreeWrittenBytes, PerWrittenByte)
}

// TurnCost is nominal. Whoever has a turn is charged for the processor that it uses.
const TurnCost = time.Nanosecond
