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

func TestOnlyAWriteThatIsStuckIsPassed(t *testing.T) {
	for stuck, waited := range map[bool]time.Duration{false: time.Hour, true: 5 * time.Millisecond} {
		f, a := new(Fence), arriving(connected(), Writes, "k", 0)
		a.Stuck = func() (bool, mono.Time) { return stuck, 0 }
		write, read := f.Enter(a), f.Enter(arriving(connected(), Reads, "k", 0))
		f.insistFor(read, began.Add(waited))
		if passes, launches := read.Stage() == Clear, write.Launch(); passes != stuck || launches == stuck {
			t.Errorf("stuck=%t: the read passes=%t, and the write launches=%t", stuck, passes, launches)
		}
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
		if waits := read.Stage() == Waiting; waits != (i < 2*Depth) || !write.Launch() {
			t.Fatalf("before write %d, the read waits=%t, and the write is at stage %d", i, waits, write.Stage())
		}
		f.Leave(write, 0)
	}
	if len(f.queues) > 0 || len(writer.deep) > 0 {
		t.Error("something is left in the fence")
	}
}

func TestAScriptThatHasNotBeenSentHoldsUpOtherKeysOnlyForAWhile(t *testing.T) {
	f := new(Fence)
	script := f.Enter(arriving(connected(), WritesSlot, "k", 0))
	read := f.Enter(arriving(connected(), Reads, "{k}2", 0))
	if f.insistFor(read, began.Add(Patience/2)); read.Stage() != Waiting {
		t.Error("the read does not wait")
	}
	if f.insistFor(read, began.Add(2*Patience)); read.Stage() != Clear || !script.Launch() {
		t.Error("both must go on")
	}
}

func TestACrowdOfWritersIsAskedOnlyForACommandThatHasWaited(t *testing.T) {
	f := new(Fence)
	var writes []*Ticket
	for i := range 2 * fewClients {
		writes = append(writes, f.Enter(arriving(connected(), Sets, fmt.Sprint("{k}", i), 0)))
	}
	for _, write := range writes {
		write.Launch()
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
	a.Stuck = func() (bool, mono.Time) { return true, began.Add(time.Second) }
	f.Enter(a)
	read := f.Enter(arriving(connected(), Reads, "k", 0))
	f.Leave(served, began)
	if f.insistFor(read, began.Add(time.Minute)); read.Stage() != Clear || read.Answered() != began.Add(time.Second) {
		t.Errorf("the read is at stage %d, and its time runs from %v", read.Stage(), read.Answered().Sub(began))
	}
}
