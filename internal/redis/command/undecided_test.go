package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

func TestATakeWaitsForAClaimWhoseTimerMayHaveBeenShortened(t *testing.T) {
	for clauses, atFirst := range map[string]string{"PEXPIRE {p}c 20": "_", "SET {p}c 1 PX 20": "_", "DEL {p}c TAKE {p} {p}c 1 PX 20": "blocked"} {
		for _, timer := range []string{"", " PX 9000"} {
			l := newLeader(t)
			l.expect("POOL.SET {p} 1\nPOOL.TAKE {p} {p}c 1" + timer)
			l.upTo(basket.ApplyCommand, l.begin("CAS.DO r IFVER {p}c latest "+clauses, 1))
			l.expect("POOL.TAKE {p} {p}d 1 => " + atFirst + "\nwait 21ms\nPOOL.TAKE {p} {p}d 1 => blocked")
			l.settle()
			l.expect("POOL.GET {p} => :1 :0 :0")
		}
	}
}

func TestAPoolDoesNotEndSoonerThanAnUndecidedTakeHasCountedOn(t *testing.T) {
	l := newLeader(t)
	l.expect("POOL.TAKE {p} {p}early 1 OF 5 PX 50\nPOOL.TAKE {p} {p}last 1 PX 100")
	take := l.upTo(basket.DecideCommand, l.begin("CAS.DO r TAKE {p} {p}new 1 SET seat ann", 1))
	l.expect("CAS.DEL {p}last latest => blocked\nPEXPIRE {p}last 10 XX => blocked\nCAS.DEL {p}early latest => :1\nPEXPIRE {p}last 110 XX => :1")
	release := l.upTo(basket.PrepareCommand, l.begin("CAS.DO s IFVER {p}last latest DEL {p}last", 2))
	l.serve(release.takeStep(0))
	l.expect("GET {p}last => 1\nwait 111ms\nGET {p}last => _")
	if got := l.upTo("", take).outcome(); got != "[0 1]" {
		t.Errorf("a take from a pool that has ended gives %s", got)
	}
	l.expect("POOL.GET {p} => _")
}

func TestACheckOnAPoolNoticesEveryTakeThatCommits(t *testing.T) {
	l := newLeader(t)
	l.say("POOL.SET {p} 9")
	for i, c := range []struct {
		meanwhile func()
		want      string
	}{
		{func() { l.say("POOL.TAKE {p} {p}a 1") }, ":0 :1"},
		{func() { l.upTo("", l.begin("CAS.DO b TAKE {p} {p}b 1", 1)) }, ":0 :1"},
		{func() { l.upTo(basket.DecideCommand, l.begin("CAS.DO c TAKE {p} {p}c 1", 2)); l.settle() }, ":1"},
		{func() { l.upTo("", l.begin("CAS.DO d IFEQ {p}a 1", 3)) }, ":1"},
		{func() { l.upTo("", l.begin("CAS.DO e IFEQ {p} 9 TAKE {p} {p}e 1", 4)) }, ":0 :1"},
		{func() {
			l.upTo(basket.ApplyCommand, l.begin("CAS.DO f TAKE {p} {p}f 1 PX 5", 5))
			l.expect("wait 1s")
			l.settle()
		}, ":0 :1"},
		{func() { l.upTo(basket.ApplyCommand, l.begin("CAS.DO g TAKE {p} {p}g 1", 6)) }, blocked},
	} {
		version := strings.TrimPrefix(l.say("CAS.GET {p}"), "9 :")
		c.meanwhile()
		l.expect(fmt.Sprintf("CAS.DO {p}r%d IFVER {p} %s => %s", i, version, c.want))
	}
}

func TestARequestDoesNotTakeEffectAfterATimerThatItSetsIsDue(t *testing.T) {
	l := newLeader(t)
	s := l.upTo(basket.DecideCommand, l.begin("CAS.DO r SET a held PX 100", 1))
	if !l.Keys.HasDurations() {
		t.Error("the mark hides its timer, so the clock would not be saved")
	}
	l.expect("wait 1s")
	l.upTo("", s)
	l.expect("PTTL a => :100")
}

func TestAJumpOfTheTimeOfDayEndsNoDateUnderARequestThatDependsOnIt(t *testing.T) {
	l := newLeader(t)
	l.expect("SET {h}a held PXAT 1005000\nCOPY {h}a {h}b\nSET sooner held PXAT 1004000")
	s := l.upTo(basket.DecideCommand, l.begin("CAS.DO r IFEQ {h}a held SET receipt both", 1))
	l.Now.Wall += 10e6
	l.expect("GET sooner => _\nGET {h}b => blocked")
	l.upTo("", s)
	l.expect("MGET {h}a {h}b receipt => _ _ both")
}
