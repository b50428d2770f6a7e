// Package repair makes one table of keys equal to another, in small steps, at the cost of what
// differs. It knows nothing of peers, epochs or disks.
//
// A bucket is the keys whose hashes begin with the same bits. The Receiver sends a Request with the
// digests of some of its buckets, and the source's Reply says which of them differ. The Receiver
// splits a large bucket that differs, and asks about the pieces; for a small one it gets the
// entries. One pass goes through all the buckets once.
//
// A receiver has usually just missed the writes after some seq. So in the first pass the source sends only the entries
// with later versions, and four bytes for each other key, from which the receiver sees what has been deleted. Neither
// side hashes an entry for that. If the guess was wrong, the next pass finds the rest.
//
// The source remembers nothing, and may go on writing. If the receiving table is given the same
// writes, what has been copied stays equal, and one pass is enough however busy the source is. If
// some are missed, or the source changes, the next pass finds what that left different.
//
// Nothing here says when the tables are equal. The caller compares their digests, so a message that
// is lost, repeated, late or wrong can cost time but cannot end a repair wrongly.
package repair

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Limits bounds one step of a repair, and so how long it holds a node, how much it adds to a batch
// for the disk, and how long it occupies a link.
type Limits struct {
	// Keys is the most entries in a Reply, and the most questions in a Request.
	Keys int
	// Bytes is the most that the entries of a Reply may take, unless it has only one.
	Bytes int
}

// hashedKeys is about how many entries each side may hash in one step, to work out the digests of fine buckets.
func (l Limits) hashedKeys() int { return 16 * l.Keys }

// DefaultLimits makes a step last a millisecond or two.
var DefaultLimits = Limits{Keys: 1024, Bytes: 256 << 10}

// Summary describes a whole table.
type Summary struct {
	Digest table.Digest
	// Keys and Bytes are the table's Len and Bytes.
	Keys, Bytes int
}

// Size returns about what all the entries would take in messages.
func (s Summary) Size() int { return s.Bytes + s.Keys*entryOverhead }

// Summarize describes a table.
func Summarize(t *table.Table) Summary {
	return Summary{Digest: t.Digest(), Keys: t.Len(), Bytes: t.Bytes()}
}

const quickSteps = 4

// Quick reports whether a table is so small that even a whole copy takes only a few steps.
func (l Limits) Quick(s Summary) bool {
	return s.Keys <= quickSteps*l.Keys && s.Size() <= quickSteps*l.Bytes
}

// entryOverhead is about what an entry takes in a message beyond its key and value.
const entryOverhead = 12

func sizeOf(e table.Entry) int { return len(e.Key) + len(e.Value) + entryOverhead }
