package command

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

func TestTheRulesOfAnOrder(t *testing.T) {
	for name, script := range map[string]string{
		"a limit changes in mid-sale": `
			CAS.DO r1 TAKE p a 6 OF 6 => :1 :1
			CAS.DO r2 TAKE p b 2 OF 8 => -ERR the pool exists with another
			CAS.DO r3 TAKE p b 3 MAX 8 => :0 :1
			CAS.DO r4 TAKE p b 2 MAX 8 => :1 :4
			POOL.TAKE p b 2 MAX 9 => :4 :1
			POOL.TAKE p c 1 MAX 4 => _
			POOL.TAKE p c 1 => _
			POOL.TAKE p c 1 MAX 10 => :5 :1
			POOL.GET p => :6 :0 :9`,
		"MAX makes a pool that ends with its last claim": `
			POOL.TAKE p a 3 MAX 2 => _
			POOL.TAKE p a 2 MAX 2 PX 100 => :1 :0
			CAS.DO r IFVER a latest DEL a TAKE p b 4 MAX 5 PX 100
			POOL.GET p => :2 :4 :0
			wait 1s
			EXISTS p => :0`,
		"MAX lifts no capacity that has been set": `
			POOL.SET p 3
			POOL.TAKE p a 4 MAX 9 => _
			POOL.TAKE p a 3 MAX 2 => _
			POOL.TAKE p a 1 MAX 9 => :2 :2`,
		"a claim shrinks though the pool is overdrawn": `
			POOL.SET p 10
			POOL.TAKE p a 4
			POOL.SET p 0
			CAS.DO r1 IFVER a latest RESIZE a 3 => :1 :4
			CAS.DO r2 IFVER a latest RESIZE a 4 => :0 :2
			CAS.DO r3 IFVER a latest RESIZE a 3 MAX 0 => :1 :6
			GET a => 3
			POOL.GET p => :0 :0 :3`,
		"a claim grows as far as a take could, and keeps its timer": `
			POOL.TAKE p a 2 OF 4 PX 100
			CAS.DO r1 IFVER a latest RESIZE a 5 => :0 :2
			CAS.DO r2 IFVER a latest RESIZE a 4 => :1 :3
			CAS.DO r3 IFVER a latest RESIZE a 6 MAX 6 => :1 :4
			POOL.GET p => :4 :6 :0
			wait 101ms
			CAS.DO r4 RESIZE a 1 => :0 :1
			EXISTS p => :0`,
		"a resize could undo a sale, and so needs a condition": `
			POOL.TAKE p a 4 OF 4
			SET order four
			CAS.DO r1 RESIZE a 3 => -GUARDED
			CAS.DO r2 IFEQ a 4 RESIZE a 3 => -GUARDED
			CAS.DO r3 IFEQ order four SET order three RESIZE a 3
			CAS.DO r4 IFEQ order three RESIZE order 1 => -ERR the key is not a claim
			CAS.DO r5 IFVER p latest RESIZE p 1 => -ERR the key is not a claim
			GET a => 3`,
		"a counter counts once for each request that applies": `
			CAS.DO r1 INCRBY n 5 SET a x => :1 :5 :1
			CAS.DO r1 INCRBY n 5 SET a x => :1 :5 :1
			CAS.DO r2 INCRBY n 1 PERSIST absent => :0 :2
			PEXPIRE n 100 => :1
			CAS.DO r3 INCRBY n -6 INCRBY n -1 => :1 :-1 :-2
			PTTL n => :100
			CAS.DO r4 IFEQ a x INCRBY a 1 => -ERR INCRBY needs
			SET n 9007199254740991
			CAS.DO r5 INCRBY n 1 => -ERR INCRBY needs
			CAS.DO r6 SET guarded 1
			CAS.DO r7 INCRBY guarded 1 => -GUARDED
			CAS.DO r8 IFEQ guarded 1 INCRBY guarded 1
			INCR guarded => -GUARDED`,
		"a hold with a reserve is a guarded string like any other": `
			CAS.DO r SET a held PX 100 RESERVE 2048
			MGET a => held
			STRLEN a => :4
			COPY a b => :1
			DEL a => -GUARDED
			SET a longer IFEQ held KEEPTTL => +OK
			GET a => longer
			wait 101ms
			GET a => _`,
		"malformed clauses": `
			CAS.DO r TAKE p a 1 OF 2 MAX 2 => -ERR syntax error: clause 2
			CAS.DO r RESIZE a 0 => -ERR syntax error: clause 1 should be RESIZE
			CAS.DO r RESIZE a 2 DEL a => -ERR a request that resizes
			CAS.DO r INCRBY n -0 => -ERR syntax error: clause 1 should be INCRBY
			CAS.DO r INCRBY n 9007199254740992 => -ERR syntax error: clause 1 should be INCRBY
			CAS.DO r SET a b RESERVE 5 => -ERR syntax error: RESERVE bytes belongs
			CAS.DO r SET a b PX 5 RESERVE 1048577 => -ERR syntax error: clause 1 should be SET
			POOL.GET p ROUGH => -ERR syntax error`,
	} {
		t.Run(name, func(t *testing.T) { newLeader(t).expect(script) })
	}
}

func TestNoTakePushesAnUndecidedOneBeyondItsLimit(t *testing.T) {
	l := newLeader(t)
	l.expect("POOL.SET {p} 9")
	s := l.upTo(basket.DecideCommand, l.begin("CAS.DO r TAKE {p} {p}a 2 MAX 3", 1))
	l.expect("POOL.TAKE {p} {p}b 2 => blocked\nPOOL.TAKE {p} {p}b 1 => :3 :6")
	l.upTo("", s)
	l.expect("POOL.TAKE {p} {p}c 6\nPOOL.GET {p} => :9 :0 :9")
}

func TestACounterAcrossSlotsRepliesWithItsValue(t *testing.T) {
	l := newLeader(t)
	for i, want := range []string{"[1 -1]", "[1 -2]"} {
		line := "CAS.DO r" + want[4:5] + " INCRBY n -1"
		if first, again := l.upTo("", l.begin(line, 2*i)).outcome(), l.upTo("", l.begin(line, 2*i+1)).outcome(); first != want || again != want {
			t.Errorf("got %s and then %s, want %s", first, again, want)
		}
	}
}

func TestAnApproximateReadWaitsForNoMark(t *testing.T) {
	l := newLeader(t)
	l.expect("POOL.SET {p} 9\nPOOL.TAKE {p} {p}a 1 PX 900\nPOOL.TAKE {p} {p}b 2\nPOOL.TAKE {p} {p}c 3 PX 100\nSET order open")
	l.upTo(basket.DecideCommand, l.begin("CAS.DO s TAKE {q} {q}a 1 OF 1", 2))
	s := l.upTo(basket.DecideCommand, l.begin("CAS.DO r PERSIST {p}a TAKE {p} {p}d 2", 1))
	l.expect(`
		POOL.GET {p} => blocked
		POOL.GET {p} APPROX => :9 :4 :2
		POOL.GET {q} APPROX => _
		POOL.GET order APPROX => -ERR the key is not a pool
		wait 101ms
		POOL.GET {p} APPROX => :9 :1 :2`)
	l.upTo("", s)
	l.expect("POOL.GET {p} APPROX => :9 :0 :5")
}

func TestAReserveLastsAsLongAsItsHoldAndSurvivesABackup(t *testing.T) {
	const reserve = 100_000
	l := newLeader(t)
	reserves := func(l *leader, want bool, when string) {
		if got := l.Keys.Reserved(); got >= reserve != want || got >= 2*reserve {
			t.Errorf("%d bytes are reserved %s", got, when)
		}
	}
	l.upTo("", l.begin("CAS.DO r1 SET a held PX 900 RESERVE 100000", 1))
	reserves(l, true, "by the hold")
	l.upTo("", l.begin("CAS.DO r2 IFEQ a held PEXPIRE a 2000", 2))
	reserves(l, true, "after an extension")
	reserves(l.restored(), true, "after a restore")
	s := l.upTo(basket.DecideCommand, l.begin("CAS.DO r3 IFEQ a held SET a sold", 3))
	reserves(l, true, "under a mark")
	l.upTo("", s)
	reserves(l, false, "after the sale")
}
