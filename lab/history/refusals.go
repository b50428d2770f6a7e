package history

import (
	"slices"
	"time"
)

// checkRefusals checks that the history has a reason for each GUARDED and CANCELLED. To the other checks
// those are requests that were not applied, which a store could say of any.
func checkRefusals(sends []*Op, allGuardedFrom time.Duration) Verdict {
	guarded, cancelled := earliest{}, earliest{}
	claims := map[string]bool{}
	for _, op := range sends {
		if op.Cancels {
			cancelled.note(op.Request, op.Start)
		}
		for _, a := range op.Keys {
			claims[a.Key] = claims[a.Key] || a.Then == Claim
			if op.Guards && op.mayApply() && a.Then != Nothing && a.Then != Delete {
				guarded.note(a.Key, op.Start)
			}
		}
	}
	v := Verdict{Promise: FairRefusals}
	for _, op := range sends {
		if op.Cancelled {
			if v.Checked++; !cancelled.by(op.Request, op.End) {
				v.Fail("nobody had cancelled %v", op)
			}
		}
		if op.Barred {
			all := allGuardedFrom != 0 && allGuardedFrom <= op.End
			barred := func(a Access) bool {
				// A condition covers the claims of a request that Guards. In a transaction it covers only its own command.
				return (op.Blind || a.overwritesBlindly()) && !(op.Guards && op.unlocks(a, claims[a.Key])) && (all || guarded.by(a.Key, op.End))
			}
			if v.Checked++; !slices.ContainsFunc(op.Keys, barred) {
				v.Fail("%v is no blind write of a key that can have been guarded", op)
			}
		}
	}
	return v
}

// overwritesBlindly reports whether an access changes a key that is present, without naming its value or version.
func (a Access) overwritesBlindly() bool {
	return a.Then != Nothing && (a.checksAmount() || a.If != Absent && a.If != ValueIs && a.If != VersionIs)
}

// earliest has the first time at which something may have happened to each key.
type earliest map[string]time.Duration

func (e earliest) note(key string, at time.Duration) {
	if !e.by(key, at) {
		e[key] = at
	}
}

func (e earliest) by(key string, t time.Duration) bool {
	first, found := e[key]
	return found && first <= t
}
