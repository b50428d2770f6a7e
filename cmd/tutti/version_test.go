package main

import "testing"

func TestTheVersionIsTheReleaseAndItsCommit(t *testing.T) {
	for module, want := range map[string]string{
		"v0.0.0-20270108123400-5ae65e8a01bc":         " (5ae65e8a01bc)",
		"v0.2.1-0.20270108123400-5ae65e8a01bc+dirty": " (5ae65e8a01bc, modified)",
		"v0.3.0":       "",
		"v0.3.0+dirty": " (modified)",
		"(devel)":      "",
	} {
		if got := withCommit(module); got != release+want {
			t.Errorf("%s gave %q, want %q", module, got, release+want)
		}
	}
}
