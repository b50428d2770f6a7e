package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// RunFed is Run with a feed of every key. One reader rebuilds the keys from it, and a group of consumers shares it.
// In every fifth seed the feed is far too small.
func RunFed(seed uint64, trace io.Writer) Result {
	w := newSeededWorld(seed, trace)
	w.holds = seed%4 != 0
	return w.try(func() {
		w.found()
		f := w.addFeed(seed%5 == 0)
		w.suffer()
		w.recoverAndAudit()
		f.audit()
	})
}

// fed is a run's feed, and what has been read from it.
type fed struct {
	w *world
	meta.Feed
	// journals has one for each ensemble.
	journals []*journal
	group    *feedGroup
	removed  bool
}

// A journal is one ensemble's entries, as any node that thinks it leads has given them.
type journal struct {
	// served is set once the ensemble is known to record, and trimmed once it has dropped an entry that had not been read.
	served, trimmed bool
	entries         []feed.Entry
	// keys has the last entry of each, and replaced what the key's last Set took the place of.
	keys, replaced map[string]feed.Entry
}

// addFeed returns once every ensemble records, whether or not every node has heard of the feed.
func (w *world) addFeed(small bool) *fed {
	f := &fed{w: w, Feed: meta.Feed{ID: 7, Name: "all", Prefixes: []string{""}, Keep: 100 * 365 * 24 * time.Hour, MaxMemory: 1 << 30}}
	if small {
		f.MaxMemory = 2000
	}
	for range w.ensembles {
		f.journals = append(f.journals, &journal{keys: map[string]feed.Entry{}, replaced: map[string]feed.Entry{}})
	}
	f.group = newFeedGroup(f)
	f.set(meta.FeedsOf([]meta.Feed{f.Feed}))
	f.carryOn()
	w.require(w.within(4*w.patience(), func() bool {
		return !slices.ContainsFunc(f.journals, func(j *journal) bool { return !j.served })
	}), "no recovery: some ensemble never records the feed")
	f.group.start()
	return f
}

// set passes by the root's limits, which no simulated feed would reach.
func (f *fed) set(feeds meta.Feeds) {
	w := f.w
	w.persist(func() bool { return w.latest.Cluster != nil && w.latest.Cluster.Feeds == feeds }, func() {
		w.command(func(s *meta.State) ([]meta.Record, error) {
			settings := *s.Cluster
			if feeds == "" || !f.removed {
				settings.Feeds = feeds
			}
			return []meta.Record{&settings}, nil
		}, func(error) {})
	})
}

// carryOn runs a few times in each lease.
func (f *fed) carryOn() {
	w := f.w
	w.after(w.upTo(w.lease/2), f.carryOn)
	for _, n := range w.nodesWhere((*node).awake) {
		if survey := n.core.SurveyFeeds(); survey != nil && w.chance(0.5) {
			chores, pleas := survey.Chores(n.core.TimeOfDay(), n.core.TakeAskedTrims())
			if len(pleas) > 0 {
				n.step(func() { n.core.AskForTrims(pleas) })
			}
			for _, chore := range chores {
				n.runOp(chore.Ensemble, chore.Task, w.upTo(w.lease/4), func(kv.Outcome) {})
			}
		}
		for ensemble, j := range f.journals {
			if !f.removed {
				f.read(n, ensemble, j)
			}
		}
	}
}

// runOp submits an op after a delay. Its outcome may never come.
func (n *node) runOp(id quorum.EnsembleID, op kv.Op, delay time.Duration, then func(kv.Outcome)) {
	n.later(delay, func() {
		n.core.LaneOf(id).Submit(core.Submission{Ensemble: id, Request: &kv.Request{Op: op, Pass: replaying, Finish: func(outcome kv.Outcome, _ quorum.NodeID) {
			n.w.after(0, func() { then(outcome) })
		}}})
	})
}

// read often goes back, to see that an entry never changes.
func (f *fed) read(n *node, ensemble int, j *journal) {
	w := f.w
	from := max(len(j.entries)-pick(w.rand, 0, 0, 1, 40), 0)
	r := &recorder.Reading{Question: feed.Question{Feed: f.ID, Bytes: feed.MaxBytes}, Span: feed.Span{Ensemble: ensemble, From: uint64(from), Count: pick(w.rand, 1, 7, 1000, 1000)}}
	r.Tips, w.tx.MayPass, w.tx.Pass = n.core.Tips(), true, replaying
	tip, tipped := r.Tips.Of(f.ID, ensemble)
	done := n.core.Read(quorum.EnsembleID(ensemble), &w.tx, r)
	r.Keep(done)
	w.require(!tipped || n.peer(quorum.EnsembleID(ensemble)).Leads(), "%v does not lead ensemble %d, and would say that it has no news", n, ensemble)
	news := feed.News{Served: true, Next: r.Span.From}
	if len(r.Answer.News) > 0 {
		news = r.Answer.News[0]
	}
	if !news.Served {
		w.require(!done || !j.served, "%v leads ensemble %d, and does not record the feed", n, ensemble)
		return
	}
	p := n.peer(quorum.EnsembleID(ensemble))
	if j.served = true; p.Committed() != p.Mark {
		w.reach("feed read beside a write")
	}
	w.require(news.Next >= uint64(len(j.entries)), "the feed goes back: %v has %d entries of ensemble %d, and %d have been read", n, news.Next, ensemble, len(j.entries))
	w.require(!tipped || tip == news.First+news.Next, "%v has the tip %d of ensemble %d, whose entries are from %d to %d", n, tip, ensemble, news.First, news.Next)
	if news.First > uint64(len(j.entries)) {
		w.require(f.MaxMemory < 1<<20, "%v has trimmed ensemble %d of a feed that has room", n, ensemble)
		w.reach("reader finds a gap")
		j.trimmed = true
	}
	for i, e := range news.Entries {
		w.require(e.ID.Number() == uint64(from+i) && e.ID.Ensemble() == ensemble, "a silent gap: %v gives %v for entry %d of ensemble %d", n, e.ID, from+i, ensemble)
		w.require(e.Version <= uint64(p.Committed().Seq), "uncommitted state is shown: %v gives %s", n, describe(e))
		if from+i < len(j.entries) {
			w.require(describe(e) == describe(j.entries[from+i]), "an entry has changed: %v gives %s for %s", n, describe(e), describe(j.entries[from+i]))
		} else {
			f.take(j, e)
		}
	}
}

func describe(e feed.Entry) string {
	return fmt.Sprintf("%v (%v %q %.40q version %d until %d by %q)", e.ID, e.Cause, e.Key, e.Value, e.Version, e.Expires, e.Request)
}

func exists(e feed.Entry) bool { return e.Key != nil && e.Cause == feed.Set }

var marketPool = regexp.MustCompile(`(}field|pool|limit|}standing\d+)$`)

// take checks an ensemble's next entry against those before it.
func (f *fed) take(j *journal, e feed.Entry) {
	w, last := f.w, j.keys[string(e.Key)]
	w.say(nil, "the feed has %s", describe(e))
	w.reach("entry " + e.Cause.String())
	// Only two takes from a pool may leave a key with the same version.
	repeats := exists(last) && exists(e) && e.Version == last.Version && !(marketPool.Match(e.Key) && bytes.Equal(e.Value, last.Value))
	follows := e.Version >= last.Version && e.ID.Compare(last.ID) > 0 && (exists(last) || e.Cause == feed.Set) && !repeats
	w.require(follows, "in the feed, %s follows %s", describe(e), describe(last))
	w.require(e.ID.Time <= uint64(w.latestTold)/1000+uint64(w.now.Milliseconds()), "%s has a time that no node has vouched for", describe(e))
	j.entries, j.keys[string(e.Key)] = append(j.entries, e), e
	if e.Cause == feed.Set {
		j.replaced[string(e.Key)] = last
	}
	if e.Cause == feed.Set && w.market != nil && w.market.open {
		w.market.glimpse(table.Entry{Key: e.Key, Value: e.Value, Version: table.Seq(e.Version)})
	}
	if len(e.Request) > 0 {
		w.reach("entry names its request")
	}
	if len(e.Key) == len(receiptName(0)) && e.Key[0] == receiptName(0)[0] {
		f.checkWrite(j, e)
	}
}

// checkWrite is given the entry of a request's receipt, which is the last of its write. The feed must show just what the request found and left.
func (f *fed) checkWrite(j *journal, receipt feed.Entry) {
	w, requests := f.w, f.w.ledger(quorum.EnsembleID(receipt.ID.Ensemble())).requests
	at := slices.IndexFunc(requests, func(r *request) bool { return r.id == int(binary.BigEndian.Uint32(receipt.Key[1:])) })
	w.require(at >= 0 && uint64(requests[at].version) == receipt.Version, "the feed has %s, which no request wrote", describe(receipt))
	r := requests[at]
	for i, key := range r.keys {
		now, before := j.keys[string(keyName(key))], j.replaced[string(keyName(key))]
		switch {
		case r.left[i] == r.version:
			found := exists(before) && before.Version == uint64(r.seen[i]) || !exists(before) && r.seen[i] == 0
			w.require(found && exists(now) && now.Version == receipt.Version && bytes.Equal(now.Value, r.value),
				"%v found version %d of key %d, and the feed has %s and then %s", r, r.seen[i], key, describe(before), describe(now))
			if before.Cause == feed.Expired && before.Version == now.Version {
				w.reach("ended key overwritten before its sweep")
			}
		case r.action == erase:
			w.require((now.Cause == feed.Deleted && now.Version == receipt.Version) == (r.seen[i] != 0), "%v found version %d of key %d, and the feed has %s", r, r.seen[i], key, describe(now))
		}
	}
}

// difference returns one between an ensemble's keys and its journal, or "". Keys that have ended count until they are swept.
func (f *fed) difference(id quorum.EnsembleID) string {
	leader, j, stored := f.w.leader(id), f.journals[id], 0
	if leader == nil {
		return "it has no leader"
	}
	for e := range leader.peer(id).Keys.All() {
		if shown, present := e.Shown(); present {
			last := j.keys[string(e.Key)]
			if stored++; !exists(last) || last.Version != uint64(shown.Version) || !bytes.Equal(last.Value, shown.Value) || (last.Expires == 0) != (shown.Expiry == 0) {
				return fmt.Sprintf("%q is %.40q at version %d, and its last entry is %s", e.Key, shown.Value, shown.Version, describe(last))
			}
		}
	}
	for _, last := range j.keys {
		if exists(last) {
			stored--
		}
	}
	if stored != 0 {
		return fmt.Sprintf("the feed has %d keys too many", -stored)
	}
	return ""
}

// audit needs a cluster that has recovered.
func (f *fed) audit() {
	w := f.w
	await := func(complaint func() string) {
		for start := w.now; complaint() != ""; w.pass(w.lease / 2) {
			w.require(w.now-start < 4*w.patience(), "%s", complaint())
		}
	}
	for id, j := range f.journals {
		await(func() string {
			if difference := f.difference(quorum.EnsembleID(id)); difference != "" && !j.trimmed {
				return fmt.Sprintf("the feed does not rebuild ensemble %d: %s", id, difference)
			}
			return ""
		})
	}
	await(f.group.backlog)
	await(func() string { return f.excess(f.MaxMemory + 200*int64(w.ensembles)) })
	f.removed = true
	f.set("")
	await(func() string { return f.excess(0) })
}

// excess names a node whose peers hold more than so many bytes for the feed or, if that is zero, anything at all.
func (f *fed) excess(most int64) string {
	for _, n := range f.w.nodesWhere((*node).member) {
		var bytes int64
		for id := range quorum.EnsembleID(f.w.ensembles) {
			if n.peer(id) == nil {
				continue
			}
			for e := range n.peer(id).Keys.All() {
				if e.Form() == table.FeedForm || e.Form() == table.GroupForm && most == 0 {
					bytes += e.Needs()
				}
			}
		}
		if bytes > most {
			return fmt.Sprintf("%v keeps %d bytes of a feed that may have %d", n, bytes, most)
		}
	}
	return ""
}
