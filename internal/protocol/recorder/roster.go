package recorder

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A roster lists a feed's groups. It is stored at the feed's home if there are any, and written with every change of one.
type roster struct {
	tx     kv.Raw
	feed   uint64
	groups []group
}

type group struct {
	name, owner string
	// number stands for the name in those of its cursors.
	number int
	// token is that of its feed.Life.
	token uint64
	// generation is the latest whose losses it has accepted.
	generation uint32
	// ensembles is the cluster's, and pending the sum over the group's cursors.
	ensembles, pending int
	// gapAhead is set if it is to get an error once each cursor has reached its gapAt. BeforeGap is how far they have yet to go, together.
	gapAhead  bool
	beforeGap uint64
}

// isAtGap waits until the entries before the gap are acknowledged, since the move that follows it forgets those that are pending.
func (g *group) isAtGap() bool { return g.gapAhead && g.beforeGap == 0 && g.pending == 0 }

func rosterName(feed uint64) []byte {
	return codec.AppendUint(table.HiddenName(table.GroupForm, nil), feed)
}

func loadRoster(tx kv.Raw, id uint64) *roster {
	all := &roster{tx: tx, feed: id}
	stored := load(tx, rosterName(id))
	for r := stored.Fields(); r.More(); {
		all.groups = append(all.groups, group{r.Text(), r.Text(), r.UintUpTo(feed.MaxGroups), r.Fixed(), uint32(r.Uint()),
			r.UintUpTo(slot.Count), r.UintUpTo(feed.MaxPending), r.Bool(), r.Uint()})
	}
	return all
}

func (all *roster) save() { all.tx.Change(all.entry(all.tx.Basis().Next)) }

func (all *roster) entry(seq table.Seq) table.Entry {
	if len(all.groups) == 0 {
		return table.Entry{Key: rosterName(all.feed)}
	}
	b := []byte{byte(table.GroupForm)}
	for _, g := range all.groups {
		b = codec.AppendFixed(codec.AppendUint(codec.AppendBytes(codec.AppendBytes(b, g.name), g.owner), g.number), g.token)
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, g.generation), g.ensembles), g.pending)
		b = codec.AppendUint(codec.AppendBool(b, g.gapAhead), g.beforeGap)
	}
	return hidden(rosterName(all.feed), b, seq)
}

// freeNumber returns the least that no group has.
func (all *roster) freeNumber() (number int) {
	for slices.ContainsFunc(all.groups, func(g group) bool { return g.number == number }) {
		number++
	}
	return number
}

func (all *roster) destroy(at int) {
	g := &all.groups[at]
	for ensemble := range g.ensembles {
		if c, _ := all.position(g, ensemble); c.Version != 0 {
			all.tx.Change(table.Entry{Key: c.name})
		}
	}
	all.groups = slices.Delete(all.groups, at, at+1)
	all.save()
}

// A cursor is a group's position in one ensemble. One that is not stored is at zero.
type cursor struct {
	feed.Cursor
	name []byte
	// pending is in the order of the entries' numbers, which are all below Next. Counted is how many the group's sum has.
	pending []feed.Pending
	counted int
	// gapAt means nothing unless the group has a gap ahead.
	gapAt uint64
}

func (all *roster) cursorName(g *group, ensemble int) []byte {
	return codec.AppendUint(codec.AppendUint(rosterName(all.feed), g.number), ensemble)
}

// position returns a cursor without its pending entries, and those still encoded.
func (all *roster) position(g *group, ensemble int) (cursor, codec.Reader) {
	name := all.cursorName(g, ensemble)
	stored := load(all.tx, name)
	r := stored.Fields()
	c := cursor{name: name, Cursor: feed.Cursor{Ensemble: ensemble, Next: r.Uint(), Unacknowledged: r.Uint(), Version: uint64(stored.Version)}, gapAt: r.Uint()}
	return c, r
}

func (all *roster) cursor(g *group, ensemble int) *cursor {
	c, r := all.position(g, ensemble)
	return c.with(r)
}

// with returns the cursor with its pending entries.
func (c cursor) with(pending codec.Reader) *cursor {
	c.pending = feed.ReadPending(&pending)
	c.counted = len(c.pending)
	return &c
}

// store leaves the roster to be saved.
func (all *roster) store(g *group, c *cursor) {
	seq := all.tx.Basis().Next
	g.pending, c.counted, c.Version = g.pending+len(c.pending)-c.counted, len(c.pending), uint64(seq)
	if c.Unacknowledged = c.Next; len(c.pending) > 0 {
		c.Unacknowledged = c.pending[0].ID.Number()
	}
	all.tx.Change(c.entry(seq))
}

func (c *cursor) entry(seq table.Seq) table.Entry {
	value := codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{byte(table.GroupForm)}, c.Next), c.Unacknowledged), c.gapAt)
	return hidden(c.name, feed.AppendPending(value, c.pending), seq)
}
