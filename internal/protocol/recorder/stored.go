// Package recorder is an ensemble's part in feeds. It records changes, gives them to readers, trims them, and keeps the
// groups of the feeds whose home it is. All that it knows is in hidden entries of the ensemble's table, so repairs, moves
// and elections carry it and need to know nothing of it.
package recorder

import (
	"cmp"
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// The catalog says which feeds the ensemble records. Its leaders go by that and not by their metadata, since a new leader
// may not have heard of a feed. An ensemble without feeds has none.
type catalog struct {
	// revision is that of the settings from which the feeds were copied. It never falls while there are any.
	revision meta.Revision
	feeds    []meta.Feed
	// retired has the IDs of feeds that have been removed, and whose entries or groups are still to be deleted.
	retired []uint64
}

var catalogName = slices.Clip(table.HiddenName(table.FeedForm, []byte{0}))

func readCatalog(e table.Entry) (c catalog) {
	r := e.Fields()
	for c.revision, c.feeds = meta.Revision(r.Uint()), meta.Feeds(r.Text()).List(); r.More(); {
		c.retired = append(c.retired, r.Uint())
	}
	return c
}

func (c catalog) entry(seq table.Seq) table.Entry {
	if len(c.feeds)+len(c.retired) == 0 {
		return table.Entry{Key: catalogName}
	}
	value := codec.AppendBytes(codec.AppendUint([]byte{byte(table.FeedForm)}, c.revision), meta.FeedsOf(c.feeds))
	for _, id := range c.retired {
		value = codec.AppendUint(value, id)
	}
	return hidden(catalogName, value, seq)
}

// A Shelf sums up the entries that an ensemble has of one feed. It is stored as long as the catalog lists that.
type Shelf struct {
	// The entries with the indexes from First up to Next are all stored, in pages. A page begins at First.
	First, Next uint64
	// Bytes is the memory that the pages need.
	Bytes int64
	// Oldest is the time of entry First, if there is one, and Newest that of the last entry or else of the shelf's making. Times never fall.
	Oldest, Newest uint64
	// newestAt is what the elapsed clock showed at Newest.
	newestAt elapsed.Time
	// earlier is a doubt that has its time, and that later guesses leave alone.
	earlier, doubt doubt
	leaps          leaps
}

// A doubt is a run of entries whose times do not tell their age, since their leader had to guess, or the clocks were ahead.
type doubt struct {
	from, to uint64
	// by is a time at which all of them had been made, or zero until a leader has known one.
	by uint64
}

// doubtUpTo has the doubt end before an index, and begin at another unless it has some entries that cannot be set apart.
func (s *Shelf) doubtUpTo(from, to, by uint64) {
	if s.doubt.by != 0 && s.earlier.to <= s.First {
		s.earlier = s.doubt
	} else if s.doubt.to > s.First {
		from = min(from, s.doubt.from)
	}
	s.doubt = doubt{from, to, by}
}

// agesFrom returns the time from which the age of an entry counts, given its index and its own time.
func (s *Shelf) agesFrom(index, time uint64) uint64 {
	for _, d := range [...]doubt{s.earlier, s.doubt} {
		if d.from <= index && index < d.to {
			return cmp.Or(d.by, math.MaxInt64)
		}
	}
	return time
}

func shelfName(b []byte, feed uint64) []byte {
	return codec.AppendUint(append(b, catalogName[:len(catalogName)-1]...), feed)
}

func readShelf(e *table.Entry) Shelf {
	r := e.Fields()
	return Shelf{r.Uint(), r.Uint(), r.Int(), r.Uint(), r.Uint(), elapsed.Time(r.Int()), readDoubt(&r), readDoubt(&r), r.Rest()}
}

func (d doubt) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, d.from), d.to), d.by)
}

func readDoubt(r *codec.Reader) doubt {
	if !r.More() {
		return doubt{}
	}
	return doubt{r.Uint(), r.Uint(), r.Uint()}
}

func (s Shelf) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(append(b, byte(table.FeedForm)), s.First), s.Next)
	b = codec.AppendInt(codec.AppendUint(codec.AppendUint(codec.AppendInt(b, s.Bytes), s.Oldest), s.Newest), s.newestAt)
	if s.doubt.to <= s.First && len(s.leaps) == 0 {
		return b // Below cluster version 4 it has neither.
	}
	return append(s.doubt.append(s.earlier.append(b)), s.leaps...)
}

// nameBytes is room for the name of a shelf or of a page.
const nameBytes = 32

// shelfIn returns a feed's shelf, and the write that stored it. That is zero if there is none.
func shelfIn(keys *table.Table, feed uint64) (Shelf, table.Seq) {
	var room [nameBytes]byte
	e, _ := keys.Get(shelfName(room[:0], feed))
	return readShelf(&e), e.Version
}

// A page holds consecutive entries of one write, and is named by the index of the first. Its value has its form, their count,
// their time, and each feed.Change. It never changes.
type page struct {
	first, count, time uint64
	version            table.Seq
	changes            codec.Reader
	needs              int64
}

// A page takes no further entry once it has this many, or this size.
const pageEntries, pageBytes = 32, 16 << 10

func pageName(b []byte, feed, first uint64) []byte {
	return codec.AppendUint(shelfName(b, feed), first)
}

func readPage(first uint64, e table.Entry) page {
	r := e.Fields()
	p := page{first: first, count: uint64(r.Byte()), time: r.Uint(), version: e.Version, needs: e.Needs()}
	p.changes = r
	return p
}

// pageWith returns the page that has an entry, which must be on the feed's shelf.
func pageWith(keys *table.Table, feed, index uint64) (page, bool) {
	var room [nameBytes]byte
	for back := range min(index+1, pageEntries) {
		if e, found := keys.Get(pageName(room[:0], feed, index-back)); found {
			p := readPage(index-back, e)
			return p, back < p.count
		}
	}
	return page{}, false
}

func hidden(name, value []byte, seq table.Seq) table.Entry {
	return table.Entry{Key: name, Value: value, Version: seq, Kind: table.Pooled}
}

func load(tx kv.Raw, name []byte) table.Entry {
	e, _ := tx.Load(name)
	return e
}
