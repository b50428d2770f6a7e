package admission

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/lab/knownbug"
)

func arriving(access Access, connection uint32, now mono.Time) Arrival {
	a := Arrival{Connection: connection, Since: now, Now: now}
	a.Uses.Add(access, []byte("k"))
	return a
}

func TestAfterAPauseATailIsPassedOnlyByACommandThatCameMeanwhile(t *testing.T) {
	for _, reads := range []bool{false, true} {
		f, now, tails := new(Fence), mono.Time(time.Hour), new([2]Tail)
		f.Defer(&tails[0], arriving(Sets, 1, now))
		second, _ := f.Defer(&tails[1], arriving(Sets, 2, now))
		woken := now.Add(time.Second)
		if reads {
			f.Enter(arriving(Reads, 3, woken))
		}
		f.Review(&tails[0], now, woken)
		f.Review(&tails[1], now, woken)
		if passed := second.Stage() == Passed; passed != reads {
			t.Errorf("a read came first=%t, and the write is passed=%t", reads, passed)
		}
	}
}

func TestKnownS46APipelineThatIsAnsweredSlowlyHasItsTailRefused(t *testing.T) {
	answerEvery := func(gap time.Duration) error {
		f, now, tail := new(Fence), mono.Time(time.Hour), new(Tail)
		write, _ := f.Defer(tail, arriving(Sets, 1, now))
		for end := now.Add(2 * Patience); now < end; now = now.Add(gap) {
			f.Review(tail, now, now.Add(gap))
		}
		if read := f.Enter(arriving(Reads, 2, now)); read != nil {
			f.Insist(read, now)
		}
		if write.Stage() == Passed {
			return errors.New("the write is refused, though its caller is being answered")
		}
		return nil
	}
	if err := answerEvery(Stall / 2); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "S46", answerEvery(2*Stall))
}
