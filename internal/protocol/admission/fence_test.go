package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

const began = mono.Time(time.Hour)

func connected() *Connection { return &Connection{HungUp: func(mono.Time) bool { return false }} }

func arriving(from *Connection, access Access, key string, after time.Duration) Arrival {
	a := Arrival{From: from, Now: began.Add(after), OnlyReads: access < Sets}
	a.Uses.Add(access, []byte(key))
	return a
}

func (f *Fence) insistFor(t *Ticket, now mono.Time) {
	f.Await(t, func() {})
	f.Insist(now)
}

func TestAnUnsentWriteIsWaitedForOnlyAWhileAndNeverRefused(t *testing.T) {
	for _, test := range []struct {
		stalled bool
		age     time.Duration
		want    Stage
	}{{false, Patience - time.Millisecond, Waiting}, {false, Patience, Clear}, {true, Patience / 2, Clear}} {
		f, a := new(Fence), arriving(connected(), Writes, "k", 0)
		a.Stalled = func() bool { return test.stalled }
		write, read := f.Enter(a), f.Enter(arriving(connected(), Reads, "k", Patience/2))
		if f.insistFor(read, began.Add(test.age)); read.Stage() != test.want || !write.Launch(Prompt) {
			t.Errorf("%+v: the read is at stage %d, and the write at %d", test, read.Stage(), write.Stage())
		}
	}
}

func TestAWriteThatIsLaunchedInTimeIsWaitedForUntilItIsRecalled(t *testing.T) {
	f := new(Fence)
	write, read := f.Enter(arriving(connected(), Sets, "k", 0)), f.Enter(arriving(connected(), Reads, "k", 0))
	write.Launch(Slow)
	write.Land()
	if f.insistFor(read, began.Add(time.Minute)); read.Stage() != Waiting {
		t.Error("the read passes a write that is being sent again")
	}
	f.Recall(write, 0)
	if f.Insist(began.Add(time.Hour)); read.Stage() != Clear {
		t.Error("the read still waits")
	}
}

func TestPipelinesThatArriveTogetherRunTogether(t *testing.T) {
	for later, want := range map[time.Duration]Stage{Grace / 2: Clear, 2 * Grace: Waiting} {
		f := new(Fence)
		f.Enter(arriving(connected(), Sets, "k", 0))
		if stage := f.Enter(arriving(connected(), Sets, "k", later)).Stage(); stage != want {
			t.Errorf("a write that comes %v later is at stage %d", later, stage)
		}
	}
}

func TestAReadWaitsForOnlySomeOfOneConnectionsWritesOfAKey(t *testing.T) {
	f, writer := new(Fence), connected()
	var writes []*Ticket
	for range 10 * Depth {
		writes = append(writes, f.Enter(arriving(writer, Sets, "k", 0)))
	}
	read := f.Enter(arriving(connected(), Reads, "k", time.Second))
	for i, write := range writes {
		if waits := read.Stage() == Waiting; waits != (i < 2*Depth) || !write.Launch(Prompt) {
			t.Fatalf("before write %d, the read waits=%t, and the write is at stage %d", i, waits, write.Stage())
		}
		f.Leave(write, 0)
	}
	if len(f.queues) > 0 || len(writer.deep) > 0 {
		t.Error("something is left in the fence")
	}
}

func TestAScriptHoldsUpOtherKeysOnlyIfItIsPromptOrItsCallerHasHungUp(t *testing.T) {
	for _, test := range []struct {
		launched, hungUp bool
		pace             Pace
		want             Stage
	}{{false, false, Prompt, Clear}, {true, false, Slow, Clear}, {true, true, Slow, Waiting}, {true, false, Prompt, Waiting}} {
		for _, access := range []Access{Reads, ReadsSlot, Sets, WritesSlot} {
			f, from := new(Fence), &Connection{HungUp: func(mono.Time) bool { return test.hungUp }}
			if script := f.Enter(arriving(from, WritesSlot, "k", 0)); test.launched {
				script.Launch(test.pace)
			}
			if stage := f.Enter(arriving(connected(), access, "{k}2", 2*Grace)).Stage(); stage != test.want {
				t.Errorf("%+v: access %d is at stage %d", test, access, stage)
			}
		}
	}
}

func TestACrowdOfWritersIsAskedOnlyForACommandThatHasWaited(t *testing.T) {
	f := new(Fence)
	var writes []*Ticket
	for i := range 2 * fewClients {
		writes = append(writes, f.Enter(arriving(connected(), Sets, fmt.Sprint("{k}", i), 0)))
	}
	for _, write := range writes {
		write.Launch(Prompt)
	}
	read := f.Enter(arriving(connected(), Reads, "k", time.Millisecond))
	if read.Stage() != Waiting {
		t.Fatal("the read passes callers who have not been asked")
	}
	if f.insistFor(read, began.Add(10*time.Millisecond)); read.Stage() != Clear {
		t.Error("the read still waits")
	}
}

// Otherwise the commands that queue for a slot that is down would each take longer than the last.
func TestACommandGainsTimeOnlyFromAnAnswerOfTheCluster(t *testing.T) {
	f, a := new(Fence), arriving(connected(), Sets, "k", 0)
	served := f.Enter(a)
	f.Enter(a)
	read := f.Enter(arriving(connected(), Reads, "k", 0))
	f.Leave(served, began.Add(time.Second))
	if f.insistFor(read, began.Add(time.Minute)); read.Stage() != Clear || read.Answered() != began.Add(time.Second) {
		t.Errorf("the read is at stage %d, and its time runs from %v", read.Stage(), read.Answered().Sub(began))
	}
}

func TestAWideWriteTakesFewQueuesAndStillCoversItsSlots(t *testing.T) {
	f, a := new(Fence), Arrival{From: &Connection{HungUp: func(mono.Time) bool { return true }}, Now: began}
	for i := range 4000 {
		a.Uses.Add(Writes, fmt.Append(nil, "{k}", i))
	}
	a.Uses.Add(Reads, []byte("last"))
	a.Uses.Add(Writes, []byte("last"))
	if f.Enter(a).Launch(Slow); len(f.queues) > 2*mostKeys {
		t.Errorf("it takes %d queues", len(f.queues))
	}
	if f.Enter(arriving(connected(), Reads, "last", time.Second)).Stage() != Waiting {
		t.Error("a read of its last key passes it after the hang-up")
	}
}
