package sim

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// audit checks one ensemble's history, using only what clients were told.
//
// The receipts give the writes that took effect, in order. Replaying them gives the state after
// each. The history is linearizable if every request fits one of those states, no earlier than
// any request that ended before it began. A write that timed out counts as having ended at its
// timeout, which is stricter than linearizability: it is what makes timeouts final.
type audit struct {
	w      *world
	writes []*request
	// states[i] has the write that each key holds after the first i writes, or nil.
	states [][]*request
	// place is the state that each request has been fitted to.
	place map[*request]int
	// kept has the hold whose timer a key still had after a write that kept it.
	kept map[writtenKey]*request
	// endShownBy has, for each hold, the request that was first to show a client that its timer had
	// fired. That ends all the keys that still have the timer, whichever of them were looked at.
	endShownBy map[*request]*request
}

type writtenKey struct {
	write *request
	key   int
}

// timerOf returns the hold whose timer a write left on a key, or nil.
func (a *audit) timerOf(write *request, key int) *request {
	if write != nil && write.ttl != 0 {
		return write
	}
	return a.kept[writtenKey{write, key}]
}

// checkHistory audits an ensemble, given the receipts of its last read. Requests that ran in a
// generation whose data was given up are promised nothing but their versions.
func (w *world) checkHistory(l *ledger, receipts map[int]table.Seq) {
	a := &audit{w: w, place: map[*request]int{}, kept: map[writtenKey]*request{}, endShownBy: map[*request]*request{}}
	firstSeq := w.startOf(l)
	versions := map[table.Seq]*request{}
	for _, r := range l.requests {
		version, applied := receipts[r.id]
		acknowledged := r.outcome == kv.Done && r.wrote
		numbered := acknowledged || applied && version == r.version
		switch {
		case applied && r.outcome != kv.Done && r.outcome != kv.Unknown:
			w.fail("refused write was applied: %v was answered %q", r, outcomeNames[r.outcome])
		case applied && version < firstSeq:
			w.fail("a version outlives a loss: %v still has %d", r, version)
		case applied && (version != a.versionOf(r) || !r.wrote):
			w.fail("write was applied twice: %v ran as version %d and has version %d", r, r.version, version)
		case acknowledged && !applied && r.version > firstSeq:
			w.fail("acknowledged write is lost: %v, version %d", r, r.version)
		case numbered && versions[r.version] != nil:
			w.fail("version reused: %v and %v both have %d", versions[r.version], r, r.version)
		case r.outcome == kv.Unknown && r.wrote && applied:
			w.reach("timed-out write took effect")
		case r.outcome == kv.Unknown && r.wrote:
			w.reach("timed-out write never took effect")
		}
		if numbered {
			versions[r.version] = r
		}
		if applied {
			a.writes = append(a.writes, r)
		}
	}
	a.replay()
	a.checkStreams(l.id)
	var fitted []*request
	for _, r := range l.requests {
		if _, applied := a.place[r]; r.version > firstSeq && (applied || r.outcome == kv.Done) {
			a.fit(r, fitted)
			fitted = append(fitted, r)
		}
	}
}

// versionOf returns the version that a write's keys have now, which is a new one if they have survived a loss.
func (a *audit) versionOf(write *request) table.Seq {
	return max(write.version, a.w.startOf(a.w.ledger(write.ensemble)))
}

func (w *world) startOf(l *ledger) table.Seq {
	return table.StartSeq(l.views[0].Generation, uint64(w.latest.Cluster.ID))
}

func (a *audit) replay() {
	slices.SortFunc(a.writes, func(x, y *request) int { return cmp.Compare(x.version, y.version) })
	state := make([]*request, a.w.keys)
	for i, r := range a.writes {
		a.states, a.place[r] = append(a.states, state), i+1
		state = slices.Clone(state)
		for j, key := range r.keys {
			switch r.left[j] {
			case 0:
				state[key] = nil
			case r.version:
				if r.keepsTimers && r.seen[j] != 0 {
					a.kept[writtenKey{r, key}] = a.timerOf(state[key], key)
				}
				state[key] = r
			}
		}
	}
	a.states = append(a.states, state)
}

// fit places a request after those that had ended when it began, and as early as it can go.
func (a *audit) fit(r *request, earlier []*request) {
	first := 0
	for _, o := range earlier {
		if o.ended < r.began {
			first = max(first, a.place[o])
		}
	}
	last := first
	for last < len(a.writes) && a.writes[last].began < r.ended {
		last++
	}
	own, applied := a.place[r]
	if applied && own <= first {
		a.w.fail("not linearizable: %v is write number %d, but began after number %d was shown", r, own, first)
	} else if applied {
		first, last = own-1, own-1
	}
	var fits []int
	for i := first; i <= last; i++ {
		if a.matches(r, a.states[i]) {
			fits = append(fits, i)
		}
	}
	if len(fits) == 0 {
		a.w.fail("%s: %v saw versions %v of writes %v, when the keys held %v", a.diagnose(r, first), r, r.seen, r.seenValues, a.states[first])
	}
	if !applied {
		a.place[r] = fits[0]
	}
	for i, key := range r.keys {
		hold := a.timerOf(a.states[fits[0]][key], key)
		otherwise := func(at int) bool { return a.timerOf(a.states[at][key], key) != hold }
		if r.seen[i] == 0 && hold != nil && !slices.ContainsFunc(fits, otherwise) {
			a.noteEnd(hold, r)
		}
	}
}

// noteEnd records that a request found a key of a hold gone, for no reason but its timer.
func (a *audit) noteEnd(hold, r *request) {
	a.w.reach("hold expired")
	first := a.endShownBy[hold]
	if first != nil && first.node != r.node && len(hold.keys) > 1 {
		a.w.reach("hold seen ended under two leaders")
	}
	if first == nil || r.ended < first.ended {
		a.endShownBy[hold] = r
	}
}

// matches reports whether a request saw a state.
func (a *audit) matches(r *request, state []*request) bool {
	for i, key := range r.keys {
		write := state[key]
		switch {
		case r.seen[i] == 0:
			if write != nil && a.timerOf(write, key) == nil {
				return false
			}
		case write == nil || r.seen[i] != a.versionOf(write) || r.seenValues[i] != write.id:
			return false
		}
	}
	return a.brokenTimer(r, state) == ""
}

// brokenTimer names the promise about timers that a request has broken if it saw a state, if any.
// Sweeps leave no receipts, so a hold may be absent once its time is up; but then all of it must
// be absent, and stay so.
func (a *audit) brokenTimer(r *request, state []*request) string {
	for i, key := range r.keys {
		hold := a.timerOf(state[key], key)
		if hold == nil {
			continue
		}
		soonest, latest := a.w.span(hold, r)
		if r.seen[i] == 0 {
			if r.endedAt < soonest {
				return "early expiry"
			}
			continue
		}
		if shown := a.endShownBy[hold]; shown != nil && shown.ended < r.began {
			return "hold outlives its end"
		}
		if r.beganAt > latest {
			return "late expiry"
		}
		for j, other := range r.keys {
			if r.seen[j] == 0 && a.timerOf(state[other], other) == hold {
				return "half a hold"
			}
		}
	}
	return ""
}

// diagnose names the promise that a request which fits no state has broken.
func (a *audit) diagnose(r *request, first int) string {
	if broken := a.brokenTimer(r, a.states[first]); broken != "" {
		return broken
	}
	for i, key := range r.keys {
		switch write := a.states[first][key]; {
		case write == nil || a.versionOf(write) == r.seen[i]:
		case write.outcome == kv.Unknown:
			return "timeout was not final"
		}
	}
	return "not linearizable"
}
