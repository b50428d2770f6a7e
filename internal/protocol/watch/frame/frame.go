// Package frame is what a node sends on a subscriber's stream. It stands apart from package watch so
// that the Go client needs none of a node's dependencies.
package frame

import (
	"iter"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// MarkEvery is how often a node sends a Mark, while it has its leases.
const MarkEvery = 50 * time.Millisecond

// Kind says what a Frame means.
type Kind uint8

const (
	// SnapshotPart and SnapshotEnd together hold the keys of ensemble ID as they were after write
	// Number. No other frame comes between them.
	SnapshotPart Kind = iota + 1
	SnapshotEnd
	// Changes is all that write Number did to the watched keys of ensemble ID. An entry without a
	// version is a key that was deleted or has expired.
	Changes
	// Lost means that nothing more will be sent about ensemble ID, until it is asked for again.
	Lost
	// Woken means that the keys of wait ID may have changed.
	Woken
	// Mark covers every ensemble that has had a snapshot and not been lost since. It follows all their
	// writes that had been acknowledged Number nanoseconds after token ID arrived.
	Mark
	// Position says that nothing watched has changed in ensemble ID up to write Number, which is as late
	// as any that was committed by the time of the next Mark. It is sent only on request.
	Position
)

// Frame is one message from a node to a subscriber.
type Frame struct {
	Kind       Kind
	ID, Number uint64
	// Entries is a series of encoded kv.Entry, which All decodes.
	Entries []byte
}

// Entry is one key. Its version is zero if it is gone.
type Entry struct {
	Key, Value []byte
	Version    uint64
	// Expiry is in microseconds since 1970, or zero if the key has no timer.
	Expiry int64
}

// Overhead is the most that a frame takes beyond its entries.
const Overhead = 32

// Append encodes f.
func (f Frame) Append(b []byte) []byte {
	b = codec.AppendUint(b, uint64(f.Kind))
	b = codec.AppendUint(codec.AppendUint(b, f.ID), f.Number)
	return codec.AppendBytes(b, f.Entries)
}

// Read decodes what Append wrote. The result aliases the input.
func Read(r *codec.Reader) Frame {
	return Frame{Kind: Kind(r.Uint()), ID: r.Uint(), Number: r.Uint(), Entries: r.Bytes()}
}

// All yields the frame's entries, among them those of pools' sums. It stops at any that is malformed.
func (f Frame) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for r := codec.NewReader(f.Entries); r.More(); {
			e := Entry{Key: r.Bytes(), Value: r.Bytes(), Version: r.Uint(), Expiry: r.Int()}
			if r.Err() != nil || !yield(e) {
				return
			}
		}
	}
}

// SinceToken returns how long after its token a Mark was made, at the least. As for leases, the
// node's clock may run up to a tenth faster than the subscriber's.
func (f Frame) SinceToken() time.Duration { return time.Duration(f.Number) / 10 * 9 }
