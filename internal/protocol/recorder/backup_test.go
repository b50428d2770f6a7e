package recorder

import (
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
)

type restoring struct{ table.Entry }

func (r restoring) Run(tx *kv.Txn) { Restore(tx, r.Entry) }

// restored sends each entry twice, as a restore does that is run again. The feed keeps its ID, by which leader.read goes.
func (l *leader) restored(room int64, lastLoss uint32) *leader {
	var inventory Inventory
	var stored []table.Entry
	for e := range l.keys.All() {
		if e.OfFeeds() {
			inventory.Note(0, e)
			stored = append(stored, e)
		}
	}
	fresh, plan := &leader{now: l.now, seq: l.seq, generation: max(l.generation, 1e9) + 1}, inventory.Plan(seats, seats.ID, room)
	for _, e := range slices.Repeat(append(plan.Entries(0, stored), plan.Groups(lastLoss)...), 2) {
		fresh.run(restoring{e})
	}
	fresh.run(restoring{Catalog([]meta.Feed{seats})})
	return fresh
}

func (l *leader) order(o feed.Order) feed.Result {
	o.Feed, o.Group = seats.Name, "g"
	look := &Step{Order: feed.Order{Feed: o.Feed, Group: o.Group}}
	l.run(look)
	o.Token, o.Life = uint64(l.seq), look.Result.Life
	step := &Step{Order: o, Ensembles: 1}
	l.run(step)
	return step.Result
}

// offer returns the values of the entries that the group accepts, of up to so many.
func (l *leader) offer(count int) (_ []string, given []feed.Pending, _ feed.Fault) {
	looked := l.order(feed.Order{Verb: feed.Look, Cursors: []feed.Cursor{{}}})
	if looked.Fault != 0 {
		return nil, nil, looked.Fault
	}
	from := looked.Cursors[0].Next
	told, o := l.read(from), feed.Order{Verb: feed.Deliver, Consumer: "c"}
	for _, e := range l.entries(from)[:min(count, len(told))] {
		o.Entries = append(o.Entries, feed.Pending{ID: e.ID, KeyHash: uint32(e.ID.Number())})
	}
	result := l.order(o)
	return told[:len(result.Entries)], result.Entries, result.Fault
}

func TestARestoredGroupGetsTheBackupsEntriesAndThenAnError(t *testing.T) {
	old := newLeader()
	old.order(feed.Order{Verb: feed.Create})
	for i := range 4 {
		old.set("seat", fmt.Sprint(i))
	}
	_, given, _ := old.offer(2)
	old.order(feed.Order{Verb: feed.Acknowledge, Entries: given[:1]})

	once := old.restored(seats.MaxMemory, 0)
	once.set("seat", "after the gap")
	for name, c := range map[string]struct {
		*leader
		want []string
	}{
		"once":         {once, []string{"set 1", "set 2", "set 3"}},
		"twice":        {once.restored(seats.MaxMemory, 0), []string{"set 1", "set 2", "set 3"}},
		"after a loss": {old.restored(seats.MaxMemory, 7), nil},
	} {
		got, given, _ := c.offer(9)
		// Their consumer may die, and moving the group would then forget them.
		if more, _, fault := c.offer(9); len(given) > 0 && (len(more) > 0 || fault != 0) {
			t.Errorf("restored %s, a group with pending entries gets %q and the fault %d", name, more, fault)
		}
		c.order(feed.Order{Verb: feed.Acknowledge, Entries: given})
		if _, _, fault := c.offer(9); !slices.Equal(got, c.want) || fault != feed.Lost {
			t.Errorf("restored %s, the group gets %q and then the fault %d", name, got, fault)
		}
	}
}

func TestARestoreKeepsTheNewestEntriesThatFit(t *testing.T) {
	old := newLeader()
	for i := range 100 {
		old.set("seat", fmt.Sprint(100+i))
		old.now.Wall += 1000
	}
	was, _ := shelfIn(&old.keys, seats.ID)
	if is, _ := shelfIn(&old.restored(was.Bytes, 0).keys, seats.ID); is.First != 0 || is.Bytes != was.Bytes {
		t.Errorf("with room, the shelf %+v becomes %+v", was, is)
	}
	half := old.restored(was.Bytes/2, 0)
	is, _ := shelfIn(&half.keys, seats.ID)
	if is.First < 49 || is.First > 51 || !slices.Equal(half.read(is.First), old.read(is.First)) {
		t.Errorf("with half the room, the shelf %+v becomes %+v", was, is)
	}
}
