package recorder

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

type opFunc func(*kv.Txn)

func (f opFunc) Run(tx *kv.Txn) { f(tx) }

const busyEnsembles = 256

func stepOf(o feed.Order) *Step {
	o.Feed, o.Group, o.Life = seats.Name, "g", feed.Life{Feed: seats.ID}
	return &Step{Order: o, Ensembles: busyEnsembles}
}

// withPending returns a home whose group has so many pending entries in each ensemble.
func withPending(each uint64) *leader {
	l := newLeader()
	l.run(stepOf(feed.Order{Verb: feed.Create}))
	for ensemble := range busyEnsembles {
		o := feed.Order{Verb: feed.Deliver, Consumer: "ann", Token: 1}
		for i := range each {
			o.Entries = append(o.Entries, feed.Pending{ID: feed.NewID(5+i, ensemble, i), KeyHash: uint32(i)})
		}
		l.run(stepOf(o))
	}
	return l
}

var bobsClaim = feed.Order{Verb: feed.Claim, Consumer: "bob", Token: 3, Selection: feed.Selection{To: feed.LastID, Count: 1}}

func TestAClaimLooksAtNoPendingEntryUnderTheLockUnlessItHasChanged(t *testing.T) {
	first, second := feed.NewID(5, 0, 0), feed.NewID(5, 1, 0)
	for _, isAcknowledged := range []bool{false, true} {
		l, claim, want := withPending(3), stepOf(bobsClaim), first
		if l.run(opFunc(claim.Gather)); len(claim.Result.Entries) > 0 || claim.Gathered() != 3*busyEnsembles || !claim.Search() {
			t.Fatalf("the search has %+v", claim.Result)
		}
		if claim.busy = nil; isAcknowledged {
			l.run(stepOf(feed.Order{Verb: feed.Acknowledge, Entries: []feed.Pending{{ID: first}}}))
			want = second
		}
		l.run(claim)
		list := stepOf(feed.Order{Verb: feed.List, Selection: feed.Selection{To: feed.LastID, Count: 9, Holder: "bob"}})
		l.run(list)
		for _, got := range [][]feed.Pending{claim.Result.Entries, list.Result.Entries} {
			if len(got) != 1 || got[0].ID != want || got[0].Times != 2 || (claim.busy != nil) != isAcknowledged {
				t.Errorf("with an acknowledgement (%v), bob has %+v, and the run has gathered %d cursors", isAcknowledged, got, len(claim.busy))
			}
		}
	}
}

func BenchmarkAClaimThatFindsNothingAmongTheMostPending(b *testing.B) {
	l, o := withPending(feed.MaxPending/busyEnsembles), bobsClaim
	o.MinIdle = seats.Keep
	claim := stepOf(o)
	b.Run("locked", func(b *testing.B) {
		for b.Loop() {
			l.run(opFunc(claim.Gather))
		}
	})
	b.Run("unlocked", func(b *testing.B) {
		for b.Loop() {
			claim.Search()
		}
	})
}
