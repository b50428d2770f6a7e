package history

import (
	"cmp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// The promises that Check judges.
const (
	Linearizable  = "every key is linearizable"
	NoDoubleSale  = "no seat is sold twice"
	NoLostHold    = "no acknowledged write is lost"
	AllOrNothing  = "groups are all or nothing"
	NoEarlyExpiry = "no hold ends early"
	NoLateExpiry  = "holds end on time"
	EndsWhole     = "a hold ends whole"
	NeverApplied  = `"not applied" is never applied`
	TimeoutsFinal = "timeouts are final"
)

// The promises that Check judges only if the history puts them to the test.
const (
	GuardsHold   = "no blind write changes a guarded key"
	FairRefusals = "nobody gets GUARDED or CANCELLED without a reason"
	Serializable = "requests are strictly serializable"
	SameReply    = "a resent request gets the same reply"
	NoOversale   = "no pool is oversold"
	SumsAddUp    = "a pool's sums add up"
	TrulyTooFew  = `nobody is told "too few" wrongly`
)

// Options tunes Check. The zero value is right for a real cluster.
type Options struct {
	// Early is how much too soon a timer may fire: zero, unless clocks run at different rates.
	Early time.Duration
	// Late is how long a key may outlive its timer; by default, the one second that is promised. A duration
	// may also last 0.04% longer, and stand still during those Outages that cover its key.
	Late    time.Duration
	Outages []Outage
	// UnderWay is how long reads may miss a write whose timer has started, while it is being
	// committed; by default, the 1.5 s within which a request is answered at default settings.
	UnderWay time.Duration
	// Patience bounds each search for a linearization; one minute by default. Running out
	// of it breaks the promise: nothing has been shown.
	Patience time.Duration
	// AllGuardedFrom, unless zero, is when `tutti guard` was first run. Any key may have been guarded since.
	AllGuardedFrom time.Duration
	// Wide picks the keys that requests link into groups too large for a search. They are judged by what their
	// values and versions prove (trace.go, tally.go), so no value or claim should be written twice.
	// No request may have both such a key and another.
	Wide func(key string) bool

	// keysEndApart waives EndsWhole.
	keysEndApart bool
	// blindWritesPass waives GuardsHold.
	blindWritesPass bool
}

// Never is a value of Options.Late.
const Never = forever

// acrossSlots returns what is promised of timers where requests span slots. A key that such a request has marked
// lasts until the decision. That may take a second, and needs another ensemble.
func (o Options) acrossSlots() Options {
	o.keysEndApart = true
	if o.Late != Never {
		o.Late += time.Second
	}
	o.Outages = slices.Clone(o.Outages)
	for i := range o.Outages {
		o.Outages[i].Covers = nil
	}
	return o
}

// Check judges a complete history of keys that were absent when it began.
//
// Porcupine searches each group of keys for an order that keeps all the promises at once. If
// there is none, it searches again with one promise waived, to tell which was broken. The
// promises that matter most are also checked directly, by rules that share no code with the model.
func Check(ops []*Op, o Options) Verdicts {
	o.Late, o.Patience = cmp.Or(o.Late, time.Second), cmp.Or(o.Patience, time.Minute)
	o.UnderWay = cmp.Or(o.UnderWay, 1500*time.Millisecond)
	o.Outages = slices.SortedFunc(slices.Values(o.Outages), func(a, b Outage) int { return cmp.Compare(a.From, b.From) })
	refusals := checkRefusals(ops, o.AllGuardedFrom)
	ops, sameReply := joinSends(ops)
	j := newJudge()
	j.count(ops)
	for _, t := range timelines(ops, o.Early) {
		t.check(j)
	}
	var narrow, wide []*Op
	for _, op := range ops {
		if o.Wide != nil && o.Wide(op.Keys[0].Key) {
			wide = append(wide, op)
		} else {
			narrow = append(narrow, op)
		}
	}
	for _, v := range append(checkPools(ops, o), countGuards(narrow), refusals, sameReply, checkGraph(wide)) {
		if v.Checked > 0 {
			j = append(j, v)
		}
	}
	groups := partition(narrow)
	findings := make([]finding, len(groups))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, group := range groups {
		g.Go(func() error {
			findings[i] = examine(group, o)
			return nil
		})
	}
	_ = g.Wait()
	for _, f := range findings {
		for _, promise := range f.broken {
			j.of(promise).Fail("%s", f.detail)
		}
	}
	return Verdicts(j)
}

// judge holds the verdicts while they are being reached.
type judge Verdicts

func newJudge() (j judge) {
	for _, promise := range []string{
		Linearizable, NoDoubleSale, NoLostHold, AllOrNothing, NoEarlyExpiry, NoLateExpiry, EndsWhole, NeverApplied, TimeoutsFinal,
	} {
		j = append(j, Verdict{Promise: promise})
	}
	return j
}

func (j judge) of(promise string) *Verdict {
	return &j[slices.IndexFunc(j, func(v Verdict) bool { return v.Promise == promise })]
}

func (j judge) count(ops []*Op) {
	for _, op := range ops {
		wrote := op.Writes() && op.Outcome == Done
		timed := wrote && slices.ContainsFunc(op.Keys, func(a Access) bool { return a.TTL != 0 })
		tally := func(promise string, counts bool) {
			if counts {
				j.of(promise).Checked++
			}
		}
		tally(Linearizable, op.Answered())
		tally(NoDoubleSale, wrote && op.Keys[0].claims())
		tally(NoLostHold, wrote)
		tally(AllOrNothing, op.Writes() && op.mayApply() && len(op.Keys) > 1)
		tally(NoEarlyExpiry, timed)
		tally(NoLateExpiry, timed)
		tally(EndsWhole, timed && len(op.Keys) > 1)
		tally(NeverApplied, op.Writes() && op.Outcome == NotApplied)
		tally(TimeoutsFinal, op.Writes() && op.Outcome == TimedOut)
	}
}

// countGuards returns GuardsHold as it stands before the search, which is what judges it.
func countGuards(ops []*Op) Verdict {
	v := Verdict{Promise: GuardsHold}
	for _, op := range ops {
		if op.Writes() && op.mayApply() && op.Guards {
			v.Checked++
		}
	}
	return v
}

// partition splits the operations that can matter into groups that share no key.
func partition(ops []*Op) (groups [][]*Op) {
	ops = slices.DeleteFunc(slices.Clone(ops), func(op *Op) bool {
		return !op.Answered() && !(op.Writes() && op.mayApply())
	})
	parent := make(map[string]string)
	find := func(key string) string {
		for parent[key] != "" {
			key = parent[key]
		}
		return key
	}
	for _, op := range ops {
		first := find(op.Keys[0].Key)
		for _, a := range op.Keys[1:] {
			if other := find(a.Key); other != first {
				parent[other] = first
			}
		}
	}
	index := make(map[string]int)
	for _, op := range ops {
		key := find(op.Keys[0].Key)
		if _, ok := index[key]; !ok {
			index[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], op)
	}
	return groups
}

type finding struct {
	broken []string
	detail string
}

func examine(group []*Op, o Options) finding {
	switch search(group, o) {
	case porcupine.Ok:
		return finding{}
	case porcupine.Unknown:
		return finding{[]string{Linearizable}, "the checker ran out of time on the group of " + group[0].Keys[0].Key}
	}
	f := finding{[]string{Linearizable}, explain(group, o)}
	lenient := o
	lenient.Late = forever
	apart := o
	apart.keysEndApart = true
	unguarded := o
	unguarded.blindWritesPass = true
	switch {
	case search(group, unguarded) == porcupine.Ok:
		f.broken = []string{GuardsHold}
	case search(group, lenient) == porcupine.Ok:
		f.broken = []string{NoLateExpiry}
	case search(group, apart) == porcupine.Ok:
		f.broken = []string{EndsWhole}
	case search(withOpenTimeouts(group), o) == porcupine.Ok:
		f.broken = []string{TimeoutsFinal}
	case !slices.ContainsFunc(partition(keyByKey(group)), func(key []*Op) bool { return search(key, o) != porcupine.Ok }):
		f.broken = []string{AllOrNothing}
	}
	return f
}

// search spends its patience in three parts, since few groups need more than the first.
func search(group []*Op, o Options) porcupine.CheckResult {
	end := time.Now().Add(o.Patience)
	if result := searchFor(group, o, o.Patience/60); result != porcupine.Unknown {
		return result
	}
	if findWitness(group, o, end.Add(-o.Patience/2)) {
		return porcupine.Ok
	}
	return searchFor(group, o, max(time.Until(end), time.Millisecond))
}

func searchFor(group []*Op, o Options, limit time.Duration) porcupine.CheckResult {
	model, ops := prepare(group, o)
	return porcupine.CheckOperationsTimeout(model, ops, limit)
}

func prepare(group []*Op, o Options) (porcupine.Model, []porcupine.Operation) {
	ops := make([]porcupine.Operation, len(group))
	for i, op := range group {
		ops[i] = porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(op.latest())}
	}
	return newRules(group, o).model(), ops
}

// explain shows the last writes of the longest order that fits, and the answer that cannot follow.
func explain(group []*Op, o Options) string {
	const context = 6
	model, ops := prepare(group, o)
	_, info := porcupine.CheckOperationsVerbose(model, ops, o.Patience)
	longest := []int(nil)
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var writes []string
	rest := slices.Clone(group)
	for _, i := range longest {
		if op := group[i]; op.Writes() && op.mayApply() {
			writes = append(writes, op.String())
		}
		rest[i] = nil
	}
	rest = slices.DeleteFunc(rest, func(op *Op) bool { return op == nil })
	stuck := slices.MinFunc(rest, func(a, b *Op) int { return cmp.Compare(a.latest(), b.latest()) })
	return "no order explains " + stuck.String() + "\n    after " + strings.Join(writes[max(0, len(writes)-context):], "\n    after ")
}

// withOpenTimeouts lets timed-out writes take effect at any later time, as plain
// linearizability does.
func withOpenTimeouts(group []*Op) []*Op {
	group = slices.Clone(group)
	for i, op := range group {
		if op.Outcome == TimedOut {
			open := *op
			open.Outcome = Abandoned
			group[i] = &open
		}
	}
	return group
}

// keyByKey turns each operation into independent ones, one for each key.
func keyByKey(group []*Op) (parts []*Op) {
	for _, op := range group {
		if op.Keys[0].hasSources() || slices.ContainsFunc(op.Keys, func(a Access) bool { return a.Then == Claim }) {
			parts = append(parts, op) // It means nothing without them.
			continue
		}
		for _, a := range op.Keys {
			part := *op
			if op.Outcome == Refused && len(op.Keys) > 1 {
				// Any of the keys may have been the reason.
				part.Outcome, a = Done, Access{Key: a.Key, Saw: a.Saw}
			}
			part.Keys, part.Guards = []Access{a}, false // The condition may be on another key.
			parts = append(parts, &part)
		}
	}
	return parts
}
