// Package feed defines what a feed's readers and the nodes say to each other. Package recorder is the nodes' side,
// and package consumer the readers'.
//
// Each ensemble numbers its own entries of a feed, one by one. The numbers leap where earlier ones may have been forgotten.
// A group's position in every ensemble, and its pending entries, are kept in one ensemble: the feed's home.
package feed

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// KeyPrefix makes a feed's name that of a Redis stream.
const KeyPrefix = "feed:"

// MaxName bounds the bytes in the name of a feed, a group or a consumer.
const MaxName = 128

// IsName reports whether a feed may have a name.
func IsName(name string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	return name != "" && len(name) <= MaxName && strings.Trim(name, allowed) == ""
}

// Home returns the slot whose ensemble keeps a feed's groups.
func Home(name string) int { return slot.Of(KeyPrefix + name) }

// ID names an entry as Redis does, by two numbers. Those of one ensemble, and so of one key, rise.
type ID struct {
	// Time is that of the write, in Unix milliseconds.
	Time uint64
	// Place holds both the entry's ensemble and its number there.
	Place uint64
}

// LastID is after every other.
var LastID = ID{math.MaxUint64, math.MaxUint64}

// NewID returns that of an entry.
func NewID(time uint64, ensemble int, number uint64) ID {
	return ID{time, number*slot.Count + uint64(ensemble)}
}

// Ensemble returns the one that recorded the entry.
func (id ID) Ensemble() int { return int(id.Place % slot.Count) }

// ByEnsemble orders ids as an Order has them.
func ByEnsemble(a, b ID) int {
	if a.Ensemble() != b.Ensemble() {
		return a.Ensemble() - b.Ensemble()
	}
	return a.Compare(b)
}

// Number returns the entry's number in its ensemble.
func (id ID) Number() uint64 { return id.Place / slot.Count }

// Compare orders ids as Redis does.
func (id ID) Compare(o ID) int {
	if id.Time != o.Time {
		return cmp.Compare(id.Time, o.Time)
	}
	return cmp.Compare(id.Place, o.Place)
}

// AppendText appends what String returns.
func (id ID) AppendText(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, id.Time, 10), '-'), id.Place, 10)
}

func (id ID) String() string { return string(id.AppendText(nil)) }

// ParseID reads what String wrote. The text may leave the place out, which is then the given one.
func ParseID(text string, place uint64) (id ID, ok bool) {
	first, second, hasPlace := strings.Cut(text, "-")
	time, err := strconv.ParseUint(first, 10, 64)
	if hasPlace && err == nil {
		place, err = strconv.ParseUint(second, 10, 64)
	}
	return ID{time, place}, err == nil
}

func (id ID) append(b []byte) []byte { return codec.AppendUint(codec.AppendUint(b, id.Time), id.Place) }

func readID(r *codec.Reader) ID { return ID{r.Uint(), r.Uint()} }

// Cause is why a key changed.
type Cause uint8

// The causes.
const (
	Set Cause = iota
	Deleted
	Expired
)

func (c Cause) String() string { return [...]string{"set", "deleted", "expired"}[c] }

// Change is what one write did to one key.
type Change struct {
	Cause Cause
	// Value is empty unless the key was Set.
	Key, Value []byte
	// Version is the key's new one or, if the key has gone, the seq of the write that took it away.
	Version uint64
	// Expires is when the key's timer ends or has ended, in Unix milliseconds, or zero.
	Expires uint64
	// Request is the key of the named request that made the change, or empty.
	Request []byte
}

// Append encodes c. If it has the same Request as the change before it, that is left out.
func (c *Change) Append(b, lastRequest []byte) []byte {
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(b, c.Cause), c.Key), c.Value)
	b = codec.AppendUint(codec.AppendUint(b, c.Version), c.Expires)
	if string(c.Request) == string(lastRequest) {
		return codec.AppendBool(b, false)
	}
	return codec.AppendBytes(codec.AppendBool(b, true), c.Request)
}

// Read replaces c by the change that was encoded after it. That then points into the input.
func (c *Change) Read(r *codec.Reader) {
	c.Cause, c.Key, c.Value = Cause(r.UintUpTo(int(Expired))), r.Bytes(), r.Bytes()
	if c.Version, c.Expires = r.Uint(), r.Uint(); r.Bool() {
		c.Request = r.Bytes()
	}
}

// Size is about how many bytes c takes in a message.
func (c *Change) Size() int {
	const numbers = 32
	return len(c.Key) + len(c.Value) + len(c.Request) + numbers
}

// KeyHash stands for the key among a group's pending entries. Two keys that share one only wait for each other.
func (c *Change) KeyHash() uint32 { return uint32(xxh3.Hash(c.Key)) }

// Entry is a change as readers get it.
type Entry struct {
	ID ID
	Change
}

func appendList[T any](b []byte, list []T, appendOne func(T, []byte) []byte) []byte {
	b = codec.AppendUint(b, len(list))
	for _, item := range list {
		b = appendOne(item, b)
	}
	return b
}

// readList refuses a list of more than so many items.
func readList[T any](r *codec.Reader, most int, readOne func(*codec.Reader) T) []T {
	list := make([]T, r.UintUpTo(min(most, r.Len())))
	for i := range list {
		list[i] = readOne(r)
	}
	return list
}
