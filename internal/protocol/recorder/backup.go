package recorder

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A backup has a feed's hidden entries as they were stored. A restore adds the feed afresh, and gives it those under its new ID.
// No ensemble records until the restore gives it a catalog, so its entries follow the backup's last.
// What the old cluster did after the backup is a gap at that place, and each group gets an error when it has come that far.

// An Inventory is the shelves and the groups that a backup has. The zero Inventory is empty.
type Inventory struct {
	// shelves is by the feed's ID, and then by ensemble.
	shelves map[uint64]map[int]Shelf
	groups  table.Table
}

// Note takes in one of an ensemble's entries, which must be OfFeeds.
func (inv *Inventory) Note(ensemble int, e table.Entry) {
	if inv.shelves == nil {
		inv.shelves = map[uint64]map[int]Shelf{}
	}
	switch id, _, isPage := readName(e.Key); {
	case e.Form() == table.GroupForm:
		inv.groups.Apply(hidden(bytes.Clone(e.Key), bytes.Clone(e.Value), e.Version))
	case !isPage && !bytes.Equal(e.Key, catalogName):
		if inv.shelves[id] == nil {
			inv.shelves[id] = map[int]Shelf{}
		}
		e.Value = bytes.Clone(e.Value)
		inv.shelves[id][ensemble] = readShelf(&e)
	}
}

// readName takes apart that of a shelf or a page.
func readName(name []byte) (feed, first uint64, isPage bool) {
	r := codec.NewReader(table.HiddenID(name))
	feed = r.Uint()
	if isPage = r.More(); isPage {
		first = r.Uint()
	}
	return feed, first, isPage
}

// A Restoration makes the entries that give one feed its past, for Restore.
type Restoration struct {
	inventory    *Inventory
	oldID, newID uint64
	// cutoff is about the time from which the entries fit. It is zero if all do.
	cutoff uint64
}

// Plan is for one of the backup's feeds. Room is for one copy of its entries in all the ensembles.
func (inv *Inventory) Plan(old meta.Feed, newID uint64, room int64) *Restoration {
	var stocks []Stock
	for shelf := range maps.Values(inv.shelves[old.ID]) {
		stocks = append(stocks, Stock{Shelf: shelf})
	}
	return &Restoration{inv, old.ID, newID, cutoffFor(stocks, room)}
}

// Trims reports whether the oldest entries are left out, for lack of room.
func (r *Restoration) Trims() bool { return r.cutoff > 0 }

// Entries returns an ensemble's shelf and pages, in the order in which they must be restored. Stored has copies of its entries that are OfFeeds.
func (r *Restoration) Entries(ensemble int, stored []table.Entry) []table.Entry {
	shelf, found := r.inventory.shelves[r.oldID][ensemble]
	if !found {
		return nil
	}
	pages := map[uint64]table.Entry{}
	for _, e := range stored {
		if id, first, isPage := readName(e.Key); e.Form() == table.FeedForm && isPage && id == r.oldID {
			pages[first] = e
		}
	}
	entries, room := []table.Entry{hidden(shelfName(nil, r.newID), shelf.append(nil), 1)}, shelf.BytesSince(r.cutoff)
	for _, first := range slices.Backward(slices.Sorted(maps.Keys(pages))) {
		if room <= 0 {
			break
		}
		page := pages[first]
		entries, room = append(entries, hidden(pageName(nil, r.newID, first), page.Value, 1)), room-page.Needs()
	}
	return entries
}

// Groups returns the entries for the feed's home. Each group is at its first unacknowledged entries, with nothing pending.
// LastLoss is the generation in which the backup's cluster had last given up data.
func (r *Restoration) Groups(lastLoss uint32) (entries []table.Entry) {
	tx := new(kv.Txn)
	tx.Begin(kv.Basis{Keys: &r.inventory.groups, Settled: true})
	old, fresh := loadRoster(kv.Raw{Txn: tx}, r.oldID), &roster{feed: r.newID}
	for _, was := range old.groups {
		g := group{name: was.name, owner: was.owner, number: was.number, token: was.token, ensembles: was.ensembles, gapAhead: true}
		for ensemble := range g.ensembles {
			c, _ := old.position(&was, ensemble)
			c.name, c.Next = fresh.cursorName(&g, ensemble), c.Unacknowledged
			// A group that had a gap already stops there.
			switch {
			case was.generation < lastLoss:
				c.gapAt = 0
			case !was.gapAhead:
				shelf := r.inventory.shelves[r.oldID][ensemble]
				c.gapAt = shelf.leaps.position(shelf.Next)
			}
			if g.beforeGap += max(c.gapAt, c.Next) - c.Next; cmp.Or(c.Next, c.gapAt) > 0 {
				entries = append(entries, c.entry(1))
			}
		}
		fresh.groups = append(fresh.groups, g)
	}
	if len(fresh.groups) > 0 {
		entries = append(entries, fresh.entry(1))
	}
	return entries
}

// Catalog returns the entry that has an ensemble record the restored feeds. It comes after all the others.
func Catalog(feeds []meta.Feed) table.Entry { return catalog{revision: 1, feeds: feeds}.entry(1) }

// Restore writes a Catalog, or an entry from a Restoration. It may be repeated.
// A shelf begins empty and grows backwards, so wherever its pages stop, it has no hole, and what it lacks counts as trimmed.
func Restore(txn *kv.Txn, e table.Entry) {
	tx := kv.Raw{Txn: txn}
	b := tx.Basis()
	id, first, isPage := readName(e.Key)
	switch {
	case e.Form() == table.GroupForm:
		tx.Change(hidden(e.Key, e.Value, b.Next))
		if bytes.Equal(e.Key, rosterName(id)) {
			all := loadRoster(tx, id)
			for i := range all.groups {
				all.groups[i].generation = b.Generation
			}
			all.save()
		}
	case bytes.Equal(e.Key, catalogName):
		c := readCatalog(e)
		(&adoption{settings: &meta.Cluster{Revision: c.revision, Feeds: meta.FeedsOf(c.feeds)}}).Run(txn)
	case isPage:
		stored := load(tx, shelfName(nil, id))
		if shelf, p := readShelf(&stored), readPage(first, e); !stored.Deletes() && first+p.count == shelf.First {
			shelf.First, shelf.Oldest, shelf.Bytes = first, p.time, shelf.Bytes+p.needs
			tx.Change(hidden(e.Key, e.Value, b.Next))
			tx.Change(hidden(stored.Key, shelf.append(nil), b.Next))
		}
	case load(tx, e.Key).Deletes():
		was := readShelf(&e)
		tx.Change(hidden(e.Key, Shelf{First: was.Next, Next: was.Next, Newest: was.Newest, newestAt: b.Now.Elapsed, earlier: was.earlier, doubt: was.doubt, leaps: was.leaps}.append(nil), b.Next))
	}
}
