package command

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestCancel(t *testing.T) {
	for name, script := range map[string]string{
		"no copy applies in its time": `
			CAS.CANCEL r KEEP 500 => _
			ONCE r INCR n => -CANCELLED
			CAS.DO r SET n 1 => -CANCELLED
			DEL r => -ERR the key holds a request's saved reply
			wait 500ms
			ONCE r INCR n => -CANCELLED
			wait 50us
			ONCE r INCR n => :1`,
		"a repeat lengthens that time, and never shortens it": `
			CAS.CANCEL r KEEP 500 => _
			CAS.CANCEL r => _
			cas.cancel r keep 1 => _
			PTTL r => :120000`,
		"it gives the saved reply, and leaves that": `
			ONCE r1 KEEP 500 INCR n => :1
			CAS.DO r2 IFVER a 0 SET a x => :1 :2
			CAS.DO r3 IFVER a 0 SET a y => :0 :1
			ONCE r4 DEL a => -GUARDED
			CAS.DO r5 DEL a => -GUARDED
			CAS.CANCEL r1 => :1
			CAS.CANCEL r2 => :1 :2
			CAS.CANCEL r3 => :0 :1
			CAS.CANCEL r4 => -GUARDED
			CAS.CANCEL r5 => -GUARDED
			ONCE r1 INCR n => :1
			PTTL r1 => :500`,
		"bad input": `
			SET a x
			CAS.CANCEL a => -ERR the request key holds something else
			CAS.CANCEL r KEEP => -ERR syntax error
			CAS.CANCEL r PX 5 => -ERR syntax error
			CAS.CANCEL r KEEP 5 more => -ERR syntax error
			CAS.CANCEL r KEEP 0 => -ERR KEEP takes
			CAS.CANCEL r KEEP 86400001 => -ERR KEEP takes
			ONCE s CAS.CANCEL r => -ERR ONCE runs
			MGET a r s => x _ _`,
	} {
		t.Run(name, func(t *testing.T) { newLeader(t).expect(script) })
	}
}

func TestACancelThatReportsGuardedLeavesItsTransactionAlone(t *testing.T) {
	l := newLeader(t)
	l.expect(`
		CAS.SET a 0 sold
		ONCE r1 DEL a => -GUARDED`)
	cancels := &Transaction{Calls: []Call{*callOf(fields("CAS.CANCEL r1")), *callOf(fields("CAS.CANCEL r2"))}}
	if got := l.answer(cancels, false); !strings.HasPrefix(got, "*2\r\n-GUARDED") {
		t.Errorf("got %q", got)
	}
	l.expect("ONCE r2 INCR n => -CANCELLED")
}

func TestACancelIsNotNullForARequestThatHasAppliedWithANullReply(t *testing.T) {
	l := newLeader(t)
	l.expect("ONCE r GETSET a x => _")
	if got := l.answer(callOf(fields("CAS.CANCEL r")), false); got != "*1\r\n$-1\r\n" {
		t.Errorf("got %q", got)
	}
}

func TestACancelSettlesARequestAcrossSlotsAtEveryStep(t *testing.T) {
	const hold = "CAS.DO r IFVER a 0 IFVER b 0 SET a ann SET b ann"
	for steps, nulls := 0, 0; ; steps++ {
		l := newLeader(t)
		s := l.begin(hold, 1)
		for i := 0; i < steps && len(s.steps) > 0; i++ {
			step := s.takeStep(0)
			s.hear(step, l.serve(step))
		}
		over, answer := len(s.steps) == 0, l.say("CAS.CANCEL r")
		outcome := l.upTo("", s).outcome()
		l.settle()
		switch seats := l.say("MGET a b"); {
		case answer == "_" && strings.Contains(outcome, "CANCELLED ") && seats == "_ _":
			nulls++
		case !strings.HasPrefix(answer, ":1 ") || answer != l.say(hold) || seats != "ann ann":
			t.Errorf("after %d steps the cancel gives %s, the request %s, and its seats are %s", steps, answer, outcome, seats)
		}
		if over {
			if nulls < 5 {
				t.Errorf("only %d cancels came in time", nulls)
			}
			return
		}
	}
}

// refound has the leader's history begin afresh at the present time of day.
func (l *leader) refound() { l.Generation = uint32(l.Now.Wall / 1e6) }

func TestACancelIsNotNullWhileARestoreMayHaveTakenTheReply(t *testing.T) {
	source := newLeader(t)
	source.expect("ONCE saved KEEP 86400000 INCR n => :1\nCAS.CANCEL cancelled KEEP 86400000 => _")
	l := source.restored()
	l.refound()
	l.expect(`
		CAS.CANCEL saved => :1
		ONCE cancelled INCR n => -LOST
		wait 23h
		CAS.CANCEL r KEEP 1 => -LOST
		ONCE r INCR n => -LOST
		CAS.DO r SET n 5 => -LOST
		GET n => 1`)
	if reply := l.answer(drafted{l, "CAS.CANCEL beside-a-script"}, true); !strings.HasPrefix(reply, "-LOST ") {
		t.Errorf("in a draft it gives %q", reply)
	}
	l.expect("wait 1h3s\nCAS.CANCEL s => _\nONCE s INCR n => -CANCELLED")
}

func TestTheDoubtAfterARestoreEndsWithoutTheTimeOfDay(t *testing.T) {
	for name, prove := range map[string]func(*leader){
		"a key has ended since": func(l *leader) {
			l.Now.Wall = table.Wall((48 * time.Hour).Microseconds())
			l.sweep()
			l.CommittedHorizon, l.Now.Wall = l.Horizon, 0
		},
		"its leader is old enough": func(l *leader) { l.Led = 2 * basket.MaxKeep },
	} {
		l := newLeader(t)
		l.refound()
		l.Now.Wall = 0
		l.expect("CAS.CANCEL r => -LOST")
		if prove(l); l.say("CAS.CANCEL s") != "_" {
			t.Errorf("%s, and the doubt stays", name)
		}
	}
}

func TestACancelDoesNotVouchForWritesThatMayHaveBeenGivenUp(t *testing.T) {
	l := newLeader(t)
	l.upTo("", l.begin("CAS.DO r SET a ann", 1))
	l.LastLoss = 900
	l.expect("CAS.CANCEL r => -LOST\nCAS.DO s SET b bob\nCAS.CANCEL s => " + l.say("CAS.DO s SET b bob"))
}

func TestLimitACompareAndSetIsRefusedByItsOwnFirstCopy(t *testing.T) {
	l := newLeader(t)
	l.expect("CAS.SET seat 0 ann => :1") // This reply is lost, so the library sends the command again.
	var failure error
	if l.answer(callOf(fields("CAS.SET seat 0 ann")), false) == "$-1\r\n" {
		failure = errors.New("ann is told that she has lost the seat")
	}
	l.expect("GET seat => ann")
	knownbug.Limit(t, failure)
}
