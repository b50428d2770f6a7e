package subscribers

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/lab/history"
)

// The promises that Audit checks.
const (
	StreamsAreTrue = "subscribers see only committed instants"
	MarksAreTrue   = "subscribers are as fresh as they are told"
	StreamsArrive  = "subscribers end with the store's state"
	WaitsAreTrue   = "a wait's answer is linearizable"
)

// Audit stops the writes, gives the subscribers until ctx ends to catch up, and checks all that was recorded.
func (l *Load) Audit(ctx context.Context) history.Verdicts {
	l.stopWriting()
	l.writing.Wait()
	arrived := history.Verdict{Promise: StreamsArrive, Checked: len(l.subscribers)}
	err := insist(ctx, func() error { return l.settleWrites(ctx) })
	if err != nil {
		arrived.Fail("the receipts cannot be read: %v", err)
		return history.Verdicts{arrived}
	}
	err = insist(ctx, func() error { return l.compareWithStore(ctx) })
	if err != nil {
		arrived.Fail("%v", err)
	}
	l.Close()

	a := l.newAudit()
	for _, s := range l.subscribers {
		if s.err != nil {
			arrived.Fail("the watch of %s ended: %v", s.name, s.err)
		}
		a.checkStream(s)
	}
	for _, r := range l.waits {
		a.checkWait(r)
	}
	return history.Verdicts{a.streams, a.marks, arrived, a.waits}
}

// insist returns the last error that was not caused by the end of ctx.
func insist(ctx context.Context, try func() error) error {
	err := try()
	for err != nil && wait.For(ctx, 100*time.Millisecond) {
		if again := try(); again == nil || ctx.Err() == nil {
			err = again
		}
	}
	return err
}

func (l *Load) settleWrites(ctx context.Context) error {
	for id, w := range l.writes {
		if !w.unknown {
			continue
		}
		receipt, err := l.clients[0].Get(ctx, receiptOf(w.pair, id))
		if err != nil {
			return err
		}
		w.version = receipt.Version
		w.unknown = false
	}
	return nil
}

func (l *Load) compareWithStore(ctx context.Context) error {
	for pair := range pairs {
		items, err := l.read(ctx, l.clients[0], pair)
		if err != nil {
			return err
		}
		for _, s := range l.subscribers {
			known := s.state()
			for _, item := range items {
				if strings.HasPrefix(item.Key, s.prefix) && known[item.Key].Version != item.Version {
					return fmt.Errorf("%s has %s at version %d, and the store at %d", s.name, item.Key, known[item.Key].Version, item.Version)
				}
			}
		}
	}
	return nil
}

type audit struct {
	*Load
	// applied has, for each pair, the writes that took effect, in order.
	applied               [pairs][]*write
	streams, marks, waits history.Verdict
}

func (l *Load) newAudit() *audit {
	a := &audit{Load: l}
	a.streams.Promise = StreamsAreTrue
	a.marks.Promise = MarksAreTrue
	a.waits.Promise = WaitsAreTrue
	for _, w := range l.writes {
		if w.version != 0 {
			a.applied[w.pair] = append(a.applied[w.pair], w)
		}
	}
	for _, writes := range a.applied {
		slices.SortFunc(writes, func(x, y *write) int { return cmp.Compare(x.version, y.version) })
	}
	return a
}

// upTo returns how many of a pair's writes have at most the given version.
func (a *audit) upTo(pair int, version client.Version) int {
	return sort.Search(len(a.applied[pair]), func(i int) bool { return a.applied[pair][i].version > version })
}

// missed returns a write of a pair that follows a version, and had been acknowledged before a time.
func (a *audit) missed(pair int, version client.Version, before time.Time) *write {
	for _, w := range a.applied[pair][a.upTo(pair, version):] {
		if !w.acknowledged.IsZero() && w.acknowledged.Before(before) {
			return w
		}
	}
	return nil
}

func (a *audit) checkStream(s *subscriber) {
	pairsIn := make(map[int][]int)
	for pair := range pairs {
		if key, _ := keysOf(pair); strings.HasPrefix(key, s.prefix) {
			ensemble := slot.Ensemble(slot.Of(key), a.ensembles)
			pairsIn[ensemble] = append(pairsIn[ensemble], pair)
		}
	}
	keys := make(map[int]map[string]client.Change)
	versions := make(map[int]client.Version)
	gone := make(map[*write]bool)
	for _, event := range s.events {
		if event.Kind == client.Progress {
			a.checkMark(s, event.AsOf, pairsIn, versions)
			continue
		}
		a.streams.Checked++
		last := versions[event.Ensemble]
		repeats := event.Kind == client.Changes && event.Version == last
		if event.Version < last || repeats {
			a.streams.Fail("%s went from write %d of ensemble %d to write %d", s.name, last, event.Ensemble, event.Version)
		}
		versions[event.Ensemble] = event.Version
		err := apply(keys, event.Event)
		for _, pair := range pairsIn[event.Ensemble] {
			err = cmp.Or(err, a.checkPair(pair, keys[event.Ensemble], event, gone))
		}
		if err != nil {
			a.streams.Fail("at write %d of ensemble %d, %s %v", event.Version, event.Ensemble, s.name, err)
		}
	}
}

// checkPair checks what a subscriber has of a pair after an event. The writes that it has seen end are in gone.
func (a *audit) checkPair(pair int, keys map[string]client.Change, event received, gone map[*write]bool) error {
	first, second := keysOf(pair)
	has := keys[first]
	if other := keys[second]; other.Version != has.Version || string(other.Value) != string(has.Value) {
		return fmt.Errorf("has pair %d torn, at versions %d and %d", pair, has.Version, other.Version)
	}
	var latest *write
	if n := a.upTo(pair, event.Version); n > 0 {
		latest = a.applied[pair][n-1]
	}
	switch {
	case has.Version != 0:
		if a.writeOf(string(has.Value)) != latest || latest == nil || latest.version != has.Version {
			return fmt.Errorf("has write %s of pair %d at version %d, which is not its committed state", has.Value, pair, has.Version)
		}
		if gone[latest] {
			return fmt.Errorf("has pair %d back at version %d, after seeing it gone", pair, has.Version)
		}
	case latest != nil:
		gone[latest] = true
		if event.Version == latest.version || !a.mayBeGone(latest, event.at) {
			return fmt.Errorf("lacks version %d of pair %d, which nothing had ended", latest.version, pair)
		}
	}
	return nil
}

func (a *audit) writeOf(value string) *write {
	id, err := strconv.Atoi(value)
	if err != nil || id < 0 || id >= len(a.writes) {
		return nil
	}
	return a.writes[id]
}

func (a *audit) mayBeGone(w *write, at time.Time) bool {
	deleted := a.deletedAt[pairVersion{w.pair, w.version}]
	expired := w.ttl != 0 && at.After(w.sent.Add(w.ttl))
	return expired || (!deleted.IsZero() && at.After(deleted))
}

func (a *audit) checkMark(s *subscriber, asOf time.Time, pairsIn map[int][]int, versions map[int]client.Version) {
	if asOf.IsZero() {
		return
	}
	a.marks.Checked++
	for ensemble, watched := range pairsIn {
		for _, pair := range watched {
			if w := a.missed(pair, versions[ensemble], asOf); w != nil {
				a.marks.Fail("%s lacked version %d of pair %d, acknowledged %v before its mark", s.name, w.version, pair, asOf.Sub(w.acknowledged))
			}
		}
	}
}

func (a *audit) checkWait(r waitResult) {
	a.waits.Checked++
	w := a.writeOf(r.value)
	switch {
	case r.timedOut && r.seen != 0 && a.missed(r.pair, r.seen, r.due) != nil:
		a.waits.Fail("a wait for pair %d timed out, though version %d had been replaced", r.pair, r.seen)
	case r.timedOut:
	case r.result == r.seen:
		a.waits.Fail("a wait for pair %d ended with version %d, which it had seen", r.pair, r.seen)
	case r.result == 0:
	case w == nil || w.version != r.result:
		a.waits.Fail("a wait for pair %d got write %s at version %d, which was never committed", r.pair, r.value, r.result)
	case r.result < r.seen || a.missed(r.pair, r.result, r.began) != nil:
		a.waits.Fail("a wait for pair %d got version %d, which had been replaced before it began", r.pair, r.result)
	}
}
