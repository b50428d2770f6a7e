package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

func TestWhichCommandsOfARunAreSettled(t *testing.T) {
	read := func(f Fate) Sent { return Sent{false, f, new(RetryState)} }
	write := func(f Fate) Sent { return Sent{true, f, new(RetryState)} }
	named := func(f Fate) Sent { return Sent{true, f, &RetryState{Keep: time.Minute}} }
	resent := func(f Fate) Sent { return Sent{true, f, &RetryState{Keep: time.Minute, raised: true}} }
	for name, test := range map[string]struct {
		run  []Sent
		told []Fate
	}{
		"all are served": {[]Sent{write(Answered), read(Answered)}, []Fate{Answered, Answered}},
		"a read that passed a refused write is repeated":        {[]Sent{write(Answered), write(TurnedDown), read(Answered)}, []Fate{Answered}},
		"so is one that passed a refused read":                  {[]Sent{read(Answered), read(TurnedDown), read(Answered)}, []Fate{Answered}},
		"a write that was given up behind a started one is not": {[]Sent{write(TurnedDown), write(Unknown), write(TurnedDown)}, []Fate{Unknown, Unknown}},
		"a read that timed out is repeated":                     {[]Sent{write(Unknown), read(Unknown)}, []Fate{Unknown}},
		"only the last named write is repeated":                 {[]Sent{named(Unknown), named(Unknown), read(Answered)}, []Fate{Unknown}},
		"writes that were turned down may follow it":            {[]Sent{named(Unknown), write(TurnedDown)}, nil},
		"a first copy's bar is passed on":                       {[]Sent{named(Barred)}, []Fate{Barred}},
		"a second copy's is not":                                {[]Sent{resent(Barred)}, []Fate{Unknown}},
		"a saved reply ends the doubt":                          {[]Sent{resent(Answered)}, []Fate{Answered}},
	} {
		var told []Fate
		for _, s := range test.run[:Settle(test.run)] {
			told = append(told, s.Fate)
		}
		if !slices.Equal(told, test.told) {
			t.Errorf("%s: the callers are told %v, want %v", name, told, test.told)
		}
	}
}

func TestNoCopyStartsAfterHalfOfTheKeep(t *testing.T) {
	const second = mono.Time(time.Second)
	d := RetryState{Keep: 10 * time.Second}
	d.Sending(1 * second)
	if left := d.Left(20*second, time.Hour); left != time.Hour {
		t.Errorf("a write that cannot have applied has %v left", left)
	}
	d.Sending(20 * second)
	d.Raise()
	d.Sending(22 * second)
	if left := d.Left(23*second, time.Hour); left != 2*time.Second {
		t.Errorf("three seconds after it may have applied, it has %v left", left)
	}
}
