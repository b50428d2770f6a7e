package feed

import (
	"iter"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// OrderCommand, with an Order, replies with a Result. It goes to the leader of the feed's Home.
const OrderCommand = "tutti.consume"

const (
	// MaxGroups is how many groups a feed may have.
	MaxGroups = 16
	// MaxPending bounds a group's pending entries, and MaxRun those of them that are from one ensemble.
	MaxPending, MaxRun = 50_000, 1024
)

// Verb is what an Order asks for.
type Verb uint8

const (
	// Look returns the group's Cursors in the ensembles that the order's name.
	Look Verb = iota
	// Create makes the group, at the order's Cursors. Move puts it there, and forgets what is pending.
	Create
	Move
	Destroy
	// Deliver makes entries pending for the Consumer, as far as they are next and their keys are not pending already.
	// It returns those, and the Cursors of their ensembles.
	Deliver
	// Acknowledge takes entries off the pending ones, and returns the IDs of those.
	Acknowledge
	// List returns the pending entries that the Selection has.
	List
	// Claim gives those of them to the Consumer that it can have without passing an earlier entry of their keys.
	// If the order has Entries, it takes no others. It may pass those before its From that were claimed under its Token.
	Claim
	// Sum returns the Holders.
	Sum
)

// Writes reports whether the verb may change the group.
func (v Verb) Writes() bool { return v != Look && v != List && v != Sum }

// Searches reports whether it goes through all of the group's pending entries.
func (v Verb) Searches() bool { return v >= List }

// An Order is one step of a group. Any may be repeated: a copy that finds its Token has the result of the first.
type Order struct {
	Verb                  Verb
	Feed, Group, Consumer string
	// Life is the one that the sender has seen. Create goes by its Feed. Move, Destroy and Deliver go by all of it.
	Life Life
	// Token is odd, except in a Claim that is not to count as a delivery.
	Token uint64
	// Generation is the latest in which the sender has found any ensemble.
	Generation uint32
	Cursors    []Cursor
	// Entries have their IDs and, for Deliver, their KeyHashes. Those of one ensemble are together, and in order.
	Entries []Pending
	Selection
}

// Deliveries returns how many a Claim adds to the Times of its entries.
func (o *Order) Deliveries() uint64 { return o.Token & 1 }

// IsLaterPage reports whether a Claim goes on through a consumer's own entries. It may then have an earlier order's Token, and so counts
// even where it finds that.
func (o *Order) IsLaterPage() bool { return o.Holder != "" && o.From.Time != 0 }

// Life tells a group from the earlier ones of its name, and from what it was before it was last moved.
type Life struct {
	// Feed is the feed's ID, and Token that of the order that created or moved the group.
	Feed, Token uint64
}

// Selection picks pending entries, in the order of their ids.
type Selection struct {
	From, To ID
	Count    int
	// Holder, unless empty, is the consumer that must have them.
	Holder  string
	MinIdle time.Duration
	// Except has the ensembles whose entries are left out, in order.
	Except []int
}

// A Cursor is how far a group has got in one ensemble.
type Cursor struct {
	Ensemble int
	// Next is the number of the first entry that has not been delivered, and Unacknowledged that of the first which is pending, or else Next.
	Next, Unacknowledged uint64
	// Version changes whenever those do, or the entries that are pending there.
	Version uint64
}

// Pending is an entry that has been delivered, and not acknowledged.
type Pending struct {
	ID      ID
	KeyHash uint32
	Delivery
}

// Delivery is how an entry was last handed out.
type Delivery struct {
	Consumer string
	Token    uint64
	// At is by the elapsed clock of the feed's home, in microseconds. Times counts the deliveries so far.
	At    int64
	Times uint64
}

// Holder sums up the pending entries of one consumer.
type Holder struct {
	Consumer    string
	Count       int
	First, Last ID
}

// Add counts some entries, given the least and the greatest of their ids.
func (h *Holder) Add(count int, first, last ID) {
	if h.Count == 0 || first.Compare(h.First) < 0 {
		h.First = first
	}
	if last.Compare(h.Last) > 0 {
		h.Last = last
	}
	h.Count += count
}

// CountEnsembles returns from how many an order's entries are.
func CountEnsembles(entries []Pending) (count int) {
	for i := range entries {
		if i == 0 || entries[i].ID.Ensemble() != entries[i-1].ID.Ensemble() {
			count++
		}
	}
	return count
}

// Result answers an Order.
type Result struct {
	Fault Fault
	// Life has its Feed even if there is no such group.
	Life Life
	// Now is by the clock of Delivery.At.
	Now     int64
	Cursors []Cursor
	Entries []Pending
	// Rest is the first entry that a Selection has left out for its Count, or zero.
	Rest ID
	// Passed is set if a Claim has left out an entry for an earlier one of its key.
	Passed  bool
	Holders []Holder
}

// Fault is why an order was not carried out. Its text is that of a Redis error.
type Fault uint8

// The faults. A reader finds Trimmed and HasPending by itself, and Outdated only makes it look again.
const (
	NoFeed Fault = iota + 1
	NoGroup
	GroupExists
	ManyGroups
	ManyPending
	Outside
	NotOwner
	Lost
	Trimmed
	HasPending
	Outdated
)

const remedy = "; to go on without them, use XGROUP SETID, and then bring your copy up to date from the keys"

var faults = [...]string{
	NoFeed:      "NOGROUP there is no such feed; `tutti feed list` shows them",
	NoGroup:     "NOGROUP the feed has no such consumer group",
	GroupExists: "BUSYGROUP Consumer Group name already exists",
	ManyGroups:  "ERR the feed has as many groups as it may; destroy one with XGROUP DESTROY",
	ManyPending: "ERR the group has as many pending entries as it may; acknowledge some with XACK",
	Outside:     "NOPERM No permissions to access a key: the feed has keys that start with none of this user's prefixes",
	NotOwner:    "NOPERM these credentials are read-only, and the group is another user's",
	Lost:        "FEEDGAP the cluster has lost data or been restored, or the feed has replaced another of its name, so entries that this group has not read may have gone" + remedy,
	Trimmed:     "FEEDGAP the feed has trimmed entries that this group has not acknowledged" + remedy,
	HasPending:  "ERR the consumer has pending entries, which would be lost; give them to another with XAUTOCLAIM first",
	Outdated:    "ERR the feed or the group was replaced meanwhile; send the command again",
}

func (f Fault) Error() string { return faults[f] }

// Append encodes o.
func (o *Order) Append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(codec.AppendUint(b, o.Verb), o.Feed), o.Group), o.Consumer)
	b = codec.AppendUint(codec.AppendFixed(o.Life.append(b), o.Token), o.Generation)
	b = AppendPending(appendList(b, o.Cursors, Cursor.append), o.Entries)
	b = codec.AppendInt(codec.AppendBytes(codec.AppendUint(o.To.append(o.From.append(b)), o.Count), o.Holder), o.MinIdle)
	return appendList(b, o.Except, func(ensemble int, b []byte) []byte { return codec.AppendUint(b, ensemble) })
}

// ReadOrder decodes what Order.Append wrote.
func ReadOrder(r *codec.Reader) Order {
	o := Order{Verb(r.UintUpTo(int(Sum))), readName(r), readName(r), readName(r), readLife(r), r.Fixed(), uint32(r.Uint()),
		readList(r, slot.Count, readCursor), ReadPending(r),
		Selection{readID(r), readID(r), r.UintUpTo(MaxCount), readName(r), time.Duration(r.Int()), readList(r, slot.Count, readEnsemble)}}
	// An order that came back to one ensemble again and again would hold its home's lock for long.
	var seen [slot.Count]bool
	for i, e := range o.Entries {
		ensemble := e.ID.Ensemble()
		r.Require(!seen[ensemble] || o.Entries[i-1].ID.Ensemble() == ensemble && o.Entries[i-1].ID.Compare(e.ID) <= 0)
		seen[ensemble] = true
	}
	return o
}

// Append encodes s.
func (s *Result) Append(b []byte) []byte {
	b = codec.AppendInt(s.Life.append(codec.AppendUint(b, s.Fault)), s.Now)
	b = s.Rest.append(AppendPending(appendList(b, s.Cursors, Cursor.append), s.Entries))
	return appendList(codec.AppendBool(b, s.Passed), s.Holders, func(h Holder, b []byte) []byte {
		return h.Last.append(h.First.append(codec.AppendUint(codec.AppendBytes(b, h.Consumer), h.Count)))
	})
}

// ReadResult decodes what Result.Append wrote.
func ReadResult(r *codec.Reader) Result {
	return Result{Fault(r.UintUpTo(int(Outdated))), readLife(r), r.Int(), readList(r, slot.Count, readCursor), ReadPending(r), readID(r), r.Bool(),
		readList(r, MaxPending, func(r *codec.Reader) Holder { return Holder{readName(r), r.UintUpTo(MaxPending), readID(r), readID(r)} })}
}

// AppendPending encodes a list. Entries that were delivered together share one copy of their Delivery.
func AppendPending(b []byte, list []Pending) []byte {
	var last Pending
	return appendList(b, list, func(p Pending, b []byte) []byte {
		b = codec.AppendInt(codec.AppendInt(b, int64(p.ID.Time-last.ID.Time)), int64(p.ID.Place-last.ID.Place))
		if b = codec.AppendBool(codec.AppendUint(b, p.KeyHash), p.Delivery != last.Delivery); p.Delivery != last.Delivery {
			b = codec.AppendUint(codec.AppendInt(codec.AppendFixed(codec.AppendBytes(b, p.Consumer), p.Token), p.At), p.Times)
		}
		last = p
		return b
	})
}

// EachPending decodes what AppendPending wrote, into one Pending after another.
func EachPending(r *codec.Reader) iter.Seq[*Pending] {
	return func(yield func(*Pending) bool) {
		var p Pending
		for range r.UintUpTo(min(MaxCount, r.Len())) {
			p.ID = ID{p.ID.Time + uint64(r.Int()), p.ID.Place + uint64(r.Int())}
			if p.KeyHash = uint32(r.Uint()); r.Bool() {
				p.Delivery = Delivery{readName(r), r.Fixed(), r.Int(), r.Uint()}
			}
			if !yield(&p) {
				return
			}
		}
	}
}

// ReadPending returns them all.
func ReadPending(r *codec.Reader) []Pending {
	count := *r
	list := make([]Pending, 0, count.UintUpTo(min(MaxCount, r.Len())))
	for p := range EachPending(r) {
		list = append(list, *p)
	}
	return list
}

func (l Life) append(b []byte) []byte { return codec.AppendFixed(codec.AppendUint(b, l.Feed), l.Token) }

func readLife(r *codec.Reader) Life { return Life{r.Uint(), r.Fixed()} }

func (c Cursor) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, c.Ensemble), c.Next), c.Unacknowledged), c.Version)
}

func readCursor(r *codec.Reader) Cursor {
	return Cursor{r.UintUpTo(slot.Count - 1), r.Uint(), r.Uint(), r.Uint()}
}

func readEnsemble(r *codec.Reader) int { return r.UintUpTo(slot.Count - 1) }

func readName(r *codec.Reader) string {
	name := r.Text()
	r.Require(len(name) <= MaxName && strings.ToValidUTF8(name, "") == name) // A group's is shown to operators.
	return name
}
