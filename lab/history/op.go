// Package history records what clients asked and were told, and checks that record against
// Tutti's promises. It reads no clock and knows no client, so real clusters and the simulator
// are judged by the same code.
package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// Op is one request and its answer. Every command has the same shape: it looks at its keys
// and, if all its conditions hold, changes them, in one step.
type Op struct {
	Client int `json:"client"`
	// InOrder is set if Client is one connection, whose requests for the same keys must take
	// effect in the order in which they were sent, even if they overlap.
	InOrder bool `json:"inOrder,omitempty"`
	// Command is the request's name, for people.
	Command string `json:"command"`
	// Start is no later than the request was sent, and End no earlier than its outcome was known.
	// All the times in a history are on one clock, which keeps true time.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Keys names each key once.
	Keys    []Access `json:"keys"`
	Outcome Outcome  `json:"outcome"`
	// Spans is set if its keys, with Request, are in several slots.
	Spans bool `json:"spans,omitempty"`
	// Guards is set if it makes the keys that it writes guarded.
	Guards bool `json:"guards,omitempty"`
	// Version is what the changed keys got, or zero if the answer did not say.
	Version uint64 `json:"version,omitempty"`
	// Found is how many of the keys were present, if the answer said only that.
	Found *int `json:"found,omitempty"`
	// Request is the key that names a ONCE or a CAS.DO. The Ops that share one are sends of the same
	// request, all within its KEEP. Reply is the whole answer to one of those, in any form.
	Request string `json:"request,omitempty"`
	Reply   string `json:"reply,omitempty"`
	// Cancelled is set if the answer to such a send, or to a CAS.CANCEL in its place, said that none has applied or ever will.
	Cancelled bool `json:"cancelled,omitempty"`
	// Cancels is set if it is such a CAS.CANCEL.
	Cancels bool `json:"cancels,omitempty"`
	// Blind is set if it may try a blind write of any of its keys, though Keys shows none, as a script may.
	Blind bool `json:"blind,omitempty"`
	// Barred is set if the answer was GUARDED.
	Barred bool `json:"barred,omitempty"`
	// Error is the failure as the client saw it, for people.
	Error string `json:"error,omitempty"`
}

// Outcome is what the client was told.
type Outcome uint8

const (
	// Done means that the conditions held, and the changes were made.
	Done Outcome = iota
	// Refused means that a condition did not hold.
	Refused
	// NotApplied is an error that promises that nothing happened, and never will.
	NotApplied
	// TimedOut means applied or not, but finally so: it cannot take effect after End.
	TimedOut
	// Abandoned means no answer, as when a connection breaks. It may take effect at any time.
	Abandoned
)

func (o Outcome) String() string {
	return [...]string{"done", "refused", "not applied", "timed out", "abandoned"}[o]
}

// Access is what an Op does with one key.
type Access struct {
	Key string `json:"key"`

	If Condition `json:"if,omitempty"`
	// IfValue and IfVersion are the condition's operand.
	IfValue   string `json:"ifValue,omitempty"`
	IfVersion uint64 `json:"ifVersion,omitempty"`
	// IsClaim says that the key is a claim, whose value is no condition for changing a guarded key.
	IsClaim bool `json:"isClaim,omitempty"`
	// Blamed is set if a refusal named this key's clause as its reason.
	Blamed bool `json:"blamed,omitempty"`

	Then Change `json:"then,omitempty"`
	// Value is what Set writes, or the sum that a Done Add returned.
	Value string `json:"value,omitempty"`
	Delta int64  `json:"delta,omitempty"`
	// Got is the key's new version, if the answer gave one for each key.
	Got uint64 `json:"got,omitempty"`
	// TTL starts a timer, for Set and Expire. Zero clears the timer.
	TTL time.Duration `json:"ttl,omitempty"`
	// EndsAt is set as well if the request named a time of day. It is on the history's clock.
	EndsAt time.Duration `json:"endsAt,omitempty"`

	// From is the key whose value and timer Take takes. It must come later in the Op.
	From string `json:"from,omitempty"`
	// Edit works on part of the value. It is the change if Then is Rewrite, and otherwise only reads.
	Edit *Edit `json:"edit,omitempty"`
	// Combination is what Combine writes. Its destination must come first in the Op.
	Combination *Combination `json:"combination,omitempty"`
	// Taking is what Claim asks of a pool, which must be among the Op's keys.
	Taking Taking `json:"taking,omitzero"`

	// Saw is what the answer showed of the key as it was before the change.
	Saw Sight `json:"saw,omitzero"`
}

// Condition is a test of one key.
type Condition uint8

// An absent key has version zero, and differs from every value.
const (
	Always Condition = iota
	Absent
	Present
	ValueIs
	ValueIsNot
	VersionIs
)

// Change is what happens to one key.
type Change uint8

// Replace is Set with KEEPTTL, and Add is INCRBY. Expire leaves an absent key alone. Take is what
// RENAME and COPY do to their destination. Rewrite keeps the timer, as Replace does. Combine clears
// the timer, and deletes the key if its result is empty. Stock is POOL.SET, and its Value the capacity.
// Claim is POOL.TAKE, and its Value the amount. It leaves a key that is present alone.
const (
	Nothing Change = iota
	Set
	Replace
	Add
	Delete
	Expire
	Take
	Rewrite
	Combine
	Stock
	Claim
)

// Sight is an observation of one key. Any but the zero Sight tells whether it was Present.
type Sight struct {
	Shows   Detail `json:"shows"`
	Present bool   `json:"present,omitempty"`
	Value   string `json:"value,omitempty"`
	Version uint64 `json:"version,omitempty"`
	Timer   bool   `json:"timer,omitempty"`
	// Held and Sold are a pool's sums. Its Value is its capacity.
	Held int64 `json:"held,omitempty"`
	Sold int64 `json:"sold,omitempty"`
}

// Detail is a set of the fields of a Sight.
type Detail uint8

// The fields that a Sight can show.
const (
	Presence Detail = 1 << iota
	Value
	Version
	Timer
	Sums
)

// SawEntry is the Sight of CAS.GET.
func SawEntry(value string, version uint64) Sight {
	return Sight{Shows: Value | Version, Present: version != 0, Value: value, Version: version}
}

const forever = time.Duration(math.MaxInt64)

// Answered reports whether the store ran the request and said what happened.
func (op *Op) Answered() bool { return op.Outcome == Done || op.Outcome == Refused }

// Writes reports whether the request asked for a change.
func (op *Op) Writes() bool {
	return slices.ContainsFunc(op.Keys, func(a Access) bool { return a.Then != Nothing })
}

// unlocks reports whether the request may change a guarded key by one of its accesses. A claim needs a condition on any of them.
func (op *Op) unlocks(a Access, isClaim bool) bool {
	return a.isConditional() || isClaim && slices.ContainsFunc(op.Keys, Access.isConditional)
}

// isConditional reports whether the access writes a key, and names its version, or its value unless it is a claim.
func (a Access) isConditional() bool {
	return a.Then != Nothing && a.If != Present && a.needsPresent() && !a.checksAmount()
}

func (a Access) checksAmount() bool { return a.If == ValueIs && a.IsClaim }

func (op *Op) mayApply() bool { return op.Outcome != Refused && op.Outcome != NotApplied }

// latest is the last moment at which the request can have taken effect.
func (op *Op) latest() time.Duration {
	if op.Outcome == Abandoned {
		return forever
	}
	return op.End
}

// clockSkew is how far a leader's time of day may be from the one that a request named.
const clockSkew = 250 * time.Millisecond

// timer returns the soonest and the latest that a's timer can be set to by op.
func (a *Access) timer(op *Op) (soonest, latest time.Duration) {
	if a.EndsAt != 0 {
		return a.EndsAt - clockSkew, a.EndsAt + clockSkew
	}
	return op.Start + a.TTL, op.End + a.TTL
}

func (a *Access) sets() bool {
	return a.Then == Set || a.Then == Replace || a.Then == Claim && a.If == Absent
}

// computes reports whether the access writes a value that the request does not spell out.
func (a *Access) computes() bool {
	return a.Then == Add || a.Then == Rewrite || a.hasSources() || a.Then == Stock || a.Then == Claim && !a.sets()
}

// hasSources reports whether the access writes a value that comes from keys of its Op.
func (a *Access) hasSources() bool { return a.Then == Take || a.Then == Combine }

// claims reports whether the access takes the key only if it is free.
func (a *Access) claims() bool { return a.sets() && a.needsAbsent() }

func (a *Access) needsAbsent() bool { return a.If == Absent || a.If == VersionIs && a.IfVersion == 0 }

func (a *Access) needsPresent() bool {
	return a.If == Present || a.If == ValueIs || a.If == VersionIs && a.IfVersion != 0
}

func (op *Op) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "[%.4fs, %.4fs] client %d %s", op.Start.Seconds(), op.End.Seconds(), op.Client, op.Command)
	if op.Request != "" {
		b.WriteString(" " + op.Request)
	}
	for _, a := range op.Keys {
		fmt.Fprintf(&b, " (%s)", a)
	}
	fmt.Fprintf(&b, ": %s", op.Outcome)
	if op.Version != 0 {
		fmt.Fprintf(&b, " v%d", op.Version)
	}
	if op.Found != nil {
		fmt.Fprintf(&b, ", found %d", *op.Found)
	}
	return strings.TrimSpace(b.String() + " " + op.Error)
}

func (a Access) String() string {
	s := a.Key + [...]string{
		Always: "", Absent: " if absent", Present: " if present", ValueIs: " if " + a.IfValue,
		ValueIsNot: " unless " + a.IfValue, VersionIs: fmt.Sprint(" if v", a.IfVersion),
	}[a.If] + [...]string{
		Nothing: "", Set: " := " + a.Value, Replace: " := " + a.Value + " keeping its timer",
		Add: fmt.Sprint(" += ", a.Delta, " giving ", a.Value), Delete: " delete", Expire: " reset timer",
		Take: " := the value and timer of " + a.From, Rewrite: "", Combine: fmt.Sprintf(" := %+v", a.Combination),
		Stock: " := a pool of " + a.Value, Claim: " takes " + a.Value + " from " + a.Taking.String(),
	}[a.Then]
	if a.Edit != nil {
		s += fmt.Sprintf(" %+v", *a.Edit)
	}
	if a.EndsAt != 0 {
		s += " until " + a.EndsAt.String()
	} else if a.TTL != 0 {
		s += " for " + a.TTL.String()
	}
	if a.Saw.Shows != 0 {
		s += " saw " + a.Saw.String()
	}
	if a.Got != 0 {
		s += fmt.Sprint(" got v", a.Got)
	}
	if a.Blamed {
		s += " failed"
	}
	return s
}

func (s Sight) String() string {
	switch {
	case !s.Present:
		return "nothing"
	case s.Shows&Sums != 0:
		return fmt.Sprintf("%d held and %d sold of %s", s.Held, s.Sold, s.Value)
	case s.Shows&Version != 0:
		return fmt.Sprintf("%s v%d", s.Value, s.Version)
	case s.Shows&Value != 0:
		return s.Value
	case s.Shows&Timer != 0:
		return fmt.Sprint("timer ", s.Timer)
	}
	return "something"
}

// Log collects operations. The zero value is ready, and safe for concurrent use.
type Log struct {
	mu  sync.Mutex
	ops []*Op
}

// Add records a finished operation, which must not change afterwards.
func (l *Log) Add(op *Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, op)
}

// Ops returns the history so far. Check it only when no write is still on its way.
func (l *Log) Ops() []*Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.ops)
}
