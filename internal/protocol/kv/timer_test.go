package kv

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

func TestEachKindOfTimerEndsByItsOwnClock(t *testing.T) {
	const end, far = 5_000_000, 1e15
	const foreignClockBit = 1 // in a timer of release 0.2
	duration := Duration(end)
	for name, c := range map[string]struct {
		timer        Timer
		now          Times
		lives, valid bool
	}{
		"no timer, without the time of day":   {0, Times{0, far}, true, true},
		"a duration, just before":             {duration, Times{far, end + elapsed.Grain - 1}, true, true},
		"a duration, without the time of day": {duration, Times{0, end}, true, true},
		"a duration, on time":                 {duration, Times{0, end + elapsed.Grain}, false, true},
		"a date, just before":                 {Date(end), Times{end - 1, far}, true, true},
		"a date, on time":                     {Date(end), Times{end, 0}, false, true},
		"a date, without the time of day":     {Date(end), Times{0, far}, true, false},
		"an old timer, within the allowance":  {end | foreignClockBit, Times{end + SkewAllowance - 1, far}, true, true},
		"an old timer, after the allowance":   {end, Times{end + SkewAllowance, 0}, false, true},
		"an old timer, without the time":      {end, Times{0, far}, true, false},
	} {
		for _, reserved := range []bool{true, false} {
			hold := Entry{Key: []byte("seat"), Version: 10, Expiry: c.timer}
			if !reserved {
				hold.ForgoConfirmAllowance()
			}
			b := newBasis(hold)
			b.Now = c.now
			var tx Txn
			tx.Begin(b)
			_, lives := tx.Get(hold.Key)
			ended := len(tx.Changes()) == 1 && ReadHorizon(tx.Changes()[0]).Ends(hold)
			if lives != c.lives || ended == lives || tx.Valid() != c.valid || tx.Depends() != hold.Version {
				t.Errorf("%s: lives %v, ended %v, valid %v, depends on %d", name, lives, ended, tx.Valid(), tx.Depends())
			}
			if allowance := hold.ConfirmAllowance(); (allowance > 0) != (reserved && c.timer != 0) {
				t.Errorf("%s: reserved is %v, and the allowance %d", name, reserved, allowance)
			}
			tx.Begin(b)
			if count := tx.Census().Count(); (count == 1) != c.lives || tx.Valid() != c.valid {
				t.Errorf("%s: a census finds %d keys, and valid is %v", name, count, tx.Valid())
			}
		}
	}
}
