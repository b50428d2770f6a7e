package main

// Feeds and their groups.
var feedBugs = []mutant{
	{"feed-shows-uncommitted", "a feed's readers get entries that are not committed yet",
		[]edit{{"protocol/recorder", "for version > b.Committed && next > shelf.First {", "for false {"}}},
	{"feed-records-a-prepare", "a feed has the changes of a request across slots that is then released",
		[]edit{{"protocol/recorder", "old = old.Unmarked() was,", "if change.IsMark() && table.ReadMark(*change).IsWritten() { change = new(table.ReadMark(*change).Intent) }; old = old.Unmarked(); was,"}}},
	{"feed-applies-a-release", "a feed takes a part that is released for one that is applied",
		[]edit{{"protocol/marks", "ps.Change(table.Entry{Key: part.Key}); committed {", "ps.Change(table.Entry{Key: part.Key}); true {"}}},
	{"feed-misses-an-expiry", "a feed does not tell that a key had ended, if it is overwritten before its sweep",
		[]edit{{"protocol/recorder", "case existed && w.Horizon.Ends(old):", "case existed && !exists && w.Horizon.Ends(old):"}}},
	{"feed-goes-by-the-old-horizon", "a feed misses the end of a key that the same write overwrites",
		[]edit{{"protocol/ensemble", "Horizon: l.expiry.horizon, Seq: seq,", "Horizon: l.expiry.committedHorizon, Seq: seq,"}}},
	{"feed-hides-a-gap", "a reader of entries that have been trimmed gets later ones",
		[]edit{{"protocol/recorder", "if r.Span.From < shelf.First || r.Span.From >= next {", "if r.Span.From = max(r.Span.From, shelf.First); r.Span.From >= next {"}}},
	{"feed-leaks-pages", "trimming leaves the pages in the table",
		[]edit{{"protocol/recorder", "tx.Change(table.Entry{Key: pageName(nil, t.feed, p.first)})", ""}}},
	{"feed-time-goes-back", "a new leader with a slower clock gives a key's entries ids that fall",
		[]edit{{"protocol/recorder", "max(shelf.Newest, milliseconds(w.Now.Wall))", "milliseconds(w.Now.Wall)"}}},
	{"feed-passes-a-pending-key", "a consumer gets a new entry while another has an earlier one of its key",
		[]edit{{"protocol/recorder", "p.ID.Number() != c.Next || pendingKeys[p.KeyHash]", "p.ID.Number() != c.Next"}}},
	{"feed-claims-out-of-order", "a consumer claims an entry without the earlier ones of its key",
		[]edit{{"protocol/recorder", "claims && p.Consumer != o.Holder", "claims && p.Consumer != o.Consumer"}}},
	{"feed-repeats-out-of-order", "a delivery that is sent again passes an entry that has been claimed meanwhile",
		[]edit{{"protocol/recorder", "p.Token == delivery.Token && !pendingKeys[p.KeyHash]", "p.Token == delivery.Token"}}},
	{"feed-takes-a-stale-offer", "a group moves on for entries that another consumer has had already",
		[]edit{{"protocol/recorder", "p.ID.Number() != c.Next || pendingKeys[p.KeyHash]", "pendingKeys[p.KeyHash]"}}},
}
