package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A call can run alone, in a transaction, under ONCE, and beside a script on a draft, which reads either the leader's
// keys or a frozen copy. Every call of this package's tests is tried in all those ways, which must agree.

const (
	onceKey  = "{ways}once"
	runAgain = "must run again"
)

// outcomeOf describes all that a leader would do with a run.
func outcomeOf(tx *kv.Txn, reply string) string {
	switch {
	case tx.ClosedBy() != nil:
		return "closed"
	case !tx.Valid():
		return blocked
	}
	var changes []string
	for _, e := range tx.Changes() {
		if !table.IsHorizon(e.Key) && string(e.Key) != onceKey {
			changes = append(changes, fmt.Sprintf("%s=%s v%d t%d k%d g%t", e.Key, e.Value, e.Version, e.Expiry, e.Kind, e.Guarded))
		}
	}
	slices.Sort(changes)
	return fmt.Sprint(reply, changes, tx.HandlesTicket(), tx.Urgency())
}

func replyOf(body Body, tx *kv.Txn) string {
	out := wire.Output{RESP3: true}
	if err := body.Exec(tx, &out); err != nil {
		out.Error(err)
	}
	return string(out.Bytes())
}

func begun(b kv.Basis) *kv.Txn {
	tx := new(kv.Txn)
	tx.Begin(b)
	return tx
}

func outcomeOn(b kv.Basis, body Body) string {
	tx := begun(b)
	reply := replyOf(body, tx)
	if _, inExec := body.(*Transaction); inExec {
		reply = strings.TrimPrefix(reply, "*1\r\n")
	}
	return outcomeOf(tx, reply)
}

// outcomeOfDraft works a body out on one basis, and applies it to another.
func outcomeOfDraft(read, applied kv.Basis, frozen bool, body Body) string {
	var draft kv.Draft
	draft.Start(func(op kv.Op) { op.Run(begun(read)) })
	reply, tx := replyOf(body, &draft.Txn), begun(applied)
	switch {
	case frozen && draft.OnlyRead():
		return outcomeOf(&draft.Txn, reply)
	case !draft.ApplyTo(tx):
		return runAgain
	}
	return outcomeOf(tx, reply)
}

// compareWays changes nothing.
func (l *leader) compareWays(call *Call) {
	if l.isOracle || call.Spec.IsInternal() || call.Spec.IsScript() {
		return
	}
	alone := outcomeOn(l.Basis, call)
	ways := map[string]string{"on a draft": outcomeOfDraft(l.Basis, l.Basis, false, call)}
	// GUARDED undoes a whole transaction, and so also the saving of that reply.
	if !call.Spec.NamesItself() || !strings.HasPrefix(alone, "-GUARDED") {
		ways["in a transaction"] = outcomeOn(l.Basis, &Transaction{Calls: []Call{*call}})
	}
	if freezing := begun(l.Basis); len(alone) < table.MaxValueBytes {
		// A leader commits the write of a freeze, which ends the keys that are due, before the copy is used.
		if frozen := freezing.Freeze(); freezing.Valid() && len(freezing.Changes()) == 0 {
			ways["on a frozen copy"] = outcomeOfDraft(frozen, l.Basis, true, call)
		}
		if _, err := call.Slot(); err == nil && nameable[call.Spec.Name] != nil {
			ways["under ONCE"] = outcomeOn(l.Basis, callOf(slices.Concat(fields("ONCE "+onceKey), call.Args)))
		}
	}
	for way, got := range ways {
		if got != alone {
			l.t.Errorf("%.200q gives %.300q alone, but %.300q %s", call.Args, alone, got, way)
		}
	}
	unlocked := l.Basis
	unlocked.Tickets = new(kv.Tickets)
	if got, want := outcomeOfDraft(l.Basis, unlocked, false, call), outcomeOn(unlocked, call); got != runAgain && got != want {
		l.t.Errorf("%.200q gives %.300q alone, but %.300q on a draft that met a lock which has gone", call.Args, want, got)
	}
	if got := outcomeOfDraft(unlocked, l.Basis, false, call); got != alone {
		l.t.Errorf("%.200q gives %.300q alone, but %.300q on a draft that came before the locks", call.Args, alone, got)
	}
}

// everyCall has each command and each clause, on the key @.
const everyCall = blindWrites + `, GET @, MGET @ plain, EXISTS @, STRLEN @, TYPE @, TTL @, PTTL @, EXPIRETIME @, PEXPIRETIME @, TOUCH @,
	SETNX @ 3, MSETNX @ 3, DELIFEQ @ 2, PERSIST @, GETRANGE @ 0 1, SUBSTR @ 0 1, GETBIT @ 2, BITCOUNT @, BITPOS @ 1, BITFIELD_RO @ GET u8 0,
	COPY @ absent, CAS.GET @, CAS.SET @ latest 3, CAS.DEL @ latest, POOL.GET @, POOL.SET @ 7, POOL.TAKE @ absent 1, POOL.TAKE pool @ 2,
	ONCE @ INCR plain, ONCE q INCR @, CAS.CANCEL @, CAS.DO @ SET absent 1, CAS.DO q IFVER @ 0 SET @ 3 PX 5 RESERVE 100, CAS.DO q IFEQ @ 2 DEL @,
	CAS.DO q IFVER @ latest DEL @ TAKE pool absent 1 OF 9, CAS.DO q IFVER @ latest DEL @ TAKE made absent 1 OF 9, CAS.DO q PERSIST @,
	CAS.DO q IFVER @ latest PEXPIRE @ 5, CAS.DO q IFVER @ latest RESIZE @ 1, CAS.DO q INCRBY @ 1, CAS.DO q TAKE @ absent 1 MAX 5 PX 5`

func TestEveryCommandAnswersAlikeInEveryWay(t *testing.T) {
	for _, spec := range All {
		if spec.Keys.First > 0 && !spec.IsInternal() && !slices.Contains(strings.Fields(everyCall), strings.ToUpper(spec.Name)) {
			t.Errorf("%s is not tried", spec.Name)
		}
	}
	const change = "CAS.DO r IFVER held latest SET held 3 IFVER claim latest DEL claim SET absent 1 TAKE pool {pool}new 1"
	for name, disturb := range map[string]func(*leader){
		"at rest":       func(*leader) {},
		"with a ticket": func(l *leader) { l.upTo(basket.PrepareCommand, l.begin(change, 2)) },
		"with marks":    func(l *leader) { l.upTo(basket.DecideCommand, l.begin(change, 2)) },
		"with locks": func(l *leader) {
			l.Cramped = false
			l.upTo(basket.DecideCommand, l.begin("CAS.DO r IFEQ held 2 SET held 3 SET absent 1", 2))
		},
		"with due timers": func(l *leader) { l.expect("wait 1s") },
		"after a restore": func(l *leader) { l.refound() },
		"after a loss":    func(l *leader) { l.refound(); l.LastLoss = l.Generation },
		"with a closed prefix": func(l *leader) {
			l.Closed = &kv.Closures{List: []kv.Closure{{Job: kv.Job{Prefix: []byte("s")}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			l.expect(`MSET plain 2 other 2
				CAS.SET held 0 2 PX 900
				CAS.SET sold 0 2
				POOL.SET pool 9
				POOL.TAKE pool claim 2 PX 900
				POOL.TAKE made last 2 OF 9
				CAS.CANCEL cancelled => _`)
			l.upTo("", l.begin("CAS.DO saved SET elsewhere 1", 1))
			disturb(l)
			for key := range strings.FieldsSeq("absent plain held sold pool made claim last cancelled saved r") {
				for line := range strings.SplitSeq(strings.ReplaceAll(everyCall, "@", key), ",") {
					l.compareWays(callOf(l.versioned(line)))
				}
			}
		})
	}
}

// A blocked run saves no cancellation, and pins no pool. So it may not be taken as done once the lock has gone.
func TestADraftThatALockHasBlockedNeverStands(t *testing.T) {
	l := newLeader(t)
	l.expect("POOL.TAKE pool last 2 OF 9")
	l.upTo(basket.DecideCommand, l.begin("CAS.DO r SET a ann", 1))
	l.upTo(basket.DecideCommand, l.begin("CAS.DO s SET b bob", 2))
	unlocked := l.Basis
	unlocked.Tickets = new(kv.Tickets)
	for _, lines := range [][2]string{
		{"CAS.CANCEL s", "CAS.CANCEL r"},
		{"GET s", "CAS.CANCEL r"},
		{"GET r", "CAS.CANCEL r"},
		{"GET r", "CAS.DO q IFVER last latest DEL last TAKE pool next 1 OF 9"},
	} {
		body := &Transaction{Calls: []Call{*callOf(fields(lines[0])), *callOf(l.versioned(lines[1]))}}
		if got := outcomeOfDraft(l.Basis, l.Basis, false, body); got != blocked {
			t.Errorf("%q gives %q while the lock lasts", lines, got)
		}
		if got := outcomeOfDraft(l.Basis, unlocked, false, body); got != runAgain {
			t.Errorf("%q gives %q once the lock has gone", lines, got)
		}
	}
}

// The hold ends after the draft has read its clock. A basket that is under way has checked one of its seats.
func TestADraftSeesNoHalfOfAHold(t *testing.T) {
	for _, timer := range []string{"PX 60", "PXAT 1000060"} {
		l := newLeader(t)
		l.expect("MSETEX 2 a ann b ann " + timer)
		l.upTo(basket.DecideCommand, l.begin("CAS.DO r IFEQ a ann DEL cart", 1))
		var draft kv.Draft
		draft.Start(func(op kv.Op) { op.Run(begun(l.Basis)) })
		l.wait(time.Second)
		reply, tx := replyOf(callOf(fields("MGET a b")), &draft.Txn), begun(l.Basis)
		if draft.ApplyTo(tx) && !tx.Blocked() {
			t.Errorf("with %s, a script is shown %q", timer, reply)
		}
	}
}
