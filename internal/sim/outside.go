package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/kv"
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
	// expired is the moment by which a client had been shown that a hold's key has expired.
	expired map[heldKey]int
}

type heldKey struct {
	hold *request
	key  int
}

// checkHistory audits an ensemble, given the receipts of its last read. Requests that ran in a
// generation whose data was given up are promised nothing but their versions.
func (w *world) checkHistory(l *ledger, receipts map[int]kv.Seq) {
	a := &audit{w: w, place: map[*request]int{}, expired: map[heldKey]int{}}
	firstSeq := kv.FirstSeq(l.views[0].Generation)
	versions := map[kv.Seq]*request{}
	for _, r := range l.requests {
		version, applied := receipts[r.id]
		acknowledged := r.outcome == kv.Done && r.wrote
		switch {
		case applied && r.outcome != kv.Done && r.outcome != kv.Unknown:
			w.fail("refused write was applied: %v was answered %q", r, outcomeNames[r.outcome])
		case applied && (version != r.version || !r.wrote):
			w.fail("write was applied twice: %v ran as version %d and has version %d", r, r.version, version)
		case acknowledged && !applied && r.version > firstSeq:
			w.fail("acknowledged write is lost: %v, version %d", r, r.version)
		case (applied || acknowledged) && versions[r.version] != nil:
			w.fail("version reused: %v and %v both have %d", versions[r.version], r, r.version)
		case r.outcome == kv.Unknown && r.wrote && applied:
			w.reach("timed-out write took effect")
		case r.outcome == kv.Unknown && r.wrote:
			w.reach("timed-out write never took effect")
		}
		if applied || acknowledged {
			versions[r.version] = r
		}
		if applied {
			a.writes = append(a.writes, r)
		}
	}
	a.replay()
	var fitted []*request
	for _, r := range l.requests {
		if _, applied := a.place[r]; r.version > firstSeq && (applied || r.outcome == kv.Done) {
			a.fit(r, fitted)
			fitted = append(fitted, r)
		}
	}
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
		hold := a.states[fits[0]][key]
		if r.seen[i] == 0 && hold != nil && !slices.ContainsFunc(fits, func(at int) bool { return a.states[at][key] != hold }) {
			a.w.reach("hold expired")
			a.expired[heldKey{hold, key}] = min(r.ended, cmp.Or(a.expired[heldKey{hold, key}], r.ended))
		}
	}
}

// matches reports whether a request saw a state. Sweeps leave no receipts, so a hold may be
// absent once its time is up; but then it must stay absent.
func (a *audit) matches(r *request, state []*request) bool {
	for i, key := range r.keys {
		switch write := state[key]; {
		case write == nil:
			if r.seen[i] != 0 {
				return false
			}
		case r.seen[i] == 0:
			if write.ttl == 0 || r.endedAt < write.beganAt+shortest(write.ttl) {
				return false
			}
		default:
			if gone := a.expired[heldKey{write, key}]; r.seen[i] != write.version || r.seenValues[i] != write.id || gone != 0 && gone < r.began {
				return false
			}
		}
	}
	return true
}

// shortest returns how long a time to live lasts on the fastest clock.
func shortest(ttl time.Duration) time.Duration { return ttl*1000/(1000+maxDrift) - 5*time.Microsecond }

// diagnose names the promise that a request which fits no state has broken.
func (a *audit) diagnose(r *request, first int) string {
	for i, key := range r.keys {
		switch write := a.states[first][key]; {
		case write == nil || write.version == r.seen[i]:
		case write.outcome == kv.Unknown:
			return "timeout was not final"
		case write.ttl != 0 && r.seen[i] == 0:
			return "early expiry"
		}
	}
	return "not linearizable"
}
