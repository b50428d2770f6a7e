package kv

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestEachKindOfTimerEndsByItsOwnClock(t *testing.T) {
	const end, far = 5_000_000, 1e15
	const foreignClockBit = 1 // in a timer of release 0.2
	duration := table.Duration(end)
	for name, c := range map[string]struct {
		timer        table.Timer
		now          table.Times
		lives, valid bool
	}{
		"no timer, without the time of day":   {0, table.Times{Wall: 0, Elapsed: far}, true, true},
		"a duration, just before":             {duration, table.Times{Wall: far, Elapsed: end + elapsed.Grain - 1}, true, true},
		"a duration, without the time of day": {duration, table.Times{Wall: 0, Elapsed: end}, true, true},
		"a duration, on time":                 {duration, table.Times{Wall: 0, Elapsed: end + elapsed.Grain}, false, true},
		"a date, just before":                 {table.Date(end), table.Times{Wall: end - 1, Elapsed: far}, true, true},
		"a date, on time":                     {table.Date(end), table.Times{Wall: end, Elapsed: 0}, false, true},
		"a date, without the time of day":     {table.Date(end), table.Times{Wall: 0, Elapsed: far}, true, false},
		"an old timer, within the allowance":  {end | foreignClockBit, table.Times{Wall: end + table.SkewAllowance - 1, Elapsed: far}, true, true},
		"an old timer, after the allowance":   {end, table.Times{Wall: end + table.SkewAllowance, Elapsed: 0}, false, true},
		"an old timer, without the time":      {end, table.Times{Wall: 0, Elapsed: far}, true, false},
	} {
		for _, reserved := range []bool{true, false} {
			hold := table.Entry{Key: []byte("seat"), Version: 10, Expiry: c.timer}
			if !reserved {
				hold.ForgoConfirmAllowance()
			}
			b := newBasis(hold)
			b.Now = c.now
			var tx Txn
			tx.Begin(b)
			_, lives := tx.Get(hold.Key)
			ended := len(tx.Changes()) == 1 && table.ReadHorizon(tx.Changes()[0]).Ends(hold)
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
