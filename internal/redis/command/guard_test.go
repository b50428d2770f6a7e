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

// blindWrites has every command that can change @ without naming its version or its value, which is 2 and has a timer.
const blindWrites = `SET @ 3, SET @ 3 XX, SET @ 3 IFNE 9, SET @ 3 KEEPTTL, SET @ 3 GET, SET @ 3 PXAT 1, SETEX @ 5 3, PSETEX @ 5 3, GETSET @ 3,
	MSET other 3 @ 3, MSETEX 1 @ 3 XX, DEL plain @, UNLINK @, GETDEL @, DELEX @, DELEX @ IFNE 9, EXPIRE @ 5, PEXPIRE @ 5, PEXPIRE @ 0,
	PEXPIRE @ 5 LT, EXPIREAT @ 5000, PEXPIREAT @ 1, GETEX @ PX 5, GETEX @ PERSIST, RENAME @ other, RENAME plain @, RENAMENX @ absent,
	COPY plain @ REPLACE, SETRANGE @ 0 3, APPEND @ 3, SETBIT @ 0 1, BITFIELD @ SET u8 0 1, BITOP NOT @ plain, BITOP NOT @ absent,
	INCR @, DECR @, INCRBY @ 2, DECRBY @ 2, INCRBYFLOAT @ 2`

func TestNoBlindWriteChangesAGuardedKey(t *testing.T) {
	for sale, more := range map[string]string{
		"CAS.SET @ 0 2 PX 900":                      ", PERSIST @, PEXPIRE @ 5 XX",
		"CAS.DO r SET @ 2 PX 900":                   ", PERSIST @, PEXPIRE @ 5 XX",
		"SET @ 2\nCAS.DO r PEXPIRE @ 900":           ", PERSIST @",
		"CAS.SET @ 0 1\nSET @ 2 IFEQ 1 PX 900":      ", PERSIST @",
		"POOL.TAKE pool @ 2 OF 9 PX 900":            ", DELIFEQ @ 2, DELEX @ IFEQ 2, SET @ 2 IFEQ 2 PX 5, SET @ 2 IFEQ 2 KEEPTTL",
		"CAS.DO r SET @ 1 SET @ 2 PX 5 PEXPIRE @ 9": "",
	} {
		for line := range strings.SplitSeq(strings.ReplaceAll(blindWrites+more, "@", "seat"), ",") {
			for _, l := range soldLeaders(t, sale) {
				before := l.say("CAS.GET seat plain other")
				inExec := &Transaction{Calls: []Call{*callOf(fields("INCR other")), *callOf(fields(line))}}
				namedInExec := &Transaction{Calls: []Call{*callOf(fields("INCR other")), *callOf(fields("ONCE s " + line))}}
				for _, body := range []Body{callOf(fields(line)), callOf(fields("ONCE q " + line)), inExec, namedInExec, drafted{l, line}} {
					if reply := l.answer(body, true); !strings.HasPrefix(reply, "-GUARDED ") || l.say("CAS.GET seat plain other") != before {
						t.Errorf("after %q, %s as a %T gives %q", sale, line, body, reply)
					}
				}
			}
		}
	}
}

// soldLeaders returns one that has made a sale of the key "seat", and one that is restored from its backup.
func soldLeaders(t *testing.T, sale string) []*leader {
	l := newLeader(t)
	l.expect("SET plain 1\n" + strings.ReplaceAll(sale, "@", "seat"))
	return []*leader{l, l.restored()}
}

// drafted runs a command as a script does.
type drafted struct {
	*leader
	line string
}

func (d drafted) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	var draft kv.Draft
	draft.Start(func(op kv.Op) { d.commit(op.Run) })
	err := callOf(fields(d.line)).Exec(&draft.Txn, out)
	draft.ApplyTo(tx)
	return err
}

// A new command that writes must be added to blindWrites, or be listed here with the reason.
func TestEveryWriteHasBeenTriedOnAGuardedKey(t *testing.T) {
	conditional := []string{"cas.set", "cas.del", "delifeq", "cas.do"}
	changeNoKeyThatIsPresent := []string{"setnx", "msetnx", "pool.set", "pool.take", "cas.cancel"}
	triedApart := []string{"once", "persist"}
	for _, spec := range All {
		tried := slices.Contains(strings.Fields(blindWrites), strings.ToUpper(spec.Name))
		if spec.Writes && !spec.IsInternal() && !tried && !slices.Contains(slices.Concat(conditional, changeNoKeyThatIsPresent, triedApart), spec.Name) {
			t.Errorf("%s has not", spec.Name)
		}
	}
}

func TestGuards(t *testing.T) {
	for name, script := range map[string]string{
		"conditional writes pass, and leave the key guarded": `
			CAS.SET a 0 held PX 900 => :1
			CAS.SET a 1 sold => :2
			SET a resold IFEQ sold KEEPTTL => +OK
			CAS.DO r1 IFEQ a resold PEXPIRE a 900 => :1 :4
			CAS.DO r2 IFVER a 4 PERSIST a => :1 :5
			DEL a => -GUARDED
			DELEX a IFEQ resold => :1
			SET a free => +OK
			DEL a => :1`,
		"a key that has ended is not guarded": `
			CAS.SET a 0 held PX 5
			wait 6ms
			SET a free => +OK
			DEL a => :1`,
		"what changes nothing is answered as before": `
			CAS.SET a 0 sold
			SET a x NX => _
			MSETNX a x b x => :0
			PERSIST a => :0
			PEXPIRE a 5 XX => :0
			GETEX a => sold`,
		"a copy has the guard of its source": `
			CAS.DO r SET sold ann SET held bob PX 900 RESERVE 100
			SET plain cy
			COPY sold a => :1
			COPY held b => :1
			COPY plain c => :1
			COPY sold plain REPLACE => :1
			DEL a => -GUARDED
			PERSIST b => -GUARDED
			DEL plain => -GUARDED
			COPY sold c => :0
			DEL c => :1`,
		"locks, counters and pools get no guard": `
			SET lock me NX PX 900 => +OK
			SET lock me IFEQ me PX 900 => +OK
			ONCE r1 INCR n => :1
			POOL.SET p 5
			CAS.DO r2 IFEQ lock me IFEQ n 1 TAKE p c 1 PX 5
			wait 6ms
			DEL lock n p => :3`,
		"a basket changes only the guarded keys that it checks": `
			CAS.SET a 0 sold b 0 sold => :1
			CAS.DO r1 DEL a => -GUARDED
			CAS.DO r2 IFEQ b sold DEL a => -GUARDED
			CAS.DO r3 IFVER c 0 SET c x DEL a => -GUARDED
			CAS.DO r4 SET a x IFVER a 0 => :0 :2
			CAS.DO r5 IFVER b 1 DEL b DEL a => -GUARDED
			MGET a b c => sold sold _
			CAS.DO r6 IFVER b 1 DEL b DEL a IFEQ a sold => :1 :0 :0`,
		"a claim is confirmed and extended on any terms": `
			POOL.TAKE p c 2 OF 5 PX 100
			PEXPIRE c 200 XX => :1
			CAS.DO r1 PEXPIRE c 300 => -GUARDED
			CAS.DO r2 PERSIST c DEL c => -GUARDED
			PERSIST c => :1
			PEXPIRE c 5 XX => :0
			CAS.DO r3 PERSIST c => :1 :6
			CAS.DO r4 TAKE p d 3 DEL d => :1 :7 :0
			POOL.GET p => :5 :0 :2`,
		"the refusal is saved": `
			CAS.SET a 0 sold => :1
			ONCE r DEL a => -GUARDED
			CAS.DO s DEL a => -GUARDED
			CAS.DEL a 1 => :1
			SET a other => +OK
			ONCE r DEL a => -GUARDED
			CAS.DO s DEL a => -GUARDED
			GET a => other`,
	} {
		t.Run(name, func(t *testing.T) { newLeader(t).expect(script) })
	}
}

func TestGuardsHoldAcrossSlots(t *testing.T) {
	l, n := newLeader(t), 0
	outcome := func(line string) string {
		n++
		return l.upTo("", l.begin(line, n)).outcome()
	}
	outcome("CAS.DO r IFVER a 0 SET a sold SET b sold")
	outcome("MSET c x d x")
	for _, line := range []string{"DEL a c", "MSET c y b y", "CAS.DO s DEL b", "CAS.DO t IFEQ c x DEL b", "CAS.DO u IFVER e 0 SET e x PEXPIRE a 5"} {
		if got := outcome(line); !strings.Contains(got, "GUARDED ") {
			t.Errorf("%s gives %s", line, got)
		}
	}
	l.expect("MGET a b c d e => sold sold x x _\nDEL d => :1")
	l.say("POOL.TAKE {f}p {f} 1 OF 1")
	if got := outcome("CAS.DO v IFEQ c x DEL c DEL {f}"); got != "[1 0 0]" {
		t.Errorf("a check in one slot does not count for a claim in another: %s", got)
	}
}

// Ann's hold has ended, and the seat is Bob's. Her request checks only keys of her own.
func TestACheckOfAnotherKeyUnlocksNoSeat(t *testing.T) {
	for _, bobs := range []string{"CAS.SET seat 0 2", "CAS.DO q SET seat 2 PX 900", "CAS.DO q SET seat 2 PX 900 RESERVE 100"} {
		for _, check := range []string{"IFEQ order open SET order paid", "IFVER order latest DEL order", "IFEQ session yes PEXPIRE session 900", "IFVER {c} latest DEL {c}"} {
			for _, write := range []string{"SET seat ann", "SET seat ann KEEPTTL", "DEL seat", "PEXPIRE seat 5", "PERSIST seat", "INCRBY seat 1"} {
				l := newLeader(t)
				l.expect("CAS.SET order 0 open\nSET session yes\nPOOL.TAKE {c}p {c} 1 OF 1\n" + bobs)
				const look = "CAS.GET seat order session {c}"
				before, clauses := l.say(look), check+" "+write
				l.expect("CAS.DO r " + clauses + " => -GUARDED")
				if got := l.upTo("", l.begin("CAS.DO s "+clauses, 1)).outcome(); !strings.Contains(got, "GUARDED ") {
					t.Errorf("across slots, %s gives %s", clauses, got)
				}
				l.expect(look + " => " + before)
				if got := l.upTo("", l.begin("CAS.DO t IFEQ seat 2 "+clauses, 2)).outcome(); !strings.HasPrefix(got, "[1 ") {
					t.Errorf("with a check of the seat, %s gives %s", clauses, got)
				}
			}
		}
	}
}

func TestAClaimsValueUnlocksNothing(t *testing.T) {
	for clauses, want := range map[string]string{
		"IFEQ {c} 2 DEL {c}":                          "GUARDED the key is a claim",
		"IFEQ {c} 2 PEXPIRE {c} 5":                    "GUARDED the key is a claim",
		"IFEQ {c} 2 DEL {s} DEL {c}":                  "GUARDED the key is guarded",
		"IFEQ {c} 2 PERSIST {c} DEL {s}":              "GUARDED the key is guarded",
		"IFEQ {c} 2 IFEQ {s} sold DEL {c}":            "GUARDED the key is a claim",
		"IFEQ {c} 2 DEL {c} IFEQ {d} 3 DEL {d}":       "GUARDED the key is a claim",
		"IFEQ {c} 2 DEL {c} IFEQ {s} held DEL {s}":    "[0 3]",
		"IFEQ {c} 2 PERSIST {c}":                      "[1 ",
		"IFEQ {c} 2 DEL {c} IFEQ {s} sold DEL {s}":    "[1 0 0]",
		"IFVER {c} latest DEL {c} DEL {d}":            "[1 0 0]",
		"IFEQ {c} 2 DEL {c} IFVER {d} latest DEL {d}": "[1 0 0]",
	} {
		for _, spans := range []bool{false, true} {
			l := newLeader(t)
			l.expect("POOL.TAKE {c}p {c} 2 OF 9\nPOOL.TAKE {d}p {d} 3 OF 9\nCAS.SET {s} 0 sold")
			var got string
			if line := "CAS.DO r " + clauses; spans {
				got = l.upTo("", l.begin(line, 1)).outcome()
			} else {
				got = "[" + strings.ReplaceAll(l.say(line), ":", "") + "]"
			}
			if !strings.Contains(got, want) {
				t.Errorf("%s gives %s (across slots: %t)", clauses, got, spans)
			} else if !strings.HasPrefix(want, "[1") {
				l.expect("MGET {c} {d} {s} => 2 3 sold\nPTTL {c} => :-1")
			}
		}
	}
}

func TestADraftDoesNotOverwriteWhatHasSinceBeenSold(t *testing.T) {
	l := newLeader(t)
	var draft kv.Draft
	draft.Start(func(op kv.Op) { l.commit(op.Run) })
	draft.Set([]byte("a"), []byte("x"), 0)
	l.say("CAS.SET a 0 sold")
	l.commit(func(tx *kv.Txn) { draft.ApplyTo(tx) })
	l.expect("GET a => sold")
}

// guard does what `tutti guard` does, and returns how many keys were new to it.
func (l *leader) guard(prefix string) (guarded int) {
	for page := (kv.GuardPage{Prefix: []byte(prefix)}); !page.Done; guarded += page.Guarded {
		page.Cursor = page.Next
		if tx := l.commit(page.Run); tx.Blocked() || tx.Work() > 2*table.MaxValueBytes {
			l.t.Fatalf("a page waits, or writes %d bytes", tx.Work())
		}
	}
	return guarded
}

func TestGuardingEarlierSalesChangesNothingElse(t *testing.T) {
	l := newLeader(t)
	const seats, large = 1000, 20
	for i := range seats {
		l.say(fmt.Sprintf("SET s%d %s", i, strings.Repeat("x", max(1, (large-i)*50_000))))
	}
	l.expect("SET sheld ann PX 900\nSET lock me\nPOOL.TAKE spool sclaim 1 OF 5\nONCE sreply GET lock")
	const look = "CAS.GET s999 sheld lock spool sclaim sreply"
	before := l.say(look)
	if first, second := l.guard("s"), l.guard("s"); first != seats+1 || second != 0 {
		t.Errorf("it guards %d keys, and then %d", first, second)
	}
	for i := range seats {
		l.expect(fmt.Sprintf("DEL s%d => -GUARDED", i))
	}
	l.expect(look + " => " + before + "\nPTTL sheld => :900\nDEL lock => :1\nPERSIST sheld => -GUARDED\nwait 901ms\nGET sheld => _")
}

func TestGuardingReachesMarkedKeysHoweverTheirRequestsEnd(t *testing.T) {
	for _, commits := range []bool{true, false} {
		l := newLeader(t)
		l.expect("MSET sa sold sb sold")
		requests := []*spanning{l.begin("MSET sa other sc other", 1), l.begin("CAS.DO r IFEQ sb sold SET d x", 2)}
		for _, s := range requests {
			l.upTo(basket.DecideCommand, s)
		}
		l.guard("s")
		for _, s := range requests {
			if commits {
				l.upTo("", s)
			}
		}
		l.wait(time.Minute)
		l.settle()
		l.expect("DEL sa => -GUARDED\nDEL sb => -GUARDED\nDEL sc => " + map[bool]string{true: "-GUARDED", false: ":0"}[commits])
	}
}
