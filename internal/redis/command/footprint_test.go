package command

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

func TestAScriptWithoutKeysFollowsABasketOfTheSlotInWhichItRuns(t *testing.T) {
	hold, err := basket.Parse(fields("CAS.DO r SET {row}seat ann"))
	if err != nil {
		t.Fatal(err)
	}
	inExec := func(first, second string) *Transaction {
		return &Transaction{Calls: []Call{*callOf(fields(first)), *callOf(fields(second))}}
	}
	for name, c := range map[string]struct {
		body    interface{ AddTo(*admission.Footprint) }
		follows bool
	}{
		"under ONCE":      {callOf(fields("ONCE {row}r EVAL script 0")), true},
		"before a key":    {inExec("EVAL script 0", "GET {row}other"), true},
		"after a key":     {inExec("GET {row}other", "EVAL_RO script 0"), true},
		"in another slot": {inExec("GET other", "EVAL script 0"), false},
		"no script":       {inExec("GET {row}other", "PING"), false},
	} {
		var sequence admission.Sequence
		var earlier, later admission.Place
		var uses admission.Footprint
		c.body.AddTo(&uses)
		sequence.JoinSpan(&earlier, hold)
		if sequence.Join(&later, uses); later.MayStart() == c.follows {
			t.Errorf("%s: it is %t that it may start", name, later.MayStart())
		}
	}
}
