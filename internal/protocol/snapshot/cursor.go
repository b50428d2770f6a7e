// Package snapshot says how far a node's rolling snapshot has got.
//
// A node saves everything that it has over and over, a slice with each batch, in the same log as its
// changes. Every record states a value outright, so once the snapshot has gone a whole round since
// some batch, the later batches hold all that there is, and the log up to that one can be dropped.
package snapshot

// Cursor is the next thing to save: a round, a partition, and a place in that, from the top bits down.
// It only moves forward, and the rounds wrap.
type Cursor uint64

const (
	placeBits     = 32
	partitionBits = 16

	// Places is how many places a partition has.
	Places = 1 << placeBits
	// Round is the distance from a cursor to the same place in the next round.
	Round Cursor = Places << partitionBits
)

// Partition returns the partition that c is in.
func (c Cursor) Partition() int { return int(c % Round / Places) }

// Place returns how far into its partition c is.
func (c Cursor) Place() uint32 { return uint32(c) }

// NextPartition returns the start of the partition after c's.
func (c Cursor) NextPartition() Cursor { return c - c%Places + Places }

// NextRound returns the start of the round after c's.
func (c Cursor) NextRound() Cursor { return c - c%Round + Round }

// Laps reports whether c is a whole round ahead of another cursor, or more.
func (c Cursor) Laps(earlier Cursor) bool { return int64(c-earlier) >= int64(Round) }
