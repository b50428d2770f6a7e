package recorder

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A write that is recorded never trims. Each node looks over all its peers now and then, and gives those that it leads chores.
// So a busy ensemble may have nearly all of a feed's memory, and it is the oldest entries on the node that go. A node may
// follow more busy ensembles than any of their leaders does. So if it stays too full, it asks those to trim too.

const (
	// A feed that is too large, or too old, loses one part in this many, so that trimming takes few writes. A large one loses less.
	trimParts, mostTrimmedBytes = 8, 32 << 20
	// trimmedPerWrite bounds the pages that one write deletes.
	trimmedPerWrite = 1024
)

// A Survey is what a node's peers hold of each feed.
type Survey struct {
	settings *meta.Cluster
	Feeds    []meta.Feed
	// Stocks has a list for each of the Feeds.
	Stocks [][]Stock
	chores []Chore
}

// A Stock is one peer's shelf.
type Stock struct {
	Shelf
	Ensemble quorum.EnsembleID
	// Serves is set if the peer is a leader with a lease, and its catalog is committed. Every later write is then recorded.
	Serves bool
	// Leader is zero if none is known.
	Leader quorum.NodeID
}

// A Chore is work for an ensemble's leader.
type Chore struct {
	Ensemble quorum.EnsembleID
	Task
	// need is about how many bytes it frees, of a feed that has not been removed.
	need int64
}

// A Task is an op that is to be run again until it is done. It is safe to give up, or to run late.
type Task interface {
	kv.Op
	// Done and Changes are of its last run.
	Done() bool
	Changes() int
}

type progress struct {
	done    bool
	changes int
}

func (p *progress) Done() bool   { return p.done }
func (p *progress) Changes() int { return p.changes }

// trimmedSize returns how much of a full feed is left.
func trimmedSize(f *meta.Feed) int64 {
	return f.MaxMemory - min(f.MaxMemory/trimParts, mostTrimmedBytes)
}

// NewSurvey begins one, given the node's copy of the cluster's settings.
func NewSurvey(settings *meta.Cluster) *Survey {
	feeds := settings.Feeds.List()
	return &Survey{settings: settings, Feeds: feeds, Stocks: make([][]Stock, len(feeds))}
}

// Add looks at one peer. If that leads with a lease, committed is its last such write.
func (s *Survey) Add(id quorum.EnsembleID, keys *table.Table, leader quorum.NodeID, leads bool, committed table.Seq) {
	var stored table.Entry
	if leads {
		stored, _ = keys.Get(catalogName)
	}
	for i := range s.Feeds {
		if shelf, version := shelfIn(keys, s.Feeds[i].ID); version != 0 {
			s.Stocks[i] = append(s.Stocks[i], Stock{shelf, id, leads && stored.Version <= committed, leader})
		}
	}
	if !leads {
		return
	}
	r := stored.Fields()
	revision, feeds := meta.Revision(r.Uint()), r.Bytes()
	if revision < s.settings.Revision && string(feeds) != string(s.settings.Feeds) {
		s.chores = append(s.chores, Chore{id, &adoption{settings: s.settings}, math.MaxInt64})
	} else if hasRetired := r.More(); hasRetired {
		s.chores = append(s.chores, Chore{id, new(erasure), 0})
	}
}

// Chores returns what the node's leaders are to do, the most urgent first, given the trims that other nodes have asked for.
// It also returns what this node would ask of each other. Now is zero if the time of day is not known.
func (s *Survey) Chores(now table.Wall, asked []Trim) (_ []Chore, pleas map[quorum.NodeID][]Trim) {
	if s.settings.Restoring != 0 {
		return nil, nil // The backup's entries must come first.
	}
	chores, pleas := s.chores, map[quorum.NodeID][]Trim{}
	for i, f := range s.Feeds {
		keep, present, cutoff := uint64(f.Keep.Milliseconds()), milliseconds(now), uint64(0)
		// All ensembles are trimmed for age together, so that a group which starts at their oldest entries has time to read those.
		tooOld := max(present, keep) - keep
		tooOld -= tooOld % max(keep/trimParts, 1)
		if BytesSince(s.Stocks[i], 0) > f.MaxMemory {
			cutoff = cutoffFor(s.Stocks[i], trimmedSize(&f))
		}
		others := map[quorum.EnsembleID]Trim{}
		for _, t := range asked {
			if t.Feed == f.ID && t.Before >= others[t.Ensemble].Before {
				others[t.Ensemble] = t
			}
		}
		for _, stock := range s.Stocks[i] {
			// The estimate may be far out. Both bounds hold, and what they spare is found by the next survey.
			t := Trim{Ensemble: stock.Ensemble, Feed: f.ID, Before: cutoff, Leaves: stock.BytesSince(cutoff)}
			if stock.Serves && others[t.Ensemble].Before > t.Before {
				t = others[t.Ensemble]
			}
			agesFrom := stock.agesFrom(stock.First, stock.Oldest)
			isUndated := agesFrom > present+keep/trimParts || stock.doubt.to > stock.First && stock.doubt.by == 0
			switch {
			case stock.First == stock.Next:
			case stock.Serves && agesFrom < tooOld && (t.Before <= tooOld || stock.Oldest >= t.Before):
				t.Before, t.Leaves = tooOld, 0
				chores = append(chores, Chore{t.Ensemble, &trimming{Trim: t, byAge: true}, stock.Bytes - stock.BytesSince(t.Before)})
			case stock.Oldest >= t.Before:
				if stock.Serves && isUndated && now != 0 && s.settings.Version >= compat.V4 {
					chores = append(chores, Chore{t.Ensemble, &dating{feed: f.ID}, 0})
				}
			case stock.Serves:
				chores = append(chores, Chore{t.Ensemble, &trimming{Trim: t}, stock.Bytes - stock.BytesSince(t.Before)})
			case stock.Leader != 0:
				pleas[stock.Leader] = append(pleas[stock.Leader], t)
			}
		}
	}
	slices.SortStableFunc(chores, func(a, b Chore) int { return cmp.Compare(b.need, a.need) })
	return chores, pleas
}

// cutoffFor estimates the earliest time from which the entries take no more than so many bytes.
func cutoffFor(stocks []Stock, bytes int64) uint64 {
	return uint64(sort.Search(math.MaxInt64/1000, func(t int) bool { return BytesSince(stocks, uint64(t)) <= bytes }))
}

// Spare returns how much the node's feeds may grow together before any is too large. It may be negative.
func (s *Survey) Spare() int64 {
	spare := int64(math.MaxInt64 / 2)
	for i, f := range s.Feeds {
		spare = min(spare, f.MaxMemory-BytesSince(s.Stocks[i], 0))
	}
	return spare
}

// BytesSince estimates the memory of the entries from some time on, as if they had come at an even pace.
func (s Shelf) BytesSince(time uint64) int64 {
	switch {
	case time <= s.Oldest:
		return s.Bytes
	case time > s.Newest:
		return 0
	}
	return int64(float64(s.Bytes) * float64(s.Newest+1-time) / float64(s.Newest+1-s.Oldest))
}

// BytesSince is the sum of Shelf.BytesSince.
func BytesSince(stocks []Stock, time uint64) (bytes int64) {
	for i := range stocks {
		bytes += stocks[i].BytesSince(time)
	}
	return bytes
}

// A Trim deletes a feed's oldest pages in one ensemble, as long as they are from Before some time, until it Leaves so many bytes.
type Trim struct {
	Ensemble     quorum.EnsembleID
	Feed, Before uint64
	Leaves       int64
}

// Append encodes t.
func (t Trim) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(codec.AppendInt(b, t.Ensemble), t.Feed), t.Before), t.Leaves)
}

// ReadTrim decodes what Trim.Append wrote.
func ReadTrim(r *codec.Reader) Trim { return Trim{meta.ReadEnsembleID(r), r.Uint(), r.Uint(), r.Int()} }

type trimming struct {
	Trim
	// byAge has it go by Shelf.agesFrom, and not by the pages' own times.
	byAge bool
	progress
}

func (t *trimming) Run(txn *kv.Txn) {
	tx := kv.Raw{Txn: txn}
	tx.Urge(kv.Settling)
	b := tx.Basis()
	shelf, _ := shelfIn(b.Keys, t.Feed)
	for t.progress = (progress{done: true}); shelf.First < shelf.Next; t.changes++ {
		p := mustFind(b.Keys, t.Feed, shelf.First)
		if shelf.Oldest = p.time; t.byAge {
			p.time = shelf.agesFrom(p.first, p.time)
		}
		// Readers take First for committed, so only a committed page may be passed.
		if p.time >= t.Before || shelf.Bytes <= t.Leaves || p.version > b.Committed {
			break
		}
		if t.changes == trimmedPerWrite {
			t.done = false
			break
		}
		tx.Change(table.Entry{Key: pageName(nil, t.Feed, p.first)})
		shelf.First, shelf.Bytes = p.first+p.count, shelf.Bytes-p.needs
	}
	if t.changes > 0 {
		tx.Change(hidden(shelfName(nil, t.Feed), shelf.append(nil), b.Next))
	}
}

// dating has the entries whose times cannot be trusted age from now.
type dating struct {
	feed uint64
	progress
}

func (d *dating) Run(txn *kv.Txn) {
	tx := kv.Raw{Txn: txn}
	tx.Urge(kv.Settling)
	shelf, version := shelfIn(tx.Basis().Keys, d.feed)
	if d.done = true; version == 0 {
		return
	}
	now := milliseconds(tx.Now())
	if shelf.Oldest > now {
		shelf.doubtUpTo(shelf.First, shelf.Next, now)
	}
	shelf.earlier.by, shelf.doubt.by = min(shelf.earlier.by, now), now
	tx.Change(hidden(shelfName(nil, d.feed), shelf.append(nil), tx.Basis().Next))
}

// adoption brings the catalog up to some settings.
type adoption struct {
	settings *meta.Cluster
	progress
}

func (a *adoption) Run(txn *kv.Txn) {
	tx, feeds := kv.Raw{Txn: txn}, a.settings.Feeds.List()
	tx.Urge(kv.Settling)
	c := readCatalog(load(tx, catalogName))
	if a.done = true; c.revision >= a.settings.Revision {
		return
	}
	for _, old := range c.feeds {
		if !slices.ContainsFunc(feeds, func(f meta.Feed) bool { return f.ID == old.ID }) {
			c.retired = append(c.retired, old.ID)
		}
	}
	for _, f := range feeds {
		if name := shelfName(nil, f.ID); load(tx, name).Deletes() {
			tx.Change(hidden(name, Shelf{Newest: milliseconds(tx.Now()), newestAt: tx.Basis().Now.Elapsed}.append(nil), tx.Basis().Next))
		}
	}
	c.revision, c.feeds = a.settings.Revision, feeds
	tx.Change(c.entry(tx.Basis().Next))
}

// erasure deletes what is left of the feeds that have been removed.
type erasure struct{ progress }

func (e *erasure) Run(txn *kv.Txn) {
	tx := kv.Raw{Txn: txn}
	tx.Urge(kv.Settling)
	c := readCatalog(load(tx, catalogName))
	if len(c.retired) > 0 && erase(tx, c.retired[0]) {
		c.retired = c.retired[1:]
		tx.Change(c.entry(tx.Basis().Next))
	}
	e.progress = progress{len(c.retired) == 0 || len(tx.Changes()) == 0, len(tx.Changes())}
}

// erase deletes some of a retired feed, and reports whether that was the last of it.
func erase(tx kv.Raw, feed uint64) bool {
	if all := loadRoster(tx, feed); len(all.groups) > 0 {
		all.destroy(0)
		return false
	}
	if shelf, _ := shelfIn(tx.Basis().Keys, feed); shelf.First < shelf.Next {
		(&trimming{Trim: Trim{Feed: feed, Before: math.MaxUint64}}).Run(tx.Txn)
		return false
	}
	tx.Change(table.Entry{Key: shelfName(nil, feed)})
	return true
}
