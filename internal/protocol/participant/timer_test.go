package participant

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestAChangeSaysWhatHappensToTheTimer(t *testing.T) {
	// These are durations that end at one and at two minutes of the elapsed clock.
	const minute, twoMinutes = ^table.Timer(60e6), ^table.Timer(120e6)
	for want, timers := range map[string][2]table.Timer{
		"":                             {0, 0},
		"a timer -> no timer":          {minute, 0},
		"no timer -> a timer":          {0, minute},
		"keeps its timer":              {minute, minute},
		"its timer moves by +60.000 s": {minute, twoMinutes},
		"a timer -> a timer until PXAT 1800000000000": {minute, table.Date(1_800_000_000e6)},
	} {
		if got := timerChange(marks.Intent{Old: table.Entry{Version: 1, Expiry: timers[0]}, New: table.Entry{Version: 2, Expiry: timers[1]}}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
