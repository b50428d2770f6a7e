package recorder

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Rights is who is asking.
type Rights struct {
	User string
	// Writes lets it use the groups of other users.
	Writes bool
	// Covers reports whether it may read the keys that start with a prefix. It is nil if it may read all.
	Covers func(prefix []byte) bool
}

func (r Rights) mayRead(f *meta.Feed) bool {
	return r.Covers == nil || !slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return !r.Covers([]byte(prefix)) })
}

// A Reading answers a question. It is a kv.Op that is run for one span after another, and never waits for a commit.
type Reading struct {
	Rights
	Tips     Tips
	Question feed.Question
	Answer   feed.Answer
	// Span is the one in hand.
	Span feed.Span

	// allowed is set once the feed's prefixes have been checked. bytes and entries are what the answer has so far.
	allowed        bool
	bytes, entries int
	// These are the result of the last run.
	news       feed.News
	pages      []page
	leaps      leaps
	generation uint32
}

// Skips reports whether the span in hand may be left out of the answer without being run.
func (r *Reading) Skips() bool {
	sum, known := r.Tips.Of(r.Question.Feed, r.Span.Ensemble)
	return known && sum == r.Span.First+r.Span.From && r.allowed && !r.Question.Sure
}

// Run implements kv.Op. It only finds the pages, which Keep then decodes under no lock.
func (r *Reading) Run(tx *kv.Txn) {
	b, id := kv.Raw{Txn: tx}.Basis(), r.Question.Feed
	r.news, r.pages, r.generation = feed.News{}, r.pages[:0], b.Generation
	shelf, version := shelfIn(b.Keys, id)
	if version == 0 || !r.isAllowed(b.Keys) {
		return
	}
	if version > b.Committed {
		if catalog, _ := b.Keys.Get(catalogName); catalog.Version > b.Committed {
			return // The next leader may not record the feed from here on.
		}
	}
	next := shelf.Next
	for version > b.Committed && next > shelf.First {
		last := mustFind(b.Keys, id, next-1)
		if version = last.version; version > b.Committed {
			next = last.first
		}
	}
	r.leaps = shelf.leaps
	if r.news = (feed.News{Served: true, First: r.leaps.position(shelf.First), Next: r.leaps.position(next)}); next == shelf.Next {
		r.Tips.at(id, r.Span.Ensemble).Store(r.news.First + r.news.Next + 1)
	}
	if r.Span.From < r.news.First || r.Span.From >= r.news.Next {
		return
	}
	from := r.leaps.index(r.Span.From)
	end := min(next, from+uint64(min(r.Span.Count, feed.MaxCount-r.entries)))
	for index, bytes := from, r.bytes; index < end && bytes < r.Question.Bytes; {
		p := mustFind(b.Keys, id, index)
		r.pages, index, bytes = append(r.pages, p), p.first+p.count, bytes+p.changes.Len()
	}
}

func (r *Reading) isAllowed(keys *table.Table) bool {
	if !r.allowed {
		stored, _ := keys.Get(catalogName)
		r.allowed = slices.ContainsFunc(readCatalog(stored).feeds, func(f meta.Feed) bool { return f.ID == r.Question.Feed && r.mayRead(&f) })
	}
	return r.allowed
}

func mustFind(keys *table.Table, feed, index uint64) page {
	p, found := pageWith(keys, feed, index)
	invariant.Check(found, "every entry on a feed's shelf is in a page")
	return p
}

// Entries counts those in the answer.
func (r *Reading) Entries() int { return r.entries }

// Bytes is about their size.
func (r *Reading) Bytes() int { return r.bytes }

// Keep adds the span in hand to the answer, given whether its last run may be shown.
func (r *Reading) Keep(done bool) {
	if !done {
		r.news, r.pages, r.generation = feed.News{}, r.pages[:0], 0
	}
	n := r.news
	n.Ensemble, r.Answer.Generation = r.Span.Ensemble, max(r.Answer.Generation, r.generation)
	if len(r.pages) > 0 {
		n.Entries = make([]feed.Entry, 0, min(r.Span.Count, len(r.pages)*pageEntries))
	}
	for _, p := range r.pages {
		var change feed.Change
		first := r.leaps.number(p.first)
		for number := first; number < first+p.count && len(n.Entries) < r.Span.Count && r.entries < feed.MaxCount; number++ {
			if change.Read(&p.changes); number < r.Span.From {
				continue
			}
			e := feed.Entry{ID: feed.NewID(p.time, n.Ensemble, number), Change: change}
			if r.Covers != nil && !r.Covers(e.Request) {
				e.Request = nil
			}
			n.Entries, r.entries, r.bytes = append(n.Entries, e), r.entries+1, r.bytes+e.Size()
		}
	}
	if !n.Served || n.Next != r.Span.From || n.First != r.Span.First {
		r.Answer.News = append(r.Answer.News, n)
	}
}
