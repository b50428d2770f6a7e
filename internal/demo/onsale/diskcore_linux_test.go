package onsale

import "testing"

func TestOnlyACoreWithMostOfTheDisksWorkIsLeft(t *testing.T) {
	const others = "     CPU0 CPU1 CPU2\n  HI: 900 0 0\n"
	for text, want := range map[string]int{others + " BLOCK: 5 9 15\n": 2, others + " BLOCK: 5 9 14\n": -1, others + " BLOCK: 0 0 0\n": -1, others: -1, "": -1} {
		if core, found := diskCore(text); found != (want >= 0) || found && core != want {
			t.Errorf("%q gives core %d, %t", text, core, found)
		}
	}
}
