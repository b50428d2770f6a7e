package admission

import (
	"fmt"
	"math"
	"slices"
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

func (f *Fence) insistFor(t *Permit, now mono.Time) {
	f.Await(t, math.MaxInt64, func() {})
	f.Insist(now)
}

func stuck() *Connection {
	c := connected()
	c.Stuck = func(Footprint, time.Duration, int) bool { return true }
	return c
}

// inBulk returns a connection with a deep pipeline under way.
func (f *Fence) inBulk() *Connection {
	c := connected()
	for i := range Depth {
		f.Enter(arriving(c, Sets, fmt.Sprint("bulk", i), 0))
	}
	return c
}

func TestAnUnsentWriteIsWaitedForOrNeverSent(t *testing.T) {
	for writer, want := range map[*Connection]Stage{connected(): Waiting, stuck(): Clear} {
		f := new(Fence)
		write, unwanted := f.Enter(arriving(writer, Writes, "k", 0)), f.Enter(arriving(writer, Writes, "{k}2", 0))
		read := f.Enter(arriving(connected(), Reads, "k", 0))
		later := f.Enter(arriving(writer, Writes, "k", 0))
		if f.insistFor(read, began.Add(time.Hour)); read.Stage() != want || write.Launch(Prompt) != (want == Waiting) {
			t.Errorf("the read is at stage %d, want %d, and the write is at %d", read.Stage(), want, write.Stage())
		}
		if !unwanted.Launch(Prompt) || !later.Launch(Prompt) {
			t.Error("a write that was in nobody's way has been refused")
		}
	}
}

func TestOnlyABulkLoadStaysBeyondItsTime(t *testing.T) {
	f := new(Fence)
	f.Enter(arriving(connected(), Sets, "k", 0))
	for reader, want := range map[*Connection]int{connected(): 1, f.inBulk(): 0} {
		read := f.Enter(arriving(reader, Reads, "k", time.Second))
		f.Await(read, began.Add(time.Minute), func() {})
		early, _ := f.Insist(began.Add(time.Minute - 1))
		if due, _ := f.Insist(began.Add(time.Minute)); len(early) > 0 || len(due) != want || read.Stage() != Waiting {
			t.Errorf("%d are woken early, and %d when their time is up, want %d; the stage is %d", len(early), len(due), want, read.Stage())
		}
	}
}

func TestAWriteThatIsLaunchedInTimeIsWaitedForUntilItIsRecalled(t *testing.T) {
	f := new(Fence)
	write, read := f.Enter(arriving(stuck(), Sets, "k", 0)), f.Enter(arriving(connected(), Reads, "k", 0))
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

func TestAReadPassesOnlyTheWritesThatLoadItsKey(t *testing.T) {
	for _, test := range []struct {
		pipelines []int
		want      Stage
	}{{[]int{Depth + 1}, Waiting}, {[]int{Depth + 2}, Clear}, {[]int{Depth, Depth}, Clear}, {[]int{10 * Depth, 1}, Waiting}} {
		f := new(Fence)
		var all []*Permit
		for _, length := range test.pipelines {
			writer := connected()
			for range length {
				all = append(all, f.Enter(arriving(writer, Sets, "k", 0)))
			}
		}
		read := f.Enter(arriving(connected(), Reads, "k", time.Second))
		if read.Stage() != test.want {
			t.Errorf("%+v: the read is at stage %d", test, read.Stage())
		}
		for _, permit := range append(all, read) {
			f.Leave(permit, 0)
		}
		if f.isBusy(arriving(nil, Reads, "k", 0).Uses[0]) {
			t.Errorf("%+v: something is left in the fence", test)
		}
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
	var writes []*Permit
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
func TestOnlyABulkLoadGainsTimeAndOnlyFromAnAnswerOfTheCluster(t *testing.T) {
	f, a := new(Fence), arriving(connected(), Sets, "k", 0)
	served, failed := f.Enter(a), f.Enter(a)
	lone := f.Enter(arriving(connected(), Reads, "k", 2*Grace))
	read := f.Enter(arriving(f.inBulk(), Reads, "k", 2*Grace))
	f.Leave(served, began.Add(time.Second))
	if f.Leave(failed, 0); lone.Answered() != 0 {
		t.Error("a lone command has gained time")
	}
	if read.Stage() != Clear || read.Answered() != began.Add(time.Second) {
		t.Errorf("the read is at stage %d, and its time runs from %v", read.Stage(), read.Answered().Sub(began))
	}
}

// Each question may go through all of a write's keys, under the lock that all commands share.
func TestASweepAsksAboutAWideWriteOnlyOnceForEachSlot(t *testing.T) {
	const writers, keys = 50, 1000
	var uses Footprint
	for i := range keys {
		uses.Add(Writes, fmt.Appendf(nil, "{%d}%d", i%2, i))
	}
	f, asked := new(Fence), 0
	for i := range writers {
		from := connected()
		from.Stuck = func(Footprint, time.Duration, int) bool { asked++; return false }
		write, entries := f.Enter(Arrival{Uses: uses, From: from, Now: began.Add(time.Duration(i) * time.Second)}), 0
		for e := write.entries; e != nil; e = e.sibling {
			entries++
		}
		if f.Await(write, math.MaxInt64, func() {}); entries > 3*keys {
			t.Fatalf("write %d takes %d entries", i, entries)
		}
	}
	if f.Insist(began.Add(time.Hour)); asked != 2 {
		t.Errorf("it has asked %d times", asked)
	}
}

func TestAWideWriteIsWaitedForUnderItsLastKey(t *testing.T) {
	f, a := new(Fence), Arrival{From: connected(), Now: began}
	for i := range 4000 {
		a.Uses.Add(Writes, fmt.Append(nil, "{k}", i))
	}
	if f.Enter(a); f.Enter(arriving(connected(), Reads, "{k}3999", time.Second)).Stage() != Waiting {
		t.Error("a read of its last key passes it")
	}
}

func TestABusyKeysQueueDoesNotGrowWhenItsWritesAreSlow(t *testing.T) {
	const every, commit = 20 * time.Millisecond, 3 * Grace
	f := new(Fence)
	var waiting []*Permit
	ending := map[time.Duration][]*Permit{}
	for now := time.Duration(0); now < time.Minute; now += every {
		for _, write := range ending[now] {
			if took := began.Add(now).Sub(write.entered); took > 4*commit {
				t.Fatalf("after %v, a write has taken %v", now, took)
			}
			f.Leave(write, began.Add(now))
		}
		waiting = slices.DeleteFunc(append(waiting, f.Enter(arriving(connected(), Sets, "k", now))), func(write *Permit) bool {
			sent := write.Launch(Prompt)
			if sent {
				ending[now+commit] = append(ending[now+commit], write)
			}
			return sent
		})
	}
}
