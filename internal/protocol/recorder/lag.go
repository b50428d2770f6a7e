package recorder

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file measures for operators how far groups are behind. It may count writes that are not committed.

// Standing is how far one group has got.
type Standing struct {
	Name    string
	Pending int
	// Lost is set if it has yet to accept a loss of data.
	Lost bool
	// Unacknowledged has the number of the first such entry in each ensemble.
	Unacknowledged []uint64
}

// Glance is the kv.Op that takes a copy of a feed's home, in which to find its groups under no lock.
type Glance struct {
	basis kv.Basis
}

// Run implements kv.Op.
func (g *Glance) Run(tx *kv.Txn) {
	b := kv.Raw{Txn: tx}.Basis()
	g.basis = kv.Basis{Keys: b.Keys.Frozen(), Settled: true, Generation: max(b.Generation, b.LastLoss)}
}

// Standings returns those of a feed's groups.
func (g *Glance) Standings(feed uint64) (list []Standing) {
	tx := new(kv.Txn)
	tx.Begin(g.basis)
	all := loadRoster(kv.Raw{Txn: tx}, feed)
	for _, group := range all.groups {
		s := Standing{Name: group.name, Pending: group.pending, Lost: g.basis.Generation > group.generation || group.isAtGap(), Unacknowledged: make([]uint64, group.ensembles)}
		for ensemble := range s.Unacknowledged {
			c, _ := all.position(&group, ensemble)
			s.Unacknowledged[ensemble] = c.Unacknowledged
		}
		list = append(list, s)
	}
	return list
}

// Lag is how far a group is behind in some ensembles.
type Lag struct {
	// Entries counts those from the first that is not acknowledged, in each ensemble, and Age is that of the oldest.
	Entries uint64
	Age     time.Duration
	// Used is about how much of the feed's time or memory they take. At 1 they may be trimmed, and Trimmed is set if some have been.
	Used    float64
	Trimmed bool
}

// Add takes in the lag in other ensembles.
func (l *Lag) Add(o Lag) {
	*l = Lag{l.Entries + o.Entries, max(l.Age, o.Age), max(l.Used, o.Used), l.Trimmed || o.Trimmed}
}

// LagOf measures a group in the ensembles that a node serves, given all the node's stocks of the feed. Read runs an op in one.
// Used counts the other stocks too, since a follower that is full has their leaders trim.
func LagOf(f *meta.Feed, stocks []Stock, unacknowledged map[quorum.EnsembleID]uint64, now table.Wall, read func(quorum.EnsembleID, kv.Op)) (l Lag) {
	oldest := milliseconds(now)
	var known, unread float64
	for _, s := range stocks {
		position, asked := unacknowledged[s.Ensemble]
		if !asked {
			continue
		}
		from := s.leaps.index(position)
		if known += float64(s.Bytes); from >= s.Next {
			continue
		}
		kept := max(from, s.First)
		if unread += float64(s.Bytes) * float64(s.Next-kept) / float64(max(s.Next-s.First, 1)); s.Serves {
			l.Entries, l.Trimmed = l.Entries+s.Next-from, l.Trimmed || from < s.First
			when := timeOf{feed: f.ID, index: kept, time: oldest}
			read(s.Ensemble, &when)
			oldest = min(oldest, when.time)
		}
	}
	if l.Entries == 0 && unread == 0 {
		return l
	}
	// An even pace hides a burst, and counting what is unread hides one ensemble that is stuck.
	bytes := max(float64(BytesSince(stocks, oldest)), float64(BytesSince(stocks, 0))*unread/max(known, 1))
	l.Age = time.Duration(milliseconds(now)-oldest) * time.Millisecond
	l.Used = min(max(l.Age.Seconds()/f.Keep.Seconds(), bytes/float64(trimmedSize(f))), 1)
	if l.Trimmed {
		l.Used = 1
	}
	return l
}

// timeOf finds an entry's time, if that is still stored.
type timeOf struct{ feed, index, time uint64 }

func (t *timeOf) Run(tx *kv.Txn) {
	if p, found := pageWith(kv.Raw{Txn: tx}.Basis().Keys, t.feed, t.index); found {
		t.time = p.time
	}
}
