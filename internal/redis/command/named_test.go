package command

import (
	"bytes"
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

func callOf(args Args) *Call {
	specs := slices.Concat(All, Scripts)
	return &Call{specs[slices.IndexFunc(specs, func(s *Spec) bool { return wire.Is(args[0], s.Name) })], args}
}

func fields(line string) Args { return bytes.Fields([]byte(line)) }

// versioned is like fields, but replaces the word "latest" with the version of the key before it. An absent key fails that check.
func (l *leader) versioned(line string) Args {
	args := fields(line)
	for i := range args {
		if string(args[i]) == "latest" {
			stored, _ := l.Keys.Get(args[i-1])
			shown, _ := stored.Shown()
			args[i] = fmt.Append(nil, max(uint64(shown.Version), 1))
		}
	}
	return args
}

// commit runs a transaction, and applies it unless it is blocked.
func (l *leader) commit(run func(*kv.Txn)) *kv.Txn {
	tx := new(kv.Txn)
	tx.Begin(l.Basis)
	run(tx)
	if l.Queue.Note(tx); tx.Blocked() {
		return tx
	}
	if name := (kv.Raw{Txn: tx}).Leftover(); name != nil {
		kv.Raw{Txn: tx}.Change(table.Entry{Key: name})
	}
	if len(tx.Changes()) > 0 {
		l.apply(tx.Changes())
	}
	if tx.HandlesTicket() {
		l.Tickets.Note(tx)
	}
	return tx
}

func (l *leader) apply(changes []table.Entry) {
	for _, change := range changes {
		l.Queue.NoteChange(&change, l.Next)
		l.Keys.Apply(change)
	}
	l.Horizon, l.Committed, l.Next = l.Keys.Horizon(), l.Next, l.Next+1
}

// sweep deletes all that is due, as an ensemble does.
func (l *leader) sweep() {
	changes := []table.Entry{l.Advance()}
	for e := range l.Keys.All() {
		if e.Expiry != 0 && l.Now.Reaches(e.Expiry.Due()) {
			changes = append(changes, table.Entry{Key: bytes.Clone(e.Key)})
		}
	}
	l.apply(changes)
}

const blocked = "blocked"

// answer returns the reply to a body as it is sent.
func (l *leader) answer(body Body, resp3 bool) string {
	if call, isCall := body.(*Call); isCall {
		l.compareWays(call)
	}
	out := wire.Output{RESP3: resp3}
	tx := l.commit(func(tx *kv.Txn) {
		if err := body.Exec(tx, &out); err != nil {
			out.Error(err)
		}
	})
	if tx.Blocked() {
		return blocked
	}
	return string(out.Bytes())
}

// say is like run, but takes keys of any slots.
func (l *leader) say(line string) string {
	reply := strings.Fields(l.answer(callOf(l.versioned(line)), true))
	return strings.Join(slices.DeleteFunc(reply, func(s string) bool { return s[0] == '$' || s[0] == '*' }), " ")
}

// expect is like play. Only the start of an error need be given.
func (l *leader) expect(script string) {
	l.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		request, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		if amount, waits := strings.CutPrefix(request, "wait "); waits {
			d, _ := time.ParseDuration(amount)
			l.wait(d)
		} else if got := l.say(request); want != "" && got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
			l.t.Errorf("%s: got %q, want %q", request, got, want)
		}
	}
}

func TestNamedRequestsAndPools(t *testing.T) {
	for name, script := range map[string]string{
		"once": `
			ONCE r KEEP 500 INCR n => :1
			once r incr n => :1
			ONCE r INCR m => -ERR a different request
			CAS.DO r SET n 5 => -ERR a different request
			ONCE n INCR m => -ERR the request key holds
			ONCE s SET s 1 => -ERR the request key holds
			MGET n m s => 1 _ _
			wait 500ms
			ONCE r INCR n => :1
			wait 50us
			ONCE r INCR n => :2
			PTTL r => :120000`,
		"refusals and errors are saved": `
			SET a x
			ONCE r SET a y BOGUS => -ERR syntax error
			ONCE r SET a y NX => _
			ONCE s INCR a => -ERR value is not an integer
			CAS.DO t IFEQ a x IFVER a 0 SET a y => :0 :2
			DEL a
			ONCE r SET a y NX => _
			ONCE s INCR a => -ERR value is not an integer
			cas.do t ifeq a x ifver a 0 set a y => :0 :2
			EXISTS a => :0`,
		"clauses": `
			CAS.DO r1 IFVER a 0 SET a 1 PX 900 SET b 2 PX 900 SET c 3 DEL d IFVER b 0 => :1 :1 :1 :1 :0
			CAS.DO r2 IFVER a 1 SET a 4 KEEPTTL PERSIST b PEXPIRE c 70 IFEQ b 2 IFVER c 1 => :1 :2 :2 :2
			PTTL a => :900
			PTTL b => :-1
			PTTL c => :70
			CAS.DO r3 DEL a PERSIST d IFEQ a 0 => :0 :2
			CAS.DO r4 IFEQ a 4 DEL a PEXPIRE a 5 => :0 :3
			MGET a b c => 4 2 3`,
		"pools": `
			POOL.TAKE p a 1 => _
			POOL.GET p => _
			POOL.SET p 5 => +OK
			POOL.TAKE p a 2 PX 100 => :2 :3
			POOL.TAKE p b 2 PX 200 => :3 :1
			POOL.TAKE p a 2 PX 900 => :2 :1
			POOL.TAKE p a 1 => -ERR the claim's key exists
			POOL.TAKE p c 1 OF 6 => -ERR the pool exists with another
			POOL.TAKE a c 1 => -ERR the key is not a pool
			POOL.TAKE p c 2 => _
			CAS.DO r1 TAKE p c 1 TAKE p d 1 => :0 :2
			CAS.DO r2 TAKE p a 2 => :0 :1
			CAS.GET p a => 5 :3 2 :2
			PERSIST b => :1
			POOL.GET p => :5 :2 :2
			wait 100.05ms
			POOL.GET p => :5 :0 :2
			CAS.DO r3 IFVER b latest DEL b TAKE p b 5
			POOL.SET p 1
			POOL.GET p => :1 :0 :5
			DEL p => -ERR the pool has claims
			CAS.DEL b latest => :1
			DEL p => :1`,
		"a pool that OF made ends with its last claim": `
			POOL.TAKE p a 7 OF 6 => _
			EXISTS p => :0
			POOL.TAKE p a 2 OF 6 PX 100 => :1 :4
			POOL.TAKE p b 2 PX 900 OF 6 => :2 :2
			CAS.DEL b 2 => :1
			EXISTS p => :1
			wait 100.05ms
			EXISTS p => :0
			POOL.TAKE p a 1 OF 3
			CAS.DO r IFVER a latest DEL a TAKE p b 5 OF 6 => -ERR the pool exists with another
			CAS.DEL a latest => :1
			EXISTS p => :0`,
	} {
		t.Run(name, func(t *testing.T) { newLeader(t).expect(script) })
	}
}

func TestNoCommandDamagesAReplyOrAPool(t *testing.T) {
	l := newLeader(t)
	l.expect(`
		ONCE reply INCR plain
		POOL.SET pool 9
		POOL.TAKE pool claim 2 PX 900`)
	before := l.Keys.Digest()
	try := func(key, lines string) {
		for line := range strings.SplitSeq(strings.ReplaceAll(lines, "@", key), ",") {
			if reply := l.say(line); !strings.HasPrefix(reply, "-ERR") && (key != "claim" || !strings.HasPrefix(reply, "-GUARDED")) {
				t.Errorf("%s: %s", line, reply)
			}
			l.answer(&Transaction{Calls: []Call{*callOf(fields(line))}}, true)
			var draft kv.Draft
			draft.Start(func(op kv.Op) { l.commit(op.Run) })
			callOf(fields(line)).Exec(&draft.Txn, new(wire.Output))
			if l.commit(func(tx *kv.Txn) { draft.ApplyTo(tx) }); l.Keys.Digest() != before {
				t.Fatalf("%s has changed something", line)
			}
		}
	}
	for _, key := range []string{"reply", "pool", "claim"} {
		try(key, `SET @ 1, SET @ 1 KEEPTTL, GETSET @ 1, PSETEX @ 5 1, MSET other 1 @ 1, APPEND @ 1, SETRANGE @ 0 7, SETBIT @ 0 1, INCR @,
			BITFIELD @ SET u8 0 1, BITOP NOT @ plain, RENAME @ other, RENAME plain @, COPY @ other, COPY plain @ REPLACE,
			EXPIREAT @ 5000, GETEX @ EXAT 5000`)
	}
	for _, key := range []string{"reply", "pool"} {
		try(key, "DEL plain @, UNLINK @, GETDEL @, PEXPIRE @ 5, PEXPIRE @ 0, GETEX @ PX 5, BITOP NOT @ absent, POOL.TAKE other @ 1 OF 5")
	}
	try("claim", "SET @ 1 IFEQ 2, CAS.SET @ 3 1, CAS.SET @ 3 2 PXAT 5000000, SET @ 2 IFEQ 2 EXAT 5000, EXPIREAT @ 5000 XX")
	try("reply", "PERSIST @, POOL.SET @ 1, CAS.DEL @ 1, CAS.SET @ 1 x")
}

func TestADraftDoesNotOverwriteWhatHasSinceBecomeAClaim(t *testing.T) {
	l := newLeader(t)
	var draft kv.Draft
	draft.Start(func(op kv.Op) { l.commit(op.Run) })
	draft.Set([]byte("a"), []byte("x"), 0)
	l.say("POOL.TAKE p a 1 OF 1")
	l.commit(func(tx *kv.Txn) { draft.ApplyTo(tx) })
	l.expect("GET a => 1")
}

func TestADraftDoesNotCountAClaimThatHasSinceEnded(t *testing.T) {
	l := newLeader(t)
	l.expect("POOL.SET p 1\nPOOL.TAKE p a 1 PX 5")
	var draft kv.Draft
	draft.Start(func(op kv.Op) { l.commit(op.Run) })
	kv.Pools{Txn: &draft.Txn}.Sums([]byte("p"))
	l.wait(time.Second)
	l.commit(func(tx *kv.Txn) {
		if draft.ApplyTo(tx) {
			t.Error("the draft still holds")
		}
	})
}

func TestASavedReplyIsGivenInEitherProtocol(t *testing.T) {
	l, call := newLeader(t), callOf(fields("ONCE r GETSET a 1"))
	if first, second := l.answer(call, false), l.answer(call, true); first != "$-1\r\n" || second != "_\r\n" {
		t.Errorf("got %q and then %q", first, second)
	}
}

func TestNamedRequestsShowAllTheirKeysOrAreRefused(t *testing.T) {
	for line, want := range map[string]string{
		"ONCE {t}r KEEP 5 MSET {t}a 1 {t}b 2": "{t}r {t}a {t}b",
		"ONCE {t}r EVAL s 1 {t}a b":           "{t}r {t}a",
		"ONCE {t}r EVAL s 0":                  "{t}r",
		"CAS.DO {t}r IFEQ {t}a PX SET {t}b PX KEEPTTL TAKE {t}p {t}c 1 OF 2 PX 3": "{t}r {t}a {t}b {t}p {t}c",
		"TUTTI.PREPARE {t}a x READ {t}b":                                          "{t}a {t}b",
		"ONCE r SET a 1":                                                          "CROSSSLOT",
		"CAS.DO {t}r TAKE p {t}c 1":                                               "CROSSSLOT",
		"ONCE r KEEP 0 DEL r":                                                     "ERR KEEP takes",
		"ONCE r KEEP 86400001 DEL r":                                              "ERR KEEP takes",
		"ONCE r KEEP 5":                                                           "ERR the request has a name",
		"ONCE r ONCE r DEL r":                                                     "ERR ONCE runs",
		"ONCE r TUTTI.APPLY r x":                                                  "ERR ONCE runs",
		"ONCE r SET r":                                                            "ERR wrong number",
		"ONCE r MSETEX 9 r 1":                                                     "ERR invalid numkeys",
		"ONCE r EVAL s 2 r":                                                       "ERR Number of keys",
		"CAS.DO r DEL r":                                                          "ERR a clause names the request's own key",
		"CAS.DO r READ a":                                                         "ERR syntax error: clause 1 starts",
		"CAS.DO r DEL a SET b 1 PX 0":                                             "ERR syntax error: clause 2 should",
		"CAS.DO r TAKE p c 0":                                                     "ERR syntax error",
		"CAS.DO r TAKE p c 9007199254740992":                                      "ERR syntax error",
		"CAS.DO r DEL p TAKE p c 1":                                               "ERR a request cannot both",
		"CAS.DO {t}r DEL \x00tutti\x01{t}":                                        "ERR Tutti keeps",
		"CAS.DO r" + strings.Repeat(" DEL a", basket.MaxClauses+1):                "ERR a request may have at most",
	} {
		call := callOf(fields(line))
		got := string(bytes.Join(slices.Collect(call.Keys()), []byte(" ")))
		if _, err := call.Slot(); err != nil {
			got = fmt.Sprintf("%.*s", len(want), err)
		}
		if got != want {
			t.Errorf("%.60s: got %q, want %q", line, got, want)
		}
	}
}
